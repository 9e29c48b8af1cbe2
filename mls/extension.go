package mls

import (
	"fmt"
	"slices"

	"korvel.example/korvel/mls/wire"
)

// ExtensionType identifies an extension (RFC 9420 section 17.3).
type ExtensionType uint16

// The extension types that this package interprets.
const (
	ExtensionApplicationID        ExtensionType = 1
	ExtensionRatchetTree          ExtensionType = 2
	ExtensionRequiredCapabilities ExtensionType = 3
	ExtensionExternalPub          ExtensionType = 4
	ExtensionExternalSenders      ExtensionType = 5
	ExtensionAppDataDictionary    ExtensionType = 6
)

// isDefault reports whether support for t is implied (RFC 9420 section 7.2).
func (t ExtensionType) isDefault() bool {
	return t >= ExtensionApplicationID && t <= ExtensionExternalSenders
}

// Extension is one entry of an extension list.
type Extension struct {
	Type ExtensionType
	Data []byte
}

// Extensions is an extension list. Its methods never modify the receiver.
type Extensions []Extension

// Find returns the data of the extension of the given type.
func (e Extensions) Find(extensionType ExtensionType) ([]byte, bool) {
	for _, extension := range e {
		if extension.Type == extensionType {
			return extension.Data, true
		}
	}
	return nil, false
}

// With returns a copy of e in which extension is replaced or appended.
func (e Extensions) With(extension Extension) Extensions {
	result := slices.Clone(e)
	for i := range result {
		if result[i].Type == extension.Type {
			result[i] = extension
			return result
		}
	}
	return append(result, extension)
}

// Marshal returns the encoding of the list, with its vector header.
func (e Extensions) Marshal() []byte { return e.appendTo(nil) }

// ParseExtensions decodes the output of [Extensions.Marshal].
func ParseExtensions(data []byte) (Extensions, error) {
	return wire.Parse("extension list", data, readExtensions)
}

func (e Extensions) appendTo(dst []byte) []byte {
	return wire.AppendList(dst, e, func(extension Extension, dst []byte) []byte {
		return wire.AppendVector(wire.AppendUint16(dst, extension.Type), extension.Data)
	})
}

func readExtensions(d *wire.Decoder) (extensions Extensions) {
	d.ReadList(func() {
		extensions = append(extensions, Extension{ExtensionType(d.ReadUint16()), d.ReadVector()})
	})
	return extensions
}

// checkUniqueTypes enforces RFC 9420 section 13.4.
func (e Extensions) checkUniqueTypes() error {
	seen := make(map[ExtensionType]bool)
	for _, extension := range e {
		if seen[extension.Type] {
			return fmt.Errorf("%w: extension type %#04x occurs twice", ErrMalformed, extension.Type)
		}
		seen[extension.Type] = true
	}
	return nil
}

// ExternalSender is a party that may send proposals without being a member.
type ExternalSender struct {
	SignatureKey []byte
	Credential   Credential
}

// NewExternalSendersExtension returns the external_senders extension of a GroupContext.
func NewExternalSendersExtension(senders ...ExternalSender) Extension {
	return Extension{ExtensionExternalSenders, wire.AppendList(nil, senders, func(sender ExternalSender, dst []byte) []byte {
		return sender.Credential.appendTo(wire.AppendVector(dst, sender.SignatureKey))
	})}
}

// ExternalSenders decodes the external_senders extension. It returns nil if there is none.
func (e Extensions) ExternalSenders() ([]ExternalSender, error) {
	data, found := e.Find(ExtensionExternalSenders)
	if !found {
		return nil, nil
	}
	return wire.Parse("external_senders", data, func(d *wire.Decoder) (senders []ExternalSender) {
		d.ReadList(func() { senders = append(senders, ExternalSender{d.ReadVector(), readCredential(d)}) })
		return senders
	})
}

// RequiredCapabilities lists what every member must support (RFC 9420 section 11.1).
type RequiredCapabilities struct {
	Extensions  []ExtensionType
	Proposals   []ProposalType
	Credentials []CredentialType
}

// NewRequiredCapabilitiesExtension returns the required_capabilities extension of a GroupContext.
func NewRequiredCapabilitiesExtension(required RequiredCapabilities) Extension {
	data := appendUint16List(nil, required.Extensions)
	data = appendUint16List(data, required.Proposals)
	return Extension{ExtensionRequiredCapabilities, appendUint16List(data, required.Credentials)}
}

func readRequiredCapabilities(d *wire.Decoder) RequiredCapabilities {
	return RequiredCapabilities{
		readUint16List[ExtensionType](d), readUint16List[ProposalType](d), readUint16List[CredentialType](d),
	}
}
