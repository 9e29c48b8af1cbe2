package localcluster

import (
	"testing"

	"korvel.example/korvel/internal/service/node"
)

func TestFirstPortFixesAllPorts(t *testing.T) {
	c := &Cluster{options: Options{FirstPort: 7400, Directory: t.TempDir()}}
	_, _ = c.appendNode(false)
	second, err := c.appendNode(false) // It starts no process.
	expected := node.ListenConfig{Client: "127.0.0.1:7401", Peer: "127.0.0.1:7501", Web: "127.0.0.1:7601", Operations: "127.0.0.1:7701"}
	if err != nil || second.listen != expected {
		t.Errorf("the second node is %+v, %v; expected the addresses %+v", second, err, expected)
	}
}
