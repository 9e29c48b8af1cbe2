package stolen

import (
	"context"
	"crypto/rand"
	"errors"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// MessageText starts the plaintext of every message of the send action. A
// random suffix makes each plaintext unique.
const MessageText = "message from the stolen device"

// syncGroup applies the log up to the first commit that the device cannot follow.
func (d *Device) syncGroup(ctx context.Context, group *heldGroup) {
	for {
		page := d.tryRequest(ctx, &korvelv1.Request{GroupId: group.id[:], Body: &korvelv1.Request_Fetch{
			Fetch: &korvelv1.FetchRequest{AfterSequence: group.sequence},
		}}).GetFetch()
		for _, record := range page.GetRecords() {
			if !d.applyGroupRecord(group, record) {
				return
			}
			group.sequence = record.Sequence
		}
		if len(page.GetRecords()) == 0 || group.sequence >= page.HeadSequence {
			return
		}
	}
}

func (d *Device) applyGroupRecord(group *heldGroup, record *korvelv1.Record) bool {
	commit, proposals, err := collectHandshake(record, &group.proposals)
	if commit == nil {
		if record.Kind == korvelv1.Record_MESSAGE && record.User == d.config.Secrets.User {
			group.advanceSendingRatchet(record.Body)
		}
		return err == nil
	}
	processed, err := d.keyrings[0].ProcessCommit(group.current, commit, proposals)
	if err != nil {
		if processed.Group = findResult(group.attempted, commit); processed.Group == nil {
			return false
		}
	}
	group.addAcceptedState(processed.Group, record.Sequence)
	return true
}

// advanceSendingRatchet decrypts a sibling's message, so that the next message
// is not refused merely for its generation ID.
func (g *heldGroup) advanceSendingRatchet(body []byte) {
	if message, err := mls.ParseMessage(body); err == nil {
		if next, _, err := g.current.Decrypt(message); err == nil {
			g.current = next
		}
	}
}

func (r *actionRun) sendMessage(ctx context.Context, group *heldGroup) error {
	plaintext := []byte(MessageText + " " + rand.Text())
	next, encrypted, err := r.keyrings[0].Encrypt(group.current, plaintext, nil)
	if errors.Is(err, virtualclient.ErrNotEpochMember) {
		// That rule is a policy of the SDK: the device holds the message keys.
		encrypted = &virtualclient.Encrypted{GenerationID: group.current.Context().Suite.RandomSecret()}
		next, encrypted.Encrypted, err = group.current.Encrypt(plaintext, nil, mls.EncryptOptions{})
	}
	if err != nil {
		return err
	}
	group.current = next
	r.submitWrite(ctx, &korvelv1.Request{GroupId: group.id[:], Body: &korvelv1.Request_Send{Send: &korvelv1.SendRequest{
		Message: encrypted.Message.Marshal(), GenerationId: encrypted.GenerationID, AfterSequence: group.sequence,
	}}})
	return nil
}

// commitSigner is the state from which a commit was made.
type commitSigner interface {
	SignAbridgedCommit(*mls.CommitResult) ([]byte, error)
}

// errAbridgedFormRequired makes applyToSampledGroups repeat an action with heldGroup.signsAbridgedForm.
var errAbridgedFormRequired = errors.New("stolen: the service requires the abridged form")

func (r *actionRun) submitCommit(ctx context.Context, group *heldGroup, signer commitSigner, result *mls.CommitResult) (err error) {
	commit := &korvelv1.CommitRequest{Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), AfterSequence: group.sequence}
	if group.signsAbridgedForm && result.Summary.IsAbridgeable {
		if commit.AbridgedSignature, err = signer.SignAbridgedCommit(result); err != nil {
			return err
		}
	}
	group.attempted = append(group.attempted, result.Group)
	refusal := r.callWrite(ctx, &korvelv1.Request{GroupId: group.id[:], Body: &korvelv1.Request_Commit{Commit: commit}})
	if !group.signsAbridgedForm && korvelv1.GetErrorCode(refusal) == korvelv1.Error_TOO_LARGE {
		return errAbridgedFormRequired
	}
	return nil
}

func (r *actionRun) commitDerivedLeaf(ctx context.Context, group *heldGroup) error {
	state, err := mls.LoadGroup(r.buildPermissiveConfig(), group.current.MarshalState(), group.current.Tree())
	if err != nil {
		return err
	}
	committed, err := r.keyrings[0].Commit(r.takeGeneration(ctx, virtualclient.OperationLeafNode), state, mls.CommitOptions{})
	if err != nil {
		return err
	}
	return r.submitCommit(ctx, group, state, committed.CommitResult)
}

// commitRandomLeaf installs leaf and path keys that no sibling can derive.
func (r *actionRun) commitRandomLeaf(ctx context.Context, group *heldGroup) error {
	return r.commitFromState(ctx, group, group.current)
}

// commitLeafWithoutIdentityProof is commitRandomLeaf with other extensions, so the leaf has another safety number.
func (r *actionRun) commitLeafWithoutIdentityProof(ctx context.Context, group *heldGroup) error {
	result, err := group.current.Commit(mls.CommitOptions{Leaf: mls.LeafOptions{Extensions: generatePadding(mls.ExtensionApplicationID, 1)}})
	if err != nil {
		return err
	}
	return r.submitCommit(ctx, group, group.current, result)
}

// commitWrongConfirmationTag sends a commit that passes the service's public
// validation but that no member can follow, because its init secret is random.
func (r *actionRun) commitWrongConfirmationTag(ctx context.Context, group *heldGroup) error {
	groupContext, secrets := group.current.Context(), group.current.ExportSecrets()
	secrets.InitSecret = groupContext.Suite.RandomSecret()
	corrupted, err := mls.ImportGroup(r.config.Secrets.Config, groupContext, group.current.Tree(), secrets)
	if err != nil {
		return err
	}
	return r.commitFromState(ctx, group, corrupted)
}

// privateExtensionType is in the range that RFC 9420 reserves for private use.
const privateExtensionType = 0xf000

func generatePadding(extensionType mls.ExtensionType, byteCount int) mls.Extensions {
	data := make([]byte, byteCount)
	rand.Read(data)
	return mls.Extensions{{Type: extensionType, Data: wire.AppendVector(nil, data)}}
}

func (r *actionRun) commitFromState(ctx context.Context, group *heldGroup, state *mls.Group) error {
	var options mls.CommitOptions
	if r.config.LeafPaddingBytes > 0 {
		options.Leaf.Extensions = generatePadding(mls.ExtensionApplicationID, r.config.LeafPaddingBytes)
	}
	result, err := state.Commit(options)
	if err == nil && r.config.InfoPaddingBytes > 0 {
		padding := generatePadding(privateExtensionType, r.config.InfoPaddingBytes)
		result.GroupInfo, err = result.Group.SignGroupInfo(mls.GroupInfoOptions{Extensions: padding})
	}
	if err != nil {
		return err
	}
	return r.submitCommit(ctx, group, state, result)
}

func (r *actionRun) commitExternally(ctx context.Context, group *heldGroup) error {
	public, err := r.findPublicGroup(ctx, group)
	if err != nil {
		return err
	}
	committed, err := r.keyrings[0].CommitExternally(r.takeGeneration(ctx, virtualclient.OperationLeafNode), public)
	if err != nil {
		return err
	}
	return r.submitCommit(ctx, group, public, committed.CommitResult)
}

// buildPermissiveConfig validates no credential, so that it is the service and
// not the local MLS code that refuses a commit with a superseded one.
func (d *Device) buildPermissiveConfig() *mls.Config {
	return removeValidation(d.config.Secrets.Config)
}

// removeValidation also removes the cache.
func removeValidation(config *mls.Config) *mls.Config {
	return &mls.Config{Identity: config.Identity, MinAbridgedRecipients: config.MinAbridgedRecipients}
}

// findPublicGroup returns the service's public state or, if that is refused, the
// last one held.
func (d *Device) findPublicGroup(ctx context.Context, group *heldGroup) (*mls.PublicGroup, error) {
	config := d.buildPermissiveConfig()
	published := d.tryRequest(ctx, &korvelv1.Request{GroupId: group.id[:], Body: &korvelv1.Request_GetGroupInfo{
		GetGroupInfo: &korvelv1.GetGroupInfoRequest{},
	}}).GetGroupInfo()
	if published != nil {
		return parsePublicGroup(config, published.GroupInfo, published.Tree)
	}
	info, err := group.current.SignGroupInfo(mls.GroupInfoOptions{})
	if err != nil {
		return nil, err
	}
	return mls.NewPublicGroup(config, info, group.current.Tree())
}

// createGroup creates a group with the GroupContext extensions of template.
func (r *actionRun) createGroup(ctx context.Context, template *heldGroup) error {
	const creationSequence = 1
	id := engine.NewGroupID()
	created, err := r.keyrings[0].CreateGroup(r.takeGeneration(ctx, virtualclient.OperationKeyPackage), id[:], template.current.Context().Extensions)
	if err != nil {
		return err
	}
	info, err := created.Group.SignGroupInfo(mls.GroupInfoOptions{})
	if err != nil {
		return err
	}
	tree, err := created.Group.Tree().Marshal()
	if err != nil {
		return err
	}
	if err := r.observeCreation(id, created.Operation.EpochID); err != nil {
		return err
	}
	isCreated := r.submitWrite(ctx, &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_CreateGroup{
		CreateGroup: &korvelv1.CreateGroupRequest{GroupInfo: info.Marshal(), Tree: tree},
	}})
	// Without a sibling, nobody could read the group's final log to check further writes.
	if isCreated && len(r.config.SiblingKeys) > 0 {
		r.getGroup(id).addAcceptedState(created.Group, creationSequence)
	}
	return nil
}

func (d *Device) observeCreation(id engine.GroupID, epochID []byte) error {
	issued, err := credential.Parse(d.keyrings[0].FindEpoch(epochID).Credential())
	if err == nil && d.config.ObserveCreation != nil {
		d.config.ObserveCreation(id, issued.RevocationCount)
	}
	return err
}
