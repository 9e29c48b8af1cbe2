package servicepb

import "github.com/cespare/xxhash/v2"

// HashUser returns the element of AbridgementPlan.leaf_users for user. A collision only sends a device a
// ciphertext that it ignores.
func HashUser(user string) uint32 { return uint32(xxhash.Sum64String(user)) }
