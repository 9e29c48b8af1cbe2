//go:build faulttest

package robustness

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultSkipBudgetHidesSiblingMessages checks S3 and P7. The stolen device empties its user's skip budget at the
// colleague, and then sends a valid message of generation 480. The phone, whose budget is full after each start,
// follows that jump and the colleague does not. The control makes the same jump with a full budget.
func TestFaultSkipBudgetHidesSiblingMessages(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const messageCount, skippedCount = 10, 480
		c := startCluster(t, clusterOptions{})
		harness.WriteFile(t, c.buildPath("store.key"), generateRandomBytes(store.KeyBytes))
		runDevice := func(storeName string, arguments ...string) string {
			output, err := exec.Command(c.binary, append([]string{"device", "--profile", c.buildPath("profile.json"),
				"--key-file", c.buildPath("store.key"), "--store", c.buildPath("%s.db", storeName)}, arguments...)...).CombinedOutput()
			harness.RequireSuccess(t, fmt.Sprint(arguments, string(output)), err)
			return string(output)
		}
		runDevice("bob", "enrol", "bob", "desktop")
		runDevice("phone", "enrol", "kofi", "phone")
		laptop := c.installApplication("kofi", "laptop")
		link := requireValue(device.BeginLink(laptop.createContext(), laptop.config))
		runDevice("phone", "approve", link.Code())
		laptop.Device = requireValue(link.Wait(laptop.createContext()))
		group := laptop.createGroup("bob")
		runDevice("phone", "send", group.String(), "first")
		stolen := laptop.closeAndReadSecrets()
		s, state := c.openSession(0, stolen.User, stolen.DeviceKey), stolen.Groups[group]
		sendRaw := func(message []byte) {
			send := &korvelv1.SendRequest{Message: message, AfterSequence: state.Sequence}
			state.Sequence = requireValue(s.call(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Send{Send: send}})).GetSend().Sequence
		}
		spendTokens := func(tokenCount uint32) {
			if !hasTrigger {
				tokenCount = 0
			}
			sendRaw(buildUndecryptableMessage(state.Group, state.Group.ExportSecrets().SenderDataSecret, tokenCount))
		}
		spendTokens(mls.MaxGenerationGap)
		spendTokens(mls.MaxGenerationGap - 1500) // The rest exceeds the phone's threshold for a commit.
		runDevice("phone", "sync")
		spendTokens(1500)
		var message []byte
		for range skippedCount + 1 {
			next, encrypted, err := stolen.Keyring.Encrypt(state.Group, []byte("thief"), nil)
			harness.RequireSuccess(t, "encrypt", err)
			state.Group, message = next, encrypted.Message.Marshal()
		}
		sendRaw(message)
		for index := range messageCount {
			runDevice("phone", "send", group.String(), fmt.Sprint("from-phone-", index))
		}
		runDevice("phone", "revoke", "laptop")
		output := runDevice("bob", "receive")
		if count := strings.Count(output, "from-phone-"); count != messageCount {
			t.Errorf("bob read %d of the phone's %d acknowledged messages:\n%s", count, messageCount, output)
		}
	})
}

// TestHeldListLimitsAdmitLargeGroup checks B11: one call adds, replaces or removes 4,999 users.
func TestHeldListLimitsAdmitLargeGroup(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	host, reader := c.enrolUser("host"), c.enrolUser("reader")
	var users []string
	var enrolments errgroup.Group
	enrolments.SetLimit(48)
	for index := range 4998 {
		user := fmt.Sprint("u", index)
		users = append(users, user)
		enrolments.Go(func() error {
			a := c.installApplication(user, "phone")
			defer a.config.Client.Close()
			a.config.KeyPackageCount = 2
			enrolled, err := device.Enrol(a.createContext(), a.config)
			if err != nil {
				return err
			}
			return enrolled.Close()
		})
	}
	harness.RequireSuccess(t, "enrol", enrolments.Wait())
	t.Log("enrolled")
	ctx, group := harness.CreateContext(t, 2*time.Minute), host.createGroup()
	_, err := host.AddMembers(ctx, group, append(users, "reader")...)
	harness.RequireSuccess(t, "add", err)
	harness.RequireSuccess(t, "send", reader.sendMessage(ctx, group, 10))
	harness.RequireSuccess(t, "revoke", reader.revokeDevice(ctx, reader.linkDevice("laptop").ID()))
	harness.RequireSuccess(t, "resync", reader.ResyncGroup(ctx, group))
	_, err = host.ReplaceMembers(ctx, group, users...)
	harness.RequireSuccess(t, "replace", err)
	_, err = reader.RemoveMembers(ctx, group, users...)
	harness.RequireSuccess(t, "remove", err)
	harness.RequireSuccess(t, "send", host.sendMessage(ctx, group, 10))
}
