//go:build faulttest

package operator

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// One production node starts on the volume of a clone's node. In the control, its volume is empty.
func TestFaultVolumeOfACloneStopsProduction(t *testing.T) {
	runWithControl(t, func(t *testing.T, isOfClone bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		c.waitForBackup()
		clone := c.createOtherSite()
		clone.startNodes(1, 2, 3)
		clone.recoverShards("--clone")
		clone.waitUntilHealthy()
		clone.stopAllNodes()
		c.signalNodes(syscall.SIGTERM, 3)
		harness.RequireSuccess(t, "detach the volume", os.RemoveAll(c.getDataDirectory(3)))
		if isOfClone {
			copyDirectory(t, clone.getDataDirectory(3), c.getDataDirectory(3))
		}
		c.startNodes(3)
		time.Sleep(8 * time.Second)
		t.Log(c.findLogLines(`a restore has replaced.*`))
		s.colleague.sendMessages(s.group, "second")
	})
}

// createOtherSite returns stopped, empty nodes with the configuration and the archive of c, at new addresses.
func (c *cluster) createOtherSite() *cluster {
	other := &cluster{t: c.t, binary: c.binary, directory: c.t.TempDir(), site: "other", provider: c.provider, processes: map[int]*exec.Cmd{}}
	harness.RequireSuccess(c.t, "copy the configuration", os.CopyFS(other.buildPath("config"), os.DirFS(c.buildPath("config"))))
	runShell(c.t, "chmod -R go-rwx %s", other.buildPath("config"))
	var replacements []string
	for _, id := range c.listNodes() {
		other.addresses = append(other.addresses, reserveAddress(c.t))
		for offset := range portsPerNode {
			replacements = append(replacements, c.getAddress(id, offset), other.getAddress(id, offset))
		}
	}
	for _, id := range c.listNodes() {
		harness.WriteFile(c.t, other.getConfigPath(id), strings.NewReplacer(replacements...).Replace(string(harness.ReadFile(c.t, c.getConfigPath(id)))))
	}
	c.t.Cleanup(func() { other.signalNodes(syscall.SIGKILL, other.listNodes()...) })
	other.writeProfile()
	return other
}
