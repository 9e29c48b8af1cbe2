//go:build faulttest

// Package revocation tests membership changes and revocations on a cluster of real node processes. KORVEL_BINARY names the
// unchanged korvel binary. A TestFault function fails because of a defect, and its control subtest passes.
package revocation

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	nodeCount   = 3
	callTimeout = 20 * time.Second
)

type cluster struct {
	t         *testing.T
	binary    string
	directory string
	addresses []string
	tls       *tls.Config
	provider  *harness.Provider
	nodes     [nodeCount + 1]*exec.Cmd
	admin     korvelgrpc.AdminClient
}

// startCluster runs three nodes until t ends. serviceSettings is the content of their [service] table.
func startCluster(t *testing.T, serviceSettings string, creationFlags ...string) *cluster {
	c := &cluster{t: t, binary: os.Getenv("KORVEL_BINARY"), directory: t.TempDir(), provider: harness.StartProvider(t)}
	if c.binary == "" {
		t.Fatal("KORVEL_BINARY is not set")
	}
	for range nodeCount {
		c.addresses = append(c.addresses, fmt.Sprintf("127.0.0.1:%d", harness.FindFreePorts()))
	}
	arguments := []string{"cluster", "create", c.buildPath("config"), "--required-acr", "any", "--issuer-url", c.provider.URL, "--client-id", harness.ClientID,
		"--administrator-group", harness.AdministratorGroup, "--account-shards", "2", "--group-shards", "2"}
	_, err := c.runCommand(callTimeout, slices.Concat(arguments, creationFlags, c.addresses)...)
	harness.RequireSuccess(t, "create the cluster", err)
	for index := range nodeCount {
		path := c.buildPath("config/node-%d/node.toml", index+1)
		harness.WriteFile(t, path, fmt.Appendf(harness.ReadFile(t, path), "\n[service]\n%s\n", serviceSettings))
	}
	c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	c.tls.RootCAs.AppendCertsFromPEM(harness.ReadFile(t, c.buildPath("config/ca.pem")))
	c.writeProfile(c.addresses)
	harness.WriteFile(t, c.buildPath("store.key"), storeKey)
	for index := range nodeCount {
		c.startNode(index)
		t.Cleanup(func() { c.killNode(index) })
	}
	c.waitUntilHealthy()
	connection, err := grpc.NewClient("passthrough:///"+c.addresses[0], grpc.WithTransportCredentials(credentials.NewTLS(c.tls)), grpc.WithNoProxy())
	harness.RequireSuccess(t, "create the Admin client", err)
	t.Cleanup(func() { connection.Close() })
	c.admin = korvelgrpc.NewAdminClient(connection)
	return c
}

func (c *cluster) writeProfile(addresses []string) {
	profile, _ := json.Marshal(map[string]any{
		"addresses": addresses, "ca_file": "config/ca.pem", "issuer_url": c.provider.URL, "client_id": harness.ClientID, "development": true,
	})
	harness.WriteFile(c.t, c.buildPath("profile.json"), profile)
}

func (c *cluster) buildPath(format string, values ...any) string {
	return filepath.Join(c.directory, fmt.Sprintf(format, values...))
}

func (c *cluster) startNode(index int) {
	id := index + 1
	node := exec.Command(c.binary, "node", "--config", c.buildPath("config/node-%d/node.toml", id),
		"--data-directory", c.buildPath("data/%d", id), "--runtime-directory", c.buildPath("runtime/%d", id))
	node.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := os.OpenFile(c.buildPath("node-%d.log", id), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	harness.RequireSuccess(c.t, "open a log", err)
	defer output.Close()
	node.Stderr = output
	harness.RequireSuccess(c.t, "start a node", node.Start())
	c.nodes[index] = node
}

func (c *cluster) killNode(index int) {
	_ = c.nodes[index].Process.Kill()
	_ = c.nodes[index].Wait()
	if _, trace, found := bytes.Cut(harness.ReadFile(c.t, c.buildPath("node-%d.log", index+1)), []byte("panic: ")); found {
		c.t.Errorf("node %d panicked: %.2000s", index+1, trace)
	}
}

func (c *cluster) waitUntilHealthy() {
	harness.RequireSuccess(c.t, "wait for the cluster", retryCall(2*callTimeout, func() error {
		_, err := c.runCommand(callTimeout, "membership", "status", "--config", c.buildPath("config/node-1/node.toml"))
		return err
	}))
}

// runCommand returns the standard output of korvel. An error includes the standard error.
func (c *cluster) runCommand(timeout time.Duration, arguments ...string) (string, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(harness.CreateContext(c.t, timeout), c.binary, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %.600s", err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	return string(bytes.TrimSpace(output)), err
}

func (c *cluster) runAdmin(arguments ...string) (string, error) {
	return c.runCommand(2*callTimeout, append([]string{"admin", "--profile", c.buildPath("profile.json")}, arguments...)...)
}

func (c *cluster) createAdminContext() context.Context {
	return metadata.AppendToOutgoingContext(harness.CreateContext(c.t, callTimeout), "authorization", "Bearer "+c.provider.SignToken("admin", ""))
}

func (c *cluster) getRevocation(revoked *application) (*korvelv1.RevocationStatus, error) {
	return c.admin.GetRevocation(c.createAdminContext(),
		&korvelv1.GetDeviceRevocationRequest{User: revoked.config.User, DeviceKey: revoked.id[:], ListPending: true, CountChanges: true})
}

// revokeAsAdministrator returns when the revocation is acknowledged and sealed.
func (c *cluster) revokeAsAdministrator(revoked *application) {
	c.t.Helper()
	_, err := c.admin.RevokeDevice(c.createAdminContext(), &korvelv1.RevokeDeviceRequest{User: revoked.config.User, DeviceKey: revoked.id[:]})
	harness.RequireSuccess(c.t, "revoke "+revoked.String(), err)
	harness.RequireSuccess(c.t, "wait for the seal", c.waitForStatus(revoked, callTimeout, func(status *korvelv1.RevocationStatus) bool {
		return status.Acknowledged && status.Sealed
	}))
}

func (c *cluster) waitForStatus(revoked *application, timeout time.Duration, isExpected func(*korvelv1.RevocationStatus) bool) error {
	return retryCall(timeout, func() error {
		status, err := c.getRevocation(revoked)
		if err == nil && !isExpected(status) {
			return fmt.Errorf("the status of %s after %s is {%v}", revoked, timeout, status)
		}
		return err
	})
}

func (c *cluster) waitUntilDone(revoked *application, timeout time.Duration) error {
	return c.waitForStatus(revoked, timeout, (*korvelv1.RevocationStatus).GetDone)
}

// retryCall repeats call until it succeeds, and returns its last error after timeout.
func retryCall(timeout time.Duration, call func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		if err := call(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// runWithControl runs scenario as the subtests "trigger" and "control".
func runWithControl(t *testing.T, scenario func(t *testing.T, hasTrigger bool)) {
	t.Run("trigger", func(t *testing.T) { scenario(t, true) })
	t.Run("control", func(t *testing.T) { scenario(t, false) })
}
