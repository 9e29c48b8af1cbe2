package group

import "korvel.example/korvel/internal/group/grouppb"

// duplicateWindow is the number of latest records that Apply searches for a duplicate message.
const duplicateWindow = 2048

// groupState is what Apply needs to append a message without reading the store.
type groupState struct {
	grouppb.Group
	id   ID
	head uint64
	// fingerprints has one entry for each of the latest records, ending at head.
	fingerprints []uint32
	// senders is a subset of the present members.
	senders map[string]struct{}
}

func (g *groupState) estimateBytes() int {
	const fixedBytes, senderBytes = 400, 80
	return fixedBytes + 4*cap(g.fingerprints) + senderBytes*len(g.senders)
}

// advanceHead accounts for a new record and reports whether estimateBytes has changed.
func (g *groupState) advanceHead(fingerprint uint32) (hasGrown bool) {
	g.head++
	if len(g.fingerprints) == 2*duplicateWindow {
		g.fingerprints = append(g.fingerprints[:0], g.fingerprints[duplicateWindow:]...)
	}
	hasGrown = len(g.fingerprints) == cap(g.fingerprints)
	g.fingerprints = append(g.fingerprints, fingerprint)
	return hasGrown
}
