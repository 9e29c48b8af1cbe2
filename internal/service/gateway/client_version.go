package gateway

import (
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// inferClientVersion returns the version of the sessions that announce none, from the first frame of their connection.
// The SDK of release 0.3.0 announces none, but always sets is_background there, which earlier ones never did.
func inferClientVersion(firstFrame []byte) (version uint32) {
	_ = visitFields(firstFrame, func(field wireField) error { // handleFrame reports a malformed frame.
		if field.number == fieldIsBackground {
			version = korvelv1.ClientVersion3
		}
		return nil
	})
	return version
}

func checkClientVersion(version uint32) *korvelv1.Error {
	if version >= korvelv1.ClientVersion3 {
		return nil
	}
	return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
		"client_version is %d, expected at least %d: upgrade this application to the SDK of release 0.3.0 or later",
		version, korvelv1.ClientVersion3)
}
