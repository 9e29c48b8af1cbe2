//go:build faulttest

package storage

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

const deviceProcessVariable = "KORVEL_REPRO_DEVICE"

var storeKey = make([]byte, store.KeyBytes)

// enrolWithSQLite returns an application whose store is the file at path. closeStore closes both.
func (c *cluster) enrolWithSQLite(user, path string) (a *application, closeStore func()) {
	database, err := store.OpenSQLite(path, storeKey)
	harness.RequireSuccess(c.t, "create the store", err)
	a = c.installApplication(user, "phone")
	a.config.Store = database
	a.dialCluster()
	a.Device, err = device.Enrol(a.createContext(), a.config)
	harness.RequireSuccess(c.t, "enrol", err)
	return a, func() {
		a.closeDevice()
		harness.RequireSuccess(c.t, "close the store", database.Close())
	}
}

// TestFaultUnsyncedLockFileBlocksStore checks C1 and C15. The power fails after Enrol and Close have returned, on a
// file system that can store a file's size before its data. The control syncs the lock file first.
func TestFaultUnsyncedLockFileBlocksStore(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	for _, name := range []string{"unsynced", "control"} {
		t.Run(name, func(t *testing.T) {
			v, path := createVolume(t, c.buildPath("%s", name), 64, "data=writeback,nodelalloc"), c.buildPath("%s/phone.db", name)
			_, closeStore := c.enrolWithSQLite(name, path)
			closeStore()
			if name == "control" {
				runProgram(t, "sync", path+"-lock")
			}
			v.cutPower(false)
			v.restorePower()
			for range 2 {
				if database, err := store.OpenSQLite(path, storeKey); err != nil {
					content := harness.ReadFile(t, path+"-lock")
					t.Errorf("OpenSQLite: %v. The lock file has %d bytes, starting with %.8x", err, len(content), content)
				} else {
					harness.RequireSuccess(t, "close the store", database.Close())
				}
			}
		})
	}
}

// TestFaultPowerLossUndoesErase checks B2. The power fails after Erase has returned. The control has free space.
func TestFaultPowerLossUndoesErase(t *testing.T) {
	for _, name := range []string{"full disk", "control"} {
		t.Run(name, func(t *testing.T) {
			v := createVolume(t, t.TempDir()+"/phone", 16, "defaults")
			path := v.mountPoint + "/phone.db"
			database, err := store.OpenSQLite(path, storeKey)
			harness.RequireSuccess(t, "create the store", err)
			harness.RequireSuccess(t, "write", database.Write([]store.Change{{Key: "key", Value: []byte("secret")}}))
			harness.RequireSuccess(t, "close the store", database.Close())
			for index := 0; name != "control" && err == nil; index++ {
				err = os.WriteFile(fmt.Sprint(v.mountPoint, "/filler", index), make([]byte, 16<<10), 0o600)
			}
			runProgram(t, "sync", "-f", path)
			database, err = store.OpenSQLite(path, storeKey)
			harness.RequireSuccess(t, "open the store", err)
			harness.RequireSuccess(t, "erase", database.Erase())
			v.cutPower(false)
			_ = database.Close()
			v.restorePower()
			runProgram(t, "find", v.mountPoint, "-name", "filler*", "-delete")
			database, err = store.OpenSQLite(path, storeKey)
			harness.RequireSuccess(t, "open the erased store", err)
			defer database.Close()
			if value, err := database.Get("key"); value != nil || err != nil {
				t.Errorf("Get of the erased store returned %q and %v", value, err)
			}
		})
	}
}

// deviceProcess is an application that sends numbered messages and acknowledges events until it is killed.
type deviceProcess struct {
	StorePath string
	Addresses []string
	Authority []byte
	Group     device.GroupID
	NextIndex int
}

func runDeviceProcess(encoded string) {
	check := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	var p deviceProcess
	check(json.Unmarshal([]byte(encoded), &p))
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	database, err := store.OpenSQLite(p.StorePath, storeKey)
	check(err)
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(p.Authority)
	phone, err := device.Open(device.Config{Store: database, Client: transport.Dial(transport.Config{Addresses: p.Addresses, TLS: trust})})
	check(err)
	go func() {
		for index := p.NextIndex; index < 100_000; index++ {
			_, err := phone.SendWithKey(ctx, p.Group, fmt.Append(nil, index), fmt.Sprint("key ", index))
			check(err)
			fmt.Println("sent", index)
			if index%7 == 0 {
				_, err = phone.UpdateLeaf(ctx, p.Group)
				check(err)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}()
	for {
		event, err := phone.Receive(ctx)
		check(err)
		fmt.Println(event.Kind, string(event.Plaintext))
		check(phone.Acknowledge(event))
		fmt.Println("acknowledged", string(event.Plaintext))
	}
}

// TestHeldDevicePowerLoss checks C5, C6 and C15 with lost and torn writes of a device's SQLite store.
func TestHeldDevicePowerLoss(t *testing.T) {
	for _, mountOptions := range []string{"defaults", "data=writeback,nodelalloc"} {
		t.Run(mountOptions, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			v := createVolume(t, c.buildPath("phone"), 128, mountOptions)
			p := deviceProcess{StorePath: c.buildPath("phone/phone.db"), Addresses: c.listAddresses(), Authority: harness.ReadFile(t, c.buildPath("config/ca.pem"))}
			alice := c.enrolUser("alice")
			phone, closeStore := c.enrolWithSQLite("kofi", p.StorePath)
			p.Group = alice.createGroup(phone)
			// Sync, which createGroup calls, can precede the account's entry for the group.
			harness.RequireSuccess(t, "join", phone.SyncGroup(phone.createContext(), p.Group))
			closeStore()
			runProgram(t, "sync", p.StorePath+"-lock")
			var texts []string
			isReceived, isAcknowledged, roundCount := map[string]bool{}, map[string]bool{}, harness.ReadIntegerVariable("ROUND_COUNT", 100)
			for round := range roundCount + 1 {
				encoded, _ := json.Marshal(p)
				var output strings.Builder
				command := exec.Command(os.Args[0])
				command.Env, command.Stdout, command.Stderr = append(os.Environ(), deviceProcessVariable+"="+string(encoded)), &output, &output
				harness.RequireSuccess(t, "start the device", command.Start())
				if round == roundCount {
					time.Sleep(5 * time.Second)
				} else {
					texts = append(texts, alice.sendMessages(p.Group, fmt.Sprint("round ", round), rand.IntN(40), 0)...)
					_, err := alice.UpdateLeaf(alice.createContext(), p.Group)
					harness.RequireSuccess(t, "update", err)
					time.Sleep(rand.N([]time.Duration{50 * time.Millisecond, 1200 * time.Millisecond}[round%2]))
				}
				_ = command.Process.Signal(syscall.SIGKILL)
				if _ = command.Wait(); command.ProcessState.Exited() {
					t.Fatalf("round %d: the device exited: %s", round, output.String()[max(0, output.Len()-300):])
				}
				v.cutPower(rand.IntN(2) == 0)
				v.restorePower()
				for lines := bufio.NewScanner(strings.NewReader(output.String())); lines.Scan(); {
					switch kind, text, _ := strings.Cut(lines.Text(), " "); {
					case kind == "sent":
						p.NextIndex++
					case kind == "acknowledged":
						isAcknowledged[text] = true
					case kind == "message" && !isAcknowledged[text]:
						isReceived[text] = true
					default:
						t.Errorf("round %d: unexpected or repeated event %q", round, lines.Text())
					}
				}
			}
			for _, text := range texts {
				if !isReceived[text] {
					t.Fatalf("the device did not receive %q", text)
				}
			}
			harness.RequireSuccess(t, "sync", alice.Sync(alice.createContext()))
			received := alice.listMessages(p.Group)
			for index := range max(p.NextIndex, len(received)) {
				if index >= len(received) || received[index] != fmt.Sprint(index) {
					t.Fatalf("message %d is missing or out of order among the %d that Alice received", index, len(received))
				}
			}
			t.Logf("%d power losses, %d messages received, %d sent", roundCount, len(texts), p.NextIndex)
		})
	}
}
