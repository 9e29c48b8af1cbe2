package shard

// GrowStack allocates at once the stack that a request needs. Doubling it several times in the
// middle of storage calls copies many frames. index must be zero.
//
//go:noinline
func GrowStack(index int) byte {
	var frame [10 << 10]byte
	return frame[index]
}
