package deviceengine

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/deviceengine/storepb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// A link stores each transferred state before the device becomes enrolled, and the group's first
// transaction deletes it. After a crash in between, join imports the state (P7).

func (g *group) saveTransferredState(transferred *virtualclient.TransferredGroup) {
	if writer := g.device.writer; writer != nil {
		writer.Enqueue([]store.Change{{Key: transferPrefix + g.id.String(), Value: transferred.Marshal()}})
	}
}

// resumeImport imports the state that an interrupted link left, if any. The caller holds logMutex.
func (g *group) resumeImport(ctx context.Context) error {
	if g.device.writer == nil || !g.getView().IsNew() {
		return nil
	}
	encoded, err := g.device.writer.Find(transferPrefix + g.id.String())
	if encoded == nil {
		return err
	}
	transferred, err := virtualclient.ParseTransferredGroup(encoded)
	if err != nil {
		return fmt.Errorf("%w: group %s: %w", ErrStorage, g.id, err)
	}
	defer g.schedule()
	return g.importState(ctx, transferred)
}

// importState adopts a sibling's state of the group, with no commit. If its tree has expired, the
// group stays inactive and resyncs.
func (g *group) importState(ctx context.Context, transferred *virtualclient.TransferredGroup) error {
	var cursor storepb.TransferredGroup
	if err := errors.Join(cursor.UnmarshalVT(transferred.ApplicationData), g.device.writer.WaitForCapacity(ctx)); err != nil {
		return err
	}
	var tree *mls.Tree
	if transferred.Context != nil {
		var err error
		if tree, err = g.obtainTree(ctx, transferred.Context, nil); err != nil && !isUnusable(err) {
			return err
		}
	}
	return g.update(func(t *transaction) error {
		for user, sequence := range cursor.SeenRemovals {
			t.rememberRemoval(user, sequence)
		}
		t.Repair.UnrepairedEpoch = cursor.UnrepairedEpoch
		if tree == nil {
			t.ImportCursor(cursor.Sequence, cursor.IsRemoved)
			return nil
		}
		imported, err := g.device.keyring.ImportGroup(transferred, tree)
		if err == nil {
			imported, err = imported.WithPastEpochs(cursor.PastEpochs)
		}
		if err == nil {
			err = t.adoptJoin(&joinedState{
				Joined: virtualclient.Joined{Group: imported}, sequence: cursor.Sequence, unconfirmedEpoch: cursor.UnconfirmedEpoch,
			})
		}
		if err == nil {
			err = t.addProposals(cursor.Proposals...)
		}
		return err
	})
}
