package browsertest

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
)

// firefoxPreferences keep the browser from reaching any host by name, so it reaches only loopback addresses.
const firefoxPreferences = `
user_pref("network.dns.disabled", true);
user_pref("network.trr.mode", 5);
user_pref("network.proxy.type", 0);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
user_pref("dom.ipc.processPrelaunch.enabled", false);
`

var webDriverKeys = map[rune]rune{'\b': '\ue003', '\t': '\ue004', '\r': '\ue006', '\x1b': '\ue00c'}

type jsonObject = map[string]any

type commandReply struct {
	ID             int
	Error, Message string
	Result         json.RawMessage
}

// firefoxDriver uses WebDriver BiDi, which Firefox serves itself.
type firefoxDriver struct {
	connection    *websocket.Conn
	replies       chan commandReply
	lastCommandID int
	tabID         string
}

func startFirefoxDriver(ctx context.Context, t testing.TB, _ *tls.Config, _ ...string) driver {
	url := fmt.Sprintf("ws://127.0.0.1:%d/session", startFirefox(ctx, t))
	connection, _, err := new(websocket.Dialer).DialContext(ctx, url, nil)
	requireNoError(t, err)
	context.AfterFunc(ctx, func() { connection.Close() })
	d := &firefoxDriver{connection: connection, replies: make(chan commandReply)}
	go d.readReplies(ctx)
	t.Cleanup(func() { _ = d.callMethod("browser.close", jsonObject{}, nil) }) // Otherwise the end of ctx kills it.
	capabilities := jsonObject{"alwaysMatch": jsonObject{"acceptInsecureCerts": true}}
	requireNoError(t, d.callMethod("session.new", jsonObject{"capabilities": capabilities}, nil))
	var tab struct{ Context string }
	requireNoError(t, d.callMethod("browsingContext.create", jsonObject{"type": "tab"}, &tab))
	d.tabID = tab.Context
	return d
}

// startFirefox returns the browser's WebDriver port. The test waits for the browser to exit.
func startFirefox(ctx context.Context, t testing.TB) (port int) {
	path, err := exec.LookPath("firefox-esr")
	if err != nil {
		t.Skip("firefox-esr is not on PATH")
	}
	profile := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(profile, "user.js"), []byte(firefoxPreferences), 0o600))
	command := exec.CommandContext(ctx, path, "--headless", "--no-remote", "--profile", profile, "--remote-debugging-port", "0")
	command.Env = append(os.Environ(), "HOME="+profile)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	var server struct {
		Port int `json:"ws_port"`
	}
	for ; server.Port == 0; time.Sleep(pollInterval) {
		requireNoError(t, ctx.Err())
		if text, err := os.ReadFile(filepath.Join(profile, "WebDriverBiDiServer.json")); err == nil {
			_ = json.Unmarshal(text, &server) // The file may be incomplete.
		}
	}
	return server.Port
}

// callMethod decodes the command's result into result, which may be nil.
func (d *firefoxDriver) callMethod(method string, parameters jsonObject, result any) error {
	d.lastCommandID++
	if err := d.connection.WriteJSON(jsonObject{"id": d.lastCommandID, "method": method, "params": parameters}); err != nil {
		return err
	}
	for timeout := time.After(replyTimeout); ; {
		select {
		case <-timeout:
			return fmt.Errorf("%s: no reply within %v", method, replyTimeout)
		case reply, isOpen := <-d.replies:
			switch {
			case !isOpen:
				return fmt.Errorf("%s: the connection is closed", method)
			case reply.ID != d.lastCommandID: // Its command has timed out.
			case reply.Error != "":
				return fmt.Errorf("%s: %s: %s", method, reply.Error, reply.Message)
			case result == nil:
				return nil
			default:
				return json.Unmarshal(reply.Result, result)
			}
		}
	}
}

func (d *firefoxDriver) readReplies(ctx context.Context) {
	defer close(d.replies)
	for ctx.Err() == nil {
		var reply commandReply
		if d.connection.ReadJSON(&reply) != nil {
			return
		}
		select {
		case d.replies <- reply:
		case <-ctx.Done():
		}
	}
}

func (d *firefoxDriver) navigateTo(url string) error {
	return d.callMethod("browsingContext.navigate", jsonObject{"context": d.tabID, "url": url, "wait": "complete"}, nil)
}

func (d *firefoxDriver) evaluateScript(expression string) (string, error) {
	var evaluation struct {
		Result           struct{ Value string }
		ExceptionDetails *struct{ Text string }
	}
	parameters := jsonObject{"expression": expression, "target": jsonObject{"context": d.tabID}, "awaitPromise": false}
	err := d.callMethod("script.evaluate", parameters, &evaluation)
	if evaluation.ExceptionDetails != nil {
		err = fmt.Errorf("evaluate %s: %s", expression, evaluation.ExceptionDetails.Text)
	}
	return evaluation.Result.Value, err
}

func (d *firefoxDriver) performActions(sourceType string, actions ...jsonObject) error {
	source := jsonObject{"type": sourceType, "id": sourceType, "actions": actions}
	return d.callMethod("input.performActions", jsonObject{"context": d.tabID, "actions": []jsonObject{source}}, nil)
}

func (d *firefoxDriver) pressKeys(keys string) error {
	var actions []jsonObject
	for _, key := range keys {
		value := string(cmp.Or(webDriverKeys[key], key))
		actions = append(actions, jsonObject{"type": "keyDown", "value": value}, jsonObject{"type": "keyUp", "value": value})
	}
	return d.performActions("key", actions...)
}

func (d *firefoxDriver) setMouse(x, y int, isPressed bool) error {
	button := jsonObject{"type": "pointerUp", "button": 0}
	if isPressed {
		button["type"] = "pointerDown"
	}
	err := d.performActions("pointer", jsonObject{"type": "pointerMove", "x": x, "y": y}, button)
	// Firefox can fail the action whose event unloads the document. A press without effect is repeated by the caller.
	if err != nil && strings.Contains(err.Error(), "synthesizeMouseAtPoint") {
		return nil
	}
	return err
}

func (d *firefoxDriver) setViewport(width, height int) error {
	viewport := jsonObject{"width": width, "height": height}
	return d.callMethod("browsingContext.setViewport", jsonObject{"context": d.tabID, "viewport": viewport}, nil)
}

func (d *firefoxDriver) captureScreenshot() ([]byte, error) {
	var screenshot struct{ Data []byte }
	err := d.callMethod("browsingContext.captureScreenshot", jsonObject{"context": d.tabID}, &screenshot)
	return screenshot.Data, err
}
