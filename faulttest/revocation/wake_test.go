//go:build faulttest

package revocation

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

type wake struct {
	User    string
	Reasons []string
}

// webhook records, by user and reason, when the first post arrived that it then accepted.
type webhook struct {
	settings     string
	arrivalTimes sync.Map
}

func startWebhook(t *testing.T, computeStatus func([]wake) int) *webhook {
	w := &webhook{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct{ Wakes []wake }
		_ = json.NewDecoder(request.Body).Decode(&body)
		arrivalTime := time.Now()
		status := computeStatus(body.Wakes)
		if writer.WriteHeader(status); status != http.StatusOK {
			return
		}
		for _, entry := range body.Wakes {
			for _, reason := range entry.Reasons {
				w.arrivalTimes.LoadOrStore([2]string{entry.User, reason}, arrivalTime)
			}
		}
	}))
	t.Cleanup(server.Close)
	w.settings = fmt.Sprintf("wake_webhook_url = %q", server.URL)
	return w
}

func (w *webhook) waitForWake(user, reason string, timeout time.Duration) (arrivalTime time.Time, err error) {
	err = retryCall(timeout, func() error {
		value, found := w.arrivalTimes.Load([2]string{user, reason})
		if !found {
			return fmt.Errorf("the webhook has accepted no %s wake of %s in %s", reason, user, timeout)
		}
		arrivalTime = value.(time.Time)
		return nil
	})
	return arrivalTime, err
}

// enrolOfflineUser returns the laptop of a user whose two devices are closed.
func (c *cluster) enrolOfflineUser(user string) *application {
	phone := c.enrolUser(user, "phone")
	laptop := phone.linkDevice("laptop")
	_, err := phone.CreateGroup(phone.createContext())
	harness.RequireSuccess(c.t, "create a group", err)
	laptop.closeDevice()
	phone.syncAndClose()
	return laptop
}

// TestFaultRefusedWakeBlocksLaterRevocationWakes covers W2: a revocation's first wake is posted "in its own request".
func TestFaultRefusedWakeBlocksLaterRevocationWakes(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasRefusedWake bool) {
		hook := startWebhook(t, func(wakes []wake) int {
			if slices.ContainsFunc(wakes, func(entry wake) bool { return entry.User == "unregistered" }) {
				return http.StatusBadRequest
			}
			return http.StatusOK
		})
		c := startCluster(t, hook.settings, "--account-shards", "1")
		unregistered, laptop := c.enrolUser("unregistered", "desktop"), c.enrolOfflineUser("kofi")
		if revoked := unregistered.linkDevice("laptop"); hasRefusedWake {
			c.revokeAsAdministrator(revoked)
			harness.RequireSuccess(t, "wait for done", c.waitUntilDone(revoked, callTimeout))
		}
		time.Sleep(3 * time.Second)
		c.revokeAsAdministrator(laptop)
		_, err := hook.waitForWake("kofi", "revocation", 65*time.Second)
		harness.ExpectSuccess(t, "wait for the wake", err)
	})
}

// TestFaultSlowPostDelaysNextRevocationWake covers W2. The webhook always answers within the limit of 5 s.
func TestFaultSlowPostDelaysNextRevocationWake(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasEarlierPost bool) {
		hook := startWebhook(t, func([]wake) int {
			time.Sleep(4 * time.Second)
			return http.StatusOK
		})
		c := startCluster(t, hook.settings, "--account-shards", "1")
		otherLaptop, laptop := c.enrolOfflineUser("ama"), c.enrolOfflineUser("kofi")
		if hasEarlierPost {
			c.revokeAsAdministrator(otherLaptop)
		}
		start := time.Now()
		c.revokeAsAdministrator(laptop)
		arrivalTime, err := hook.waitForWake("kofi", "revocation", callTimeout)
		harness.RequireSuccess(t, "wait for the wake", err)
		if delay := arrivalTime.Sub(start); delay > time.Second {
			t.Errorf("the wake was posted %s after the revocation, expected at once", delay)
		}
	})
}
