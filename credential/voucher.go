package credential

import (
	"encoding/binary"
	"fmt"
	"slices"

	"korvel.example/korvel/mls/ciphersuite"
)

const (
	// voucherLabel is the SignWithLabel label of a voucher, so that none is a credential or a list.
	voucherLabel = "Korvel tree voucher"
	keyIDBytes   = 4
)

// TreeStatement says that the service has accepted the tree with TreeHash for Epoch of a group. Its signature by a
// trusted issuer key is a voucher, which stands in for the signatures of distrusted keys in that tree.
type TreeStatement struct {
	GroupID  []byte
	Epoch    uint64
	TreeHash []byte
}

func (s TreeStatement) encode() []byte {
	encoded := binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, s.Epoch), uint64(len(s.GroupID)))
	return slices.Concat(encoded, s.GroupID, s.TreeHash)
}

// SignVoucher returns the issuer's key ID and its signature of statement.
func (i *Issuer) SignVoucher(statement TreeStatement) ([]byte, error) {
	key := ciphersuite.KeyPair{Private: i.key.Seed(), Public: i.PublicKey()}
	signature, err := ciphersuite.Default().SignWithLabel(key, voucherLabel, statement.encode())
	return append(binary.BigEndian.AppendUint32(nil, uint32(i.keyID)), signature...), err
}

// VerifyVoucher checks that a key which is not distrusted has signed statement.
func (k *KeySet) VerifyVoucher(statement TreeStatement, voucher []byte) error {
	if len(voucher) < keyIDBytes {
		return fmt.Errorf("%w: voucher has %d bytes", ErrMalformed, len(voucher))
	}
	id := KeyID(binary.BigEndian.Uint32(voucher))
	key, found := k.keys[id]
	if !found || slices.Contains(k.distrusted, id) {
		return fmt.Errorf("%w: the voucher's key %08x is not trusted", ErrUnknownIssuer, id)
	}
	if ciphersuite.Default().VerifyWithLabel(key, voucherLabel, statement.encode(), voucher[keyIDBytes:]) != nil {
		return fmt.Errorf("%w: voucher of epoch %d", ErrInvalidSignature, statement.Epoch)
	}
	return nil
}

// CountDistrustedKeys never falls from one IssuerList to the next. k may be nil.
func (k *KeySet) CountDistrustedKeys() int {
	if k == nil {
		return 0
	}
	return len(k.distrusted)
}

// IsDistrusted reports whether the encoded credential names a distrusted key. k may be nil.
func (k *KeySet) IsDistrusted(identity []byte) bool {
	return k.CountDistrustedKeys() > 0 && len(identity) > keyIDBytes &&
		slices.Contains(k.distrusted, KeyID(binary.BigEndian.Uint32(identity[1:])))
}
