package group

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
)

// A Welcome is stored as several Welcomes of up to recipientsPerPart recipients, so that a joiner's
// read does not grow with their number. Only the first part has the encrypted GroupInfo.
const recipientsPerPart = 32

func buildWelcomeKey(id ID, epoch uint64, part int) []byte {
	return binary.BigEndian.AppendUint16(welcomeTable.buildNumberKey(id, epoch), uint16(part))
}

// addWelcome requires a Welcome whose recipients are exactly the added KeyPackages. A replaced member reads it
// with the commit, so it is then in the record.
func (a *Admission) addWelcome(encoded []byte, added []mls.LeafChange) error {
	welcome := &mls.Welcome{}
	if len(encoded) > 0 {
		message, err := mls.ParseMessage(encoded)
		if err != nil || message.Welcome == nil || message.Welcome.Suite != a.Next.Public.Context().Suite {
			return convertValidationError("welcome", cmp.Or(err, errors.New("not a Welcome of the group's cipher suite")))
		}
		welcome = message.Welcome
	}
	recipients, err := sortRecipients(welcome.Secrets, added)
	if err == nil && slices.ContainsFunc(a.Command.Changes, isReplacement) {
		welcome.Secrets = recipients
		if a.Command.Record.Welcome = (&mls.Message{Welcome: welcome}).Marshal(); len(a.Joins) == 0 {
			return nil
		}
	}
	for secrets := range slices.Chunk(recipients, recipientsPerPart) {
		welcome.Secrets = secrets
		a.Command.WelcomeParts = append(a.Command.WelcomeParts, (&mls.Message{Welcome: welcome}).Marshal())
		welcome.EncryptedGroupInfo = nil
	}
	return err
}

// sortRecipients returns one entry for each added KeyPackage, in the order of the Adds.
func sortRecipients(
	entries []mls.EncryptedGroupSecrets, added []mls.LeafChange,
) (sorted []mls.EncryptedGroupSecrets, _ error) {
	indexes := make(map[string]int, len(entries))
	for index, entry := range slices.Backward(entries) {
		indexes[string(entry.NewMember)] = index
	}
	for _, change := range added {
		if change.KeyPackage == nil {
			continue
		}
		index, found := indexes[string(change.KeyPackage.Ref())]
		if !found {
			return nil, newInvalidError("welcome has no secrets for added user %q", parseCredential(change.New.Credential).User)
		}
		sorted = append(sorted, entries[index])
	}
	if extraCount := len(indexes) - len(sorted); extraCount > 0 {
		return nil, newInvalidError("welcome has %d recipients that the commit does not add", extraCount)
	}
	return sorted, nil
}

// readWelcome returns the Welcome of join, without the other recipients' secrets.
func (v *View) readWelcome(id ID, join *grouppb.Join) ([]byte, error) {
	part, index := int(join.WelcomeIndex/recipientsPerPart), int(join.WelcomeIndex%recipientsPerPart)
	if join.IsReplacement {
		part, index = 0, int(join.WelcomeIndex)
	}
	welcome := v.readWelcomePart(id, join, 0)
	if part > 0 {
		welcome.Secrets = v.readWelcomePart(id, join, part).Secrets
	}
	if welcome.Suite == nil || index >= len(welcome.Secrets) {
		return nil, fmt.Errorf("%w: recipient %d of the Welcome of epoch %d", ErrUnreadable, join.WelcomeIndex, join.Epoch)
	}
	welcome.Secrets = welcome.Secrets[index : index+1]
	return (&mls.Message{Welcome: welcome}).Marshal(), nil
}

// readWelcomePart returns an empty Welcome if the row is unreadable.
func (v *View) readWelcomePart(id ID, join *grouppb.Join, part int) *mls.Welcome {
	key := buildWelcomeKey(id, join.Epoch, part)
	if join.IsReplacement {
		key = recordTable.buildNumberKey(id, join.Sequence)
	}
	encoded, _ := v.getRetainedRow(id, key, bySequence, join.Sequence)
	if join.IsReplacement {
		encoded = v.parseRecord(encoded).welcome
	}
	if message, err := mls.ParseMessage(encoded); err == nil && message.Welcome != nil {
		return message.Welcome
	}
	return &mls.Welcome{}
}
