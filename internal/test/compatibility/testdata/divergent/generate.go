// Command generate wrote the archives of three nodes. ../README.md has the steps.
//
//	generate RELEASE CLUSTER_DIRECTORY OUTPUT_FILE
package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"korvel.example/korvel/device/store"
	device "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	checkError(err)
	return value
}

func main() {
	localcluster.RunNodeIfRequested()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	directory := filepath.Join(os.Args[2], "archive")
	checkError(os.MkdirAll(directory, 0o700))
	f := requireValue(fixture.Start(ctx, localcluster.Options{Directory: os.Args[2], Configure: func(config *node.Config) {
		config.Cluster.AccountShards, config.Cluster.GroupShards = 1, 1
	}}))
	defer f.Close()
	manifest := struct {
		DeviceIDs map[string]string
		Messages  map[string][]string
		// FlushOrder lists the nodes, first the one that has flushed the fewest entries of release 0.1.0.
		FlushOrder []int
		LogMarks   map[int][]byte
	}{DeviceIDs: map[string]string{}, Messages: map[string][]string{}, LogMarks: map[int][]byte{}}
	manifestPath := filepath.Join(directory, "manifest.json")
	var devices []*fixture.Device
	startDevice := func(start fixture.StartFunc, storeName string) *fixture.Device {
		user, name, _ := strings.Cut(storeName, "-")
		config := f.BuildConfig(user, name)
		config.KeyPackageCount = 6
		config.Store = requireValue(store.OpenSQLite(filepath.Join(directory, storeName+".db"), make([]byte, 32)))
		started := requireValue(f.StartDevice(ctx, start, config))
		devices, manifest.DeviceIDs[storeName] = append(devices, started), started.ID().String()
		return started
	}
	revokeDevice := func(reporter, target *fixture.Device) {
		checkError(target.Close())
		requireValue(reporter.Revoke(ctx, target.ID()))
		requireValue(reporter.WatchRevocation(ctx, target.ID(), func(*korvelv1.RevocationStatus) {}))
	}
	time.Sleep(5 * time.Second) // The preferred leaders take over.
	placement := requireValue(f.Cluster.FindAccountShard(ctx, "kofi"))
	log.Printf("node %d leads the account shard", placement.Leader.ID)
	if os.Args[1] == "0.1.0" {
		replaceDisk := func(member *localcluster.Node) { // A snapshot is a flush point.
			checkError(member.Stop())
			checkError(member.EraseDisk())
			checkError(member.Restart())
			checkError(f.Cluster.WaitHealthy(ctx))
			manifest.FlushOrder = append(manifest.FlushOrder, int(member.ID))
		}
		manifest.FlushOrder = []int{int(placement.Followers[0].ID)}
		yaw, kofi := startDevice(device.Enrol, "yaw-desktop"), startDevice(device.Enrol, "kofi-phone")
		replaceDisk(placement.Leader)
		laptop, ama := startDevice(kofi.LinkSibling, "kofi-laptop"), startDevice(device.Enrol, "ama-phone")
		startDevice(kofi.LinkSibling, "kofi-tablet")
		group := requireValue(yaw.CreateGroupWith(ctx, "kofi", "ama"))
		checkError(kofi.Sync(ctx))
		checkError(ama.Sync(ctx))
		revokeDevice(kofi, laptop)
		replaceDisk(placement.Followers[1])
		requireValue(yaw.Send(ctx, group, []byte("before the upgrade")))
		manifest.Messages[group.String()] = []string{"before the upgrade"}
	} else {
		checkError(json.Unmarshal(requireValue(os.ReadFile(manifestPath)), &manifest))
		phone := startDevice(device.Enrol, "esi-phone")
		revokeDevice(phone, startDevice(phone.LinkSibling, "esi-laptop"))
	}
	time.Sleep(2 * time.Second)
	f.CloseClients()
	for _, closed := range devices {
		checkError(closed.Config.Store.(*store.SQLite).Close())
	}
	for _, member := range f.Cluster.Nodes() {
		checkError(member.Pause()) // No other node leads before it is killed.
	}
	for _, member := range f.Cluster.Nodes() {
		checkError(member.Kill())
		mark := requireValue(os.ReadFile(filepath.Join(member.Directory, "run", fmt.Sprintf("node-%d.mark", member.ID))))
		manifest.LogMarks[int(member.ID)] = mark[:16] // The boot ID follows.
		for _, suffix := range []string{"", "-ledger"} {
			destination := filepath.Join(directory, fmt.Sprint("node-", member.ID), "data"+suffix)
			checkError(os.RemoveAll(destination))
			if _, err := os.Stat(member.DataDirectory + suffix); err == nil {
				checkError(os.CopyFS(destination, os.DirFS(member.DataDirectory+suffix)))
			}
		}
	}
	keys := requireValue(os.ReadFile(filepath.Join(placement.Leader.Directory, "service-keys.pem")))
	checkError(os.WriteFile(filepath.Join(directory, "service-keys.pem"), keys, 0o600))
	checkError(os.WriteFile(manifestPath, requireValue(json.Marshal(manifest)), 0o600))
	outputFile := requireValue(os.Create(os.Args[3]))
	archive := zip.NewWriter(outputFile)
	checkError(archive.AddFS(os.DirFS(directory)))
	checkError(archive.Close())
	checkError(outputFile.Close())
}
