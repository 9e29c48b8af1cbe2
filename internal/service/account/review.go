package account

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The review of a revocation is computed from the device rows, which are never deleted, and from the groups' change
// logs. Only its decisions are stored. See journal/revocation-review.md.

// findRecoveryApprover returns the key of a device that has approved the caller's recovery, unless the help desk has too.
func (e *editor) findRecoveryApprover() (key []byte, isApproved bool) {
	approvals := listRecoveryApprovals(e.Account, e.caller, e.unixMs)
	if len(approvals) == 0 || slices.ContainsFunc(approvals, isByHelpDesk) {
		return nil, len(approvals) > 0
	}
	return approvals[0].ApproverKey, true
}

func (e *editor) setReporter(device *korvelv1.Device) {
	if e.store.GetCommandVersion() >= shard.Version4 {
		device.ReportedBy = e.caller.DeviceKey
	}
}

// fillLegacyApprovals completes the devices that a release before 0.4.0 has activated, from the start of the audit log.
func fillLegacyApprovals(reader shard.Reader, user string, devices []*korvelv1.Device) {
	missing := map[string]*korvelv1.Device{}
	for _, device := range devices {
		if device.ApprovedUnixMs == 0 && device.State != korvelv1.Device_LINKING {
			missing[string(device.Key)] = device
		}
	}
	if len(missing) == 0 {
		return
	}
	scanRows(reader, tableUserAudit.buildUserKey(user, nil), nil, func(entry *korvelv1.AuditEntry) bool {
		isLink := entry.Action == korvelv1.AuditEntry_LINKED
		if !isLink && entry.Action != korvelv1.AuditEntry_ENROLLED && entry.Action != korvelv1.AuditEntry_RECOVERED {
			return true
		}
		if device := missing[string(entry.DeviceKey)]; device != nil {
			if device.ApprovedUnixMs = entry.UnixMs; isLink {
				device.ApprovedBy = entry.ActorDeviceKey
			}
			delete(missing, string(entry.DeviceKey))
		}
		return len(missing) > 0
	})
}

// approvalTree relates the devices of one account, as caller sees them.
type approvalTree struct {
	reader  shard.Reader
	caller  *servicepb.Caller
	devices map[string]*korvelv1.Device
}

// listApprovers returns the approver of device, that one's approver, and so on. An approver is active before the
// device, and no key is activated twice, so the chain ends.
func (t approvalTree) listApprovers(device *korvelv1.Device) (approvers []*korvelv1.Device) {
	for device = t.devices[string(device.ApprovedBy)]; device != nil; device = t.devices[string(device.ApprovedBy)] {
		approvers = append(approvers, device)
	}
	return approvers
}

func isRevoked(device *korvelv1.Device) bool { return device.State == korvelv1.Device_REVOKED }

// listDecisions omits the decisions of devices that have been revoked since.
func (t approvalTree) listDecisions(deviceKey []byte) []*korvelv1.ReviewDecision {
	decisions := getRow[accountpb.ReviewRow](t.reader, tableReview.buildUserKey(t.caller.User, deviceKey)).GetDecisions()
	return slices.DeleteFunc(decisions, func(decision *korvelv1.ReviewDecision) bool {
		return decision.Administrator == "" && t.devices[string(decision.DeviceKey)].GetState() != korvelv1.Device_ACTIVE
	})
}

// isIndependent is false if a thief of reviewed could have created decider: by a link that a revoked device approved,
// or by a recovery. Such a thief can also sign in, and can report the stolen device.
func (t approvalTree) isIndependent(decider, reviewed *korvelv1.Device) bool {
	deciderChain, reviewedChain := append([]*korvelv1.Device{decider}, t.listApprovers(decider)...), t.listApprovers(reviewed)
	return !slices.ContainsFunc(deciderChain, isRevoked) && slices.Contains(reviewedChain, deciderChain[len(deciderChain)-1])
}

// findDecidedCount returns the highest revocation count of the decisions on device that count for the caller.
func (t approvalTree) findDecidedCount(device *korvelv1.Device) (count uint64) {
	for _, decision := range t.listDecisions(device.Key) {
		if decision.Administrator != "" || bytes.Equal(decision.DeviceKey, t.caller.DeviceKey) ||
			t.isIndependent(t.devices[string(decision.DeviceKey)], device) {
			count = max(count, decision.RevocationCount)
		}
	}
	return count
}

// ReviewScope is the part of a review that the account knows.
type ReviewScope struct {
	// Review lacks the additions. IsComplete covers only the acknowledgements, and IsOpen is not set.
	Review       *korvelv1.Review
	IsDecided    bool
	Organization string
	// RevocationCount is that of the revoked device.
	RevocationCount uint64
	// SourceKeys are the revoked devices whose additions await a decision, in ascending order.
	SourceKeys [][]byte
}

// ReadReviewScope returns the review of the revoked device deviceKey, as caller sees it.
func ReadReviewScope(reader shard.Reader, caller *servicepb.Caller, deviceKey []byte) (*ReviewScope, error) {
	_, err := GetRevocation(reader, caller.User, &korvelv1.GetRevocationRequest{DeviceKey: deviceKey}, Listing{})
	if err != nil {
		return nil, err
	}
	tree, approvedDevices := approvalTree{reader, caller, map[string]*korvelv1.Device{}}, map[string][]*korvelv1.Device{}
	devices := ListDevices(reader, caller.User)
	for _, device := range devices {
		tree.devices[string(device.Key)] = device
		approvedDevices[string(device.ApprovedBy)] = append(approvedDevices[string(device.ApprovedBy)], device)
	}
	root, state := tree.devices[string(deviceKey)], GetAccount(reader, caller.User)
	for _, device := range devices {
		// A recovery needs only the sign-in that a link needs too, so a later one counts as a link that root approved.
		if count := device.UnapprovedRecoveryCount; count != nil && *count >= root.RevocationCount {
			approvedDevices[string(deviceKey)] = append(approvedDevices[string(deviceKey)], device)
		}
	}
	scope := &ReviewScope{Organization: GetOrganization(state), RevocationCount: root.RevocationCount, Review: &korvelv1.Review{
		DeviceKey: deviceKey, IsComplete: true, Decisions: tree.listDecisions(deviceKey),
		ReporterKey: root.ReportedBy, RevocationCount: state.RevocationCount,
	}}
	var visit func(device *korvelv1.Device, decidedCount uint64)
	visit = func(device *korvelv1.Device, decidedCount uint64) {
		if device != root && !bytes.Equal(device.Key, caller.DeviceKey) {
			scope.Review.Devices = append(scope.Review.Devices, device)
		}
		decidedCount = max(decidedCount, tree.findDecidedCount(device))
		if device == root {
			scope.IsDecided = decidedCount >= root.RevocationCount
		}
		if isRevoked(device) && decidedCount < device.RevocationCount && !scope.IsDecided {
			scope.SourceKeys = append(scope.SourceKeys, device.Key)
		}
		for _, approved := range approvedDevices[string(device.Key)] {
			visit(approved, decidedCount)
		}
	}
	var inheritedCount uint64
	for _, approver := range tree.listApprovers(root) {
		inheritedCount = max(inheritedCount, tree.findDecidedCount(approver))
	}
	visit(root, inheritedCount)
	slices.SortFunc(scope.SourceKeys, bytes.Compare)
	for _, status := range state.Revocations {
		if !completeStatus(status).Enforced && containsKey(scope.SourceKeys, status.DeviceKey) {
			scope.Review.IsComplete = false // A commit of that device may be in flight.
		}
	}
	return scope, nil
}

// CheckListed refuses a key that is not an element of Review.devices.
func (s *ReviewScope) CheckListed(key []byte) error {
	if !slices.ContainsFunc(s.Review.Devices, func(device *korvelv1.Device) bool { return bytes.Equal(device.Key, key) }) {
		return newInvalidError("the review of device %x does not list device %.32x", s.Review.DeviceKey, key)
	}
	return nil
}

// CheckRevocable refuses the reporter, the caller and the devices that the review does not list.
func (s *ReviewScope) CheckRevocable(keys [][]byte) error {
	if len(keys) > korvelv1.MaxDevices {
		return newInvalidError("revoked_keys has %d elements, expected at most %d", len(keys), korvelv1.MaxDevices)
	}
	for _, key := range keys {
		if err := s.CheckListed(key); err != nil {
			return err
		} else if bytes.Equal(key, s.Review.ReporterKey) {
			return newInvalidError("device %x has reported the theft, so a review cannot revoke it: revoke it separately", key)
		}
	}
	return nil
}

func (e *editor) decideReview(command *accountpb.DecideReview) error {
	if err := e.checkCaller(); err != nil {
		return err
	}
	for _, key := range append([][]byte{command.DeviceKey}, command.RevokedKeys...) {
		if getDevice(e.store, e.user, key) == nil {
			return korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "user %q has no device %x", e.user, key)
		}
	}
	for _, key := range command.RevokedKeys {
		// The caller and the device have been checked, and the count is the account's.
		_ = e.revokeDevice(&accountpb.Revoke{SignInRevocationCount: e.RevocationCount, DeviceKey: key})
	}
	if command.ClosingRevocationCount > 0 {
		e.recordDecision(command.DeviceKey, command.ClosingRevocationCount)
	}
	return nil
}

// recordDecision replaces only the caller's own decision, so no device can displace another's.
func (e *editor) recordDecision(deviceKey []byte, revocationCount uint64) {
	row := &accountpb.ReviewRow{}
	for _, decision := range getRow[accountpb.ReviewRow](e.store, tableReview.buildUserKey(e.user, deviceKey)).GetDecisions() {
		isOwn := bytes.Equal(decision.DeviceKey, e.caller.DeviceKey)
		if isOwn && decision.RevocationCount >= revocationCount {
			return
		} else if !isOwn && (decision.Administrator != "" || containsKey(e.ActiveKeys, decision.DeviceKey)) {
			row.Decisions = append(row.Decisions, decision)
		}
	}
	row.Decisions = append(row.Decisions, &korvelv1.ReviewDecision{
		DeviceKey: e.caller.DeviceKey, Administrator: e.caller.Administrator, UnixMs: e.unixMs, RevocationCount: revocationCount,
	})
	e.setRow(tableReview, deviceKey, row)
	e.appendAuditEntry(korvelv1.AuditEntry_REVIEW_DECIDED, deviceKey)
	e.isModified = true
}
