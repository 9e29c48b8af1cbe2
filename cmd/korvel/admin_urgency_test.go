package main

import (
	"crypto/tls"
	"errors"
	"net/http/httptest"
	"slices"
	"testing"

	"korvel.example/korvel/internal/operator/profile"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestAdminConnectionsAreUrgent(t *testing.T) {
	server, protocols := httptest.NewUnstartedServer(nil), make(chan []string, 1)
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		select {
		case protocols <- hello.SupportedProtos:
		default:
		}
		return nil, errors.New("refused")
	}}
	server.StartTLS()
	defer server.Close()
	pool, err := dialAdmin(profile.Profile{Addresses: []string{server.Listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	pool.nodes[0].connection.Connect()
	if offered := <-protocols; !slices.Contains(offered, korvelv1.UrgentProtocol) || !slices.Contains(offered, "h2") {
		t.Errorf("the ClientHello offers %q, expected %q and h2", offered, korvelv1.UrgentProtocol)
	}
}
