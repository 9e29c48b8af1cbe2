package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/test/tier"
)

// parentVariable makes the test binary start a cluster in the directory that it names.
const parentVariable = "KORVEL_TEST_PARENT_DIRECTORY"

func TestMain(m *testing.M) {
	RunNodeIfRequested()
	if directory := os.Getenv(parentVariable); directory != "" {
		if cluster, err := Start(context.Background(), Options{NodeCount: 1, Directory: directory}); err == nil {
			fmt.Println(cluster.ClientAddresses()[0])
			_, _ = io.Copy(io.Discard, os.Stdin)
		}
		return
	}
	os.Exit(m.Run())
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, options Options) *Cluster {
	cluster, err := Start(t.Context(), options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Close()) })
	return cluster
}

func TestNodesExitWhenParentIsKilled(t *testing.T) {
	parent := exec.Command(os.Args[0])
	parent.Env = append(os.Environ(), parentVariable+"="+t.TempDir())
	_, inputErr := parent.StdinPipe()
	output, outputErr := parent.StdoutPipe()
	requireNoError(t, inputErr, outputErr, parent.Start())
	var address string
	_, err := fmt.Fscan(output, &address)
	requireNoError(t, err)
	connection, err := net.Dial("tcp", address)
	requireNoError(t, err, parent.Process.Kill())
	defer connection.Close()
	_ = parent.Wait()
	_, _ = io.Copy(io.Discard, connection)
	requireNoError(t, (&Cluster{failure: t.Context()}).waitUntil(t.Context(), func(context.Context) error {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		return listener.Close()
	}))
}

func TestDirectoryIsReusableButExclusive(t *testing.T) {
	options := Options{NodeCount: 1, Directory: t.TempDir()}
	first := startCluster(t, options)
	if _, err := Start(t.Context(), options); err == nil {
		t.Fatal("two clusters run in one directory")
	}
	requireNoError(t, first.Close())
	if _, err := Start(t.Context(), Options{NodeCount: 3, Directory: options.Directory}); err == nil {
		t.Fatal("the directory was reopened with another node count")
	}
	if addresses := startCluster(t, options).ClientAddresses(); !slices.Equal(addresses, first.ClientAddresses()) {
		t.Errorf("the addresses are %v, expected %v", addresses, first.ClientAddresses())
	}
}

func TestStartReportsNodeFailureAndDeletesDirectory(t *testing.T) {
	var dataDirectory string
	_, err := Start(t.Context(), Options{NodeCount: 1, Configure: func(config *node.Config) {
		dataDirectory, config.RuntimeDirectory = config.DataDirectory, config.DataDirectory
	}})
	if err == nil || !strings.Contains(err.Error(), "is inside") {
		t.Errorf("Start returned %v, expected the node's own error", err)
	}
	if _, err := os.Stat(filepath.Dir(dataDirectory)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the temporary directory remains: %v", err)
	}
}

func TestFaultsTakeEffectAndHeal(t *testing.T) {
	tier.SkipIfShort(t)
	ctx, cluster := t.Context(), startCluster(t, Options{EnablePartitions: true})
	placement, err := cluster.FindAccountShard(ctx, "kofi")
	requireNoError(t, err)
	leader := placement.Leader
	requireNoError(t, leader.SaveDisk(), cluster.Block(leader, placement.Followers[0]), cluster.Block(leader, placement.Followers[1]))
	requireNoError(t, cluster.waitUntil(ctx, func(ctx context.Context) error {
		_, readinessErr := leader.FetchEndpoint(ctx, "/readyz")
		if current, err := cluster.FindAccountShard(ctx, "kofi"); err != nil || current.Leader == leader || readinessErr == nil {
			return errors.Join(errors.New("the partitioned node is still leader or ready"), err)
		}
		return nil
	}))
	cluster.Heal()
	if leader.EraseDisk() == nil {
		t.Fatal("EraseDisk accepted a running node")
	}
	requireNoError(t, cluster.WaitHealthy(ctx))
	for _, replaceDisk := range []func() error{leader.RestoreDisk, leader.EraseDisk} {
		requireNoError(t, leader.Kill(), replaceDisk(), leader.Restart(), cluster.WaitHealthy(ctx))
	}
	usage, usageErr := leader.GetUsage()
	diskBytes, diskErr := leader.MeasureDiskBytes()
	requireNoError(t, usageErr, diskErr)
	if usage.CPUTime == 0 || usage.PeakRSSBytes == 0 || diskBytes == 0 {
		t.Errorf("usage is %+v with %d bytes on disk, expected positive values", usage, diskBytes)
	}
}
