package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/protocol/release"
	"korvel.example/korvel/internal/service/admin/devicelist"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

type adminHarness struct {
	*testing.T
	*fixture.Fixture
	ctx context.Context
}

func (h adminHarness) requireNoError(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h adminHarness) runAdmin(expectedExitCode int, expectedPattern string, arguments ...string) string {
	h.Helper()
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(h.Output())
	root.SetArgs(append([]string{"admin", "--profile", h.Cluster.ProfilePath()}, arguments...))
	err := root.ExecuteContext(h.ctx)
	h.Logf("korvel admin %q: %v\n%s", arguments, err, &output)
	if getAdminExitCode(err) != expectedExitCode || !regexp.MustCompile(expectedPattern).MatchString(output.String()) {
		h.Fatalf("exit code is %d, expected %d and output that matches %q",
			getAdminExitCode(err), expectedExitCode, expectedPattern)
	}
	return output.String()
}

// createUser enrols a laptop and returns the user's phone.
func (h adminHarness) createUser(user string) *fixture.Device {
	laptop, err := h.StartDevice(h.ctx, engine.Enrol, h.BuildConfig(user, "laptop"))
	h.requireNoError(err)
	phone, err := h.StartDevice(h.ctx, laptop.LinkSibling, h.BuildConfig(user, "phone\u202e"))
	h.requireNoError(err)
	return phone
}

func writeRevocationFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "devices.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAdminCommands(t *testing.T) {
	tier.SkipIfShort(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	running, err := fixture.Start(ctx, localcluster.Options{})
	h := adminHarness{t, running, ctx}
	h.requireNoError(err)
	defer func() { h.requireNoError(h.Close()) }()
	kofi, ama := h.createUser("kofi"), h.createUser("ama")
	group, err := kofi.CreateGroupWith(ctx, "ama")
	h.requireNoError(err)
	h.requireNoError(ama.SyncGroup(ctx, group))
	h.requireNoError(h.Cluster.WaitHealthy(ctx))

	t.Setenv(adminTokenVariable, "expired")
	h.runAdmin(adminExitDenied, "^$", "users")
	t.Setenv(adminTokenVariable, h.runAdmin(0, `^\S+\n$`, "login"))
	h.runAdmin(0, "(?s)"+release.Version+".*shards are healthy", "health")
	h.runAdmin(0, "^ama\nkofi\n$", "users")
	h.runAdmin(0, `"phone\\u202e" +active`, "devices", "kofi")
	h.runAdmin(0, `"key":"`+kofi.ID().String(), "devices", "kofi", "--json")
	h.runAdmin(adminExitNotFound, "^$", "status", "kofi", "laptop")
	h.runAdmin(adminExitInvalid, "^$", "revoke", "kofi")

	kofi.Disconnect()
	h.runAdmin(0, "locked out", "revoke", "kofi", "laptop")
	h.runAdmin(adminExitIncomplete, group.String()+" +awaiting sibling", "status", "kofi")
	h.runAdmin(0, "AWAITING_SIBLING", "revoke", "kofi", "laptop", "--json")
	h.runAdmin(adminExitInvalid, "^$", "users", "--limit", "0")
	h.runAdmin(0, "^kofi\n$", "users", "--pending")
	kofi.Connect()
	h.runAdmin(0, `"done":true.*"refreshed_count":1`, "status", "kofi", "--watch", "--json")

	h.checkTheftCommands(kofi)

	h.requireNoError(h.Cluster.Nodes()[0].Kill())
	path := writeRevocationFile(t, "absent,laptop\nama,laptop\nkofi,laptop\n")
	h.runAdmin(adminExitNotFound, "absent.*failed.*\nama.*done.*\nkofi.*done.* sealed", "revoke", "--file", path, "--watch")
	h.runAdmin(adminExitInvalid, "^$", "deactivate", "kofi")
	h.runAdmin(0, "deactivated", "deactivate", "kofi", "--yes")
	h.runAdmin(0, "deactivated +administrator admin", "audit", "kofi")

	h.requireNoError(h.Cluster.Nodes()[1].Kill())
	h.requireNoError(h.Cluster.Nodes()[2].Kill())
	h.runAdmin(adminExitUnavailable, "^$", "health")
}

// checkTheftCommands revokes a user's only device, undoes its changes, and revokes its replacement of the same name.
func (h adminHarness) checkTheftCommands(colleague *fixture.Device) {
	stolen, err := h.StartDevice(h.ctx, engine.Enrol, h.BuildConfig("esi", "laptop"))
	h.requireNoError(err)
	group, err := stolen.CreateGroupWith(h.ctx, colleague.User(), "ama")
	h.requireNoError(err)
	position, err := stolen.Send(h.ctx, group, []byte("wire the money"))
	h.requireNoError(err)
	path := writeRevocationFile(h.T, "user;device\r\nesi;laptop\r\n")
	h.runAdmin(0, `locked out .* 2\n`, "revoke", "esi", "laptop") // A job would evict the user at once.
	h.runAdmin(0, `locked out .* 2\n`, "revoke", "--file", path)
	h.runAdmin(adminExitIncomplete, "awaiting recovery", "status", "esi")

	h.runAdmin(adminExitIncomplete, `open +2\n`, "status", "esi")
	listID := regexp.MustCompile(`--close (\w+)`).FindStringSubmatch(h.runAdmin(0, "ama .* the device", "review", "esi", "laptop"))[1]
	h.runAdmin(adminExitNotFound, "^$", "review", "esi", "laptop", "--remove", "absent", "--close", listID)
	h.runAdmin(adminExitIncomplete, "The review is open", "review", "esi", "laptop", "--close", "outdated")
	h.runAdmin(0, "(?s)Decided by administrator admin.*is closed", "review", "esi", "laptop", "--close", listID)
	h.runAdmin(adminExitIncomplete, `closed +2\n`, "status", "esi")

	h.runAdmin(0, fmt.Sprintf("%s +%d\n\n.*sent: 1", group, position.Sequence), "messages", "esi", "laptop", "--since", "1h")
	listed := h.runAdmin(0, "can still read: 2", "changes", "esi", "laptop", "--since", "1h")
	changeID := regexp.MustCompile(`(\w+) .* ama +undoable`).FindStringSubmatch(listed)[1]
	h.runAdmin(adminExitInvalid, "^$", "undo", "esi", "laptop", "--all")
	h.runAdmin(adminExitInvalid, "^$", "changes", "esi", "laptop", "--since", "2999-01-01")
	h.runAdmin(adminExitNotFound, "^$", "undo", "esi", "laptop", changeID, "absent")
	h.runAdmin(0, "(?s)ama +undone.*can still read: 1", "undo", "esi", "laptop", changeID)
	h.runAdmin(0, "additions undone: 1 in group "+group.String()+` \(ama\) +laptop \w+`, "audit")

	h.runAdmin(0, "A recovery needs approval until", "devices", "esi")
	recoverAccount := fixture.RecoverWithApprover(func(_, code string) error {
		h.runAdmin(adminExitInvalid, "^$", "approve-recovery", "ama", code)
		h.runAdmin(0, "Approved", "approve-recovery", "ESI", strings.ToLower(code))
		return nil
	})
	replacement, err := h.StartDevice(h.ctx, recoverAccount, h.BuildConfig("esi", "laptop"))
	h.requireNoError(err)
	h.runAdmin(0, "Nothing is left", "undo", "esi", "laptop", "--all", "--since", "2020-01-01 09:30")
	h.runAdmin(adminExitInvalid, "failed", "revoke", "--file", path)
	h.runAdmin(adminExitInvalid, "esi.*failed", "revoke", "--file", writeRevocationFile(h.T, "absent,laptop\nesi,laptop\n"))
	h.runAdmin(0, replacement.ID().String()[:12], "revoke", "esi", "laptop")
}

func readRevocationFile(path string) (*listFile, error) {
	list := &listFile{path: path, valueColumn: devicelist.DeviceColumn}
	return list, list.readRows()
}

func TestRevocationFileFormats(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("kofi,laptop\r\n")
	for _, content := range []string{
		"kofi,laptop", "\ufeffUser,Device\r\n\r\n  \r\nkofi , \"laptop\"\r\n,\r\n", utf16, "kofi,laptop,\n",
		"ticket,device,user\n7,laptop,kofi", "kofi;laptop\r\n", "user,device\rkofi,laptop\r", "user,device,note\rkofi,laptop,stolen\n",
		"Note, internal;User;Device\nlost, Monday;kofi;laptop",
		"sep=;\nStolen, January;;\n\nuser;device\nkofi;laptop", "ticket\tuser\tdevice\n\tkofi\tlaptop",
	} {
		list, err := readRevocationFile(writeRevocationFile(t, content))
		if err != nil || len(list.Rows) != 1 || list.Rows[0].User != "kofi" || list.Rows[0].Value != "laptop" {
			t.Errorf("file %q gave %v and error %v, expected kofi's laptop", content, list.List, err)
		}
	}
	for content, expected := range map[string]string{"kofi,laptop\nama;laptop": `line 2 is "ama;laptop"`,
		"zo\xeb,laptop": "not UTF-8", "kofi,": "line 1", "kofi,old,laptop": "line 1", "\n": "lists no device"} {
		if _, err := readRevocationFile(writeRevocationFile(t, content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("file %q gave error %v, expected %q", content, err, expected)
		}
	}
}

func TestUnknownSubcommandFails(t *testing.T) {
	for _, name := range []string{"admin", "cluster", "device", "membership"} {
		root := newRootCommand()
		root.SetOut(t.Output())
		root.SetArgs([]string{name, "misspelled"})
		if root.Execute() == nil {
			t.Errorf("korvel %s misspelled succeeded", name)
		}
	}
}

func TestDeviceSelectorMustBeUnambiguous(t *testing.T) {
	devices := []*korvelv1.Device{
		{Key: []byte("jjjjj"), Name: "laptop", State: korvelv1.Device_REVOKED},
		{Key: []byte("kkkkk"), Name: "Laptop", State: korvelv1.Device_ACTIVE},
		{Key: []byte("ooooo"), Name: "laptop", State: korvelv1.Device_LINKING},
		{Key: []byte("lllll"), Name: "6b6b6b6b6b"},
		{Key: []byte("mmmmm"), Name: "phone"}, {Key: []byte("nnnnn"), Name: "phone"},
	}
	for selector, expected := range map[string]int{"laptop": 0, "phone": adminExitInvalid, "6b": adminExitNotFound, "6B6B6B6B": 0, "6b6b6b6b6b": 0} {
		if key, err := selectDeviceKey(devices, selector, isUnrevoked); getAdminExitCode(err) != expected || err == nil && string(key) != "kkkkk" {
			t.Errorf("selector %q gave key %x and error %v, expected exit code %d", selector, key, err, expected)
		}
	}
}

func TestSignInNamesAMissingProfileKey(t *testing.T) {
	_, err := newProfileSignIn(profile.Profile{}, "kofi", t.Output())(t.Context(), "nonce")
	if err == nil || !strings.Contains(err.Error(), `client_id ""`) {
		t.Errorf("the error is %v, expected one that names client_id", err)
	}
}

func TestFileSelectsNewerDeviceOnlyByID(t *testing.T) {
	list, err := readRevocationFile(writeRevocationFile(t, "kofi,laptop"))
	if err != nil {
		t.Fatal(err)
	}
	devices := []*korvelv1.Device{{Key: []byte("kkkkk"), Name: "laptop", CreatedUnixMs: time.Now().Add(time.Second).UnixMilli()}}
	for selector, expected := range map[string]korvelv1.Error_Code{"laptop": korvelv1.Error_INVALID_ARGUMENT, "6b6b6b6b": 0} {
		if _, err := devicelist.SelectListedDevice(devices, selector, list.savedUnixMs); korvelv1.GetErrorCode(err) != expected {
			t.Errorf("selector %q gave error %v, expected code %s", selector, err, expected)
		}
	}
}
