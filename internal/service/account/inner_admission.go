package account

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// recoveryEpochGap is added to the credential epoch of a recovery, so that it still exceeds the
// account's after the inner commits that a thief makes between admission and Apply.
const recoveryEpochGap = 1 << 16

var innerConfig = virtualclient.InnerConfig()

// InnerSnapshot is the state against which one caller's inner creation or commit is admitted.
type InnerSnapshot struct {
	caller  *servicepb.Caller
	account *accountpb.Account
	group   *accountpb.InnerGroup
	// devices holds the active and the linking devices by their keys.
	devices    map[string]*accountpb.DeviceRow
	shardState *accountpb.ShardState
}

// ReadInnerSnapshot copies what admission needs, so that it can run without a lock.
func ReadInnerSnapshot(reader shard.Reader, caller *servicepb.Caller) *InnerSnapshot {
	snapshot := &InnerSnapshot{
		caller, GetAccount(reader, caller.User), GetInnerGroup(reader, caller.User), map[string]*accountpb.DeviceRow{},
		GetShardState(reader),
	}
	for _, key := range slices.Concat(snapshot.account.GetActiveKeys(), snapshot.account.GetLinkingKeys()) {
		snapshot.devices[string(key)] = getDevice(reader, caller.User, key)
	}
	return snapshot
}

func (s *InnerSnapshot) predictRevocationCount(revokedCount int) uint64 {
	return addRevocations(s.account.GetRevocationCount(), s.shardState.MinRevocationCount, revokedCount)
}

// CheckOrganization validates the organization of a sign-in that would create the caller's account.
// An existing account keeps its own, so a missing claim never prevents a recovery.
func (s *InnerSnapshot) CheckOrganization(organization string) error {
	switch {
	case s.account.GetCredentialEpoch() > 0:
		return nil
	case organization == "":
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "sign_in has a token without the organization claim")
	}
	return checkName("organization", organization)
}

// ExportInnerGroup returns what a device needs to resync in group.
func ExportInnerGroup(group *accountpb.InnerGroup) (*korvelv1.GetGroupInfoResponse, error) {
	tree, err := mls.LoadTree(innerConfig, group.GetTreeSnapshot())
	if err != nil {
		return nil, err
	}
	encoded, err := tree.Marshal()
	return &korvelv1.GetGroupInfoResponse{GroupInfo: group.GroupInfo, Tree: encoded}, err
}

// AdmitEnrol validates a new inner group and certifies its first derivation epoch.
func (a *Admitter) AdmitEnrol(snapshot *InnerSnapshot, request *korvelv1.EnrolRequest) (*accountpb.Enrol, error) {
	err := cmp.Or(checkName("device_name", request.DeviceName),
		checkSize("group_info and tree", len(request.GroupInfo)+len(request.Tree), 4*maxKeyPackageBytes))
	if err != nil {
		return nil, err
	}
	public, err := parseCreation(request)
	if err != nil {
		return nil, newInvalidError("group_info: %v", err)
	}
	if err := checkSuite(public.Context().Suite); err != nil {
		return nil, err
	}
	creation, err := snapshot.buildTransition(public, request.GroupInfo, request.GroupInfo)
	if err != nil {
		return nil, err
	}
	if len(creation.LeafKeys) != 1 || !containsKey(creation.LeafKeys, snapshot.caller.DeviceKey) {
		return nil, newInvalidError("a new inner group must have one leaf, with the key of device %x", snapshot.caller.DeviceKey)
	}
	if snapshot.account != nil {
		creation.CredentialEpoch += recoveryEpochGap
	}
	creation.RevocationCount = snapshot.predictRevocationCount(len(snapshot.account.GetActiveKeys()))
	command := &accountpb.Enrol{
		SignInRevocationCount: request.SignIn.GetRevocationCount(), DeviceName: request.DeviceName,
		Recover: request.Recover, Creation: creation,
	}
	return command, a.issueCredential(snapshot, creation, request.Credential)
}

func parseCreation(request *korvelv1.EnrolRequest) (*mls.PublicGroup, error) {
	info, err := mls.ParseGroupInfo(request.GroupInfo)
	if err != nil {
		return nil, err
	}
	var tree *mls.Tree
	if len(request.Tree) > 0 {
		if tree, err = mls.ParseTree(innerConfig, &info.Context, request.Tree); err != nil {
			return nil, err
		}
	}
	return mls.NewPublicGroup(innerConfig, info, tree)
}

// AdmitLinkRequest verifies the inner KeyPackage of the device deviceKey.
func AdmitLinkRequest(deviceKey []byte, request *korvelv1.RequestLinkRequest, now time.Time) (*accountpb.RequestLink, error) {
	if err := checkName("device_name", request.DeviceName); err != nil {
		return nil, err
	}
	config := *innerConfig
	config.Now = func() time.Time { return now }
	keyPackage, err := parseKeyPackage(&config, request.KeyPackage)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(keyPackage.Leaf.SignatureKey, deviceKey) {
		return nil, newInvalidError("key_package belongs to device %x, expected %x", keyPackage.Leaf.SignatureKey, deviceKey)
	}
	return &accountpb.RequestLink{
		SignInRevocationCount: request.SignIn.GetRevocationCount(), DeviceName: request.DeviceName, KeyPackage: request.KeyPackage,
		ReplacesOldest:   true,
		AcceptsEscrowKey: request.AcceptsEscrowKey,
	}, nil
}

// AdmitInnerCommit validates a commit and certifies its derivation epoch. revokedKey is the device
// that the same command revokes, or nil.
func (a *Admitter) AdmitInnerCommit(
	snapshot *InnerSnapshot, request *korvelv1.InnerCommitRequest, revokedKey []byte,
) (*accountpb.InnerTransition, error) {
	err := cmp.Or(checkSize("commit", len(request.Commit), maxHandshakeBytes),
		checkSize("group_info", len(request.GroupInfo), maxHandshakeBytes),
		checkSize("welcome and link_data", len(request.Welcome)+len(request.LinkData), maxLinkBytes))
	if err != nil {
		return nil, err
	}
	public, summary, err := snapshot.processCommit(request.Commit)
	if korvelv1.GetErrorCode(err) == korvelv1.Error_WRONG_EPOCH {
		// Only Apply can tell the retry of an accepted commit from a commit that lost its epoch.
		return &accountpb.InnerTransition{Body: request.Commit}, nil
	} else if err != nil {
		return nil, err
	}
	transition, err := snapshot.buildTransition(public, request.Commit, request.GroupInfo)
	if err != nil {
		return nil, err
	}
	if containsKey(snapshot.account.ActiveKeys, revokedKey) || containsKey(snapshot.account.LinkingKeys, revokedKey) {
		transition.RevocationCount = snapshot.predictRevocationCount(1)
	}
	activeKeys := excludeKey(snapshot.account.ActiveKeys, revokedKey)
	if err := cmp.Or(snapshot.checkSummary(summary, activeKeys), snapshot.attachLink(transition, summary, request)); err != nil {
		return nil, err
	}
	// An external commit cannot remove another leaf. It is accepted without a credential, or a
	// thief's undecryptable commit would prevent its own removal.
	if transition.IsResync = summary.External; summary.External && len(transition.LeafKeys) > len(activeKeys) {
		return transition, nil
	}
	if err := attachSealedEpochs(transition, request.SealedEpochs, public.Epoch()); err != nil {
		return nil, err
	}
	return transition, a.issueCredential(snapshot, transition, request.Credential)
}

func (s *InnerSnapshot) processCommit(commit []byte) (*mls.PublicGroup, *mls.CommitSummary, error) {
	var public *mls.PublicGroup
	tree, err := mls.LoadTree(innerConfig, s.group.GetTreeSnapshot())
	if err == nil {
		public, err = mls.LoadPublicGroup(innerConfig, s.group.PublicState, tree)
	}
	if err != nil {
		return nil, nil, korvelv1.Errorf(korvelv1.Error_INTERNAL, "load inner group: %v", err)
	}
	message, err := mls.ParseMessage(commit)
	if err != nil {
		return nil, nil, newInvalidError("commit: %v", err)
	}
	if message.Public != nil && message.Public.Epoch != public.Epoch() {
		return nil, nil, korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH, "commit has epoch %d, expected %d",
			message.Public.Epoch, public.Epoch())
	}
	next, summary, err := public.ProcessCommit(message, nil)
	if err != nil {
		return nil, nil, newInvalidError("commit: %v", err)
	}
	return next, summary, nil
}

func (s *InnerSnapshot) checkSummary(summary *mls.CommitSummary, activeKeys [][]byte) error {
	if committer := summary.CommitterLeaf.SignatureKey; !bytes.Equal(committer, s.caller.DeviceKey) {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "commit is signed by device %x, expected %x",
			committer, s.caller.DeviceKey)
	}
	if startsEpoch, err := virtualclient.CheckInnerCommit(summary); err != nil {
		return newInvalidError("commit: %v", err)
	} else if !startsEpoch {
		return newInvalidError("commit does not start a derivation epoch")
	}
	for _, removal := range summary.Removed {
		if containsKey(activeKeys, removal.Old.SignatureKey) { // I1
			return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "commit removes device %x, which is not revoked",
				removal.Old.SignatureKey)
		}
	}
	return nil
}

// attachLink checks an Add against the link request, which needed a token for that key (I1).
func (s *InnerSnapshot) attachLink(
	transition *accountpb.InnerTransition, summary *mls.CommitSummary, request *korvelv1.InnerCommitRequest,
) error {
	if len(summary.Added) == 0 {
		return nil
	}
	keyPackage := summary.Added[0].KeyPackage
	if len(summary.Added) > 1 || keyPackage == nil {
		return newInvalidError("commit adds %d devices, expected at most one, by an Add proposal", len(summary.Added))
	}
	key := keyPackage.Leaf.SignatureKey
	if !bytes.Equal(keyPackage.Marshal(), s.devices[string(key)].GetDevice().GetKeyPackage()) {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"commit adds device %x, which has no link request with that KeyPackage", key)
	}
	if message, err := mls.ParseMessage(request.Welcome); err != nil || message.Welcome == nil {
		return newInvalidError("welcome is not an MLSMessage with a Welcome")
	} else if _, found := message.Welcome.SelectRecipient(keyPackage.Ref()); !found {
		return newInvalidError("welcome has no secrets for device %x", key)
	}
	exported, err := ExportInnerGroup(transition.Group)
	transition.AddedKey, transition.Link = key, &korvelv1.GetLinkResponse{
		Welcome: request.Welcome, Tree: exported.GetTree(), LinkData: request.LinkData,
	}
	return err
}

func (s *InnerSnapshot) buildTransition(public *mls.PublicGroup, body, groupInfo []byte) (*accountpb.InnerTransition, error) {
	if err := verifyGroupInfo(public, groupInfo); err != nil {
		return nil, err
	}
	treeSnapshot, err := public.Tree().MarshalSnapshot()
	if err != nil {
		return nil, newInvalidError("tree: %v", err)
	}
	transition := &accountpb.InnerTransition{
		CredentialEpoch: max(s.account.GetCredentialEpoch(), korvelv1.ComputeIncarnationStart(s.shardState.Incarnation)) + 1,
		RevocationCount: s.account.GetRevocationCount(), Body: body,
		Group: &accountpb.InnerGroup{PublicState: public.MarshalState(), TreeSnapshot: treeSnapshot, GroupInfo: groupInfo},
	}
	err = public.Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
		transition.LeafKeys = append(transition.LeafKeys, leaf.SignatureKey)
		return checkSize("inner leaf", len(leaf.Marshal()), maxKeyPackageBytes)
	})
	return transition, err
}

func verifyGroupInfo(public *mls.PublicGroup, groupInfo []byte) error {
	info, err := mls.ParseGroupInfo(groupInfo)
	if err == nil {
		err = public.VerifyGroupInfo(info)
	}
	if err != nil {
		return newInvalidError("group_info: %v", err)
	}
	if extension, found := info.Extensions.Find(mls.ExtensionRatchetTree); found {
		if tree, err := public.Tree().Marshal(); err != nil || !bytes.Equal(extension, tree) {
			return newInvalidError("group_info has a ratchet_tree extension that differs from the group's tree")
		}
	}
	return nil
}

// checkCredentialRequest compares request with the digest in groupInfo, whose signature is verified. A device of
// release 0.3.0 sends none.
func checkCredentialRequest(request *korvelv1.CredentialRequest, groupInfo []byte) error {
	info, err := mls.ParseGroupInfo(groupInfo)
	if err != nil {
		return newInvalidError("group_info: %v", err)
	}
	if digest, found := info.Extensions.Find(korvelv1.CredentialRequestExtension); found && !bytes.Equal(digest, request.ComputeDigest()) {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "credential is not the request that the device has signed in group_info")
	}
	return nil
}

func (a *Admitter) issueCredential(
	snapshot *InnerSnapshot, transition *accountpb.InnerTransition, request *korvelv1.CredentialRequest,
) error {
	if err := checkCredentialRequest(request, transition.Group.GroupInfo); err != nil {
		return err
	}
	issued, err := a.Issuer.Issue(credential.Credential{
		User: snapshot.caller.User, Epoch: transition.CredentialEpoch, RevocationCount: transition.RevocationCount,
		EpochID: request.GetEpochId(), SigningKey: request.GetSigningKey(), EscrowKey: snapshot.selectEscrowKey(transition, request),
	})
	if err != nil {
		return newInvalidError("credential: %v", err)
	}
	transition.EpochId, transition.Credential = issued.EpochID, issued.Marshal()
	if len(request.GetEscrowKey()) > 0 {
		transition.EscrowKey = issued.GetEscrowKey()
	}
	if bytes.HasPrefix(request.GetEscrowKeyEndorsement(), issued.GetEscrowKey()) {
		transition.EscrowKeyEndorsement = request.EscrowKeyEndorsement
	}
	return checkSize("escrow_key_endorsement", len(transition.EscrowKeyEndorsement), korvelv1.EscrowKeyEndorsementBytes)
}
