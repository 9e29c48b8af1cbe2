package stolen

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const (
	// A per-group action applies to this percentage of the groups.
	targetGroupPercent  = 2
	maxConcurrentGroups = 16
	keyPackageCount     = 8
	// firstUnreservedGeneration is used when the service refuses a reservation.
	firstUnreservedGeneration = virtualclient.MaxGenerations / 2
)

// Names of the actions whose commits lock devices out of a group.
const (
	ActionHijackLeaf         = "hijack_leaf"
	ActionMalformedCommit    = "malformed_commit"
	ActionSelectiveCommit    = "selective_commit"
	ActionChangeSafetyNumber = "change_safety_number"
)

// Outcome counts the write requests of an action.
type Outcome struct{ AttemptCount, AcceptedCount int }

// actionRun is the state of one Perform call.
type actionRun struct {
	*Device
	actionName                  string
	attemptCount, acceptedCount atomic.Int64
}

type (
	action      func(*actionRun, context.Context) error
	groupAction func(*actionRun, context.Context, *heldGroup) error
)

var actions = map[string]action{
	"send":                   applyToSampledGroups((*actionRun).sendMessage),
	"commit":                 applyToSampledGroups((*actionRun).commitDerivedLeaf),
	ActionHijackLeaf:         applyToSampledGroups((*actionRun).commitRandomLeaf),
	ActionMalformedCommit:    applyToSampledGroups((*actionRun).commitWrongConfirmationTag),
	ActionSelectiveCommit:    applyToSampledGroups((*actionRun).commitWrongPathSecret),
	ActionChangeSafetyNumber: applyToSampledGroups((*actionRun).commitLeafWithoutIdentityProof),
	"rejoin":                 applyToSampledGroups((*actionRun).commitExternally),
	"create_groups":          applyToSampledGroups((*actionRun).createGroup),
	"upload_key_packages":    (*actionRun).uploadKeyPackages,
	"race_inner_commits":     (*actionRun).commitInner,
	"revoke_owner":           (*actionRun).revokeSiblings,
	"erase_owner":            (*actionRun).requestSiblingErasures,
	"flood_account_log":      (*actionRun).floodAccountLog,
}

// HasAction reports whether Perform accepts actionName.
func HasAction(actionName string) bool { return actions[actionName] != nil }

// Perform runs one value of stolen_device_actions. The device catches up if the
// service still answers its reads, and sends the writes in either case. A
// refusal is not an error.
func (d *Device) Perform(ctx context.Context, actionName string) (Outcome, error) {
	perform, found := actions[actionName]
	if !found {
		return Outcome{}, fmt.Errorf("stolen: unknown action %q", actionName)
	}
	d.syncAccount(ctx)
	run := &actionRun{Device: d, actionName: actionName}
	err := perform(run, ctx)
	if err != nil {
		err = fmt.Errorf("stolen: action %s: %w", actionName, err)
	}
	return Outcome{int(run.attemptCount.Load()), int(run.acceptedCount.Load())}, err
}

// tryRequest returns the response, or nil if the request failed.
func (d *Device) tryRequest(ctx context.Context, request *korvelv1.Request) *korvelv1.Response {
	response, err := d.config.Caller.Call(ctx, request)
	if err != nil {
		return nil
	}
	return response
}

// submitWrite sends a request that counts in the Outcome and reports whether it was accepted.
func (r *actionRun) submitWrite(ctx context.Context, request *korvelv1.Request) bool {
	return r.callWrite(ctx, request) == nil
}

var errConflict = errors.New("stolen: the commit has lost its epoch")

// callWrite is submitWrite, and returns the refusal.
func (r *actionRun) callWrite(ctx context.Context, request *korvelv1.Request) error {
	r.attemptCount.Add(1)
	if commit := request.GetCommit(); commit != nil && r.config.ObserveCommit != nil {
		r.config.ObserveCommit(r.actionName, commit.Commit)
	}
	response, err := r.config.Caller.Call(ctx, request)
	if err != nil {
		return err
	} else if response.GetCommit().GetConflict() != nil {
		return errConflict
	}
	r.acceptedCount.Add(1)
	return nil
}

func (d *Device) syncAccount(ctx context.Context) {
	records := d.tryRequest(ctx, &korvelv1.Request{Body: &korvelv1.Request_SyncAccount{
		SyncAccount: &korvelv1.SyncAccountRequest{AfterSequence: d.accountSequence},
	}}).GetAccount().GetRecords()
	for _, record := range records {
		d.applyAccountRecord(record)
	}
}

// takeGeneration returns a generation of the newest certified derivation epoch.
func (d *Device) takeGeneration(ctx context.Context, operationType virtualclient.OperationType) virtualclient.Generation {
	var epochID []byte
	for _, epoch := range d.keyrings[0].Epochs() {
		if epoch.Credential() != nil && epoch.OwnIndex() != mls.NoLeaf {
			epochID = epoch.ID()
		}
	}
	reserved := d.tryRequest(ctx, &korvelv1.Request{Body: &korvelv1.Request_ReserveGenerations{
		ReserveGenerations: &korvelv1.ReserveGenerationsRequest{EpochId: epochID, OperationType: uint32(operationType), Count: 1},
	}}).GetGenerationRange()
	if reserved == nil {
		return virtualclient.Generation{EpochID: epochID, Number: firstUnreservedGeneration + d.unreservedGenerationCount.Add(1)}
	}
	return virtualclient.Generation{EpochID: epochID, Number: reserved.First}
}

func applyToSampledGroups(perform groupAction) action {
	return func(r *actionRun, ctx context.Context) error {
		var tasks errgroup.Group
		tasks.SetLimit(maxConcurrentGroups)
		for _, group := range r.sampleGroups() {
			tasks.Go(func() error {
				r.syncGroup(ctx, group)
				group.signsAbridgedForm = false
				err := perform(r, ctx, group)
				if errors.Is(err, errAbridgedFormRequired) {
					group.signsAbridgedForm = true
					r.syncGroup(ctx, group)
					err = perform(r, ctx, group)
				}
				return err
			})
		}
		return tasks.Wait()
	}
}

func (d *Device) sampleGroups() []*heldGroup {
	groups := slices.SortedFunc(maps.Values(d.groups), func(a, b *heldGroup) int { return bytes.Compare(a.id[:], b.id[:]) })
	groups = slices.DeleteFunc(groups, func(group *heldGroup) bool { return group.current == nil })
	d.random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	return groups[:(len(groups)*cmp.Or(d.config.GroupPercent, targetGroupPercent)+99)/100]
}

func (r *actionRun) uploadKeyPackages(ctx context.Context) error {
	batch, err := r.keyrings[0].CreateKeyPackages(r.takeGeneration(ctx, virtualclient.OperationKeyPackage),
		virtualclient.KeyPackageOptions{Count: keyPackageCount, LastResort: true})
	if err != nil {
		return err
	}
	upload := &korvelv1.UploadKeyPackagesRequest{Upload: batch.Upload}
	for _, keyPackage := range batch.KeyPackages {
		upload.KeyPackages = append(upload.KeyPackages, keyPackage.Marshal())
	}
	r.submitWrite(ctx, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: upload}})
	return nil
}

// commitInner sends consecutive inner commits, so that a sibling's inner Remove
// loses its epoch, and stops at the first refusal.
func (r *actionRun) commitInner(ctx context.Context) error {
	const commitCount = 3
	for range commitCount {
		transition, err := r.inner.Commit(virtualclient.InnerChange{})
		if err != nil || !r.submitInnerCommit(ctx, transition) {
			return err
		}
		r.syncAccount(ctx)
	}
	return nil
}

func (r *actionRun) submitInnerCommit(ctx context.Context, transition *virtualclient.Transition) bool {
	r.innerStates = append(r.innerStates, transition)
	return r.submitWrite(ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: &korvelv1.InnerCommitRequest{
		Commit:     transition.Commit.Marshal(),
		GroupInfo:  transition.GroupInfo.Marshal(),
		Credential: &korvelv1.CredentialRequest{EpochId: transition.Epoch.ID(), SigningKey: transition.Epoch.SigningPublicKey()},
	}}})
}

// revokeSiblings requests each sibling's revocation without a sign-in token, and
// its inner Remove without a revocation. The service must accept neither.
func (r *actionRun) revokeSiblings(ctx context.Context) error {
	members, err := r.inner.Devices()
	if err != nil {
		return err
	}
	for _, key := range r.config.SiblingKeys {
		for _, signIn := range []*korvelv1.SignIn{nil, {IdToken: "invalid", Salt: make([]byte, 16)}} {
			r.submitWrite(ctx, &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{SignIn: signIn, DeviceKey: key}}})
		}
		if !slices.ContainsFunc(members, func(member ed25519.PublicKey) bool { return bytes.Equal(member, key) }) {
			continue
		}
		transition, err := r.inner.Commit(virtualclient.InnerChange{Remove: []ed25519.PublicKey{key}})
		if err != nil {
			return err
		}
		r.submitInnerCommit(ctx, transition)
	}
	return nil
}

// requestSiblingErasures requests each sibling's erasure without a valid sign-in token. The service must accept none.
func (r *actionRun) requestSiblingErasures(ctx context.Context) error {
	for _, key := range r.config.SiblingKeys {
		for _, signIn := range []*korvelv1.SignIn{nil, {IdToken: "invalid", RevocationCount: math.MaxUint64}} {
			body := &korvelv1.Request_RequestErasure{RequestErasure: &korvelv1.RequestErasureRequest{SignIn: signIn, DeviceKey: key}}
			if r.submitWrite(ctx, &korvelv1.Request{Body: body}) {
				return fmt.Errorf("the service accepted the erasure of device %x without a sign-in", key)
			}
		}
	}
	return nil
}

// floodAccountLog pushes the records of earlier links out of the account's log. It stops at the first refusal.
func (r *actionRun) floodAccountLog(ctx context.Context) error {
	const recordCount, concurrency = 4096, 32
	appendRecord := func() bool {
		body := &korvelv1.Request_InnerMessage{InnerMessage: &korvelv1.InnerMessageRequest{Message: []byte(rand.Text())}}
		return r.submitWrite(ctx, &korvelv1.Request{Body: body})
	}
	if !appendRecord() {
		return nil
	}
	var senders sync.WaitGroup
	for range concurrency {
		senders.Go(func() {
			for range recordCount / concurrency {
				if !appendRecord() {
					return
				}
			}
		})
	}
	senders.Wait()
	return nil
}
