package runner

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/sim/audit"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	os.Exit(m.Run())
}

// describeAccount returns what the service tells user, without keys, times and log positions.
func describeAccount(t *testing.T, w *worker, user int) (lines []string) {
	d := w.getFirstDevice(user)
	session := w.setupClients[0].OpenSession(d.User(), d.PrivateKey(), transport.Handler{})
	defer session.Close()
	account, err := audit.FetchAccount(t.Context(), session)
	reporting, cancel := context.WithTimeout(t.Context(), operationTimeout)
	defer cancel()
	for err == nil && len(account.Memberships) < w.plan.Users[user].GroupCount { // The groups report with a delay.
		account, err = audit.FetchAccount(reporting, session)
	}
	d.Connect()
	devices, listErr := d.ListDevices(t.Context())
	if err != nil || listErr != nil {
		t.Fatal(err, listErr)
	}
	addLine := func(values ...any) { lines = append(lines, fmt.Sprintln(user, values)) }
	pool, err := session.Call(t.Context(), &korvelv1.Request{Body: &korvelv1.Request_CountKeyPackages{
		CountKeyPackages: &korvelv1.CountKeyPackagesRequest{},
	}})
	addLine("KeyPackages", pool.GetKeyPackageCount().GetAvailableCount(), pool.GetKeyPackageCount().GetHasLastResort())
	if err != nil {
		t.Fatal(err)
	}
	for _, device := range devices {
		addLine(device.Name, device.State)
	}
	for _, membership := range account.Memberships {
		body := &korvelv1.Request_GetGroupInfo{GetGroupInfo: &korvelv1.GetGroupInfoRequest{}}
		response, err := session.Call(t.Context(), &korvelv1.Request{GroupId: membership.GroupId, Body: body})
		if err != nil {
			t.Fatal(err)
		}
		isCreator := membership.CreatorTag == korvelv1.ComputeDeviceTag(d.id[:])
		addLine(membership.GroupId, membership.State, isCreator, "tree bytes", len(response.GetGroupInfo().Tree))
	}
	return lines
}

func describeNewPopulation(t *testing.T, isDerived bool) (lines []string) {
	loaded, err := workload.Load("../../../cmd/korvel-sim/testdata/tiny.toml")
	if err != nil {
		t.Fatal(err)
	}
	loaded.Revocations, loaded.Faults, loaded.Cluster.NodeCount = nil, nil, 1
	directory := t.TempDir()
	w, err := newWorker(Options{
		Workload: loaded, Directory: directory, HistoryPath: filepath.Join(directory, "history"), Progress: io.Discard,
		Workers: plan.Workers{Count: 1}, DerivesPopulation: isDerived,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer w.logFile.Close()
	createPopulation := w.buildPopulation
	if isDerived {
		createPopulation = w.derivePopulation
	}
	err = w.runAndRecord(t.Context(), w.connectCluster, w.selectShare, createPopulation, func(context.Context) error {
		for _, user := range w.localUsers {
			lines = append(lines, describeAccount(t, w, user)...)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(lines)
	return lines
}

func TestDerivedPopulationEqualsOneBuiltThroughTheAPI(t *testing.T) {
	actual, expected := describeNewPopulation(t, true), describeNewPopulation(t, false)
	if !slices.Equal(actual, expected) || len(actual) < 80 {
		t.Errorf("derived population:\n%v\nexpected at least 80 lines, and those of the built one:\n%v", actual, expected)
	}
}
