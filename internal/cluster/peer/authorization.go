package peer

import (
	"crypto/tls"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/operator/pki"
)

// identifyPeer returns the holder of the peer's certificate, if it may claim the ID node. Otherwise a gateway could
// receive what is sent to a data node.
func (t *Transport) identifyPeer(state tls.ConnectionState, node NodeID) (pki.Principal, error) {
	if len(state.PeerCertificates) == 0 {
		return pki.Principal{}, errors.New("peer presented no certificate")
	}
	principal, err := pki.ReadPrincipal(state.PeerCertificates[0])
	if err != nil {
		return principal, fmt.Errorf("%w: %w", errIncompatiblePeer, err)
	}
	if principal.Role != pki.RoleDataNode && (node == 0 || node != NodeID(principal.NodeID) && node != t.config.ClientNodeID) {
		return principal, fmt.Errorf("%w: it claims node ID %d with the certificate of %s", errIncompatiblePeer, node, principal)
	}
	return principal, nil
}

func (t *Transport) authorizeMessage(message Message) error {
	sender := message.Sender
	if sender == nil || sender.Role == pki.RoleDataNode || message.Method == methodProbe ||
		t.config.IsPermitted != nil && t.config.IsPermitted(message) {
		return nil
	}
	err := fmt.Errorf("the certificate of %s does not permit this call (method %d, tag %#x)", sender, message.Method, message.Tag)
	t.refusalLog.Do(func() { t.config.Logger.Warn("peer call refused", "error", err) })
	return err
}
