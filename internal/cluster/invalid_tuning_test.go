package cluster

import (
	"math"
	"net"
	"strings"
	"sync"
	"testing"
)

func TestInvalidStorageOptionQuarantinesNothing(t *testing.T) {
	c := startTestCluster(t, 3)
	c.killNode(1)
	config := c.buildConfig(1)
	config.Tuning.MemTableBytes = math.MaxInt
	config.Services = newLedgerServices(&sync.Map{})
	var err error
	config.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	if _, err := Start(config); err == nil || !strings.Contains(err.Error(), "MemTableSize") {
		t.Errorf("the start returned %v, expected an error that names MemTableSize", err)
	}
	if paths := c.listFiles(1, "quarantine-*"); len(paths) > 0 {
		t.Errorf("the start has quarantined %v", paths)
	}
}
