package mls

import (
	"bytes"
	"fmt"
	"math"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// PSKType says where a pre-shared key comes from.
type PSKType uint8

// The PSK types of RFC 9420 section 8.4.
const (
	PSKExternal   PSKType = 1
	PSKResumption PSKType = 2
)

// ResumptionUsage says why a resumption PSK is used.
type ResumptionUsage uint8

// The usages of RFC 9420 section 8.4. The last two are valid only in the first
// commit of a group.
const (
	ResumptionApplication ResumptionUsage = 1
	ResumptionReInit      ResumptionUsage = 2
	ResumptionBranch      ResumptionUsage = 3
)

// PreSharedKeyID identifies one use of a pre-shared key.
type PreSharedKeyID struct {
	Type    PSKType
	ID      []byte          // PSKExternal
	Usage   ResumptionUsage // PSKResumption
	GroupID []byte          // PSKResumption
	Epoch   uint64          // PSKResumption
	// Nonce is a fresh random value of the suite's hash size.
	Nonce []byte
}

// PSKLookup returns the pre-shared key for id, or nil if it is unknown.
type PSKLookup func(id *PreSharedKeyID) []byte

func (p *PreSharedKeyID) startsGroup() bool {
	return p.Type == PSKResumption && p.Usage != ResumptionApplication
}

func (p *PreSharedKeyID) appendTo(dst []byte) []byte {
	if dst = append(dst, byte(p.Type)); p.Type == PSKResumption {
		dst = wire.AppendUint64(wire.AppendVector(append(dst, byte(p.Usage)), p.GroupID), p.Epoch)
	} else {
		dst = wire.AppendVector(dst, p.ID)
	}
	return wire.AppendVector(dst, p.Nonce)
}

func readPreSharedKeyID(d *wire.Decoder) *PreSharedKeyID {
	id := &PreSharedKeyID{Type: PSKType(d.ReadUint8())}
	switch id.Type {
	case PSKExternal:
		id.ID = d.ReadVector()
	case PSKResumption:
		id.Usage, id.GroupID, id.Epoch = ResumptionUsage(d.ReadUint8()), d.ReadVector(), d.ReadUint64()
		if id.Usage < ResumptionApplication || id.Usage > ResumptionBranch {
			d.Fail(ErrMalformed, "resumption PSK usage %d", id.Usage)
		}
	default:
		d.Fail(ErrUnsupported, "PSK type %d", id.Type)
	}
	id.Nonce = d.ReadVector()
	return id
}

// derivePSKSecret follows RFC 9420 section 8.4.
func derivePSKSecret(suite *ciphersuite.Suite, ids []*PreSharedKeyID, lookup PSKLookup) ([]byte, error) {
	if len(ids) > math.MaxUint16 {
		return nil, fmt.Errorf("%w: %d pre-shared keys", ErrUnsupported, len(ids))
	}
	zero := make([]byte, suite.HashSize())
	secret := zero
	for index, id := range ids {
		var key []byte
		if lookup != nil {
			key = lookup(id)
		}
		if key == nil {
			return nil, fmt.Errorf("%w: pre-shared key %d of %d", ErrMissingSecret, index+1, len(ids))
		}
		label := wire.AppendUint16(wire.AppendUint16(id.appendTo(nil), uint16(index)), uint16(len(ids)))
		secret = suite.Extract(suite.ExpandWithLabel(suite.Extract(zero, key), "derived psk", label, suite.HashSize()), secret)
	}
	return secret, nil
}

// extendPSKLookup adds the resumption PSK of the current epoch to lookup.
func (g *Group) extendPSKLookup(lookup PSKLookup) PSKLookup {
	return func(id *PreSharedKeyID) []byte {
		if id.Type == PSKResumption && g.isMember() && id.Epoch == g.Epoch() && bytes.Equal(id.GroupID, g.Context().GroupID) {
			return g.ResumptionPSK()
		}
		if lookup == nil {
			return nil
		}
		return lookup(id)
	}
}
