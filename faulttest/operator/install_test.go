//go:build faulttest

package operator

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/operator/pki"
)

// mockHostPrograms replace ssh, systemd and the user database. Each host is the directory $HOSTS/HOST.
var mockHostPrograms = map[string]string{
	"ssh":     `export DESTDIR=$HOSTS/$2; exec sh -c "$3"`,
	"id":      `echo 0`,
	"chown":   `true`,
	"useradd": `false`,
	"systemctl": `[ "$1" = reload-or-restart ] || exit 0
		[ ! -e "$DESTDIR/pid" ] || { kill -HUP "$(cat "$DESTDIR/pid")"; exit; }
		"$DESTDIR/usr/local/bin/korvel" node --config "$DESTDIR/etc/korvel/node.toml" \
			--data-directory "$DESTDIR/data" --runtime-directory "$DESTDIR/run" </dev/null >"$DESTDIR/log" 2>&1 &
		echo $! >"$DESTDIR/pid"`,
}

func killHostNode(root string) {
	text, _ := os.ReadFile(root + "/pid")
	if pid, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
}

func TestNodesAreInstalledAndRotatedWithOneCommand(t *testing.T) {
	c := &cluster{t: t, binary: os.Getenv("KORVEL_BINARY"), directory: t.TempDir(), provider: harness.StartProvider(t)}
	harness.RequireSuccess(t, "create a directory", os.Mkdir(c.buildPath("bin"), 0o700))
	for name, script := range mockHostPrograms {
		harness.RequireSuccess(t, "write a program", os.WriteFile(c.buildPath("bin/%s", name), []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	}
	t.Setenv("PATH", c.buildPath("bin")+":"+os.Getenv("PATH"))
	t.Setenv("HOSTS", c.buildPath("hosts"))
	createHost := func(id int) string {
		root := c.buildPath("hosts/127.0.0.%d", id)
		harness.RequireSuccess(t, "create a host", os.MkdirAll(root+"/usr/local/bin", 0o700))
		harness.RequireSuccess(t, "install the program", os.Symlink(c.binary, root+"/usr/local/bin/korvel"))
		t.Cleanup(func() { killHostNode(root) })
		return strings.Replace(reserveAddress(t), "127.0.0.1", filepath.Base(root), 1)
	}
	directory, ssh := c.buildPath("config"), "--ssh="+c.buildPath("bin/ssh")
	waitForStatus := func(expected string) {
		harness.RequireSuccess(t, "wait for the status", retryCall(2*callTimeout, func() error {
			output, err := c.runCommand("membership", "status", "--config", c.buildPath("config/operator/operator.toml"))
			if err == nil && !regexp.MustCompile(expected).MatchString(output) {
				return fmt.Errorf("the status is %q, expected %s", output, expected)
			}
			return err
		}))
	}
	c.requireCommand("cluster", "create", directory, createHost(1), createHost(2), createHost(3), "--issuer-url", c.provider.URL,
		"--client-id", harness.ClientID, "--required-acr", "any", "--users", "400000")
	c.requireCommand("cluster", "install", directory, ssh)
	waitForStatus("31 of 31 shards")
	c.requireCommand("cluster", "add-node", directory, createHost(4), "--install", ssh)
	waitForStatus(`4 +127.0.0.4:\d+ +live +[1-9]`)

	installedConfig := c.buildPath("hosts/127.0.0.2/etc/korvel/node.toml")
	editedConfig := "# edited\n" + string(harness.ReadFile(t, installedConfig))
	harness.WriteFile(t, installedConfig, editedConfig)
	for range 3 { // The third would shut out a node that had missed the first two.
		if output := c.requireCommand("cluster", "rotate-authority", directory, "--install", ssh); strings.Count(output, "runs with") != 4 {
			t.Errorf("the rotation printed %q, expected 4 nodes", output)
		}
	}
	waitForStatus("31 of 31 shards")
	if string(harness.ReadFile(t, installedConfig)) != editedConfig {
		t.Error("a rotation has replaced an edited node.toml")
	}

	// Node 2 moves, with its disk, to another host name and port.
	formerHost, newAddress := c.buildPath("hosts/127.0.0.2"), strings.Replace(reserveAddress(t), "127.0.0.1", "127.0.0.9", 1)
	killHostNode(formerHost)
	harness.RequireSuccess(t, "remove the process ID", os.Remove(formerHost+"/pid"))
	harness.RequireSuccess(t, "rename the host", os.Symlink(formerHost, c.buildPath("hosts/127.0.0.9")))
	c.requireCommand("cluster", "set-address", directory, "2", newAddress)
	c.requireCommand("cluster", "install", directory, "--replace-config", ssh)
	waitForStatus(`2 +127.0.0.9:\d+ +live`)
	if string(harness.ReadFile(t, installedConfig+".~1~")) != editedConfig {
		t.Error("the replaced node.toml has no backup")
	}

	output, err := c.runCommand("cluster", "add-node", directory, strings.Replace(reserveAddress(t), ".1:", ".2:", 1), "--install", ssh)
	if err == nil || !strings.Contains(output, "belongs to another node than 5") {
		t.Errorf("the installation over another node printed %q with error %v, expected a refusal", output, err)
	}
}

// The node runs from the files of its Secret, which are then replaced without a signal.
func TestNodeOfTheKubernetesManifestsReloadsItsSecret(t *testing.T) {
	c := &cluster{t: t, binary: os.Getenv("KORVEL_BINARY"), directory: t.TempDir(), site: "pod", processes: map[int]*exec.Cmd{}}
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	c.requireCommand("cluster", "create", c.buildPath("prod"), "localhost", "--provider", "keycloak",
		"--issuer-url", "http://127.0.0.1:1/realms/chat", "--archive", "http://127.0.0.1:1/korvel")
	harness.RequireSuccess(t, "create a directory", os.MkdirAll(filepath.Dir(c.getConfigPath(1)), 0o700))
	mountSecret := func() {
		var files map[string][]byte
		data := regexp.MustCompile(`(?m)^data: (.*)`).FindStringSubmatch(c.requireCommand("cluster", "kubernetes", c.buildPath("prod"), "image"))
		harness.RequireSuccess(t, "decode the Secret", json.Unmarshal([]byte(data[1]), &files))
		for name, content := range files {
			harness.RequireSuccess(t, "write "+name, pki.WriteSecretFile(filepath.Join(filepath.Dir(c.getConfigPath(1)), name), content))
		}
	}
	waitForLog := func(expected string) {
		harness.RequireSuccess(t, "wait for the log", retryCall(callTimeout, func() error {
			if log := string(harness.ReadFile(t, c.buildPath("node-1.log"))); !strings.Contains(log, expected) {
				return fmt.Errorf("the log is %q, expected %q", log, expected)
			}
			return nil
		}))
	}
	mountSecret()
	c.startNodes(1)
	defer c.signalNodes(syscall.SIGKILL, 1)
	waitForLog("node started")
	c.requireCommand("cluster", "renew-certificates", c.buildPath("prod"))
	mountSecret()
	waitForLog("secrets reloaded")
}
