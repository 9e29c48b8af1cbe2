package mls

import (
	"cmp"
	"fmt"
	"slices"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// Capabilities lists what a client supports (RFC 9420 section 7.2).
type Capabilities struct {
	Versions     []uint16
	CipherSuites []ciphersuite.ID
	Extensions   []ExtensionType
	Proposals    []ProposalType
	Credentials  []CredentialType
}

// NewCapabilities returns the default capabilities of a leaf.
func NewCapabilities(suite *ciphersuite.Suite, credentialType CredentialType) Capabilities {
	return Capabilities{
		Versions:     []uint16{protocolVersion},
		CipherSuites: []ciphersuite.ID{suite.ID()},
		Extensions:   []ExtensionType{ExtensionAppDataDictionary},
		Credentials:  []CredentialType{credentialType},
	}
}

func (c *Capabilities) appendTo(dst []byte) []byte {
	dst = appendUint16List(dst, c.Versions)
	dst = appendUint16List(dst, c.CipherSuites)
	dst = appendUint16List(dst, c.Extensions)
	dst = appendUint16List(dst, c.Proposals)
	return appendUint16List(dst, c.Credentials)
}

func readCapabilities(d *wire.Decoder) Capabilities {
	return Capabilities{
		Versions:     readUint16List[uint16](d),
		CipherSuites: readUint16List[ciphersuite.ID](d),
		Extensions:   readUint16List[ExtensionType](d),
		Proposals:    readUint16List[ProposalType](d),
		Credentials:  readUint16List[CredentialType](d),
	}
}

// negotiable is a code point for which support is either implied or listed.
type negotiable interface {
	~uint16
	isDefault() bool
}

func (id ComponentID) isDefault() bool {
	return id == ComponentAppComponents || id == ComponentSafeAAD
}

// checkSupported checks that supported covers required, in O(n log n).
func checkSupported[T negotiable](kind string, required, supported []T) error {
	if !slices.IsSorted(supported) {
		supported = slices.Sorted(slices.Values(supported))
	}
	for _, value := range required {
		if _, found := slices.BinarySearch(supported, value); !found && !value.isDefault() {
			return fmt.Errorf("%w: %s %#04x is not listed as supported", ErrUnsupported, kind, uint16(value))
		}
	}
	return nil
}

func (e Extensions) listTypes() []ExtensionType {
	types := make([]ExtensionType, len(e))
	for i, extension := range e {
		types[i] = extension.Type
	}
	return types
}

// componentLists holds the app_components and safe_aad components: supported
// components in a leaf, required components in a GroupContext.
type componentLists struct {
	components, safeAAD []ComponentID
}

// parseComponentLists also checks that the extension types are unique and that
// app_components lists every entry of the dictionary.
func parseComponentLists(extensions Extensions) (componentLists, error) {
	dictionary, dictionaryErr := extensions.parseDictionary()
	components, componentsErr := dictionary.parseList(ComponentAppComponents)
	safeAAD, safeAADErr := dictionary.parseList(ComponentSafeAAD)
	present := make([]ComponentID, len(dictionary))
	for i, component := range dictionary {
		present[i] = component.ID
	}
	return componentLists{components, safeAAD}, cmp.Or(extensions.checkUniqueTypes(),
		dictionaryErr, componentsErr, safeAADErr, checkSupported("component", present, components))
}

// requirements is what the extensions of a GroupContext demand of each leaf.
type requirements struct {
	RequiredCapabilities
	componentLists
}

// parseRequirements validates the extensions of a GroupContext.
func parseRequirements(extensions Extensions) (required requirements, err error) {
	if data, found := extensions.Find(ExtensionRequiredCapabilities); found {
		if required.RequiredCapabilities, err = wire.Parse("required_capabilities", data, readRequiredCapabilities); err != nil {
			return required, err
		}
	}
	if _, err := extensions.ExternalSenders(); err != nil {
		return required, err
	}
	// RFC 9420 section 13.4: each member supports each GroupContext extension.
	for _, extension := range extensions {
		required.Extensions = append(required.Extensions, extension.Type)
	}
	required.componentLists, err = parseComponentLists(extensions)
	return required, err
}

// checkLeaf checks the capabilities of leaf against its own content and against r.
func (r *requirements) checkLeaf(leaf *LeafNode) error {
	supported := &leaf.Capabilities
	lists, err := parseComponentLists(leaf.Extensions)
	err = cmp.Or(err,
		checkSupported("leaf extension", leaf.Extensions.listTypes(), supported.Extensions),
		checkSupported("credential type", []CredentialType{leaf.Credential.Type}, supported.Credentials),
		checkSupported("required extension", r.Extensions, supported.Extensions),
		checkSupported("required proposal type", r.Proposals, supported.Proposals),
		checkSupported("required credential type", r.Credentials, supported.Credentials),
		checkSupported("required component", r.components, lists.components),
		checkSupported("required SafeAAD component", r.safeAAD, lists.safeAAD))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidLeaf, err)
	}
	return nil
}
