// Package peertest has loopback network fixtures for tests of the peer transport
// and its users.
package peertest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/operator/pki"
)

// NewTLSConfig returns a configuration with one self-signed certificate, which
// is the same for all callers with the same secret.
func NewTLSConfig(secret string) *tls.Config {
	const serverName = "peer.test"
	seed := sha256.Sum256([]byte(secret))
	private := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{serverName}, NotAfter: time.Unix(1<<33, 0)}
	template.Subject = pki.Principal{Role: pki.RoleDataNode}.BuildSubject()
	encoded, createErr := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	certificate, parseErr := x509.ParseCertificate(encoded)
	if err := errors.Join(createErr, parseErr); err != nil {
		panic(err) // the template is constant
	}
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: private}},
		RootCAs:      pool, ClientCAs: pool, ServerName: serverName, MinVersion: tls.VersionTLS13,
	}
}

// Listen returns a listener on a free loopback port, closed when the test ends.
func Listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// Proxy forwards TCP connections.
type Proxy struct {
	Address string
	// IsBlocked holds all data without closing connections, as a partition does.
	IsBlocked atomic.Bool
}

// NewProxy forwards each connection to the address that getTarget then returns.
func NewProxy(t testing.TB, getTarget func() string) *Proxy {
	listener := Listen(t)
	p := &Proxy{Address: listener.Addr().String()}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", getTarget())
			if err != nil {
				_ = client.Close()
				continue
			}
			go p.copyStream(t, server, client)
			go p.copyStream(t, client, server)
		}
	}()
	return p
}

func (p *Proxy) copyStream(t testing.TB, destination, source net.Conn) {
	buffer := make([]byte, 32<<10)
	for {
		count, err := source.Read(buffer)
		for p.IsBlocked.Load() && t.Context().Err() == nil {
			time.Sleep(5 * time.Millisecond)
		}
		if err == nil {
			_, err = destination.Write(buffer[:count])
		}
		if err != nil {
			_, _ = source.Close(), destination.Close()
			return
		}
	}
}
