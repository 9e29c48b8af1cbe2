package virtualclient

import (
	"encoding/binary"
	"math/bits"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
)

// The draft's HigherLevelGroupStateType values.
const (
	groupStateTransfer       = 1
	groupStateExternalCommit = 2
)

// exporterTreeDepth is the depth of the Safe Exporter tree: one level for each
// bit of a ComponentID.
const exporterTreeDepth = 16

// listScheduleFields returns the leading fields of HigherLevelGroupState in wire order.
func listScheduleFields(s *mls.MemberSecrets) []*[]byte {
	return []*[]byte{
		&s.InitSecret, &s.SenderDataSecret, &s.ExporterSecret, &s.ExternalSecret, &s.ConfirmationKey,
		&s.MembershipKey, &s.ResumptionPSK, &s.EpochAuthenticator, &s.InterimTranscriptHash,
	}
}

// appendGroupState appends the draft's HigherLevelGroupState.
func appendGroupState(group *TransferredGroup, dst []byte) []byte {
	dst = wire.AppendVector(dst, group.GroupID)
	secrets := group.secrets
	if secrets == nil {
		return append(dst, groupStateExternalCommit)
	}
	dst = append(dst, groupStateTransfer)
	for _, field := range listScheduleFields(secrets) {
		dst = wire.AppendVector(dst, *field)
	}
	dst = mls.AppendNodeSecrets(dst, secrets.SecretTree.Nodes)
	dst = wire.AppendList(dst, secrets.SecretTree.Ratchets, appendSenderRatchet)
	dst = wire.AppendList(dst, secrets.ExporterTree, appendExporterNode)
	return mls.AppendNodeSecrets(dst, secrets.PathKeys)
}

func readGroupState(d *wire.Decoder) *TransferredGroup {
	group := &TransferredGroup{GroupID: d.CopyVector()}
	if stateType := d.ReadUint8(); stateType != groupStateTransfer {
		d.Require(stateType == groupStateExternalCommit, "unknown state_type %d", stateType)
		return group
	}
	secrets := &mls.MemberSecrets{}
	for _, field := range listScheduleFields(secrets) {
		*field = d.CopyVector()
	}
	secrets.SecretTree.Nodes = mls.ReadNodeSecrets(d)
	d.ReadList(func() { secrets.SecretTree.Ratchets = append(secrets.SecretTree.Ratchets, readSenderRatchet(d)) })
	d.ReadList(func() { secrets.ExporterTree = append(secrets.ExporterTree, readExporterNode(d)) })
	secrets.PathKeys = mls.ReadNodeSecrets(d)
	group.secrets = secrets
	return group
}

func appendSenderRatchet(ratchet mls.RatchetState, dst []byte) []byte {
	ratchetType := byte(ratchetApplication)
	if ratchet.Handshake {
		ratchetType = ratchetHandshake
	}
	dst = wire.AppendUint32(append(wire.AppendUint32(dst, ratchet.Leaf), ratchetType), ratchet.Generation)
	return wire.AppendList(wire.AppendVector(dst, ratchet.NextSecret), ratchet.Retained, func(key mls.RetainedKey, dst []byte) []byte {
		return appendVectors(wire.AppendUint32(dst, key.Generation), key.Key, key.Nonce)
	})
}

func readSenderRatchet(d *wire.Decoder) mls.RatchetState {
	leaf, ratchetType := readLeafIndex(d), d.ReadUint8()
	d.Require(ratchetType == ratchetApplication || ratchetType == ratchetHandshake, "secret tree has a ratchet of type %d", ratchetType)
	ratchet := mls.RatchetState{
		Leaf: leaf, Handshake: ratchetType == ratchetHandshake, Generation: d.ReadUint32(), NextSecret: d.CopyVector(),
	}
	d.ReadList(func() {
		ratchet.Retained = append(ratchet.Retained, mls.RetainedKey{Generation: d.ReadUint32(), Key: d.CopyVector(), Nonce: d.CopyVector()})
	})
	return ratchet
}

// appendExporterNode appends a PPRFNode. In binary, a node index is the node's
// path from the root, a zero, and one set bit for each level below the node.
func appendExporterNode(node mls.NodeSecret, dst []byte) []byte {
	level := bits.TrailingZeros32(^uint32(node.Node))
	prefixLength := exporterTreeDepth - level
	prefix := binary.BigEndian.AppendUint16(nil, uint16(node.Node>>(level+1)<<level))
	return appendVectors(append(dst, byte(prefixLength)), prefix[:(prefixLength+7)/8], node.Secret)
}

func readExporterNode(d *wire.Decoder) mls.NodeSecret {
	prefixLength, prefix, secret := int(d.ReadUint8()), d.CopyVector(), d.CopyVector()
	path := uint32(binary.BigEndian.Uint16(append(prefix, 0, 0)))
	levelMask := uint32(1)<<max(0, exporterTreeDepth-prefixLength) - 1
	d.Require(prefixLength <= exporterTreeDepth && len(prefix) == (prefixLength+7)/8 && path&levelMask == 0,
		"invalid PPRF prefix of length %d", prefixLength)
	return mls.NodeSecret{Node: mls.NodeIndex(path<<1 | levelMask), Secret: secret}
}
