package korvelv1

import "encoding/binary"

// MaxKeyTableEntries bounds the entries of one KeyTable.
const MaxKeyTableEntries = 8192

// EncodeRecoveryRecipient returns the element of KeyTable.recipients for the external_pub of epoch.
func EncodeRecoveryRecipient(epoch uint64) []byte { return binary.BigEndian.AppendUint64(nil, epoch) }

// IsRepairComplete reports that r, the answer to a request for unjoined_users, asks for nothing.
func (r *LeaseRepairResponse) IsRepairComplete() bool {
	return len(r.GetUnjoinedUsers()) == 0 && r.GetRecoveryKeys() == nil
}
