package group

import (
	"bytes"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxKeyUpdateBytes leaves room for the label and the signature in a commit's authenticated data.
const maxKeyUpdateBytes = maxAuthenticatedDataBytes - 128

// FindKeyUpdate lists the evicted users whose deposits would be encrypted to no key that their devices have, as many
// as fit in one commit. It returns nil if there is none.
func (v *View) FindKeyUpdate(id ID) *escrowpb.KeyUpdate {
	var users []string
	prefix := escrowUserTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, _ []byte) { users = append(users, string(key[len(prefix):])) })
	update := &escrowpb.KeyUpdate{GroupId: id[:]}
	for _, user := range users {
		member, key := v.GetMember(id, user), v.GetMinimum(user).GetEscrowKey()
		if !isEvicted(member) || len(key) == 0 || bytes.Equal(key, member.EscrowKey) || bytes.Equal(key, member.FallbackKey) {
			continue
		}
		update.Keys = append(update.Keys, &escrowpb.UserKey{User: user, EscrowKey: key})
		if update.SizeVT() > maxKeyUpdateBytes {
			update.Keys = update.Keys[:len(update.Keys)-1]
			break
		}
	}
	if len(update.Keys) == 0 {
		return nil
	}
	return update
}

// SignKeyUpdate returns LeaseRepairResponse.key_update.
func (a *Admitter) SignKeyUpdate(update *escrowpb.KeyUpdate) ([]byte, error) {
	return escrow.SignKeyUpdate(update, a.senderKey.Seed())
}

func (a *Admission) addKeyUpdate() {
	for _, key := range escrow.VerifyKeyUpdate(a.summary.AuthenticatedData, a.Next.Public.Context()) {
		a.Command.UpdatedKeys = append(a.Command.UpdatedKeys, &grouppb.UpdatedKey{User: key.User, EscrowKey: key.EscrowKey})
	}
}

// checkUpdatedKeys refuses a key update that a later recovery has outdated. A member may have kept it.
func (v *View) checkUpdatedKeys(keys []*grouppb.UpdatedKey) error {
	for _, key := range keys {
		if !bytes.Equal(key.EscrowKey, v.GetMinimum(key.User).GetEscrowKey()) {
			return korvelv1.Errorf(korvelv1.Error_REBUILD_REQUIRED, "the key update has an outdated escrow key of user %q", key.User)
		}
	}
	return nil
}

func (t *transaction) saveUpdatedKeys(id ID, keys []*grouppb.UpdatedKey) {
	for _, key := range keys {
		if member := t.GetMember(id, key.User); isEvicted(member) {
			member.FallbackKey = key.EscrowKey
			t.saveRow(memberTable.buildNameKey(id, key.User), member)
		}
	}
}
