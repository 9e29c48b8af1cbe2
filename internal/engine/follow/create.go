package follow

import (
	"context"
	"fmt"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// SubmitCreation creates the group, and adopts its first state.
func (f *Follower) SubmitCreation(ctx context.Context) error {
	id := f.replica.ID
	if err := f.logMutex.Lock(ctx); err != nil {
		return err
	}
	defer f.logMutex.Unlock()
	if view := f.replica.GetView(); !view.IsNew() && !view.IsRemoved() { // A restore may have lost the group.
		return fmt.Errorf("%w: %w: group %s", failure.ErrGroupExists, failure.ErrAlreadyMember, id)
	}
	defer f.owner.Schedule()
	return f.deps.Account.UseGeneration(ctx, virtualclient.OperationKeyPackage, func(generation account.Generation) error {
		extensions := mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: f.deps.Account.GetExternalSenders()}}
		created, err := f.deps.Keyring.CreateGroup(generation.Generation, id[:], extensions)
		if err != nil {
			return err
		}
		info, err := created.Group.SignGroupInfo(mls.GroupInfoOptions{})
		if err != nil {
			return err
		}
		request := &korvelv1.CreateGroupRequest{GroupInfo: info.Marshal()}
		if request.Tree, err = created.Group.Tree().Marshal(); err != nil {
			return err
		}
		response, err := f.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_CreateGroup{CreateGroup: request}})
		if err != nil {
			f.deps.Account.ConsumeIfRefused(created.Operation, err)
			return err
		}
		joined := &replica.JoinedState{
			Joined: *created, Sequence: response.GetCommit().GetSequence(), Author: f.deps.Session.User(),
			UnixMs: f.deps.Session.Clock().ReadTime().UnixMilli(),
		}
		return f.replica.Update(func(t *replica.Transaction) error { return t.AdoptJoin(joined) })
	})
}
