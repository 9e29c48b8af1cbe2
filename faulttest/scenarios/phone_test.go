//go:build faulttest

package scenarios

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/faulttest/internal/harness"
)

// theft is a colleague and a user who share a group. The user's laptop is about to be stolen.
type theft struct {
	host, phone, laptop *application
	group               device.GroupID
}

func (c *cluster) prepareTheft() theft {
	c.t.Helper()
	s := theft{host: c.enrolUser("orla", "desktop"), phone: c.enrolUser("tavi", "phone")}
	s.laptop, s.group = s.phone.linkDevice("laptop"), s.host.createGroup("tavi")
	s.phone.expectEvent(s.group, device.EventJoined)
	s.laptop.expectEvent(s.group, device.EventJoined)
	return s
}

// expectLockout checks that the next message reaches the phone and not the laptop.
func (s theft) expectLockout() {
	s.host.t.Helper()
	s.host.sendMessages(s.group, "secret")
	s.phone.expectCondition(callTimeout, s.group, `"secret"`, func() bool { return slices.Contains(s.phone.listMessages(s.group), "secret") })
	s.laptop.expectCondition(callTimeout, s.group, "a locked-out laptop", func() bool {
		return errors.Is(s.laptop.Err(), device.ErrRevoked) && !slices.Contains(s.laptop.listMessages(s.group), "secret")
	})
}

// signalapp/Signal-iOS 4310: the user reports the theft on a public network that has a login page.
func TestRevokeDeviceBehindCaptivePortal(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"own certificate", "plain HTTP", "silent"} {
		t.Run(kind, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			s := c.prepareTheft()
			portal := createServer(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "<h1>Accept the terms</h1>") })
			switch kind {
			case "own certificate":
				portal.StartTLS()
			case "plain HTTP":
				portal.Start()
			}
			defer portal.Close()
			var hasAccepted atomic.Bool
			var dialCount atomic.Int32
			s.phone.closeDevice()
			s.phone.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				if !hasAccepted.Load() {
					address = portal.Listener.Addr().String()
					dialCount.Add(1)
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			s.phone.openDevice()
			const delay = 45 * time.Second
			start := time.Now()
			time.AfterFunc(delay, func() { hasAccepted.Store(true) })
			_, err := s.phone.Revoke(harness.CreateContext(t, delay+callTimeout), s.laptop.ID())
			harness.RequireSuccess(t, "revoke", err)
			t.Log("revoked", time.Since(start)-delay, "after the login;", dialCount.Load(), "connections to the portal")
			s.expectLockout()
		})
	}
}

// RocketChat/Rocket.Chat.Android 293: the second factor is in another application on the same phone.
func TestRevokeDeviceAcrossApplicationSwitch(t *testing.T) {
	t.Parallel()
	for name, disconnects := range map[string]bool{"the system drops the socket": false, "Disconnect and Connect": true} {
		t.Run(name, func(t *testing.T) {
			c, network := startCluster(t, clusterOptions{}), &link{}
			s := c.prepareTheft()
			s.phone.closeDevice()
			signIn := s.phone.config.SignIn
			s.phone.transport.DialContext = network.dialNode
			s.phone.config.SignIn = func(ctx context.Context, nonce string) (string, error) {
				if disconnects { // as docs/sdk.md asks of an application that is suspended and resumed
					time.AfterFunc(time.Second, s.phone.Disconnect)
					time.AfterFunc(4*time.Second, s.phone.Connect)
				} else {
					defer network.generation.Add(1)
				}
				time.Sleep(5 * time.Second)
				return signIn(ctx, nonce)
			}
			harness.RequireSuccess(t, "revoke", s.phone.openDevice().revokeDevice(s.laptop.ID()))
			s.expectLockout()
		})
	}
}

// pushService is the operator's webhook.
type pushService struct {
	mutex   sync.Mutex
	reasons map[string][]string
}

func startClusterWithPush(t *testing.T) (*cluster, *pushService) {
	return startClusterWithWakeInterval(t, "2s")
}

func startClusterWithWakeInterval(t *testing.T, interval string) (*cluster, *pushService) {
	c, p := createCluster(t, clusterOptions{}), &pushService{reasons: map[string][]string{}}
	server := startServer(func(_ http.ResponseWriter, request *http.Request) {
		var body struct {
			Wakes []struct{ Devices, Reasons []string }
		}
		_ = json.NewDecoder(request.Body).Decode(&body)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for _, wake := range body.Wakes {
			for _, id := range wake.Devices {
				p.reasons[id] = append(p.reasons[id], wake.Reasons...)
			}
		}
	})
	t.Cleanup(server.Close)
	c.editConfigs("[service]\n", fmt.Sprintf("[service]\nwake_webhook_url = %q\nwake_interval = %q\n", server.URL, interval))
	c.startNodes(c.korvel)
	return c, p
}

// takeReasons returns the reasons of the device's wakes since the last call.
func (p *pushService) takeReasons(a *application) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer delete(p.reasons, a.ID().String())
	return p.reasons[a.ID().String()]
}

func (p *pushService) expectWake(a *application, reason string, timeout time.Duration) {
	a.t.Helper()
	harness.ExpectSuccess(a.t, a.String(), retryCall(timeout, func() error {
		if !slices.Contains(p.takeReasons(a), reason) {
			return fmt.Errorf("no wake for a %s within %s", reason, timeout)
		}
		return nil
	}))
}

// matrix-org/synapse 8925.
func TestStopWakingRevokedDevice(t *testing.T) {
	c, push := startClusterWithPush(t)
	s := c.prepareTheft()
	s.laptop.closeDevice()
	time.Sleep(3 * time.Second)
	s.host.sendMessages(s.group, "before")
	push.expectWake(s.laptop, "message", callTimeout)
	harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
	s.phone.closeDevice()
	push.takeReasons(s.laptop)
	time.Sleep(3 * time.Second)
	s.host.sendMessages(s.group, "after")
	push.expectWake(s.phone, "message", callTimeout)
	if reasons := push.takeReasons(s.laptop); len(reasons) > 0 {
		t.Errorf("the revoked laptop was woken for %v", reasons)
	}
}

// signalapp/Signal-iOS 6238: a message arrives while the phone has no coverage.
func TestWakePhoneThatLostCoverage(t *testing.T) {
	t.Parallel()
	for name, isEarly := range map[string]bool{"message after the node noticed": false, "message before the node noticed": true} {
		t.Run(name, func(t *testing.T) {
			c, push := startClusterWithPush(t)
			s := c.prepareTheft()
			s.laptop.closeDevice()
			s.phone.closeDevice()
			var isLost atomic.Bool
			var remotes sync.Map
			s.phone.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				if isLost.Load() {
					return nil, syscall.ENETUNREACH
				}
				remote, err := new(net.Dialer).DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				remotes.Store(remote, true)
				socket, local := net.Pipe()
				go new(link).forwardBytes(remote, local, isLost.Load)
				go new(link).forwardBytes(local, remote, isLost.Load)
				return socket, nil
			}
			harness.RequireSuccess(t, "sync", s.phone.openDevice().Sync(s.phone.createContext()))
			time.Sleep(6 * time.Second)
			push.takeReasons(s.phone)
			isLost.Store(true)
			s.phone.Disconnect() // The screen locks, and the node does not hear of it.
			if isEarly {
				s.host.sendMessages(s.group, "call me")
			}
			time.Sleep(10 * time.Second)
			for remote := range remotes.Range { // TCP gives up.
				remote.(net.Conn).Close()
			}
			if time.Sleep(3 * time.Second); !isEarly {
				s.host.sendMessages(s.group, "call me")
			}
			push.expectWake(s.phone, "message", 90*time.Second)
		})
	}
}

// element-hq/element-ios 4335: the notification extension runs while the application is suspended.
func TestReadMessagesInNotificationExtension(t *testing.T) {
	t.Parallel()
	// docs/mobile-push.md: the application "calls Disconnect or Close before it is suspended".
	t.Run("after Disconnect", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft()
		s.phone.Disconnect()
		s.host.sendMessages(s.group, "hello")
		c.requireDevice(c.korvel, s.phone.String(), "receive")
	})
	t.Run("after closing the store, with killed extensions", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft()
		var texts, replies []string
		for round := range 30 {
			s.phone.closeDevice()
			texts = append(texts, s.host.sendMessages(s.group, generateTexts(fmt.Sprint("round ", round), 5, 0)...)...)
			if s.host.updateLeaf(s.group); round == 12 {
				c.requireAdmin("revoke", "tavi", "laptop")
			}
			_ = c.korvel.buildCommand(harness.CreateContext(t, time.Duration(20+round*10)*time.Millisecond), c.buildDeviceArguments(s.phone.String(), "sync")...).Run()
			replies = append(replies, s.phone.openDevice().sendMessages(s.group, fmt.Sprint("reply ", round))...)
		}
		s.phone.expectMessages(s.group, texts...)
		s.host.expectMessages(s.group, replies...)
		s.expectLockout()
	})
}

// element-hq/element-ios 3868: iOS ends a notification extension that uses more than 24 MB.
func TestFitInNotificationExtension(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	extension := program{path: c.buildPath("Notification.appex/extension"), environment: []string{"GOMEMLIMIT=off"}}
	output, err := exec.Command("go", "build", "-o", extension.path, "./testdata/extension").CombinedOutput()
	harness.RequireSuccess(t, string(output), err)
	s := c.prepareTheft()
	s.laptop.closeDevice()
	groups := make([]device.GroupID, 300)
	for index := range groups {
		groups[index] = s.host.createGroup("tavi")
	}
	for _, step := range []struct {
		name    string
		prepare func()
	}{
		{"one message", func() { s.host.sendMessages(s.group, "hello") }},
		{"a night's 3,000 messages", func() {
			for _, group := range groups {
				s.host.sendMessages(group, generateTexts("note", 10, 200)...)
			}
		}},
		{"60 photos", func() {
			for _, group := range groups[:6] {
				s.host.sendMessages(group, generateTexts("photo", 10, 200_000)...)
			}
		}},
		{"a revocation", func() { c.requireAdmin("revoke", "tavi", "laptop") }},
	} {
		harness.RequireSuccess(t, "sync", s.phone.Sync(s.phone.createContext()))
		time.Sleep(2 * time.Second)
		s.phone.closeDevice()
		step.prepare()
		output, err := extension.runCommand(append([]string{c.buildPath("%s.db", s.phone), c.buildPath("store.key"), c.buildPath("config/ca.pem")}, c.addresses...)...)
		harness.RequireSuccess(t, step.name, err)
		var messageCount, peak int
		_, _ = fmt.Sscan(output, &messageCount, &peak)
		if t.Logf("%s: %d messages, %.1f MiB", step.name, messageCount, float64(peak)/1024); peak > 24<<10 {
			t.Errorf("%s: the extension exceeds 24 MiB", step.name)
		}
		s.phone.openDevice()
	}
}

// signalapp/Signal-Desktop 6443 and 1144. It mounts a small tmpfs, so run it as root under "unshare -m".
func TestUseDeviceWithFullDisk(t *testing.T) {
	t.Parallel()
	prepareDisk := func(t *testing.T) (s theft, fillDisk, freeDisk func()) {
		c := startCluster(t, clusterOptions{})
		harness.RequireSuccess(t, "create the mount point", os.Mkdir(c.buildPath("small"), 0o700))
		if err := syscall.Mount("tmpfs", c.buildPath("small"), "tmpfs", 0, "size=16m"); err != nil {
			t.Skip("mount:", err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(c.buildPath("small"), syscall.MNT_DETACH) })
		s = c.prepareTheft()
		s.phone.closeDevice()
		small := *c
		small.directory, s.phone.cluster = c.buildPath("small"), &small
		harness.WriteFile(t, small.buildPath("%s.db", s.phone), harness.ReadFile(t, c.buildPath("%s.db", s.phone)))
		harness.RequireSuccess(t, "sync", s.phone.openDevice().Sync(s.phone.createContext()))
		time.Sleep(7 * time.Second)
		return s, func() { _ = os.WriteFile(small.buildPath("video"), make([]byte, 17<<20), 0o600) }, func() { _ = os.Remove(small.buildPath("video")) }
	}
	t.Run("messages", func(t *testing.T) {
		s, fillDisk, freeDisk := prepareDisk(t)
		fillDisk()
		texts := s.host.sendMessages(s.group, generateTexts("note", 50, 5000)...)
		s.host.updateLeaf(s.group)
		s.phone.expectCondition(callTimeout, s.group, "ErrStorage", func() bool { return errors.Is(s.phone.Err(), device.ErrStorage) })
		s.phone.closeDevice()
		fillDisk()
		disk, err := store.OpenSQLite(s.phone.cluster.buildPath("%s.db", s.phone), storeKey)
		if t.Log("start on a full disk:", err); err == nil {
			disk.Close()
		} else if errors.Is(err, store.ErrWrongKey) {
			t.Error("a full disk is reported as a wrong key")
		}
		freeDisk()
		s.phone.openDevice().expectMessages(s.group, texts...)
		s.host.expectMessages(s.group, s.phone.sendMessages(s.group, "back")...)
	})
	t.Run("revocation", func(t *testing.T) {
		s, fillDisk, freeDisk := prepareDisk(t)
		fillDisk()
		_, err := s.phone.Revoke(s.phone.createContext(), s.laptop.ID())
		t.Log("Revoke on a full disk:", err)
		s.laptop.expectCondition(callTimeout, s.group, "ErrRevoked", func() bool { return errors.Is(s.laptop.Err(), device.ErrRevoked) })
		s.host.sendMessages(s.group, "meanwhile")
		s.phone.closeDevice()
		freeDisk()
		s.phone.openDevice().expectMessages(s.group, "meanwhile")
		s.expectLockout()
	})
}

// xmtp/xmtp-js 1231 and 1429: installations pile up until nothing can be added or revoked.
func TestRevokeDeviceAfterManyInstallations(t *testing.T) {
	t.Parallel()
	t.Run("at the limit", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft()
		for index := range 30 {
			s.phone.linkDevice(fmt.Sprint("tab", index)).closeDevice()
		}
		t.Log("device 33:", c.installApplication("tavi", "extra").startDevice(s.phone.approveNewDevice))
		harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
		s.expectLockout()
		s.phone.linkDevice("spare").closeDevice()
		s.phone.closeDevice()
		replacement := c.installApplication("tavi", "replacement")
		harness.RequireSuccess(t, "recover at the limit", replacement.startDevice(c.recoverWithApproval))
		replacement.expectEvent(s.group, device.EventJoined)
	})
	t.Run("abandoned links", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft()
		for index := range 40 {
			tab := c.installApplication("tavi", fmt.Sprint("tab", index))
			tab.openStoreAndClient()
			if link, err := device.BeginLink(tab.createContext(), tab.config); err == nil {
				_ = link.Close()
			}
			tab.closeDevice()
		}
		harness.ExpectSuccess(t, "link after 40 abandoned attempts", c.installApplication("tavi", "tablet").startDevice(s.phone.approveNewDevice))
		harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
		s.expectLockout()
		c.requireAdmin("revoke", "tavi", "tab39")
		s.phone.linkDevice("first")
		s.phone.linkDevice("second")
		t.Log("revoking works, and frees the slot of an abandoned link")
	})
	t.Run("300 installations while a tablet sleeps", func(t *testing.T) {
		c := createCluster(t, clusterOptions{})
		for id := 1; id <= nodeCount; id++ {
			c.editConfig(id, "[cluster]\n", "[quotas]\nlinks_per_day = 1000\n[cluster]\n")
		}
		c.startNodes(c.korvel)
		s := c.prepareTheft()
		tablet := s.phone.linkDevice("tablet")
		tablet.closeDevice()
		var texts []string
		for index := range 300 {
			tab := s.phone.linkDevice(fmt.Sprint("tab", index))
			tab.closeDevice()
			harness.RequireSuccess(t, "revoke "+tab.String(), s.phone.revokeDevice(tab.ID()))
			texts = append(texts, s.host.sendMessages(s.group, fmt.Sprint("day ", index))...)
		}
		s.phone.closeDevice()
		s.phone = tablet.openDevice()
		harness.RequireSuccess(t, "revoke from the tablet", tablet.revokeDevice(s.laptop.ID()))
		tablet.expectMessages(s.group, texts...)
		s.expectLockout()
	})
}

// keybase/client 12512: the only surviving device has been in a drawer for 400 days.
func TestRevokeFromDeviceAfterLongAbsence(t *testing.T) {
	const age = 400 * day
	c := createCluster(t, clusterOptions{age: age})
	past := shiftClock(t, -age)
	c.provider.ClockOffset.Store(int64(-age))
	c.startNodes(past)
	c.tls.Time = func() time.Time { return time.Now().Add(time.Duration(c.provider.ClockOffset.Load())) }
	s := c.prepareTheft()
	s.phone.closeDevice()
	s.host.sendMessages(s.group, "last year")
	s.host.closeDevice()
	s.laptop.closeDevice()
	c.stopNodes()
	c.provider.ClockOffset.Store(0)
	c.rotateSecrets("rotate-authority")
	c.rotateSecrets("rotate-issuer-key")
	c.rotateSecrets("rotate-issuer-key")
	c.startNodes(c.korvel)
	s.host.openDevice().sendMessages(s.group, "this year")
	s.laptop.openDevice()
	time.Sleep(70 * time.Second) // The laptop's maintenance runs.
	newGroup := s.host.createGroup("tavi")
	s.host.sendMessages(newGroup, "welcome")
	s.laptop.expectMessages(newGroup, "welcome")
	s.laptop.Disconnect()
	harness.RequireSuccess(t, "revoke", s.phone.openDevice().revokeDevice(s.laptop.ID()))
	s.laptop.Connect()
	s.phone.expectMessages(s.group, "last year", "this year")
	s.phone.expectMessages(newGroup, "welcome")
	s.expectLockout()
}
