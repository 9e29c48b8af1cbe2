package korvelv1

import "time"

// The values of AuthenticateRequest.client_version. A client that sends a version implements all earlier ones.
const (
	// ClientVersion3 is the protocol of release 0.3.0, whose SDK sends no version.
	ClientVersion3 = 3
	// ClientVersion4 is the protocol of release 0.4.0.
	ClientVersion4 = 4

	// ClientVersion is the version that this package describes.
	ClientVersion = ClientVersion4
)

// ClientVersionLifetime is the time for which a group wraps messages after an account has listed only devices of
// ClientVersion4.
const ClientVersionLifetime = 10 * time.Second
