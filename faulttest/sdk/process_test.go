//go:build faulttest

package sdk

import (
	"cmp"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// hangTimeout is how long a call may outlast its context.
const hangTimeout = 20 * time.Second

// deviceProcess controls the process of one device, and records its events across restarts.
type deviceProcess struct {
	applicationConfig
	cluster *cluster

	mutex       sync.Mutex
	id          device.ID
	command     *exec.Cmd
	input       io.WriteCloser
	exited      chan struct{}
	lastID      int64
	calls       map[int64]chan response
	events      []event
	generations []string
}

func (c *cluster) createDevice(user, name string) *deviceProcess {
	p := &deviceProcess{cluster: c, calls: map[int64]chan response{}, applicationConfig: applicationConfig{
		User: user, Name: name, StorePath: c.buildPath("%s-%s.db", user, name), AuthorityPath: c.buildPath("config/ca.pem"),
		ProviderURL: c.providerURL, Addresses: c.addresses,
	}}
	c.t.Cleanup(p.killProcess)
	return p
}

func (c *cluster) enrolDevice(user, name string) *deviceProcess {
	c.t.Helper()
	p := c.createDevice(user, name)
	p.startProcess()
	p.requireCall(request{Operation: "enrol"})
	return p
}

func (p *deviceProcess) linkDevice(name string) *deviceProcess {
	p.cluster.t.Helper()
	sibling := p.cluster.createDevice(p.User, name)
	sibling.startProcess()
	p.requireCall(request{Operation: "approve", Text: sibling.requireCall(request{Operation: "begin_link"}).Text})
	sibling.requireCall(request{Operation: "wait_link"})
	return sibling
}

// String is also the name of the store for cluster.runDeviceCommand.
func (p *deviceProcess) String() string { return p.User + "-" + p.Name }

func (p *deviceProcess) startProcess() {
	encoded, _ := json.Marshal(p.applicationConfig)
	executable, _ := os.Executable()
	command, exited, errorOutput := exec.Command(executable), make(chan struct{}), p.cluster.openLog(p.String())
	defer errorOutput.Close()
	command.Env = append(os.Environ(), applicationVariable+"="+string(encoded))
	command.Stderr, command.SysProcAttr = errorOutput, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	harness.RequireSuccess(p.cluster.t, "start a device process", command.Start())
	p.mutex.Lock()
	p.command, p.input, p.exited = command, input, exited
	p.mutex.Unlock()
	go func() {
		defer close(exited)
		defer func() { _ = command.Wait() }()
		for decoder := json.NewDecoder(output); ; {
			var result response
			if decoder.Decode(&result) != nil {
				return
			}
			p.handleResponse(result)
		}
	}()
}

func (p *deviceProcess) handleResponse(result response) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case result.ID != 0:
		p.calls[result.ID] <- result
		delete(p.calls, result.ID)
	case result.Event != nil:
		p.events = append(p.events, *result.Event)
	case result.IsAcknowledged:
		p.events[len(p.events)-1].IsAcknowledged = true
	default:
		p.generations = append(p.generations, result.Generation)
	}
}

func (p *deviceProcess) openDevice() {
	p.cluster.t.Helper()
	p.startProcess()
	p.requireCall(request{Operation: "open"})
}

// stopProcess makes the application close its device and store, and exit.
func (p *deviceProcess) stopProcess() {
	p.input.Close()
	select {
	case <-p.exited:
	case <-time.After(hangTimeout):
		_ = p.command.Process.Signal(syscall.SIGQUIT)
		<-p.exited
		p.cluster.t.Errorf("%s: Close did not return within %v", p, hangTimeout)
	}
}

func (p *deviceProcess) killProcess() {
	if p.command != nil {
		_ = p.command.Process.Kill()
		<-p.exited
	}
}

// sendRequest sets ErrorName to "exited" if the process ends first, and to "hang" after hangTimeout.
func (p *deviceProcess) sendRequest(r request) response {
	results := make(chan response, 1)
	p.mutex.Lock()
	p.lastID++
	r.ID, r.Timeout = p.lastID, cmp.Or(r.Timeout, callTimeout)
	p.calls[r.ID] = results
	input, exited := p.input, p.exited
	p.mutex.Unlock()
	_ = json.NewEncoder(input).Encode(r)
	select {
	case result := <-results:
		if result.Error == "" && slices.Contains([]string{"enrol", "recover", "open", "wait_link"}, r.Operation) {
			p.mutex.Lock()
			p.id = result.Device
			p.mutex.Unlock()
		}
		return result
	case <-exited:
		return response{Error: "the process exited", ErrorName: "exited"}
	case <-time.After(r.Timeout + hangTimeout):
		return response{Error: "the call outlasted its context", ErrorName: "hang"}
	}
}

func (p *deviceProcess) requireCall(r request) response {
	p.cluster.t.Helper()
	result := p.sendRequest(r)
	if result.Error != "" {
		p.cluster.t.Fatalf("%s: %s: %s", p, r.Operation, result.Error)
	}
	return result
}

func (p *deviceProcess) createGroup(users ...string) device.GroupID {
	p.cluster.t.Helper()
	group := p.requireCall(request{Operation: "create"}).Group
	if len(users) > 0 {
		p.callGroup("add", group, users...)
	}
	return group
}

func (p *deviceProcess) callGroup(operation string, group device.GroupID, users ...string) response {
	p.cluster.t.Helper()
	return p.requireCall(request{Operation: operation, Group: group, Users: users})
}

func (p *deviceProcess) sendMessage(group device.GroupID, text string) device.Position {
	p.cluster.t.Helper()
	return p.requireCall(request{Operation: "send", Group: group, Text: text}).Position
}

func (p *deviceProcess) syncDevice() response {
	p.cluster.t.Helper()
	return p.requireCall(request{Operation: "sync"})
}

// revokeDevice returns when the revocation is done.
func (p *deviceProcess) revokeDevice(sibling *deviceProcess) {
	p.cluster.t.Helper()
	p.requireCall(request{Operation: "revoke", Device: sibling.id})
	p.requireCall(request{Operation: "watch", Device: sibling.id})
}

func (p *deviceProcess) listEvents(group device.GroupID) []event {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.events), func(e event) bool { return e.Group != group })
}

func (p *deviceProcess) listMessages(group device.GroupID) (texts []string) {
	for _, e := range p.listEvents(group) {
		if e.Kind == "message" {
			texts = append(texts, e.Text)
		}
	}
	return texts
}

// expectMessages waits for the last of expected, and then compares all messages of group.
func (p *deviceProcess) expectMessages(group device.GroupID, expected ...string) {
	p.cluster.t.Helper()
	pollCondition(10*time.Second, func() bool { return slices.Contains(p.listMessages(group), expected[len(expected)-1]) })
	if actual := p.listMessages(group); !slices.Equal(actual, expected) {
		p.cluster.t.Errorf("%s: messages are %q, expected %q; events: %v", p, actual, expected, p.listEvents(group))
	}
}

// backUpStore returns a copy of the closed store, and opens the device again.
func (p *deviceProcess) backUpStore() []byte {
	p.stopProcess()
	defer p.openDevice()
	return harness.ReadFile(p.cluster.t, p.StorePath)
}

// restoreStore leaves the device stopped, and clears the recorded events.
func (p *deviceProcess) restoreStore(backup []byte) {
	p.stopProcess()
	harness.WriteFile(p.cluster.t, p.StorePath, backup)
	p.events = nil
}

func (p *deviceProcess) readLog() string {
	return string(harness.ReadFile(p.cluster.t, p.cluster.buildPath("%s.log", p)))
}
