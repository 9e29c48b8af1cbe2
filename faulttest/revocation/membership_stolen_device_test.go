//go:build faulttest

package revocation

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// apiClient is a client of the documented API that uses the secrets in a device's store.
type apiClient struct {
	*engine.Secrets
	t         *testing.T
	session   *transport.Session
	sentBytes int
}

func (a *application) openAPIClient() *apiClient {
	a.t.Helper()
	harness.RequireSuccess(a.t, "sync "+a.String(), a.Sync(a.createContext()))
	secrets, err := engine.ReadSecrets(a.config.Store)
	harness.RequireSuccess(a.t, "read the store", err)
	client := transport.Dial(a.transport)
	a.t.Cleanup(client.Close)
	s := &apiClient{Secrets: secrets, t: a.t, session: client.OpenSession(secrets.User, secrets.DeviceKey, transport.Handler{})}
	s.listDevices() // This authenticates the session.
	return s
}

func (s *apiClient) sendRequest(request *korvelv1.Request) (*korvelv1.Response, error) {
	s.sentBytes += request.SizeVT()
	return s.session.Call(harness.CreateContext(s.t, callTimeout), request)
}

func (s *apiClient) listDevices() []*korvelv1.Device {
	response, err := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}})
	harness.RequireSuccess(s.t, "list_devices", err)
	return response.GetDevices().GetDevices()
}

// submitInnerCommit sends the commit of committed with the Welcome and the derivation epoch of welcomed.
func (s *apiClient) submitInnerCommit(committed, welcomed *virtualclient.Transition) (credential []byte) {
	request := &korvelv1.InnerCommitRequest{
		Commit: committed.Commit.Marshal(), GroupInfo: committed.GroupInfo.Marshal(),
		Credential: &korvelv1.CredentialRequest{EpochId: welcomed.Epoch.ID(), SigningKey: welcomed.Epoch.SigningPublicKey()},
	}
	if welcomed.Welcome != nil {
		request.Welcome = (&mls.Message{Welcome: welcomed.Welcome}).Marshal()
	}
	response, err := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: request}})
	harness.RequireSuccess(s.t, "inner_commit", err)
	records := response.GetAccount().GetRecords()
	return records[len(records)-1].Credential
}

// commitInNewDerivationEpoch makes an ordinary inner commit, and then a valid commit in id with generationNumber.
func (s *apiClient) commitInNewDerivationEpoch(id device.GroupID, generationNumber uint32) {
	transition, err := s.Inner.Commit(virtualclient.InnerChange{})
	harness.RequireSuccess(s.t, "create an inner commit", err)
	s.Inner = transition.Inner
	s.Keyring.AddEpoch(transition.Epoch)
	defer s.Keyring.DropEpoch(transition.Epoch.ID())
	harness.RequireSuccess(s.t, "set the credential", s.Keyring.SetCredential(transition.Epoch.ID(), s.submitInnerCommit(transition, transition)))

	state := s.Groups[id]
	committed, err := s.Keyring.Commit(virtualclient.Generation{EpochID: transition.Epoch.ID(), Number: generationNumber}, state.Group, mls.CommitOptions{})
	harness.RequireSuccess(s.t, "create a commit", err)
	request := &korvelv1.CommitRequest{Commit: committed.Message.Marshal(), GroupInfo: committed.GroupInfo.Marshal(), AfterSequence: state.Sequence}
	response, err := s.sendRequest(&korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_Commit{Commit: request}})
	harness.RequireSuccess(s.t, "commit", err)
	if response.GetCommit().GetSequence() == 0 {
		s.t.Fatal("the commit got a conflict")
	}
	s.Groups[id] = engine.GroupSecrets{Group: committed.Group, Sequence: response.GetCommit().GetSequence()}
}

// measureDeviceCommand is runDeviceCommand, but returns the peak resident size.
func (a *application) measureDeviceCommand(arguments ...string) (peakMiB int) {
	a.t.Helper()
	start := time.Now()
	command := exec.CommandContext(harness.CreateContext(a.t, 3*time.Minute), a.cluster.binary, a.buildCommandArguments(arguments...)...)
	var errorOutput strings.Builder
	command.Stderr, command.SysProcAttr = &errorOutput, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	harness.RequireSuccess(a.t, "start korvel device", command.Start())
	result, peakKiB := make(chan error, 1), 0
	go func() { result <- command.Wait() }()
	for ; len(result) == 0; time.Sleep(10 * time.Millisecond) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
		_, value, _ := strings.Cut(string(status), "VmHWM:")
		_, _ = fmt.Sscan(value, &peakKiB)
	}
	info, _ := os.Stat(a.getStorePath())
	a.t.Logf("korvel device %v took %s and %d MiB; the store has %d MiB", arguments, time.Since(start).Round(time.Millisecond), peakKiB>>10, info.Size()>>20)
	if err := <-result; err != nil {
		a.t.Errorf("korvel device %v: %v: %.1500s", arguments, err, errorOutput.String())
	}
	return peakKiB >> 10
}

// TestFaultOuterCommitsExhaustSiblingMemory covers S2. It needs no KeyPackage upload.
func TestFaultOuterCommitsExhaustSiblingMemory(t *testing.T) {
	runWithControl(t, func(t *testing.T, isDistant bool) {
		const commitCount, maxPeakMiB = 150, 512
		c := startCluster(t, "")
		c.enrolUser("ama", "desktop").closeDevice()
		phone := c.enrolUser("kofi", "phone")
		laptop, group := phone.linkDevice("laptop"), phone.createGroup("ama")
		phone.syncAndClose(group)
		harness.RequireSuccess(t, "join", laptop.SyncGroup(laptop.createContext(), group))
		stolen := laptop.openAPIClient()
		laptop.closeDevice()
		var generation uint32
		if isDistant {
			generation = virtualclient.MaxGenerations - 1
		}
		for range commitCount {
			stolen.commitInNewDerivationEpoch(group, generation)
		}
		t.Logf("the stolen device has sent %d bytes", stolen.sentBytes)
		for _, command := range []string{"revoke laptop", "sync", "sync"} {
			if peakMiB := phone.measureDeviceCommand(strings.Fields(command)...); peakMiB > maxPeakMiB {
				t.Errorf("%q needed %d MiB, expected at most %d MiB", command, peakMiB, maxPeakMiB)
			}
		}
	})
}

// TestFaultForkedLinkWelcomeBlocksRefresh covers S2 and B5.
func TestFaultForkedLinkWelcomeBlocksRefresh(t *testing.T) {
	for _, fork := range []string{"group_id", "epoch", "control"} {
		t.Run(fork, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "")
			c.enrolUser("ama", "desktop")
			laptop := c.enrolUser("kofi", "laptop")
			group := laptop.createGroup("ama")
			stolen := laptop.openAPIClient()
			laptop.closeDevice()
			forked := stolen.Inner
			if fork == "group_id" {
				creation, err := virtualclient.CreateInnerGroup([]byte(rand.Text())[:korvelv1.GroupIDBytes], stolen.DeviceKey)
				harness.RequireSuccess(t, "create another inner group", err)
				forked = creation.Inner
			}
			for index := 0; fork == "epoch" && index < 5; index++ {
				unsent, err := forked.Commit(virtualclient.InnerChange{})
				harness.RequireSuccess(t, "advance the fork", err)
				forked = unsent.Inner
			}

			phone := c.createApplication("kofi", "phone")
			err := phone.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
				link, err := device.BeginLink(ctx, config)
				harness.RequireSuccess(t, "BeginLink", err)
				change := virtualclient.InnerChange{Transfer: stolen.Keyring.BeginTransfer()}
				change.Add, err = mls.ParseKeyPackage(stolen.listDevices()[1].KeyPackage)
				harness.RequireSuccess(t, "parse the link request", err)
				committed, err := stolen.Inner.Commit(change)
				harness.RequireSuccess(t, "create the Add", err)
				welcomed := committed
				if fork != "control" {
					welcomed, err = forked.Commit(change)
					harness.RequireSuccess(t, "create the fork's Add", err)
				}
				stolen.submitInnerCommit(committed, welcomed)
				return link.Wait(ctx)
			})
			if err != nil && fork != "control" {
				t.Logf("Link.Wait refused the Welcome: %v", err)
				return
			}
			harness.RequireSuccess(t, "link", err)
			_, err = phone.Revoke(phone.createContext(), laptop.id)
			harness.RequireSuccess(t, "revoke", err)
			harness.ExpectSuccess(t, "wait for done", c.waitUntilDone(laptop, 65*time.Second))
			_, err = phone.Send(harness.CreateContext(t, 5*time.Second), group, []byte("after the revocation"))
			harness.ExpectSuccess(t, "send, with the log "+phone.describeLog(), err)
		})
	}
}

// TestFaultRemovedMemberLearnsCurrentEpoch covers D3.
func TestFaultRemovedMemberLearnsCurrentEpoch(t *testing.T) {
	runWithControl(t, func(t *testing.T, isInvited bool) {
		c := startCluster(t, "")
		ama, yaw := c.enrolUser("ama", "desktop"), c.enrolUser("yaw", "desktop")
		group := ama.createGroup("yaw")
		harness.RequireSuccess(t, "join", yaw.SyncGroup(yaw.createContext(), group))
		client := yaw.openAPIClient()
		removal, err := ama.RemoveMembers(ama.createContext(), group, "yaw")
		harness.RequireSuccess(t, "remove yaw", err)
		for range 7 {
			_, err := ama.UpdateLeaf(ama.createContext(), group)
			harness.RequireSuccess(t, "update", err)
		}
		result, err := client.Groups[group].Group.Commit(mls.CommitOptions{})
		harness.RequireSuccess(t, "create a commit", err)
		request := &korvelv1.CommitRequest{Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), AfterSequence: 2, Invited: isInvited}
		response, _ := client.sendRequest(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Commit{Commit: request}})
		if epoch := response.GetCommit().GetConflict().GetEpoch(); epoch > removal.Epoch+1 {
			t.Errorf("a user who was removed in epoch %d is told the current epoch %d", removal.Epoch, epoch)
		}
	})
}

// TestFaultDistantGenerationsDelayASend measures CPU time, which the machine's load does not change. The phone derives
// 65,536 generations for each of the stolen device's commits before it can send.
func TestFaultDistantGenerationsDelayASend(t *testing.T) {
	runWithControl(t, func(t *testing.T, isDistant bool) {
		const commitCount, maxCPUTime = 64, 1500 * time.Millisecond
		c := startCluster(t, "")
		c.enrolUser("ama", "desktop").closeDevice()
		phone := c.enrolUser("kofi", "phone")
		laptop, group := phone.linkDevice("laptop"), phone.createGroup("ama")
		phone.syncAndClose(group)
		harness.RequireSuccess(t, "join", laptop.SyncGroup(laptop.createContext(), group))
		stolen := laptop.openAPIClient()
		laptop.closeDevice()
		var generation uint32
		if isDistant {
			generation = virtualclient.MaxGenerations - 1
		}
		for range commitCount {
			stolen.commitInNewDerivationEpoch(group, generation)
		}
		c.revokeAsAdministrator(laptop)

		arguments := phone.buildCommandArguments("--timeout", "10m", "send", group.String(), "text")
		command := exec.CommandContext(t.Context(), c.binary, arguments...)
		output, err := command.CombinedOutput()
		harness.RequireSuccess(t, fmt.Sprintf("korvel device send (%q)", output), err)
		cpuTime := command.ProcessState.UserTime()
		t.Log("CPU time:", cpuTime)
		if cpuTime > maxCPUTime {
			t.Errorf("the send took %v of CPU time after %d commits, expected at most %v", cpuTime, commitCount, maxCPUTime)
		}
	})
}
