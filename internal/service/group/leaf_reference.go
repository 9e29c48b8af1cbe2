package group

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/mls"
)

// An added leaf is most of its Add proposal, and is also in the tree row of the epoch that the
// commit starts. It is replicated and stored only there: retention keeps that row at least as long
// as the record. A leaf reference is the number of body bytes since the previous reference, and
// the offset and length of the leaf in the tree row, as three uint32 values.

// maxTreeRowRatio bounds the tree row that a fetch reads, relative to the record's body.
const maxTreeRowRatio = 4

// extractLeaves returns body without the added leaves that treeRow contains, and their references.
func extractLeaves(body []byte, added []mls.LeafChange, treeRow []byte) (remainder, references []byte) {
	if len(added) == 0 || len(treeRow) > maxTreeRowRatio*len(body) {
		return body, nil
	}
	treeOffset := 0
	for _, change := range added { // Both encodings have the leaves in this order.
		leaf := change.New.Marshal()
		bodyIndex, treeIndex := bytes.Index(body, leaf), bytes.Index(treeRow[treeOffset:], leaf)
		if bodyIndex < 0 || treeIndex < 0 {
			break
		}
		for _, field := range [...]int{bodyIndex, treeOffset + treeIndex, len(leaf)} {
			references = binary.BigEndian.AppendUint32(references, uint32(field))
		}
		remainder, body = append(remainder, body[:bodyIndex]...), body[bodyIndex+len(leaf):]
		treeOffset += treeIndex + len(leaf)
	}
	return append(remainder, body...), references
}

// insertLeaves reverses extractLeaves.
func (v *View) insertLeaves(remainder, references cryptobyte.String, treeRow []byte) []byte {
	if references.Empty() {
		return remainder
	}
	body := make([]byte, 0, len(remainder)+len(treeRow))
	for !references.Empty() {
		var precedingLength, offset, length uint32
		var preceding, leaf []byte
		if row := cryptobyte.String(treeRow); !references.ReadUint32(&precedingLength) || !references.ReadUint32(&offset) || !references.ReadUint32(&length) ||
			!remainder.ReadBytes(&preceding, int(precedingLength)) || !row.Skip(int(offset)) || !row.ReadBytes(&leaf, int(length)) {
			v.recordError(fmt.Errorf("%w: leaf of %d bytes at offset %d of a tree row of %d bytes", ErrUnreadable, length, offset, len(treeRow)))
			return nil
		}
		body = append(append(body, preceding...), leaf...)
	}
	return append(body, remainder...)
}

// readRecord parses the row of a record and completes its body.
func (v *View) readRecord(id ID, encoded []byte) storedRecord {
	record := v.parseRecord(encoded)
	if len(record.leafReferences) > 0 {
		treeRow, _ := v.getTreeRow(id, record.epoch+1)
		record.body = v.insertLeaves(record.body, record.leafReferences, treeRow)
	}
	return record
}
