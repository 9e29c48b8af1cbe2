package korvelv1

import "time"

// Size limits of the API. Larger input is refused with Error_TOO_LARGE, except that a frame above
// MaxFrameBytes or MaxDecompressedBytes ends the connection.
const (
	// GroupIDBytes is the exact length of a group ID.
	GroupIDBytes = 16
	// MaxFrameBytes bounds one ClientFrame or ServerFrame.
	MaxFrameBytes = 32 << 20
	// MaxListRows bounds the list in one request of the help desk.
	MaxListRows = 200_000
	// MaxDecompressedBytes bounds the content of ClientFrame.compressed_requests.
	MaxDecompressedBytes = 128 << 10
	// MaxMessageBytes bounds one encrypted application message.
	MaxMessageBytes = 256 << 10
	// MinAbridgedFetchBytes is the size of a commit from which FetchRequest.allow_abridged is worth the leader's time.
	MinAbridgedFetchBytes = 8 << 10
	// MaxPathCiphertextBytes bounds one encoded HPKECiphertext of a commit's update path.
	MaxPathCiphertextBytes = 128
	// MaxUnabridgedPathBytes bounds those ciphertexts together in a commit without a valid abridged_signature, from a
	// device that has ever announced ClientVersion4.
	MaxUnabridgedPathBytes = 4 << 10
	// MaxNameBytes bounds a user name or a device name.
	MaxNameBytes = 255
	// MaxKeyPackageLifetime bounds the time from a KeyPackage's not_before to its not_after.
	MaxKeyPackageLifetime = 367 * 24 * time.Hour
	// MaxGroupMembers bounds the leaves and the evicted users of an outer group.
	MaxGroupMembers = 10_000
	// MaxDevices bounds the active and linking devices of an account.
	MaxDevices = 32
	// MaxHistoryReceipts bounds AuthenticateRequest.history_receipts.
	MaxHistoryReceipts = 4
	// MaxLogReceipts bounds the shards of which a device keeps a log receipt.
	MaxLogReceipts = 2048
	// MaxEndorsements bounds Replacement.endorsements.
	MaxEndorsements = 64
	// MaxKeyPackagesPerUpload bounds one UploadKeyPackagesRequest.
	MaxKeyPackagesPerUpload = 1024
	// EscrowKeyEndorsementBytes is the size of an Ed25519 public key and signature.
	EscrowKeyEndorsementBytes = 96
)

// MessageEpochWindow is the number of epochs by which an application message may lag its group.
const MessageEpochWindow = 3

// MaxChangesPerUndo bounds group_ids and change_ids, so that an UndoMembershipChangesRequest fits the Admin API's 2 KiB.
const MaxChangesPerUndo = 24

// MaxPingDelay bounds ServerFrame.ping_delay_ms. It leaves an idle sibling 35 s of a revocation's minute.
const MaxPingDelay = 20 * time.Second
