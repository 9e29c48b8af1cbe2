//go:build faulttest

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

func (c *cluster) editConfig(id int, old, new string) {
	path := c.buildPath("config/node-%d/node.toml", id)
	text := string(harness.ReadFile(c.t, path))
	if !strings.Contains(text, old) {
		c.t.Fatalf("%s lacks %q", path, old)
	}
	harness.WriteFile(c.t, path, []byte(strings.Replace(text, old, new, 1)))
}

func (c *cluster) editConfigs(old, new string) {
	for id := 1; id <= nodeCount; id++ {
		c.editConfig(id, old, new)
	}
}

// getAddress returns a node's peer address for offset 1, and its operations address for 3.
func (c *cluster) getAddress(id int, offset uint16) string {
	return fmt.Sprint("127.0.0.1:", netip.MustParseAddrPort(c.addresses[id-1]).Port()+offset)
}

func (c *cluster) checkReadiness(id int) error {
	response, err := http.Get("http://" + c.getAddress(id, 3) + "/readyz")
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

func (c *cluster) stopNode(id int) {
	_ = c.nodes[id-1].Process.Signal(syscall.SIGTERM)
	_ = c.nodes[id-1].Wait()
}

func (c *cluster) rotateSecrets(command string) {
	_, err := c.korvel.runCommand("cluster", command, c.buildPath("config"))
	harness.RequireSuccess(c.t, command, err)
	for _, node := range c.nodes {
		harness.RequireSuccess(c.t, "reload", node.Process.Signal(syscall.SIGHUP))
		time.Sleep(time.Second)
	}
}

func (c *cluster) showLogsOnFailure() {
	c.t.Cleanup(func() {
		for id := 1; id <= nodeCount && c.t.Failed(); id++ {
			lines := strings.Split(strings.TrimSpace(string(harness.ReadFile(c.t, c.buildPath("node-%d.log", id)))), "\n")
			c.t.Logf("node %d: %.1500s", id, strings.Join(lines[max(0, len(lines)-4):], "\n"))
		}
	})
}

// centrifugal/centrifugo 32 and 982: one address in front of all nodes, which cuts idle connections, and all at a reload.
func TestWorkBehindLoadBalancer(t *testing.T) {
	const idleTimeout = 30 * time.Second
	c, listener := startCluster(t, clusterOptions{}), listenLocally()
	defer listener.Close()
	var sockets sync.Map
	var idleCount atomic.Int32
	backends := c.addresses
	go func() {
		for index := 0; ; index++ {
			local, err := listener.Accept()
			if err != nil {
				return
			}
			remote, err := net.Dial("tcp", backends[index%nodeCount])
			if err != nil {
				local.Close()
				continue
			}
			sockets.Store(local, true)
			timer := time.AfterFunc(idleTimeout, func() {
				if local.Close() == nil {
					idleCount.Add(1)
				}
			})
			noteActivity := func() bool { timer.Reset(idleTimeout); return false }
			go new(link).forwardBytes(remote, local, noteActivity)
			go new(link).forwardBytes(local, remote, noteActivity)
		}
	}()
	c.addresses = []string{listener.Addr().String()}
	harness.WriteFile(t, c.buildPath("profile.json"), []byte(strings.Replace(string(harness.ReadFile(t, c.buildPath("profile.json"))), strings.Join(backends, `","`), c.addresses[0], 1)))
	s := c.prepareTheft()
	for range 200 {
		s.host.createGroup("tavi")
	}
	harness.RequireSuccess(t, "sync", s.phone.Sync(s.phone.createContext()))
	s.phone.closeDevice()
	watch := c.korvel.buildCommand(harness.CreateContext(t, 3*time.Minute), "admin", "--profile", c.buildPath("profile.json"), "revoke", "tavi", "laptop", "--watch")
	result := make(chan error)
	go func() {
		output, err := watch.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w: %s", err, output)
		}
		result <- err
	}()
	time.Sleep(80 * time.Second)
	if idleCount.Load() > 0 {
		t.Errorf("%d connections were cut as idle", idleCount.Load())
	}
	s.phone.openDevice()
	for range 10 {
		time.Sleep(200 * time.Millisecond)
		for socket := range sockets.Range {
			socket.(net.Conn).Close()
		}
	}
	harness.ExpectSuccess(t, "korvel admin revoke --watch", <-result)
	s.expectLockout()
}

// etcd-io/etcd 15740: the certificates expire while the cluster runs, and are then replaced.
func TestRenewExpiredCertificates(t *testing.T) {
	const remaining = 25 * time.Second
	shiftClock(t, day) // Build first.
	c := startCluster(t, clusterOptions{age: 365*day - remaining})
	c.showLogsOnFailure()
	s := c.prepareTheft()
	s.phone.closeDevice()
	time.Sleep(remaining + 2*time.Second)
	_, adminErr := c.runAdmin("revoke", "tavi", "laptop", "--timeout", "5s")
	_, statusErr := c.runOperator("membership", "status")
	_, revokeErr := s.phone.openDevice().Revoke(harness.CreateContext(t, 3*time.Second), s.laptop.ID())
	for name, err := range map[string]error{"admin revoke": adminErr, "membership status": statusErr, "Revoke": revokeErr} {
		if err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("%s: expected an error about the expiry, got: %v", name, err)
		}
	}
	t.Log("readiness with an expired certificate:", c.checkReadiness(1))
	c.stopNode(3)
	c.nodes = c.nodes[:2] // Node 3 refuses to start until it has a valid certificate.
	c.rotateSecrets("renew-certificates")
	c.nodes = append(c.nodes, c.launchNode(c.korvel, 3))
	c.waitUntilHealthy(c.korvel)
	harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
	s.expectLockout()
}

// hashicorp/consul 10678: pods come back with their disks and with other addresses.
func TestRestartNodesAtNewAddresses(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"one at a time", "all at once", "all at once with seed_members", "all at once with seed_members and address_overrides", "exchanged"} {
		t.Run(kind, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			c.showLogsOnFailure()
			s := c.prepareTheft()
			var addresses, seeds []string
			for id := 1; id <= nodeCount; id++ {
				address := fmt.Sprint("127.0.0.1:", reservePorts(t))
				if kind == "exchanged" {
					address = c.getAddress(id%nodeCount+1, 1)
				}
				addresses, seeds = append(addresses, address), append(seeds, fmt.Sprintf("{ id = %d, address = %q }", id, address))
			}
			if kind != "one at a time" {
				c.stopNodes()
			}
			for id := 1; id <= nodeCount; id++ { // "Change an address" in docs/operations.md
				for _, key := range []string{"peer = '", "advertise_address = '"} {
					c.editConfig(id, key+c.getAddress(id, 1), key+addresses[id-1])
				}
				for _, key := range []string{"seed_members", "address_overrides"} {
					if strings.Contains(kind, key) {
						c.editConfig(id, "[cluster]\n", "[cluster]\n"+key+" = ["+strings.Join(seeds, ", ")+"]\n")
					}
				}
				if kind == "one at a time" {
					c.waitUntilHealthy(c.korvel)
					c.stopNode(id)
					c.nodes[id-1] = c.launchNode(c.korvel, id)
				}
			}
			if kind != "one at a time" {
				c.launchNodes(c.korvel)
			}
			harness.RequireSuccess(t, "revoke", retryCall(70*time.Second, func() error { return s.phone.revokeDevice(s.laptop.ID()) }))
			s.expectLockout()
			t.Log("the cluster serves")
			c.waitUntilHealthy(c.korvel)
		})
	}
}

// nats-io/nats-server 4875: Kubernetes replaces the next pod as soon as the last is ready. A new pod has an empty /run.
func TestRollPodsByReadiness(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.showLogsOnFailure()
	s := c.prepareTheft()
	ctx, stopSending := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer stopSending()
	var texts []string
	var slowest time.Duration
	sender.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			text, start := fmt.Sprint("note ", len(texts)), time.Now()
			if _, err := s.host.Send(s.host.createContext(), s.group, []byte(text)); err != nil {
				t.Error("send:", err)
				return
			}
			texts, slowest = append(texts, text), max(slowest, time.Since(start))
		}
	})
	for range 2 {
		for id := nodeCount; id >= 1; id-- {
			c.stopNode(id)
			harness.RequireSuccess(t, "delete the pod", os.RemoveAll(c.buildPath("runtime/%d", id)))
			time.Sleep(10 * time.Second) // Scheduling, and the image's download.
			c.nodes[id-1] = c.launchNode(c.korvel, id)
			start := time.Now()
			for time.Sleep(time.Second); c.checkReadiness(id) != nil; time.Sleep(time.Second) { // periodSeconds: 1
				if time.Since(start) > time.Minute {
					t.Fatal("the rollout is stuck at node", id)
				}
			}
			t.Log("node", id, "is ready after", time.Since(start))
		}
	}
	stopSending()
	sender.Wait()
	if t.Log("the slowest send took", slowest); slowest > 5*time.Second {
		t.Error("the rollout caused an outage")
	}
	s.phone.expectMessages(s.group, texts...)
	harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
	s.expectLockout()
}

// cockroachdb/cockroach 20564: each directory is the root of a volume, with a lost+found that only root can read.
func TestRunOnVolumeWithLostAndFound(t *testing.T) {
	t.Parallel()
	for name, volumes := range map[string][]string{"no volume": nil, "data": {"data/%d"}, "ledger": {"data/%d-ledger"}} {
		t.Run(name, func(t *testing.T) {
			if os.Getuid() != 0 {
				t.Skip("needs root, to run the nodes as another user")
			}
			const nobody = 65534
			c := createCluster(t, clusterOptions{})
			c.showLogsOnFailure()
			for id := 1; id <= nodeCount; id++ {
				for _, volume := range volumes {
					harness.RequireSuccess(t, "format", os.MkdirAll(c.buildPath(volume+"/lost+found", id), 0o700))
				}
			}
			harness.RequireSuccess(t, "chown", errors.Join(os.Chmod(filepath.Dir(c.directory), 0o711), filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.Name() == "lost+found" {
					return err
				}
				return os.Chown(path, nobody, nobody)
			})))
			c.korvel.user = &syscall.Credential{Uid: nobody, Gid: nobody}
			c.startNodes(c.korvel)
			s := c.prepareTheft()
			c.backUpData()
			harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
			c.stopNodes()
			c.startNodes(c.korvel)
			t.Log("the start, a backup, a revocation and a restart succeeded")
			c.restoreData()
			s.expectLockout()
		})
	}
}

// element-hq/synapse 18248: by mistake the servers run for a moment without their volumes.
func TestSurviveStartWithoutVolumes(t *testing.T) {
	t.Parallel()
	for name, keepsLedgers := range map[string]bool{"no volume": false, "only the ledgers": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			s := c.prepareTheft()
			texts := s.host.sendMessages(s.group, "before")
			s.phone.expectMessages(s.group, texts...)
			moveLedgers := func(from, to string) {
				for id := 1; id <= nodeCount && keepsLedgers; id++ {
					harness.RequireSuccess(t, "keep a ledger", os.Rename(c.buildPath("%s/%d-ledger", from, id), c.buildPath("%s/%d-ledger", to, id)))
				}
			}
			c.stopNodes()
			harness.RequireSuccess(t, "unmount", errors.Join(os.Rename(c.buildPath("data"), c.buildPath("volumes")), os.Mkdir(c.buildPath("data"), 0o700), os.RemoveAll(c.buildPath("runtime"))))
			moveLedgers("volumes", "data")
			c.launchNodes(c.korvel)
			time.Sleep(15 * time.Second)
			for _, a := range []*application{s.host, s.phone, s.laptop} {
				if errors.Is(a.Err(), device.ErrRevoked) {
					t.Errorf("%s was never revoked, but got the error after which docs/sdk.md says to delete the store: %v", a, a.Err())
				}
			}
			c.stopNodes()
			moveLedgers("data", "volumes")
			harness.RequireSuccess(t, "mount", errors.Join(os.RemoveAll(c.buildPath("data")), os.RemoveAll(c.buildPath("runtime")), os.Rename(c.buildPath("volumes"), c.buildPath("data"))))
			c.launchNodes(c.korvel)
			time.Sleep(8 * time.Second)
			if _, err := c.runOperator("membership", "status"); err != nil {
				output, err := c.runOperator("recover")
				t.Log("korvel recover:", output, err)
			}
			c.waitUntilHealthy(c.korvel)
			for _, a := range []*application{s.host, s.phone, s.laptop} {
				a.closeDevice()
				a.openDevice()
			}
			s.phone.expectMessages(s.group, append(texts, s.host.sendMessages(s.group, "after")...)...)
			harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
			s.expectLockout()
			t.Log("reached the end with the kept stores")
		})
	}
}

// cockroachdb/cockroach 103505: after the theft, the provider replaces its signing key.
func TestRevokeDeviceAfterProviderKeyRotation(t *testing.T) {
	t.Parallel()
	for name, id := range map[string]string{"new key ID": "2", "same key ID": "1"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			s := c.prepareTheft()
			s.phone.linkDevice("tablet")
			for range 8 {
				c.requireAdmin("devices", "tavi")
			}
			c.provider.RotateKey(id)
			harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
			c.requireAdmin("revoke", "tavi", "tablet", "--watch")
			s.expectLockout()
		})
	}
}

// matrix-org/synapse 8088: the provider answers 502.
func TestRevokeDeviceDuringProviderOutage(t *testing.T) {
	t.Parallel()
	t.Run("nodes start and the provider returns", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft()
		c.provider.FailingPath.Store(new("*"))
		c.stopNodes()
		c.startNodes(c.korvel)
		s.phone.expectMessages(s.group, s.host.sendMessages(s.group, "still here")...)
		time.AfterFunc(5*time.Second, func() { c.provider.FailingPath.Store(nil) })
		harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
		s.expectLockout()
	})
	for name, restarts := range map[string]bool{"help desk is signed in": false, "help desk is signed in and nodes restarted earlier": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			s := c.prepareTheft()
			token, err := c.runAdmin("login")
			harness.RequireSuccess(t, "login", err)
			c.korvel.environment = []string{"KORVEL_ADMIN_TOKEN=" + token}
			for range 12 {
				c.requireAdmin("devices", "tavi")
			}
			for id := 1; id <= nodeCount && restarts; id++ {
				c.stopNode(id)
				c.nodes[id-1] = c.launchNode(c.korvel, id)
				c.waitUntilHealthy(c.korvel)
			}
			time.Sleep(5 * time.Second)
			c.provider.FailingPath.Store(new("*"))
			output, err := c.runAdmin("revoke", "tavi", "laptop", "--watch", "--timeout", "20s")
			harness.RequireSuccess(t, "korvel admin revoke "+output, err)
			s.expectLockout()
		})
	}
}
