//go:build faulttest

package connectors

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
)

// W3. The webhook does not answer the posts that name one user.
func TestFaultSlowWakeDelaysOtherUsers(t *testing.T) { testSlowWake(t, 8, 1500*time.Millisecond) }

// W3. With this many users, each post has several.
func TestFaultSlowWakeDelaysUsersOfTheSamePost(t *testing.T) {
	testSlowWake(t, 80, 4500*time.Millisecond)
}

func testSlowWake(t *testing.T, userCount int, maxDelay time.Duration) {
	runWithControl(t, func(t *testing.T, isSlow bool) {
		hook := startWebhook(t)
		var isStalling atomic.Bool
		front := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if isStalling.Load() && bytes.Contains(body, []byte(`"slow"`)) {
				<-request.Context().Done()
			} else if response, err := http.Post(hook.url, "application/json", bytes.NewReader(body)); err == nil {
				response.Body.Close()
			}
		})
		c := startCluster(t, (&webhook{url: front.URL}).buildOptions(`wake_interval = "1s"`))
		ama, slow := c.enrolUser("ama", "desktop"), c.enrolUser("slow", "phone")
		slowGroup, group := ama.createGroup(slow), ama.createGroup()
		var phones []*application
		for index := range userCount {
			phones = append(phones, c.enrolUser(fmt.Sprint("user", index), "phone"))
			ama.addMember(group, phones[index])
			ama.addMember(slowGroup, phones[index])
			phones[index].Disconnect()
		}
		slow.Disconnect()
		time.Sleep(3 * time.Second)
		isStalling.Store(isSlow)
		for _, id := range []device.GroupID{slowGroup, group} {
			start := time.Now()
			ama.sendMessage(id, "text")
			for _, phone := range phones {
				hook.waitForWake(time.Minute, phone, "message", start)
			}
			if delay := time.Since(start); delay > maxDelay {
				t.Errorf("another user's wake came after %s, expected 0.5 s (the group has the slow user: %t)", delay, id == slowGroup)
			}
			time.Sleep(7 * time.Second)
		}
	})
}
