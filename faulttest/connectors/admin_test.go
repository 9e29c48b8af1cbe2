//go:build faulttest

package connectors

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// H1, H6. Every shard has a quorum, but each of a call's three attempts can go to the node that is cut off.
func TestFaultRevokeFileSkipsRowsWithOneIsolatedNode(t *testing.T) {
	runWithControl(t, func(t *testing.T, isPartitioned bool) {
		const rowCount = 120
		c := startCluster(t, clusterOptions{hasPeerProxies: true})
		var laptops []*application
		text := "user,device\n"
		for index := range rowCount {
			laptop := c.installApplication(c.createPerson(fmt.Sprint(index), fmt.Sprint("user", index)), "laptop")
			laptop.config.KeyPackageCount = -1
			harness.RequireSuccess(t, "enrol", laptop.startDevice(device.Enrol))
			laptop.Disconnect()
			laptops, text = append(laptops, laptop), text+laptop.User()+",laptop\n"
		}
		harness.WriteFile(t, c.buildPath("stolen.csv"), text)
		c.isolateLastNode()
		if !isPartitioned {
			harness.RequireSuccess(t, "kill a node", c.nodes[nodeCount-1].Process.Kill())
		}
		time.Sleep(10 * time.Second)

		start := time.Now()
		result := c.runAdmin("revoke", "--file", c.buildPath("stolen.csv"))
		t.Logf("exit code %d after %s", result.exitCode, time.Since(start))
		c.writeProfile(c.addresses[:nodeCount-1])
		activeCount := 0
		for _, laptop := range laptops {
			if laptop.readState() == "ACTIVE" {
				laptop.Connect()
				laptop.sendMessage(laptop.createGroup(), "sent by a listed device")
				activeCount++
			}
		}
		if _, failure, _ := strings.Cut(result.errorOutput, "korvel: "); activeCount > 0 || result.exitCode != 0 {
			t.Errorf("%d of %d listed devices can still send, expected 0; exit code %d: %.300s", activeCount, rowCount, result.exitCode, failure)
		}
	})
}

// H6, H7. The age of a device is compared with the file's only if several devices have the row's name.
func TestFaultRevokeFileRevokesNewerReplacement(t *testing.T) {
	runWithControl(t, func(t *testing.T, isOnlyMatch bool) {
		c := startCluster(t, clusterOptions{})
		phone, stolenName := c.enrolUser("kofi", "phone"), "laptop"
		if isOnlyMatch {
			stolenName = "work laptop"
		}
		phone.linkDevice(stolenName)
		harness.WriteFile(t, c.buildPath("stolen.csv"), "user,device\nkofi,laptop\n")
		if result := c.runAdmin("revoke", "--file", c.buildPath("stolen.csv"), "--watch"); result.exitCode == 4 {
			c.requireAdmin("revoke", "kofi", stolenName, "--watch")
		}
		time.Sleep(2 * time.Second)
		replacement := phone.linkDevice("laptop")
		result := c.runAdmin("revoke", "--file", c.buildPath("stolen.csv"))
		if state := replacement.readState(); state != "ACTIVE" {
			t.Errorf("a second run of the unchanged file left a newer device %s, expected ACTIVE: %s", state, result)
		}
	})
}

// docs/help-desk.md#commands: "If devices share a name, revoke means the active one".
func TestFaultRevokeByNameFailsDuringLinkOfSameName(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasSameName bool) {
		c := startCluster(t, clusterOptions{})
		laptop := c.enrolUser("kofi", "laptop")
		replacement := c.installApplication(laptop.person, map[bool]string{true: "laptop", false: "new laptop"}[hasSameName])
		_ = replacement.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
			link, err := device.BeginLink(ctx, config)
			harness.RequireSuccess(t, "BeginLink", err)
			link.Close()
			return nil, nil
		})
		if result := c.runAdmin("revoke", "kofi", "laptop"); laptop.readState() != "REVOKED" {
			t.Errorf("the only active device of that name was not revoked: %s", result)
		}
	})
}

// H4. The service removes a deactivated user without a commit only if the tree has one leaf.
func TestFaultDeactivationOfAllMembersNeverCompletes(t *testing.T) {
	runWithControl(t, func(t *testing.T, areBothOffline bool) {
		c := startCluster(t, clusterOptions{tables: "[service]\neviction_delay = '2s'"})
		ama, kofi := c.enrolUser("ama", "laptop"), c.enrolUser("kofi", "laptop")
		ama.createGroup(kofi)
		if ama.Disconnect(); areBothOffline {
			kofi.Disconnect()
		}
		c.requireAdmin("deactivate", "ama", "--yes")
		time.Sleep(5 * time.Second)
		c.requireAdmin("deactivate", "kofi", "--yes")
		for _, user := range []string{"ama", "kofi"} {
			if result := c.runAdmin("status", user, "--watch", "--timeout", "40s"); result.exitCode != 0 {
				t.Errorf("no member can commit, and deactivated user %q is still in the group: %s", user, result)
			}
		}
	})
}

// S12. The Admin API checks the token's claims, and never the administrator's own account.
func TestFaultDeactivatedAdministratorCanDeactivateOthers(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesAdminAPI bool) {
		c := startCluster(t, clusterOptions{})
		yaw, kofi := c.createPerson("2", "yaw"), c.enrolUser("kofi", "laptop")
		yaw.claims["groups"] = []string{harness.AdministratorGroup}
		c.enrolPerson(yaw, "laptop")
		c.requireAdmin("deactivate", "yaw", "--yes")
		if !usesAdminAPI {
			if err := c.installApplication(yaw, "phone").startDevice(device.Recover); !errors.Is(err, device.ErrDeactivated) {
				t.Errorf("Recover returned %v, expected ErrDeactivated", err)
			}
		} else if result := c.runAdminWithToken(c.provider.SignClaims(yaw.claims), "deactivate", "kofi", "--yes"); kofi.readState() != "ACTIVE" {
			t.Errorf("a deactivated user signed in and deactivated another, expected exit code 3: %s", result)
		}
	})
}

// H6, H8. The exit code is that of the first failed row, so an unknown row hides rows that were not revoked.
func TestFaultUnknownRowHidesExitCodeOfOtherRows(t *testing.T) {
	runWithControl(t, func(t *testing.T, isUnknownRowFirst bool) {
		c := startCluster(t, clusterOptions{})
		c.enrolUser("kofi", "laptop").linkDevice("laptop")
		text := "kofi,laptop\nnobody,laptop\n"
		if isUnknownRowFirst {
			text = "nobody,laptop\nkofi,laptop\n"
		}
		time.Sleep(time.Second)
		harness.WriteFile(t, c.buildPath("stolen.csv"), text)
		if result := c.runAdmin("revoke", "--file", c.buildPath("stolen.csv")); result.exitCode == 4 {
			t.Errorf("the exit code reports only unknown rows, but an existing device was not revoked: %s", result)
		}
	})
}

// H6. Carriage returns separate rows only if the file has no line feed at all.
func TestFaultMixedLineEndsSkipRowsSilently(t *testing.T) {
	runWithControl(t, func(t *testing.T, isMacintoshFormat bool) {
		c := startCluster(t, clusterOptions{})
		laptops := []*application{c.enrolUser("kofi", "laptop"), c.enrolUser("ama", "laptop"), c.enrolUser("yaw", "laptop")}
		text := "user,device,note\nkofi,laptop,stolen\nama,laptop,stolen"
		if isMacintoshFormat {
			text = strings.ReplaceAll(text, "\n", "\r")
		}
		harness.WriteFile(t, c.buildPath("stolen.csv"), text+"\nyaw,laptop,appended by a script\n")
		result := c.runAdmin("revoke", "--file", c.buildPath("stolen.csv"))
		for _, laptop := range laptops {
			if result.exitCode == 0 && laptop.readState() != "REVOKED" {
				t.Errorf("the row of user %q was neither revoked nor reported: %s", laptop.User(), result)
			}
		}
	})
}

// docs/deployment.md#create-a-cluster. add-node saves paths that LoadConfig has resolved against the operator's directory.
func TestFaultAddNodeRewritesRelativePaths(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRelative bool) {
		directory, prefix := filepath.Join(t.TempDir(), "prod"), map[bool]string{false: "/etc/korvel/"}[isRelative]
		runKorvel(t, nil, "cluster", "create", directory, "a.example.com", "b.example.com", "c.example.com", "--archive", "/mnt/archive",
			"--required-acr", "any", "--issuer-url", "https://id.example.com", "--client-id", harness.ClientID)
		path := filepath.Join(directory, "node-3", "node.toml")
		harness.WriteFile(t, path, fmt.Sprintf("%s\n[tls]\ncertificate_file = '%[2]sshared.pem'\nkey_file = '%[2]sshared.key'\n", harness.ReadFile(t, path), prefix))
		runKorvel(t, nil, "cluster", "add-node", directory, "d.example.com")
		for line := range strings.Lines(string(harness.ReadFile(t, filepath.Join(directory, "node-4", "node.toml")))) {
			if strings.Contains(line, "node-3") {
				t.Errorf("node-4/node.toml has a path of the operator's machine: %s", line)
			}
		}
	})
}

// H5. Only the eviction after service.eviction_delay is audited, and not the one for a waiting sender.
func TestFaultAuditOmitsEvictionForWaitingSender(t *testing.T) {
	runWithControl(t, func(t *testing.T, isSenderFirst bool) {
		c := startCluster(t, clusterOptions{tables: map[bool]string{false: "[service]\neviction_delay = '1s'"}[isSenderFirst]})
		ama, phone := c.enrolUser("ama", "laptop"), c.enrolUser("kofi", "phone")
		phone.linkDevice("laptop")
		group := ama.createGroup(phone)
		phone.Disconnect()
		ama.Disconnect()
		c.requireAdmin("revoke", "kofi", "laptop")
		time.Sleep(3 * time.Second)
		ama.Connect()
		ama.sendMessage(group, "evicts a stale leaf")
		status := c.requireAdmin("status", "kofi", "--watch")
		if log := c.requireAdmin("audit", "kofi"); !strings.Contains(log, "eviction") {
			t.Errorf("the audit log has no eviction:\n%s\n%s", status, log)
		}
	})
}

// H2. Each row reads the account before the other rows are revoked.
func TestFaultRevokeFileOmitsRecoveryWarning(t *testing.T) {
	runWithControl(t, func(t *testing.T, areBothInFile bool) {
		c := startCluster(t, clusterOptions{})
		phone := c.enrolUser("kofi", "phone")
		phone.linkDevice("laptop").Disconnect()
		phone.createGroup()
		if phone.Disconnect(); !areBothInFile {
			c.requireAdmin("revoke", "kofi", "phone")
		}
		harness.WriteFile(t, c.buildPath("stolen.csv"), "kofi,laptop\nkofi,phone\n")
		if result := c.runAdmin("revoke", "--file", c.buildPath("stolen.csv"), "--watch", "--timeout", "2s"); !strings.Contains(result.errorOutput, "no active device left") {
			t.Errorf("expected a warning and the reason \"awaiting recovery\": %s", result)
		}
	})
}

func TestHeldRevokeLinkingDevice(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	ama, phone := c.enrolUser("ama", "laptop"), c.enrolUser("kofi", "phone")
	group := ama.createGroup(phone)
	err := c.installApplication(phone.person, "tablet").startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
		link, err := device.BeginLink(ctx, config)
		harness.RequireSuccess(t, "BeginLink", err)
		defer link.Close()
		c.requireAdmin("revoke", "kofi", "tablet", "--watch", "--timeout", "30s")
		if _, err := phone.ApproveLink(ctx, link.Code()); err == nil {
			t.Error("ApproveLink accepted a revoked device")
		}
		return link.Wait(ctx)
	})
	if !errors.Is(err, device.ErrRevoked) {
		t.Errorf("Link.Wait returned %v, expected ErrRevoked", err)
	}
	ama.sendMessage(group, "after the revocation")
	phone.requireMessage("after the revocation")
}

func TestHeldBulkRevocationAndAuditPaging(t *testing.T) {
	const userCount, entriesPerUser = 400, 4
	c, text := startCluster(t, clusterOptions{}), ""
	for index := range userCount {
		laptop := c.installApplication(c.createPerson(fmt.Sprint(index), fmt.Sprint("user", index)), "laptop")
		laptop.config.KeyPackageCount = -1
		harness.RequireSuccess(t, "enrol", laptop.startDevice(device.Enrol))
		laptop.closeDevice()
		text += strings.Repeat(strings.ToUpper(laptop.User())+";Laptop\r\n", 2)
	}
	harness.WriteFile(t, c.buildPath("stolen.csv"), text)
	node := c.nodes[0].Process
	time.AfterFunc(300*time.Millisecond, func() { _ = node.Kill() })
	c.requireAdmin("revoke", "--file", c.buildPath("stolen.csv"), "--watch")
	c.requireAdmin("revoke", "--file", c.buildPath("stolen.csv"), "--watch")
	entries := strings.Split(c.requireAdmin("audit", "--limit", "100000"), "\n")[1:]
	if len(entries) != userCount*entriesPerUser {
		t.Errorf("the audit log has %d entries, expected %d", len(entries), userCount*entriesPerUser)
	}
}
