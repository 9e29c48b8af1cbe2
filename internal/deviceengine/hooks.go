package deviceengine

// Hooks holds every setting that exists only for tests and the simulator. The zero value is the
// behaviour that applications get.
type Hooks struct {
	// DisableRefresh stops all background commits and uploads, so that a test can hold groups
	// pending. A revocation does not complete through such a device.
	DisableRefresh bool
	// MaxTransferBytes replaces maxTransferBytes, which only an account with thousands of groups reaches.
	MaxTransferBytes int
}
