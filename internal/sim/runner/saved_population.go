package runner

import (
	"bufio"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
)

// A saved population is a directory with the data of a local cluster and, for each worker, its
// set-up history and a gob stream: one populationHeader, then one savedDevice for each device.
const (
	populationFormatVersion = 1
	clusterDirectoryName    = "cluster"
)

type populationHeader struct {
	// Parameters holds everything that a run must share with the one that saved the population.
	Parameters  string
	DeviceCount int
	KeyPackages map[int]*engine.KeyPackage
}

type savedDevice struct {
	Index      int
	Checkpoint []store.Change
	// NewTrees holds, by hash, the snapshots of the trees that no earlier device has.
	NewTrees map[string][]byte
}

func (o *Options) getPopulationPath(directory, name string) string {
	return filepath.Join(directory, fmt.Sprintf("%s-%d", name, o.WorkerIndex))
}

func (w *worker) describePopulation() string {
	// These types have no value that JSON cannot encode.
	text, _ := json.Marshal([]any{
		populationFormatVersion, w.Workers, w.External != nil,
		w.Workload.Name, w.Workload.Seed, w.Workload.Cluster, w.Workload.Population, w.Workload.HotGroups, w.Workload.Revocations,
		w.Workload.Incident,
	})
	return string(text)
}

// savePopulation closes this worker's devices and writes them to SavePopulation.
func (w *worker) savePopulation(context.Context) (err error) {
	file, err := os.OpenFile(w.getPopulationPath(w.SavePopulation, "devices"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file)
	defer func() { err = errors.Join(err, output.Flush(), file.Close()) }()
	devices, encoder := w.listDevices(func(d *simulatedDevice) bool { return d.Device != nil }), gob.NewEncoder(output)
	header := populationHeader{w.describePopulation(), len(devices), map[int]*engine.KeyPackage{}}
	for user, keyPackage := range w.keyPackages {
		if keyPackage != nil {
			header.KeyPackages[user] = keyPackage
		}
	}
	if err := encoder.Encode(header); err != nil {
		return err
	}
	isSaved := map[string]bool{}
	for _, d := range devices {
		saved := savedDevice{Index: d.index, NewTrees: map[string][]byte{}}
		saved.Checkpoint, err = d.CreateCheckpoint(func(tree *mls.Tree) (err error) {
			if hash := string(tree.Hash()); !isSaved[hash] {
				isSaved[hash] = true
				saved.NewTrees[hash], err = tree.MarshalSnapshot()
			}
			return err
		})
		if err == nil {
			err = encoder.Encode(saved)
		}
		if err != nil {
			return fmt.Errorf("save device %d: %w", d.index, err)
		}
	}
	w.printProgress("saved %d devices and %d trees in %s", len(devices), len(isSaved), w.SavePopulation)
	return nil
}

// loadPopulation replaces buildPopulation.
func (w *worker) loadPopulation(context.Context) error {
	file, err := os.Open(w.getPopulationPath(w.LoadPopulation, "devices"))
	if err != nil {
		return err
	}
	defer file.Close()
	var header populationHeader
	decoder := gob.NewDecoder(file)
	if err := decoder.Decode(&header); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	if header.Parameters != w.describePopulation() {
		return fmt.Errorf("%s was saved with other parameters: only duration, traffic and faults may differ", file.Name())
	}
	for user := range w.plan.Users {
		w.keyPackages[user] = header.KeyPackages[user]
	}
	trees := map[string]*mls.Tree{}
	for range header.DeviceCount {
		if err := w.loadDevice(decoder, trees); err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
	}
	w.printProgress("loaded %d devices and %d trees", header.DeviceCount, len(trees))
	return w.recorder.AppendFile(w.getPopulationPath(w.LoadPopulation, "history"))
}

func (w *worker) loadDevice(decoder *gob.Decoder, trees map[string]*mls.Tree) error {
	var saved savedDevice
	if err := decoder.Decode(&saved); err != nil {
		return err
	}
	if saved.Index < 0 || saved.Index >= len(w.devices) || w.devices[saved.Index] == nil {
		return fmt.Errorf("device %d does not belong to worker %d", saved.Index, w.WorkerIndex)
	}
	d := w.devices[saved.Index]
	restored, err := engine.RestoreCheckpoint(d.buildConfig(), saved.Checkpoint, func(config *mls.Config, hash []byte) (_ *mls.Tree, err error) {
		if trees[string(hash)] == nil {
			trees[string(hash)], err = mls.LoadTree(config, saved.NewTrees[string(hash)])
		}
		return trees[string(hash)], err
	})
	if err != nil {
		return fmt.Errorf("device %d: %w", d.index, err)
	}
	d.setDevice(restored)
	if d.isOnline || w.plan.IsRevoked(d.user) {
		d.Connect()
	}
	return nil
}
