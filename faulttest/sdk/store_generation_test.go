//go:build faulttest

package sdk

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// storeScenario is a phone whose store is on its own tmpfs, and a colleague who invites it to groups.
type storeScenario struct {
	*cluster
	ama, phone            *deviceProcess
	storeName, fillerPath string
	groups                []device.GroupID
}

func createStoreScenario(c *cluster, ama *deviceProcess, round int) *storeScenario {
	user := fmt.Sprint("kofi", round)
	s := &storeScenario{cluster: c, ama: ama, phone: c.createDevice(user, "phone"), storeName: user + "/phone", fillerPath: c.buildPath("%s/filler", user)}
	directory := c.buildPath("%s", user)
	harness.RequireSuccess(c.t, "create the directory", os.Mkdir(directory, 0o700))
	harness.RequireSuccess(c.t, "mount", syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=8m"))
	c.t.Cleanup(func() { _ = syscall.Unmount(directory, syscall.MNT_DETACH) })
	s.phone.StorePath = c.buildPath("%s.db", s.storeName)
	return s
}

func (s *storeScenario) requireCommand(program string, arguments ...string) string {
	output, err := exec.Command(program, s.buildDeviceArguments(s.storeName, arguments...)...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("setup: %v: %v: %s", arguments, err, output)
	}
	return string(output)
}

func (s *storeScenario) joinGroups(program string, count int) {
	for range count {
		s.groups = append(s.groups, s.ama.createGroup(s.phone.User))
	}
	// The account's index, from which receive learns of a group, lags behind AddMembers.
	pending := slices.Clone(s.groups[len(s.groups)-count:])
	waitUntil(s.t, "the joins", callTimeout, func() bool {
		output := s.requireCommand(program, "receive")
		pending = slices.DeleteFunc(pending, func(group device.GroupID) bool { return strings.Contains(output, group.String()) })
		return len(pending) == 0
	})
}

func (s *storeScenario) fillDisk(freeBytes int64) {
	_ = os.WriteFile(s.fillerPath, make([]byte, 8<<20), 0o600)
	info, _ := os.Stat(s.fillerPath)
	harness.RequireSuccess(s.t, "truncate the filler", os.Truncate(s.fillerPath, info.Size()-freeBytes))
}

func (s *storeScenario) getLogBytes() int {
	log, _ := os.ReadFile(s.phone.StorePath + "-wal")
	return len(log)
}

func (s *storeScenario) sendAndKill() {
	s.phone.openDevice()
	s.phone.sendMessage(s.groups[0], "before the crash")
	s.phone.requireCall(request{Operation: "upload"})
	s.phone.syncDevice()
	s.phone.killProcess()
}

func (s *storeScenario) checkRestore(backup []byte, keepsLog bool) {
	logBytes := s.getLogBytes()
	if harness.WriteFile(s.t, s.phone.StorePath, backup); !keepsLog {
		os.Remove(s.phone.StorePath + "-wal")
	}
	for _, group := range s.groups {
		s.ama.sendMessage(group, "expected")
	}
	output, err := s.runDeviceCommand(s.storeName, "receive", "--timeout", "15s")
	if count := strings.Count(output, "expected"); count != len(s.groups) {
		s.t.Errorf("restored store (generation %d, log of %d bytes): receive printed %d of %d new messages and %d gaps, with error %v",
			binary.BigEndian.Uint32(backup[68:]), logBytes, count, len(s.groups), strings.Count(output, "gap"), err)
	}
}

func runStoreRounds(t *testing.T, roundCount int, scenario func(s *storeScenario, round int, hasTrigger bool)) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama := c.enrolDevice("ama", "desktop")
		for round := range roundCount {
			scenario(createStoreScenario(c, ama, round), round, hasTrigger)
		}
	})
}

// C14: every backup of 0.2.0 has generation 0, so the first log of 0.3.0 is applied to it. The control deletes the log.
func TestFaultGenerationOfUpgradedBackup(t *testing.T) {
	runStoreRounds(t, 5, func(s *storeScenario, round int, hasTrigger bool) {
		previous := os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
		s.requireCommand(previous, "enrol", s.phone.User, "phone")
		s.joinGroups(previous, 2+round)
		backup := harness.ReadFile(s.t, s.phone.StorePath)
		s.joinGroups(previous, 1+round%2)
		s.sendAndKill()
		s.checkRestore(backup, hasTrigger)
	})
}

// C14: an older backup is restored, run and killed, and then a newer one is restored. The control deletes the log.
func TestFaultGenerationOfNewerBackup(t *testing.T) {
	runStoreRounds(t, 5, func(s *storeScenario, round int, hasTrigger bool) {
		s.requireCommand(s.binary, "enrol", s.phone.User, "phone")
		s.joinGroups(s.binary, 2+round)
		older := harness.ReadFile(s.t, s.phone.StorePath)
		s.joinGroups(s.binary, 3)
		newer := harness.ReadFile(s.t, s.phone.StorePath)
		harness.WriteFile(s.t, s.phone.StorePath, older)
		s.phone.openDevice()
		for deadline := time.Now().Add(time.Second); s.getLogBytes() < 8192 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		s.phone.killProcess()
		s.checkRestore(newer, hasTrigger)
	})
}

// C14: a reinstalled application creates an empty store and is killed, and a backup is then restored.
// The control deletes the log.
func TestFaultGenerationOfEmptyStore(t *testing.T) {
	runStoreRounds(t, 4, func(s *storeScenario, round int, hasTrigger bool) {
		program := []string{s.binary, os.Getenv("KORVEL_SECOND_RELEASE_BINARY")}[round%2]
		s.requireCommand(program, "enrol", s.phone.User, "phone")
		backup := harness.ReadFile(s.t, s.phone.StorePath)
		s.joinGroups(program, 2)
		harness.RequireSuccess(s.t, "delete the store", os.Remove(s.phone.StorePath))
		s.phone.startProcess()
		s.phone.sendRequest(request{Operation: "open"})
		s.phone.killProcess()
		s.checkRestore(backup, hasTrigger)
	})
}

// C14: a log with only uncommitted frames makes the store reuse the backup's generation. The control has no full disk.
func TestFaultGenerationReusedAfterFullDisk(t *testing.T) {
	runStoreRounds(t, 5, func(s *storeScenario, round int, hasTrigger bool) {
		s.requireCommand(s.binary, "enrol", s.phone.User, "phone")
		s.joinGroups(s.binary, 2+round)
		backup := harness.ReadFile(s.t, s.phone.StorePath)
		if hasTrigger {
			s.fillDisk(40 << 10) // The -shm file takes 32 KiB, and one frame fits.
		}
		s.phone.openDevice()
		s.phone.sendRequest(request{Operation: "send", Group: s.groups[0], Text: "on a full disk"})
		s.phone.killProcess()
		os.Remove(s.fillerPath)
		s.joinGroups(s.binary, 1+round%2)
		s.sendAndKill()
		s.checkRestore(backup, true)
	})
}

// C1, C14: Close succeeds although its checkpoint failed, so a copy of the closed file is corrupt.
// The control has no full disk.
func TestFaultBackupAfterCloseOnFullDisk(t *testing.T) {
	runStoreRounds(t, 12, func(s *storeScenario, round int, hasTrigger bool) {
		s.requireCommand(s.binary, "enrol", s.phone.User, "phone")
		s.joinGroups(s.binary, 1)
		s.ama.requireCall(request{Operation: "send", Group: s.groups[0], Text: "file", PaddingBytes: 200_000})
		if hasTrigger {
			s.fillDisk(int64(260+round*20) << 10)
		}
		_, err := s.runDeviceCommand(s.storeName, "sync")
		os.Remove(s.fillerPath)
		s.t.Logf("round %d: sync returned %v and left a log of %d bytes", round, err, s.getLogBytes())
		if err == nil {
			s.checkRestore(harness.ReadFile(s.t, s.phone.StorePath), false)
		}
	})
}

// P7, C10, C15: either release is killed at a random system call or meets a full disk, and this one opens the store.
func TestHeldStoreInterruptedAtSystemCalls(t *testing.T) {
	for name, program := range map[string]string{"current": os.Getenv("KORVEL_BINARY"), "upgrade": os.Getenv("KORVEL_SECOND_RELEASE_BINARY"), "control": os.Getenv("KORVEL_BINARY")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			ama, failureCount, round := c.enrolDevice("ama", "desktop"), 0, 0
			for deadline := time.Now().Add(80 * time.Second); time.Now().Before(deadline) && (name != "control" || round < 2); round++ {
				s := createStoreScenario(c, ama, round)
				s.requireCommand(program, "enrol", s.phone.User, "phone")
				s.joinGroups(program, 2)
				var texts, faults []string
				var printed string
				for step, stepProgram := range []string{program, program, c.binary, c.binary} {
					for index := range 4 {
						texts = append(texts, fmt.Sprintf("text-%d-%d-end", step, index))
						ama.requireCall(request{Operation: "send", Group: s.groups[index%2], Text: texts[len(texts)-1], PaddingBytes: rand.N(9000)})
					}
					arguments := append([]string{stepProgram}, c.buildDeviceArguments(s.storeName, selectRandom([]string{"sync", "receive"}))...)
					call := selectRandom([]string{"pwrite64", "pwrite64", "fsync", "ftruncate", "unlink,unlinkat", "full"})
					count := 1 + rand.N(max(2, map[string]int{"pwrite64": 60, "fsync": 6, "full": 40}[call]))
					if faults = append(faults, fmt.Sprint(call, " ", count)); name != "control" && call == "full" {
						s.fillDisk(int64(count) << 12)
					} else if name != "control" {
						arguments = append([]string{"strace", "-f", "-o", "/dev/null", "-e", "trace=" + call, "-e", fmt.Sprintf("inject=%s:signal=KILL:when=%d", call, count)}, arguments...)
					}
					output, err := exec.Command(arguments[0], arguments[1:]...).Output()
					if printed += string(output); err != nil {
						failureCount++
					}
					os.Remove(s.fillerPath)
				}
				output, err := c.runDeviceCommand(s.storeName, "receive")
				for _, text := range texts {
					if err != nil || !strings.Contains(printed+output, text) {
						t.Errorf("after the faults %q, %q is missing or receive failed: %v", faults, text, err)
						break
					}
				}
			}
			t.Logf("%d stores, %d interrupted commands", round, failureCount)
		})
	}
}
