package group

import (
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// checkWriters refuses a command whose device may be revoked, or that carries an edit of a revoked or expelled author.
// A request can wait for seconds between the gateway's check and the log.
func (t *transaction) checkWriters(id ID, command *grouppb.Command) error {
	writer := command.Writer
	if writer == nil {
		return nil
	}
	// A refresh can precede the seal, and does not name the revoked device. So the refusal is not final: the gateway
	// forwards a surviving device's retry with a higher count.
	minimum := t.GetMinimum(writer.User)
	revocationCount, member := minimum.GetRevocationCount(), t.GetMember(id, writer.User)
	// The count of a former leaf from before a distrust may be forged, and must not keep the real user out.
	if member.GetState() == korvelv1.Membership_MEMBER || member.GetDistrustedKeyCount() >= t.loadCounters().DistrustedKeyCount {
		revocationCount = max(revocationCount, member.GetRevocationCount())
	}
	isListed := minimum.GetRevocationCount() == revocationCount && findKey(minimum.GetDeviceKeys(), writer.DeviceKey) >= 0
	if writer.ActiveRevocationCount < revocationCount && !isListed {
		return korvelv1.Errorf(korvelv1.Error_UNAVAILABLE,
			"the request was admitted before revocation %d of user %q", revocationCount, writer.User)
	}
	for _, edit := range command.GetCommit().GetCarriedEdits() {
		group, author := t.loadGroup(id), edit.Actor.User
		if group != nil && (t.HasStaleLeaf(id, &group.Group, author) || !t.isMember(group, []byte(author))) {
			return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "the author %q is removed or has a stale leaf", author)
		}
	}
	return nil
}
