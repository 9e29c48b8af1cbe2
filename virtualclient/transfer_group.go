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
func appendGroupState(dst []byte, group *TransferredGroup) []byte {
	dst = wire.AppendVector(dst, group.GroupID)
	secrets := group.secrets
	if secrets == nil {
		return append(dst, groupStateExternalCommit)
	}
	dst = append(dst, groupStateTransfer)
	for _, field := range listScheduleFields(secrets) {
		dst = wire.AppendVector(dst, *field)
	}
	dst = appendList(dst, secrets.SecretTree.Nodes, appendNodeSecret)
	dst = appendList(dst, secrets.SecretTree.Ratchets, appendSenderRatchet)
	dst = appendList(dst, secrets.ExporterTree, appendExporterNode)
	return appendList(dst, secrets.PathKeys, appendNodeSecret)
}

func readGroupState(d *decoder) *TransferredGroup {
	group := &TransferredGroup{GroupID: d.readVector()}
	if stateType := d.readUint8(); stateType != groupStateTransfer {
		d.require(stateType == groupStateExternalCommit, "unknown state_type %d", stateType)
		return group
	}
	secrets := &mls.MemberSecrets{}
	for _, field := range listScheduleFields(secrets) {
		*field = d.readVector()
	}
	secrets.SecretTree.Nodes = readNodeSecrets(d)
	d.readList(func() { secrets.SecretTree.Ratchets = append(secrets.SecretTree.Ratchets, readSenderRatchet(d)) })
	d.readList(func() { secrets.ExporterTree = append(secrets.ExporterTree, readExporterNode(d)) })
	secrets.PathKeys = readNodeSecrets(d)
	group.secrets = secrets
	return group
}

// appendNodeSecret appends a SecretTreeNodeState or a DirectPathPrivateKey.
func appendNodeSecret(dst []byte, node mls.NodeSecret) []byte {
	return wire.AppendVector(appendUint32(dst, node.Node), node.Secret)
}

func readNodeSecrets(d *decoder) (nodes []mls.NodeSecret) {
	d.readList(func() {
		nodes = append(nodes, mls.NodeSecret{Node: mls.NodeIndex(d.readUint32()), Secret: d.readVector()})
	})
	return nodes
}

func appendSenderRatchet(dst []byte, ratchet mls.RatchetState) []byte {
	ratchetType := byte(ratchetApplication)
	if ratchet.Handshake {
		ratchetType = ratchetHandshake
	}
	dst = appendUint32(append(appendUint32(dst, ratchet.Leaf), ratchetType), ratchet.Generation)
	return appendList(wire.AppendVector(dst, ratchet.NextSecret), ratchet.Retained, func(dst []byte, key mls.RetainedKey) []byte {
		return appendVectors(appendUint32(dst, key.Generation), key.Key, key.Nonce)
	})
}

func readSenderRatchet(d *decoder) mls.RatchetState {
	leaf, ratchetType := d.readLeafIndex(), d.readUint8()
	d.require(ratchetType == ratchetApplication || ratchetType == ratchetHandshake, "secret tree has a ratchet of type %d", ratchetType)
	ratchet := mls.RatchetState{Leaf: leaf, Handshake: ratchetType == ratchetHandshake, Generation: d.readUint32(), NextSecret: d.readVector()}
	d.readList(func() {
		ratchet.Retained = append(ratchet.Retained, mls.RetainedKey{Generation: d.readUint32(), Key: d.readVector(), Nonce: d.readVector()})
	})
	return ratchet
}

// appendExporterNode appends a PPRFNode. In binary, a node index is the node's
// path from the root, a zero, and one set bit for each level below the node.
func appendExporterNode(dst []byte, node mls.NodeSecret) []byte {
	level := bits.TrailingZeros32(^uint32(node.Node))
	prefixLength := exporterTreeDepth - level
	prefix := binary.BigEndian.AppendUint16(nil, uint16(node.Node>>(level+1)<<level))
	return appendVectors(append(dst, byte(prefixLength)), prefix[:(prefixLength+7)/8], node.Secret)
}

func readExporterNode(d *decoder) mls.NodeSecret {
	prefixLength, prefix, secret := int(d.readUint8()), d.readVector(), d.readVector()
	path := uint32(binary.BigEndian.Uint16(append(prefix, 0, 0)))
	levelMask := uint32(1)<<max(0, exporterTreeDepth-prefixLength) - 1
	d.require(prefixLength <= exporterTreeDepth && len(prefix) == (prefixLength+7)/8 && path&levelMask == 0,
		"invalid PPRF prefix of length %d", prefixLength)
	return mls.NodeSecret{Node: mls.NodeIndex(path<<1 | levelMask), Secret: secret}
}
