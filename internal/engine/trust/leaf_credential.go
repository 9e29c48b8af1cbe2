package trust

import (
	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
)

// ReadCredential parses a leaf's credential without verification. It returns the zero credential
// for malformed input, which validateLeaf keeps out of every tree.
func ReadCredential(leafCredential mls.Credential) *credential.Credential {
	parsed, err := credential.Parse(leafCredential.Identity)
	if err != nil {
		return &credential.Credential{}
	}
	return parsed
}

// ReadIdentity is the mls.Config.Identity of outer groups.
func ReadIdentity(leafCredential mls.Credential) []byte {
	return []byte(ReadCredential(leafCredential).User)
}
