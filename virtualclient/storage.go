package virtualclient

import (
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
)

// Marshal returns the stored form of r, which contains private keys.
func (r *JoinRequest) Marshal() []byte {
	return appendVectors([]byte{formatVersion}, r.KeyPackage.Marshal(), r.secrets.InitKey, r.secrets.EncryptionKey, r.secrets.SignatureKey)
}

// ParseJoinRequest decodes the result of JoinRequest.Marshal.
func ParseJoinRequest(data []byte) (*JoinRequest, error) {
	return decode("join request", data, func(d *wire.Decoder) *JoinRequest {
		d.ReadFormatVersion(formatVersion)
		return &JoinRequest{
			readEmbedded(d, mls.ParseKeyPackage),
			&mls.KeyPackageSecrets{InitKey: d.CopyVector(), EncryptionKey: d.CopyVector(), SignatureKey: d.CopyVector()},
		}
	})
}

// Marshal returns the stored form of g, which contains its tree and secrets.
func (g *InnerGroup) Marshal() ([]byte, error) {
	snapshot, err := g.group.Tree().MarshalSnapshot()
	if err != nil {
		return nil, err
	}
	return appendVectors([]byte{formatVersion}, snapshot, g.group.MarshalState()), nil
}

// ParseInnerGroup decodes the result of InnerGroup.Marshal.
func ParseInnerGroup(data []byte) (*InnerGroup, error) {
	return decode("inner group", data, func(d *wire.Decoder) *InnerGroup {
		d.ReadFormatVersion(formatVersion)
		tree := readEmbedded(d, func(snapshot []byte) (*mls.Tree, error) { return mls.LoadTree(innerConfig, snapshot) })
		return &InnerGroup{
			readEmbedded(d, func(state []byte) (*mls.Group, error) { return mls.LoadGroup(innerConfig, state, tree) }),
		}
	})
}

// Marshal returns the stored form of t, which contains secrets.
func (t *Transition) Marshal() ([]byte, error) {
	inner, err := t.Inner.Marshal()
	if err != nil {
		return nil, err
	}
	out := appendOptionalEmbedded(appendVectors([]byte{formatVersion}, inner), t.Epoch, (*Epoch).marshal)
	out = appendOptionalEmbedded(out, t.Commit, (*mls.Message).Marshal)
	out = appendOptionalEmbedded(out, t.Welcome, (*mls.Welcome).Marshal)
	return appendOptionalEmbedded(out, t.GroupInfo, (*mls.GroupInfo).Marshal), nil
}

// ParseTransition decodes the result of Transition.Marshal.
func ParseTransition(data []byte) (*Transition, error) {
	return decode("transition", data, func(d *wire.Decoder) *Transition {
		d.ReadFormatVersion(formatVersion)
		return &Transition{
			Inner:     readEmbedded(d, ParseInnerGroup),
			Epoch:     readOptionalEmbedded(d, parseEpoch),
			Commit:    readOptionalEmbedded(d, mls.ParseMessage),
			Welcome:   readOptionalEmbedded(d, mls.ParseWelcome),
			GroupInfo: readOptionalEmbedded(d, mls.ParseGroupInfo),
		}
	})
}
