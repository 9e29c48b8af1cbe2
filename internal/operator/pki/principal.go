package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"strconv"
)

// Role decides which calls a certificate may make on the peer port. It is the subject's organizational unit.
type Role string

// The roles of a cluster's certificates.
const (
	RoleDataNode Role = "data node"
	RoleGateway  Role = "gateway"
	RoleOperator Role = "operator"
)

// Principal is the holder of a certificate.
type Principal struct {
	Role Role
	// NodeID is 0 for an operator. It is the subject's serial number attribute.
	NodeID uint32
	// SerialNumber is that of the certificate, in hexadecimal. Only ReadPrincipal sets it.
	SerialNumber string
}

// NewNodePrincipal returns the principal of a node.
func NewNodePrincipal(nodeID uint32, isGatewayOnly bool) Principal {
	if isGatewayOnly {
		return Principal{Role: RoleGateway, NodeID: nodeID}
	}
	return Principal{Role: RoleDataNode, NodeID: nodeID}
}

// String returns the role and the node ID, such as "gateway 4".
func (p Principal) String() string {
	if p.NodeID == 0 {
		return string(p.Role)
	}
	return fmt.Sprint(p.Role, " ", p.NodeID)
}

// BuildSubject returns the subject of the principal's certificate.
func (p Principal) BuildSubject() pkix.Name {
	return pkix.Name{CommonName: "Korvel " + p.String(), OrganizationalUnit: []string{string(p.Role)}, SerialNumber: fmt.Sprint(p.NodeID)}
}

// ReadPrincipal returns the holder of certificate, which it does not verify.
func ReadPrincipal(certificate *x509.Certificate) (Principal, error) {
	units := certificate.Subject.OrganizationalUnit
	if len(units) == 0 {
		return Principal{}, fmt.Errorf("certificate %q has no role: %w", certificate.Subject, ErrNeedsUpgrade)
	}
	nodeID, err := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 32)
	if err != nil || len(units) > 1 || !slices.Contains([]Role{RoleDataNode, RoleGateway, RoleOperator}, Role(units[0])) {
		return Principal{}, fmt.Errorf("certificate %q has no valid role and node ID", certificate.Subject)
	}
	return Principal{Role(units[0]), uint32(nodeID), fmt.Sprintf("%X", certificate.SerialNumber.Bytes())}, nil
}
