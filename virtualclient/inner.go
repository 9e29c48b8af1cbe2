package virtualclient

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
)

// The draft's ActionType values.
const (
	actionKeyPackageUpload   = 1
	actionNewDerivationEpoch = 2
)

var (
	innerConfig = InnerConfig()

	// innerExtensions advertises the component in a leaf and requires it in a GroupContext.
	innerExtensions = outerLeafExtensions.WithListedComponent(mls.ComponentSafeAAD, ComponentID)

	// newEpochItems is the SafeAAD of a commit whose only action is new_derivation_epoch.
	newEpochItems = mls.Components{{ID: ComponentID, Data: wire.AppendVector(nil, []byte{actionNewDerivationEpoch})}}
	newEpochAAD   = newEpochItems.Marshal()
)

// InnerConfig returns the leaf rules of an inner group (I1): a leaf's identity
// is its signature key, and a leaf that replaces another keeps that key.
func InnerConfig() *mls.Config {
	return &mls.Config{
		Identity:           func(c mls.Credential) []byte { return c.Identity },
		ValidateCredential: validateInnerLeaf,
	}
}

func validateInnerLeaf(leaf, previous *mls.LeafNode) error {
	device, err := credential.VerifyInnerLeaf(leaf.Credential.Identity, leaf.SignatureKey)
	if err == nil && previous != nil && !bytes.Equal(previous.SignatureKey, leaf.SignatureKey) {
		return fmt.Errorf("%w: device %s replaces the leaf of device %x", ErrUnauthorizedCommit, device, previous.SignatureKey)
	}
	return err
}

// InnerGroup is one device's state in the group of siblings. It is immutable.
type InnerGroup struct{ group *mls.Group }

// Group returns the MLS state.
func (g *InnerGroup) Group() *mls.Group { return g.group }

// Devices returns the device keys of the members in leaf order.
func (g *InnerGroup) Devices() (devices []ed25519.PublicKey, err error) {
	err = g.group.Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
		devices = append(devices, slices.Clone(leaf.SignatureKey))
		return nil
	})
	return devices, err
}

// Transition is the step to a new epoch of the inner group.
type Transition struct {
	Inner *InnerGroup
	// Epoch is nil only after a received commit that neither changes the
	// membership nor carries the new_derivation_epoch action.
	Epoch *Epoch
	// Commit, Welcome and GroupInfo are what the device must publish, where
	// applicable. GroupInfo contains the ratchet tree and no secret.
	Commit    *mls.Message
	Welcome   *mls.Welcome
	GroupInfo *mls.GroupInfo
	// Uploads holds the KeyPackageUpload actions of a received commit that name the committer's leaf, for
	// Keyring.ProcessKeyPackageUpload. Marshal omits them.
	Uploads [][]byte
}

func newTransition(result *mls.CommitResult) (*Transition, error) {
	group, epoch, err := deriveEpoch(result.Group)
	if err != nil {
		return nil, err
	}
	return &Transition{Inner: &InnerGroup{group}, Epoch: epoch, Commit: result.Message, Welcome: result.Welcome}, nil
}

// newOwnTransition is newTransition for an epoch that the device must publish.
func newOwnTransition(result *mls.CommitResult) (*Transition, error) {
	transition, err := newTransition(result)
	if err != nil {
		return nil, err
	}
	if transition.GroupInfo, err = result.Group.SignGroupInfo(mls.GroupInfoOptions{IncludeTree: true}); err != nil {
		return nil, err
	}
	return transition, nil
}

func buildInnerLeaf(deviceKey ed25519.PrivateKey) (mls.LeafOptions, error) {
	if len(deviceKey) != ed25519.PrivateKeySize {
		return mls.LeafOptions{}, fmt.Errorf("%w: device key has %d bytes, expected %d", ErrMalformed,
			len(deviceKey), ed25519.PrivateKeySize)
	}
	key := innerSuite.DeriveSigningKey(deviceKey.Seed())
	return mls.LeafOptions{Credential: mls.NewBasicCredential(key.Public), SignatureKey: key, Extensions: innerExtensions}, nil
}

// CreateInnerGroup creates an inner group whose only member is the device. A
// new inner group needs a new Keyring, because its epoch numbers restart at 0.
func CreateInnerGroup(groupID []byte, deviceKey ed25519.PrivateKey) (*Transition, error) {
	leaf, err := buildInnerLeaf(deviceKey)
	if err != nil {
		return nil, err
	}
	group, err := mls.CreateGroup(innerConfig,
		mls.CreateOptions{Suite: innerSuite, GroupID: groupID, Leaf: leaf, Extensions: innerExtensions})
	if err != nil {
		return nil, err
	}
	return newOwnTransition(&mls.CommitResult{Group: group})
}

// InnerChange describes an inner commit. The zero value only updates the
// device's leaf and starts a derivation epoch.
type InnerChange struct {
	// Add is the KeyPackage of a JoinRequest, whose key the caller has authenticated.
	Add *mls.KeyPackage
	// Now is the time at which Add must be valid. The default is the system's.
	Now time.Time
	// Transfer travels in the Welcome to Add.
	Transfer *Transfer
	// Remove lists the device keys of the members to remove.
	Remove []ed25519.PublicKey
}

// Commit creates an inner commit. Its path comes from fresh randomness and
// never from an operation secret, because a removed device holds those.
//
// A commit that only adds has no path, so that an earlier copy of this device's
// state can process it. See journal/store-copies.md.
func (g *InnerGroup) Commit(change InnerChange) (*Transition, error) {
	options := mls.CommitOptions{
		AuthenticatedData: newEpochAAD, OmitGroupInfo: true, Welcome: mls.GroupInfoOptions{IncludeTree: true},
	}
	for _, device := range change.Remove {
		proposal, err := newDeviceRemoval(g.group.Tree(), device)
		if err != nil {
			return nil, err
		}
		options.Proposals = append(options.Proposals, proposal)
	}
	if change.Add != nil {
		options.Proposals = append(options.Proposals, mls.NewAddProposal(change.Add))
		options.Now = change.Now
		options.OmitPath = len(change.Remove) == 0
	}
	if change.Transfer != nil {
		if change.Add == nil {
			return nil, fmt.Errorf("%w: InnerChange.Transfer is set without InnerChange.Add", ErrMalformed)
		}
		options.Welcome.Extensions = mls.Extensions{}.WithComponent(ComponentID, change.Transfer.marshal())
	}
	result, err := g.group.Commit(options)
	if err != nil {
		return nil, err
	}
	return newOwnTransition(result)
}

func newDeviceRemoval(tree *mls.Tree, device []byte) (*mls.Proposal, error) {
	index, _, err := tree.FindLeaf(device)
	if err != nil {
		return nil, err
	}
	if index == mls.NoLeaf {
		return nil, fmt.Errorf("%w: device %x is not in the inner group", ErrUnauthorizedCommit, device)
	}
	return mls.NewRemoveProposal(index), nil
}

// ProcessCommit applies another sibling's commit, or a Resync by a copy of this
// device. It returns mls.ErrRemoved if the commit removes the device, and
// mls.ErrMissingSecret for any other commit by a copy, after which the device
// must call Resync.
func (g *InnerGroup) ProcessCommit(commit *mls.Message) (*Transition, error) {
	group, summary, err := g.group.ProcessCommit(commit, mls.ProcessOptions{
		OwnLeafSecrets: func(*mls.LeafNode, bool) (*mls.LeafSecrets, error) { return g.openResyncSeed(commit) },
	})
	if err != nil {
		return nil, err
	}
	actions, err := inspectInnerCommit(summary)
	if err != nil {
		return nil, err
	}
	transition := &Transition{Inner: &InnerGroup{group}}
	if actions.startsEpoch {
		if transition, err = newTransition(&mls.CommitResult{Group: group}); err != nil {
			return nil, err
		}
	}
	// Siblings consume the generation of an upload, so it must be one of the committer's own.
	transition.Uploads = slices.DeleteFunc(actions.uploads, func(upload []byte) bool {
		operation, err := ParseUploadOperation(upload)
		return err != nil || operation.Leaf != summary.Committer
	})
	return transition, nil
}

// CheckInnerCommit applies the siblings' rules to the public summary of an inner
// commit, and reports whether the commit starts a derivation epoch. A delivery
// service calls it so that it accepts no commit that the siblings would refuse.
func CheckInnerCommit(summary *mls.CommitSummary) (startsEpoch bool, err error) {
	actions, err := inspectInnerCommit(summary)
	return actions.startsEpoch, err
}

// commitActions is the draft's VirtualClientCommitData.
type commitActions struct {
	startsEpoch bool
	uploads     [][]byte
}

func inspectInnerCommit(summary *mls.CommitSummary) (actions commitActions, err error) {
	// Anyone who has the GroupInfo can make an external commit. validateInnerLeaf
	// has checked the key of a resync; every other external commit is refused.
	if summary.External && len(summary.Added)+len(summary.Removed) > 0 {
		return actions, fmt.Errorf("%w: external commit is not a resync", ErrUnauthorizedCommit)
	}
	for _, verified := range summary.Proposals {
		if kind := verified.Proposal.Type; kind != mls.ProposalAdd && kind != mls.ProposalRemove && kind != mls.ProposalExternalInit {
			return actions, fmt.Errorf("%w: proposal type %d", ErrUnauthorizedCommit, kind)
		}
	}
	items, err := mls.ParseComponents(summary.AuthenticatedData)
	if err != nil {
		return actions, fmt.Errorf("%w: SafeAAD: %w", ErrMalformed, err)
	}
	if data, found := items.Find(ComponentID); found {
		if actions, err = decode("VirtualClientCommitData", data, readCommitActions); err != nil {
			return actions, err
		}
	}
	actions.startsEpoch = actions.startsEpoch || summary.External || len(summary.Added)+len(summary.Removed) > 0
	return actions, nil
}

func readCommitActions(d *wire.Decoder) (actions commitActions) {
	d.ReadList(func() {
		actionType := d.ReadUint8()
		if actionType == actionKeyPackageUpload {
			actions.uploads = append(actions.uploads, readKeyPackageUpload(d).marshal())
			return
		}
		d.Require(actionType == actionNewDerivationEpoch && !actions.startsEpoch, "unknown or repeated action %d", actionType)
		actions.startsEpoch = true
	})
	return actions
}
