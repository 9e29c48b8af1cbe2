package group

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A resync downloads the GroupInfo and the user's last leaf. A thief chooses both in every group, so their limits are
// close to real use (P3).
const maxLeafBytes, maxGroupInfoBytes = 1 << 10, 512

// Size limits, which keep a group of korvelv1.MaxGroupMembers within one frame.
const (
	maxProposalBytes           = 4 << 10
	maxAuthenticatedDataBytes  = 1 << 10
	maxCarriedBytesPerProposal = 2*korvelv1.MaxNameBytes + 256
	maxCommitBytes             = 10 << 20
	maxCreationTreeBytes       = 4 << 10
	maxWelcomeBytes            = 8 << 20
)

// senderIdentity is the basic credential of the service as an external sender.
const senderIdentity = "korvel"

// EncodeExternalSenders returns the external_senders extension data that every group must have.
func EncodeExternalSenders(senderKey ed25519.PublicKey) []byte {
	sender := mls.ExternalSender{SignatureKey: senderKey, Credential: mls.NewBasicCredential([]byte(senderIdentity))}
	return mls.NewExternalSendersExtension(sender).Data
}

// CredentialVerifier checks that the service issued a credential for a leaf's signature key.
type CredentialVerifier interface {
	VerifyLeaf(identity, leafSignatureKey []byte) (*credential.Credential, error)
	IsDistrusted(identity []byte) bool
	CountDistrustedKeys() int
}

// Admitter validates handshakes against public state. It is safe for concurrent use.
type Admitter struct {
	config          *mls.Config
	issuerKeys      CredentialVerifier
	senderKey       ed25519.PrivateKey
	externalSenders []byte
}

// NewAdmitter returns an Admitter that signs Remove proposals with senderKey.
func NewAdmitter(issuerKeys CredentialVerifier, senderKey ed25519.PrivateKey) *Admitter {
	a := &Admitter{
		issuerKeys: issuerKeys, senderKey: senderKey,
		externalSenders: EncodeExternalSenders(senderKey.Public().(ed25519.PublicKey)),
	}
	a.config = &mls.Config{
		Identity:           func(c mls.Credential) []byte { return []byte(parseCredential(c).User) },
		ValidateCredential: a.validateCredential,
		// No commit is applied unless the account of each added user knows the KeyPackageRef (I5),
		// and accounts verify the KeyPackages that they store.
		SkipsKeyPackageSignatures: true,
		// A commit can reference only the epoch's held proposals and the service's own.
		SkipsProposalSignatures: true,
	}
	return a
}

// parseCredential returns the zero value for a credential that validateCredential refuses.
func parseCredential(c mls.Credential) *credential.Credential {
	if parsed, err := credential.Parse(c.Identity); err == nil {
		return parsed
	}
	return &credential.Credential{}
}

func (a *Admitter) validateCredential(leaf, previous *mls.LeafNode) error {
	if err := checkSize("leaf", leaf.Marshal(), maxLeafBytes); err != nil {
		return err
	}
	if previous != nil && bytes.Equal(leaf.Credential.Identity, previous.Credential.Identity) &&
		bytes.Equal(leaf.SignatureKey, previous.SignatureKey) {
		return nil
	}
	verified, err := a.issuerKeys.VerifyLeaf(leaf.Credential.Identity, leaf.SignatureKey)
	if err != nil || previous == nil {
		return err
	}
	return credential.CheckSuccessor(parseCredential(previous.Credential), verified) // I3
}

// convertValidationError returns the API error for a failure to validate the named field.
func convertValidationError(field string, err error) error {
	if refusal, found := errors.AsType[*korvelv1.Error](err); found {
		return refusal
	}
	if errors.Is(err, credential.ErrInvalidSuccessor) && !errors.Is(err, mls.ErrInvalidKeyPackage) {
		return korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL, "%s: %v", field, err)
	}
	if errors.Is(err, wire.ErrListLimit) {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "%s: %v", field, err)
	}
	return newInvalidError("%s: %v", field, err)
}

func checkSigner(role string, leaf *mls.LeafNode, user string) error {
	if signer := parseCredential(leaf.Credential).User; signer != user {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "%s is user %q, but the session is of user %q", role, signer, user)
	}
	return nil
}

func hashAttempt(user string, parts ...[]byte) []byte {
	hash := sha256.New()
	hash.Write(wire.AppendVector(nil, []byte(user)))
	for _, part := range parts {
		hash.Write(wire.AppendVarint(nil, len(part)))
		hash.Write(part)
	}
	return hash.Sum(nil)
}

// Admission is a validated creation or commit.
type Admission struct {
	Command *grouppb.Commit
	Next    *Epoch
	// Joins must be recorded by their accounts before Command is proposed (I5).
	Joins []*servicepb.PrepareJoin
	// ReplacedUsers lists the users whom the committer removes and adds again, unless that refreshes their leaf.
	ReplacedUsers []string
	// LacksAbridgedForm is set for a large commit that every member would download completely.
	LacksAbridgedForm bool
	// removedByService holds the users whose Remove is a proposal of the service.
	removedByService map[string]bool
	// summary is nil for a creation.
	summary *mls.CommitSummary
}

// newAdmission takes a nil previous for a creation.
func newAdmission(
	previous *Epoch, public *mls.PublicGroup, record *korvelv1.Record, attemptHash, groupInfo []byte,
) (*Admission, error) {
	next := &Epoch{
		Public: public,
		Row:    &grouppb.Epoch{AttemptHash: attemptHash, PublicState: public.MarshalState(), GroupInfo: groupInfo},
	}
	tree, err := encodeTree(previous, next)
	return &Admission{Next: next, Command: &grouppb.Commit{Record: record, Next: next.Row, Tree: tree}}, err
}

// addJoin records that a leaf with the credential joiner enters the group, and returns the change.
func (a *Admission) addJoin(
	joiner *credential.Credential, kind korvelv1.GetJoinResponse_Kind, keyPackageRef []byte,
) *grouppb.MemberChange {
	// The joiner has no keys of earlier epochs (P7).
	a.Command.EndsMessageWindow = true
	change := &grouppb.MemberChange{
		User: joiner.User, State: korvelv1.Membership_MEMBER, RevocationCount: joiner.RevocationCount, JoinKind: kind,
	}
	a.Command.Changes = append(a.Command.Changes, change)
	attempt := buildAttempt(ID(a.Next.Public.Context().GroupID), joiner.User, a.Command.Record.Epoch, BuildIntentID(a.Command))
	a.Joins = append(a.Joins, &servicepb.PrepareJoin{Attempt: attempt, KeyPackageRef: keyPackageRef, RevocationCount: joiner.RevocationCount})
	return change
}

// AdmitCreation validates a new group whose only leaf belongs to user. clock is from View.GetClock.
func (a *Admitter) AdmitCreation(id ID, user string, request *korvelv1.CreateGroupRequest, clock uint32) (*Admission, error) {
	info, err := parseGroupInfo(request.GroupInfo)
	if err = cmp.Or(err, checkSize("tree", request.Tree, maxCreationTreeBytes)); err != nil {
		return nil, err
	}
	switch senders, _ := info.Context.Extensions.Find(mls.ExtensionExternalSenders); {
	case info.Context.Suite != ciphersuite.Default():
		return nil, newInvalidError("cipher suite is %d, expected %d", info.Context.Suite.ID(), ciphersuite.Default().ID())
	case !bytes.Equal(info.Context.GroupID, id[:]) || info.Context.Epoch != 0:
		return nil, newInvalidError("group_info is for epoch %d of group %.32x, expected epoch 0 of %x", info.Context.Epoch, info.Context.GroupID, id)
	case !bytes.Equal(senders, a.externalSenders):
		return nil, newInvalidError("the external_senders extension differs from Hello.external_senders")
	case len(info.Context.Extensions) != 1: // Another one could make every refresh invalid (P3).
		return nil, newInvalidError("the GroupContext has %d extensions, expected only external_senders", len(info.Context.Extensions))
	}
	tree, err := mls.ParseTree(a.config, &info.Context, request.Tree)
	if err != nil {
		return nil, convertValidationError("tree", err)
	}
	leaf, _ := tree.Leaf(0)
	if tree.LeafCount() != 1 || leaf == nil {
		return nil, newInvalidError("tree has %d leaves, expected 1", tree.LeafCount())
	}
	public, err := mls.NewPublicGroup(a.config, info, tree)
	if _, keyErr := info.ExternalPublicKey(); err != nil || keyErr != nil {
		return nil, convertValidationError("group_info", cmp.Or(err, keyErr))
	}
	if err := checkSigner("the creator", leaf, user); err != nil {
		return nil, err
	}
	record := &korvelv1.Record{Kind: korvelv1.Record_CREATION, User: user}
	admission, err := newAdmission(nil, public, record, hashAttempt(user, request.GroupInfo), request.GroupInfo)
	admission.Command.CreationClock = clock
	admission.addJoin(parseCredential(leaf.Credential), korvelv1.GetJoinResponse_CREATION, nil).IsNewLeaf = true
	return admission, err
}

func parseGroupInfo(encoded []byte) (*mls.GroupInfo, error) {
	if err := checkSize("group_info", encoded, maxGroupInfoBytes); err != nil {
		return nil, err
	}
	info, err := mls.ParseGroupInfo(encoded)
	if err != nil {
		return nil, convertValidationError("group_info", err)
	}
	return info, nil
}
