package follow

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A link stores each transferred state before the device becomes enrolled, and the group's first
// transaction deletes it. After a crash in between, join imports the state (P7).

// BeginImport stores transferred, and keeps the group from resyncing until FinishImport. It returns false if an
// import has already begun.
func (f *Follower) BeginImport(transferred *virtualclient.TransferredGroup) bool {
	if f.logMutex.TryLock() != nil {
		return false
	}
	if writer := f.deps.Writer; writer != nil {
		writer.Enqueue([]store.Change{{Key: persist.TransferPrefix + f.replica.ID.String(), Value: transferred.Marshal()}})
	}
	return true
}

// FinishImport follows BeginImport and the device's activation.
func (f *Follower) FinishImport(ctx context.Context, transferred *virtualclient.TransferredGroup) error {
	defer f.logMutex.Unlock()
	defer f.owner.Schedule()
	return f.importState(ctx, transferred)
}

// resumeImport imports the state that an interrupted link left, if any. The caller holds logMutex.
func (f *Follower) resumeImport(ctx context.Context) error {
	if f.deps.Writer == nil || !f.replica.GetView().IsNew() {
		return nil
	}
	encoded, err := f.deps.Writer.FindIntact(persist.TransferPrefix + f.replica.ID.String())
	if encoded == nil {
		return err
	}
	transferred, err := virtualclient.ParseTransferredGroup(encoded)
	if err != nil {
		return fmt.Errorf("%w: group %s: %w", failure.ErrStorage, f.replica.ID, err)
	}
	defer f.owner.Schedule()
	return f.importState(ctx, transferred)
}

// importState adopts a sibling's state of the group, with no commit. If its tree has expired, the
// group stays inactive and resyncs. So does one whose state is invalid, since the sibling may be stolen.
func (f *Follower) importState(ctx context.Context, transferred *virtualclient.TransferredGroup) error {
	err := f.adoptTransferredState(ctx, transferred)
	if !failure.IsUnusable(err) {
		return err
	}
	f.deps.Logger.Warn("transferred state is unusable", "group", f.replica.ID, "error", err)
	if writer := f.deps.Writer; writer != nil {
		writer.Enqueue([]store.Change{{Key: persist.TransferPrefix + f.replica.ID.String()}})
	}
	return nil
}

func (f *Follower) adoptTransferredState(ctx context.Context, transferred *virtualclient.TransferredGroup) error {
	cursor := &storepb.TransferredGroup{}
	if err := cursor.UnmarshalVT(transferred.ApplicationData); err != nil {
		return failure.MarkUnusable(err)
	}
	err := cmp.Or(f.deps.Writer.WaitForCapacity(ctx), f.verifyTransferredCursor(ctx, cursor, transferred.Context))
	if err != nil {
		return err
	}
	imported, err := f.importSecrets(ctx, transferred, cursor.PastEpochs)
	if err != nil && !failure.IsUnusable(err) {
		return err
	}
	return f.replica.Update(func(t *replica.Transaction) error { return t.ImportTransferredState(cursor, imported) })
}

// importSecrets returns nil if transferred has none.
func (f *Follower) importSecrets(
	ctx context.Context, transferred *virtualclient.TransferredGroup, pastEpochs []byte,
) (*mls.Group, error) {
	if transferred.Context == nil {
		return nil, nil
	}
	tree, err := f.client.ObtainTree(ctx, transferred.Context, nil)
	if err != nil {
		return nil, err
	}
	imported, err := f.deps.Keyring.ImportGroup(transferred, tree)
	if err == nil {
		imported, err = imported.WithPastEpochs(pastEpochs)
	}
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	return imported, f.client.VerifyJoinedTree(ctx, imported)
}

// verifyTransferredCursor refuses a position that would hide the user's leaf or later records from the device (P3, P7).
// It limits the other fields of cursor to the log. groupContext is nil for a state without secrets.
func (f *Follower) verifyTransferredCursor(
	ctx context.Context, cursor *storepb.TransferredGroup, groupContext *mls.GroupContext,
) error {
	limitTransferredRemovals(cursor.SeenRemovals)
	// This precedes the fetch, which then shows any restore that has brought one of these users back.
	remainingUsers, err := f.client.ListRemainingUsers(ctx, cursor.SeenRemovals)
	if err != nil {
		return err
	}
	request := &korvelv1.FetchRequest{AfterSequence: cursor.Sequence, MaxBytes: 1, OnlyIfComplete: true}
	response, err := f.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	if err != nil {
		return err
	}
	fetched := response.GetFetch()
	isValid := cursor.Sequence <= fetched.GetHeadSequence()
	if cursor.IsRemoved {
		isValid = isValid && (fetched.GetIsRemoved() || fetched.GetFollowsRemoval())
	} else if groupContext != nil && cursor.Sequence == fetched.GetHeadSequence() && !fetched.GetIsRemoved() {
		isValid = groupContext.Epoch == fetched.GetEpoch()
	}
	if !isValid && groupContext == nil { // Only the index shows an eviction, and a removal that follows one.
		if err := f.deps.Account.Sync(ctx); err != nil {
			return err
		}
		isValid = cursor.Sequence <= f.replica.GetView().Membership.GetSequence()
	}
	if !isValid {
		return fmt.Errorf("%w: the state at sequence %d (removed: %t) contradicts the log, whose head is %d",
			failure.ErrUnusableJoin, cursor.Sequence, cursor.IsRemoved, fetched.GetHeadSequence())
	}
	// A repair of a future epoch would never end, and a future removal would count as lost after any restore.
	cursor.UnrepairedEpoch = min(cursor.UnrepairedEpoch, fetched.GetEpoch())
	cursor.UnconfirmedEpoch = min(cursor.UnconfirmedEpoch, fetched.GetEpoch())
	maps.DeleteFunc(cursor.SeenRemovals, func(_ string, sequence uint64) bool {
		return sequence > max(cursor.Sequence, fetched.GetHeadSequence())
	})
	// Only a restore can reverse a real removal, and the approver has repeated those of the restores before the link.
	linkEpoch := f.deps.Account.GetLinkCredentialEpoch()
	for _, user := range remainingUsers {
		if !groupstate.IsLaterIncarnation(fetched.GetHeadSequence(), max(cursor.SeenRemovals[user], linkEpoch)) {
			delete(cursor.SeenRemovals, user)
		}
	}
	return nil
}

const maxTransferredRemovals = 16384

// limitTransferredRemovals keeps the newest removals with a valid name, so that an approver cannot make their check
// fail or take long (P3).
func limitTransferredRemovals(seen map[string]uint64) {
	maps.DeleteFunc(seen, func(user string, _ uint64) bool { return len(user) > korvelv1.MaxNameBytes || !utf8.ValidString(user) })
	users := slices.SortedFunc(maps.Keys(seen), func(a, b string) int { return cmp.Compare(seen[b], seen[a]) })
	for _, user := range users[min(len(users), maxTransferredRemovals):] {
		delete(seen, user)
	}
}
