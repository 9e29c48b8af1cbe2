//go:build faulttest

package connectors

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

type wake struct {
	User             string
	Devices, Reasons []string
	receiveTime      time.Time
}

// webhook records the wakes of the posts that have its basic authentication.
type webhook struct {
	url string
	// failureStatus, unless zero, is the status of every response.
	failureStatus atomic.Int32

	mutex sync.Mutex
	wakes []wake
}

func startWebhook(t *testing.T) *webhook {
	w := &webhook{}
	server := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		var body struct{ Wakes []wake }
		decoder := json.NewDecoder(request.Body)
		decoder.DisallowUnknownFields()
		if _, password, _ := request.BasicAuth(); password != "hook/secret" || request.URL.Path != "/wake" || decoder.Decode(&body) != nil {
			t.Errorf("unexpected request %s %s", request.Method, request.URL)
		}
		if status := w.failureStatus.Load(); status != 0 {
			writer.Header().Set("Location", "/redirected")
			writer.WriteHeader(int(status))
			return
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, entry := range body.Wakes {
			entry.receiveTime = time.Now()
			w.wakes = append(w.wakes, entry)
		}
	})
	w.url = strings.Replace(server.URL, "//", "//korvel:hook%2Fsecret@", 1) + "/wake"
	return w
}

func (w *webhook) buildOptions(serviceKeys string) clusterOptions {
	return clusterOptions{tables: fmt.Sprintf("[service]\nwake_webhook_url = %q\n%s", w.url, serviceKeys)}
}

// listWakes returns the wakes of target after start. An empty reason matches any.
func (w *webhook) listWakes(target *application, reason string, start time.Time) (wakes []wake) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, entry := range w.wakes {
		hasReason := reason == "" || slices.Contains(entry.Reasons, reason)
		if hasReason && entry.receiveTime.After(start) && slices.Contains(entry.Devices, target.ID().String()) {
			wakes = append(wakes, entry)
		}
	}
	return wakes
}

func (w *webhook) waitForWake(timeout time.Duration, target *application, reason string, start time.Time) bool {
	return waitUntil(timeout, func() bool { return len(w.listWakes(target, reason, start)) > 0 })
}

// W3. A message that the phone receives while connected posts nothing, but starts the user's wake interval.
func TestFaultFirstWakeWaitsForUnusedInterval(t *testing.T) {
	runWithControl(t, func(t *testing.T, readsEarlierMessage bool) {
		hook := startWebhook(t)
		c := startCluster(t, hook.buildOptions(""))
		ama, phone := c.enrolUser("ama", "desktop"), c.installApplication(c.createPerson("1", "kofi"), "phone")
		phone.config.SelfUpdateInterval = -1
		harness.RequireSuccess(t, "enrol kofi", phone.startDevice(device.Enrol))
		group, otherGroup := ama.createGroup(phone), ama.createGroup(phone)
		time.Sleep(62 * time.Second) // The setup starts at most two intervals of 30 s.
		if readsEarlierMessage {
			ama.sendMessage(otherGroup, "read in the foreground")
			phone.requireMessage("read in the foreground")
		}
		time.Sleep(time.Second)
		phone.Disconnect()
		time.Sleep(time.Second)
		// The enrolment can wake the phone before its session is active, but that interval has long ended.
		if wakes := hook.listWakes(phone, "", time.Now().Add(-35*time.Second)); len(wakes) > 0 {
			t.Fatalf("invalid test: the phone was woken before the message: %v", wakes)
		}
		start := time.Now()
		ama.sendMessage(group, "sent to a suspended phone")
		isWoken := hook.waitForWake(time.Minute, phone, "message", start)
		t.Logf("first wake after %s", time.Since(start))
		if !isWoken || time.Since(start) > 6*time.Second {
			t.Errorf("the user's first wake came after %s (posted: %t), expected at most 0.5 s", time.Since(start), isWoken)
		}
	})
}

// W3. An evicted user receives the group's messages from escrow, but none of them wakes the user's devices.
func TestFaultEvictedUserGetsNoMessageWake(t *testing.T) {
	runWithControl(t, func(t *testing.T, missesRevocationWake bool) {
		hook := startWebhook(t)
		c := startCluster(t, hook.buildOptions(`wake_interval = "2s"`))
		ama, phone := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone")
		phone.linkDevice("laptop")
		group := ama.createGroup(phone)
		phone.Disconnect()
		c.requireAdmin("revoke", "kofi", "laptop")
		if !missesRevocationWake {
			phone.Connect()
			c.requireAdmin("status", "kofi", "--watch")
			phone.Disconnect()
		}
		ama.sendMessage(group, "evicts a stale leaf after 5 s")
		c.requireAdmin("status", "kofi", "--watch")
		time.Sleep(6 * time.Second)

		start := time.Now()
		const messageCount = 5
		for index := range messageCount {
			ama.sendMessage(group, fmt.Sprint("message ", index))
			time.Sleep(6 * time.Second)
		}
		wakeCount := len(hook.listWakes(phone, "", start))
		phone.Connect()
		for index := range messageCount {
			phone.requireMessage(fmt.Sprint("message ", index))
		}
		if wakeCount < messageCount {
			t.Errorf("%d messages that the phone later decrypted caused %d wakes, expected %[1]d", messageCount, wakeCount)
		}
	})
}

func TestHeldWakeDelivery(t *testing.T) {
	hook := startWebhook(t)
	c := startCluster(t, hook.buildOptions(`wake_interval = "1s"`))
	ama, phone := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone")
	laptop := phone.linkDevice("laptop")
	phone.Disconnect()
	laptop.Disconnect()
	expectWake := func(reason string, timeout time.Duration, trigger func()) {
		t.Helper()
		start := time.Now()
		if trigger(); !hook.waitForWake(timeout, phone, reason, start) {
			t.Errorf("no wake with reason %q within %s", reason, timeout)
		}
	}
	group := ama.createGroup()
	expectWake("membership", 3*time.Second, func() { _, _ = ama.AddMembers(ama.createContext(), group, "kofi") })
	expectWake("key_packages", 3*time.Second, func() {
		for range 64 {
			_, _ = ama.ClaimKeyPackage(ama.createContext(), "kofi")
		}
	})
	for _, status := range []int32{http.StatusTemporaryRedirect, http.StatusTooManyRequests, http.StatusInternalServerError} {
		expectWake("message", 3*time.Second, func() {
			hook.failureStatus.Store(status)
			ama.sendMessage(group, "retried")
			time.Sleep(3 * time.Second)
			hook.failureStatus.Store(0)
		})
	}
	expectWake("revocation", time.Second, func() { c.requireAdmin("revoke", "kofi", "laptop") })
	revocationTime := time.Now()
	expectWake("revocation", 18*time.Second, func() {})
	expectWake("revocation", 2*time.Second, func() {
		c.stopNodes()
		c.startNodes()
	})
	if wakes := hook.listWakes(laptop, "", revocationTime); len(wakes) > 0 {
		t.Errorf("the revoked device was woken: %v", wakes)
	}
	c.expectLogsWithout("hook/secret", "hook%2Fsecret")
}
