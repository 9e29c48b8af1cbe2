package node

import (
	"crypto/tls"
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/operator/pki"
)

func TestNodeWithAnExpiredCertificateIsNotReady(t *testing.T) {
	valid := tls.Certificate{Leaf: &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}}
	expired := tls.Certificate{Leaf: &x509.Certificate{NotAfter: time.Now().Add(-time.Second)}}
	for _, certificates := range [][2]tls.Certificate{{valid, expired}, {expired, valid}} {
		n := &node{}
		n.secrets.Store(&secrets{identity: &pki.Identity{Certificate: certificates[0]}, clientCertificate: certificates[1]})
		if err := n.checkReadiness(t.Context()); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("checkReadiness returned %v, expected an expired certificate", err)
		}
	}
}
