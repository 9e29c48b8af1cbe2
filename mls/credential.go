package mls

import "korvel.example/korvel/mls/wire"

// CredentialType identifies a credential format (RFC 9420 section 5.3).
type CredentialType uint16

// The credential types that this package decodes.
const (
	CredentialBasic CredentialType = 1
	CredentialX509  CredentialType = 2
)

func (CredentialType) isDefault() bool { return false }

// Credential binds an identity to the signature key of a leaf. The application
// validates it through [Config.ValidateCredential].
type Credential struct {
	Type         CredentialType
	Identity     []byte   // CredentialBasic
	Certificates [][]byte // CredentialX509
}

// NewBasicCredential returns a basic credential.
func NewBasicCredential(identity []byte) Credential {
	return Credential{Type: CredentialBasic, Identity: identity}
}

func (c *Credential) appendTo(dst []byte) []byte {
	dst = wire.AppendUint16(dst, c.Type)
	if c.Type == CredentialX509 {
		return wire.AppendList(dst, c.Certificates, appendVectorElement)
	}
	return wire.AppendVector(dst, c.Identity)
}

func readCredential(d *wire.Decoder) Credential {
	credential := Credential{Type: CredentialType(d.ReadUint16())}
	switch credential.Type {
	case CredentialBasic:
		credential.Identity = d.ReadVector()
	case CredentialX509:
		d.ReadList(func() { credential.Certificates = append(credential.Certificates, d.ReadVector()) })
	default:
		d.Fail(ErrUnsupported, "credential type %#04x", credential.Type)
	}
	return credential
}

// credentialSet is a bit set of the credential types that this package decodes.
type credentialSet uint8

const allCredentials credentialSet = 1<<CredentialBasic | 1<<CredentialX509

func newCredentialSet(types ...CredentialType) (set credentialSet) {
	for _, credentialType := range types {
		set |= 1 << credentialType
	}
	return set & allCredentials
}
