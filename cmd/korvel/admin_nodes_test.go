package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster/peer/peertest"
	"korvel.example/korvel/internal/operator/profile"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

type fakeAdminNode struct {
	korvelgrpc.UnimplementedAdminServer
	code codes.Code
}

func (n fakeAdminNode) GetAccount(context.Context, *korvelv1.GetAccountRequest) (*korvelv1.AccountSummary, error) {
	return &korvelv1.AccountSummary{}, status.Error(n.code, "no leader")
}

// startFakeAdminNodes starts one node for each of replyCodes. Their certificate is valid for node.invalid too.
func startFakeAdminNodes(t *testing.T, replyCodes ...codes.Code) profile.Profile {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{
		DNSNames: []string{"node.invalid"}, IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	certificate := &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
	cluster := profile.Profile{CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	if err := os.WriteFile(cluster.CAFile, authority, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, code := range replyCodes {
		listener := peertest.Listen(t)
		server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(certificate)))
		korvelgrpc.RegisterAdminServer(server, fakeAdminNode{code: code})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		cluster.Addresses = append(cluster.Addresses, listener.Addr().String())
	}
	return cluster
}

func requireAdminCallsSucceed(t *testing.T, cluster profile.Profile) {
	connection, err := dialAdmin(cluster)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	var calls errgroup.Group
	calls.SetLimit(adminConcurrency)
	for range 10 * adminConcurrency {
		calls.Go(func() error {
			_, err := korvelgrpc.NewAdminClient(connection).GetAccount(t.Context(), &korvelv1.GetAccountRequest{})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestAdminCallsAvoidIsolatedNodes(t *testing.T) {
	requireAdminCallsSucceed(t, startFakeAdminNodes(t, codes.Unavailable, codes.Unavailable, codes.Unavailable, codes.OK))
}

func TestAdminCallsLeaveIsolatedNodeBehindLoadBalancer(t *testing.T) {
	cluster := startFakeAdminNodes(t, codes.OK, codes.Unavailable)
	backends, connectionCount := cluster.Addresses, 0
	cluster.Addresses = []string{peertest.NewProxy(t, func() string {
		connectionCount++
		return backends[connectionCount%len(backends)]
	}).Address}
	requireAdminCallsSucceed(t, cluster)
}

func TestAdminConnectsThroughProxyOfEnvironment(t *testing.T) {
	cluster := startFakeAdminNodes(t, codes.OK)
	backend := cluster.Addresses[0]
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		node, err := net.Dial("tcp", backend)
		if err != nil {
			return
		}
		defer node.Close()
		client, _, _ := http.NewResponseController(writer).Hijack()
		defer client.Close()
		go func() { _, _ = io.Copy(client, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), node)) }()
		_, _ = io.Copy(node, client)
	}))
	defer proxy.Close()
	t.Setenv("NO_PROXY", "other.invalid")
	t.Setenv("HTTPS_PROXY", proxy.URL)
	cluster.Addresses = []string{"node.invalid:443"}
	requireAdminCallsSucceed(t, cluster)
}
