//go:build faulttest

package scenarios

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/faulttest/internal/harness"
)

var storeKeyPattern = regexp.MustCompile(`state/[0-9a-f]{32}|inbox/[0-9a-f]{16}`)

// scanStoreFile returns every state and inbox value in the bytes of a store file, live or not.
func scanStoreFile(content []byte) (entries []store.Change) {
	aead, _ := chacha20poly1305.NewX(storeKey)
	for _, match := range storeKeyPattern.FindAllIndex(content, -1) {
		// The record header ends with the value's serial type. Only varints of two bytes are decoded.
		serialType := int(content[match[0]-2]&0x7f)<<7 | int(content[match[0]-1])
		key, end := content[match[0]:match[1]], match[1]+(serialType-12)/2
		if end > len(content) || end < match[1]+aead.NonceSize() {
			continue
		}
		sealed := content[match[1]:end]
		if value, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], key); err == nil {
			entries = append(entries, store.Change{Key: string(key), Value: value})
		}
	}
	return entries
}

var messageLabelPattern = regexp.MustCompile(`conversation \d+ message \d+`)

// S10: SQLite's rebalancing leaves copies of deleted values in pages that are still in use, despite secure_delete.
// The application acknowledges the messages of each conversation when the user opens it.
func TestFaultDeletedValuesRemainInStoreFile(t *testing.T) {
	const groupCount, messageCount = 10, 1000
	for name, openedCount := range map[string]int{"fault": 6, "control": groupCount} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			laptop, ama := c.enrolUser("kofi", "laptop"), c.enrolUser("ama", "desktop")
			laptop.closeDevice()
			laptop.openStoreAndClient()
			var err error
			laptop.Device, err = device.Open(laptop.config)
			harness.RequireSuccess(t, "open", err)
			var groups []device.GroupID
			var senders sync.WaitGroup
			for groupIndex := range groupCount {
				group := ama.createGroup("kofi")
				groups = append(groups, group)
				senders.Go(func() {
					for index := range messageCount {
						paddingBytes := rand.N(100)
						if rand.N(10) == 0 {
							paddingBytes = rand.N(3000)
						}
						text := fmt.Sprintf("conversation %d message %d %s", groupIndex, index, strings.Repeat(".", paddingBytes))
						_, err := ama.Send(t.Context(), group, []byte(text))
						harness.ExpectSuccess(t, "send", err)
					}
				})
			}
			senders.Wait()
			eventsByGroup := map[device.GroupID][]device.Event{}
			for range groupCount * (messageCount + 1) {
				event, err := laptop.Receive(laptop.createContext())
				harness.RequireSuccess(t, "receive", err)
				eventsByGroup[event.Group] = append(eventsByGroup[event.Group], event)
			}
			for _, group := range groups[:openedCount] {
				harness.RequireSuccess(t, "acknowledge", laptop.Acknowledge(eventsByGroup[group]...))
			}
			time.Sleep(deletionDelay)
			laptop.closeDevice()

			path := c.buildPath("kofi-laptop.db")
			entries := scanStoreFile(harness.ReadFile(t, path))
			disk, err := store.OpenSQLite(path, storeKey)
			harness.RequireSuccess(t, "open the store", err)
			defer disk.Close()
			var remnants []string
			for _, entry := range entries {
				if live, _ := disk.Get(entry.Key); string(live) != string(entry.Value) {
					remnants = append(remnants, fmt.Sprintf("%s %s", entry.Key, messageLabelPattern.Find(entry.Value)))
				}
			}
			if len(remnants) > 0 {
				t.Errorf("the file holds %d deleted values that the store key decrypts, such as %q", len(remnants), remnants[0])
			}
		})
	}
}
