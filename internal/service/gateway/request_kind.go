package gateway

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// destination says what serves a request.
type destination uint8

const (
	destinationGateway destination = iota
	destinationOwnAccount
	destinationClaimedAccount
	destinationGroup
)

// The size limits of encoded requests.
const (
	smallRequestBytes   = 64 << 10
	mediumRequestBytes  = 2 << 20
	largeRequestBytes   = 16 << 20
	linkRequestBytes    = 25 << 20
	messageRequestBytes = korvelv1.MaxMessageBytes + 1<<10
)

// requestKind is the policy for one body of korvelv1.Request.
type requestKind struct {
	name        protoreflect.Name
	destination destination
	// maxBytes defaults to smallRequestBytes.
	maxBytes int
	// allowsInactive admits a device that is not enrolled or linked yet.
	allowsInactive bool
	// hasPriority marks the steps of a revocation.
	hasPriority bool
	// outlivesSession marks a response that is sent even after its session ended, because it holds
	// no record from after the request.
	outlivesSession bool
	// isChunked marks a response whose large fields other devices read too.
	isChunked bool
	// isStored marks a request whose bytes count towards the user's quota, unless it belongs to a revocation.
	isStored bool
	// flowKind applies unless the request belongs to a revocation.
	flowKind traffic.Kind
}

var requestKinds = indexRequestKinds([]requestKind{
	{name: "authenticate"},
	{name: "close_session"},
	{name: "ping"},
	{name: "subscribe", flowKind: traffic.KindSubscription, maxBytes: 256 << 10},

	{name: "enrol", destination: destinationOwnAccount, allowsInactive: true},
	{name: "request_link", destination: destinationOwnAccount, allowsInactive: true},
	{name: "prepare_link", destination: destinationOwnAccount},
	{name: "get_link", destination: destinationOwnAccount, flowKind: traffic.KindLongPoll, allowsInactive: true},
	{name: "inner_commit", destination: destinationOwnAccount, maxBytes: linkRequestBytes, hasPriority: true, isStored: true},
	{name: "inner_message", destination: destinationOwnAccount, maxBytes: largeRequestBytes, isStored: true},
	{name: "get_inner_group", destination: destinationOwnAccount, hasPriority: true},
	{name: "announce_catch_up_key", destination: destinationOwnAccount},
	{name: "get_missed_secrets", destination: destinationOwnAccount, flowKind: traffic.KindRead},
	{name: "sync_account", destination: destinationOwnAccount, hasPriority: true},
	{name: "revoke", destination: destinationOwnAccount, maxBytes: mediumRequestBytes, hasPriority: true, outlivesSession: true},
	{name: "get_revocation", destination: destinationOwnAccount, hasPriority: true},
	{name: "list_devices", destination: destinationOwnAccount, hasPriority: true},
	{name: "approve_recovery", destination: destinationOwnAccount, outlivesSession: true},
	{name: "reserve_generations", destination: destinationOwnAccount},
	{name: "upload_key_packages", destination: destinationOwnAccount, maxBytes: mediumRequestBytes, isStored: true},
	{name: "claim_key_package", destination: destinationClaimedAccount},
	{name: "count_key_packages", destination: destinationOwnAccount},
	{name: "list_membership_changes", destination: destinationOwnAccount, flowKind: traffic.KindRead},
	{name: "list_sent_messages", destination: destinationOwnAccount, flowKind: traffic.KindRead},
	{name: "undo_membership_changes", destination: destinationOwnAccount},
	{name: "get_review", destination: destinationOwnAccount, flowKind: traffic.KindRead},
	{name: "decide_review", destination: destinationOwnAccount, hasPriority: true},
	{name: "request_erasure", destination: destinationOwnAccount},

	{name: "send", flowKind: traffic.KindMessage, destination: destinationGroup, maxBytes: messageRequestBytes, outlivesSession: true, isStored: true},
	{name: "commit", flowKind: traffic.KindCommit, destination: destinationGroup, isChunked: true, maxBytes: largeRequestBytes, isStored: true},
	{name: "create_group", destination: destinationGroup, isStored: true},
	{name: "propose_update", destination: destinationGroup, isChunked: true},
	{name: "fetch", destination: destinationGroup, isChunked: true, flowKind: traffic.KindRead},
	{name: "get_join", destination: destinationGroup, isChunked: true, flowKind: traffic.KindRead},
	{name: "get_tree", destination: destinationGroup, isChunked: true, flowKind: traffic.KindRead},
	{name: "get_group_info", destination: destinationGroup, isChunked: true, flowKind: traffic.KindRead},
	{name: "leave", destination: destinationGroup},
	{name: "cancel_rejoin", destination: destinationGroup},
	{name: "lease_repair", destination: destinationGroup},
	{name: "report_verified_epochs", destination: destinationGroup},
	{name: "await_unseal", destination: destinationGroup, flowKind: traffic.KindLongPoll},
	{name: "deposit_escrow", destination: destinationGroup, maxBytes: largeRequestBytes, isStored: true},
	{name: "get_recovery", destination: destinationGroup, flowKind: traffic.KindRead},
	{name: "get_evictions", destination: destinationGroup, flowKind: traffic.KindRead},
	{name: "get_commit_history", destination: destinationGroup, flowKind: traffic.KindRead},
	{name: "get_voucher", destination: destinationGroup},
	{name: "get_escrow", destination: destinationGroup, flowKind: traffic.KindRead},
})

// selectCause returns that of the response to a request of k that was served in class.
func (k *requestKind) selectCause(class traffic.Class) traffic.Cause {
	switch {
	case k.destination != destinationGroup:
		return traffic.CauseOther
	case class == traffic.Revocation || k.name == "await_unseal":
		return traffic.CauseRefresh
	case k.name == "lease_repair" || k.name == "get_recovery" || k.name == "get_commit_history":
		return traffic.CauseRepair
	case k.flowKind == traffic.KindMessage:
		return traffic.CauseMessage
	case k.flowKind == traffic.KindRead:
		return traffic.CauseCatchUp
	}
	return traffic.CauseCommit
}

func indexRequestKinds(kinds []requestKind) (byNumber [64]*requestKind) {
	for _, kind := range kinds {
		kind.maxBytes = cmp.Or(kind.maxBytes, smallRequestBytes)
		byNumber[wirefield.FindNumber(&korvelv1.Request{}, kind.name)] = &kind
	}
	return byNumber
}

func findRequestKind(number protowire.Number) *requestKind {
	if int(number) >= len(requestKinds) {
		return nil
	}
	return requestKinds[number]
}
