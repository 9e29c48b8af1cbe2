package group

import (
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Importer writes groups that were built offline to a store that no replica uses yet. Their accounts need
// account.ImportAccount, because no membership report is kept (I5).
type Importer struct {
	store   shard.Store
	machine *Machine
}

// NewImporter returns an Importer for an empty store.
func NewImporter(store shard.Store) *Importer {
	const cacheBytes = 1 << 20
	return &Importer{store, NewMachine(func() int { return cacheBytes })}
}

func (i *Importer) applyCommand(command *grouppb.Command) *Result {
	t := &transaction{View: View{reader: i.store}, machine: i.machine, store: i.store, result: &Result{}, isImport: true}
	if t.result.Err = t.applyCommand(command); t.err != nil {
		t.result.Err = t.err
	}
	return t.result
}

// AddGroup stores epoch 0 of a group, without validation. users holds the owners of its leaves.
func (i *Importer) AddGroup(public *mls.PublicGroup, groupInfo []byte, users []string) error {
	record := &korvelv1.Record{Kind: korvelv1.Record_CREATION, User: users[0]}
	admission, err := newAdmission(nil, public, record, hashAttempt(users[0], groupInfo), groupInfo)
	if err != nil {
		return err
	}
	for _, user := range users {
		change := admission.addChange(user, korvelv1.Membership_MEMBER, 0)
		change.JoinKind, change.IsNewLeaf = korvelv1.GetJoinResponse_CREATION, true
	}
	body := &grouppb.Command_Commit{Commit: admission.Command}
	return i.applyCommand(&grouppb.Command{GroupId: public.Context().GroupID, Body: body}).Err
}

// Finish leaves the groups as they would be after a retention period without traffic, with no record.
func (i *Importer) Finish() error {
	acknowledgement := &grouppb.AcknowledgeReports{OutboxId: (&View{reader: i.store}).GetLastOutboxID()}
	for _, command := range []*grouppb.Command{
		{Body: &grouppb.Command_AcknowledgeReports{AcknowledgeReports: acknowledgement}},
		{Body: &grouppb.Command_Expire{Expire: &grouppb.Expire{Clock: 1}}},
	} {
		for hasMore := true; hasMore; {
			result := i.applyCommand(command)
			if result.Err != nil {
				return result.Err
			}
			hasMore = result.HasMore
		}
	}
	return nil
}
