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
)

// W3, W4. The webhook refuses at once, with status 400, each post that names one of 120 unregistered users.
func TestFaultManyRefusedUsersDelayOtherWakes(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRefused bool) {
		hook := startWebhook(t)
		var isRefusing atomic.Bool
		front := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if isRefusing.Load() && bytes.Contains(body, []byte(`"unregistered`)) {
				writer.WriteHeader(http.StatusBadRequest)
			} else if response, err := http.Post(hook.url, "application/json", bytes.NewReader(body)); err == nil {
				response.Body.Close()
			}
		})
		c := startCluster(t, (&webhook{url: front.URL}).buildOptions(`wake_interval = "1s"`))
		ama := c.enrolUser("ama", "desktop")
		group := ama.createGroup()
		var phones []*application
		var users []string
		for index := range 140 {
			user := fmt.Sprint("unregistered", index)
			if index < 20 {
				user = fmt.Sprint("user", index)
			}
			users, phones = append(users, user), append(phones, c.enrolUser(user, "phone"))
			phones[index].Disconnect()
		}
		if _, err := ama.AddMembers(ama.createContext(), group, users...); err != nil {
			t.Fatal(err)
		}
		time.Sleep(7 * time.Second)
		isRefusing.Store(isRefused)
		start := time.Now()
		ama.sendMessage(group, "text")
		for _, phone := range phones[:20] {
			hook.waitForWake(max(time.Millisecond, 45*time.Second-time.Since(start)), phone, "message", start)
		}
		delay := time.Since(start)
		if t.Log("delay", delay); delay > 6*time.Second {
			t.Errorf("the last registered user waited at least %s for its wake, expected at most 5.5 s", delay)
		}
	})
}
