package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestClientsLeaveFileDescriptorsAndMoveToAnotherNode(t *testing.T) {
	const fileLimit = 400
	executable, err := os.Executable()
	wrapper := filepath.Join(t.TempDir(), "node")
	script := fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec '%s' \"$@\"\n", fileLimit, executable)
	if err := errors.Join(err, os.WriteFile(wrapper, script, 0o700)); err != nil {
		t.Fatal(err)
	}
	s := newScenario(t, &localcluster.Options{Executable: wrapper, Configure: useTwoShards})
	full := s.Cluster.Nodes()[0]
	var last net.Conn
	for range fileLimit {
		last, err = new(net.Dialer).DialContext(s.ctx, "tcp", full.ClientAddress)
		s.requireNoError(err)
		defer last.Close()
	}
	// The deadline precedes the handshake timeout, after which the node would close any connection.
	s.requireNoError(last.SetReadDeadline(time.Now().Add(8 * time.Second)))
	_, err = last.Read(make([]byte, 1))
	s.requireErrorIs(err, io.EOF)
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", full.GetProcessID()))
	s.requireNoError(err)
	if len(files) > fileLimit*3/4 {
		t.Errorf("the node has %d open files, expected at most %d", len(files), fileLimit*3/4)
	}
	client := s.Dial(transport.Config{PreferredAddress: full.ClientAddress})
	s.enrolUser("refused", func(config *engine.Config) { config.Client = client })
}
