package korvelv1

import "hash/crc32"

// ComputeDeviceTag returns the Membership.creator_tag of deviceKey: its IEEE CRC-32 with the lowest
// bit set. Tags only order work, so they need not be unique.
func ComputeDeviceTag(deviceKey []byte) uint32 { return crc32.ChecksumIEEE(deviceKey) | 1 }
