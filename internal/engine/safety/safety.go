// Package safety computes users' safety numbers from their leaves, and detects when one changes.
// See journal/safety-numbers.md.
package safety

import (
	"bytes"
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// Identity is what one leaf shows of its user.
type Identity struct {
	// Number is that of the identity key if IsProven, and otherwise that of the leaf's own signing key. No party can
	// make a leaf with a given Number without that key's private half.
	Number          string
	IsProven        bool
	CredentialEpoch uint64
}

// SelectNumber returns the number of the newest credential among identities, preferring proven ones, or "".
func SelectNumber(identities []Identity) string {
	var best Identity
	for _, identity := range identities {
		isNewer := identity.IsProven == best.IsProven && identity.CredentialEpoch >= best.CredentialEpoch
		if identity.Number != "" && (isNewer || identity.IsProven && !best.IsProven) {
			best = identity
		}
	}
	return best.Number
}

// Tracker holds the latest number of each user whose number the application has read. It is safe for concurrent use.
type Tracker struct {
	// hasUsers lets other devices pass each commit without a lock.
	hasUsers atomic.Bool

	// publicationMutex is held during AdoptChanges, and precedes mutex.
	publicationMutex sync.Mutex

	mutex sync.Mutex
	// numbers is replaced, never modified.
	numbers map[string]string
	// latestLeaves saves verifying one proof in each group of its user.
	latestLeaves map[string]verifiedLeaf
}

type verifiedLeaf struct {
	credential, proof []byte
	identity          Identity
}

// ReadIdentity takes a validated leaf of user.
func (t *Tracker) ReadIdentity(user string, leaf *mls.LeafNode) Identity {
	proof := virtualclient.FindIdentityProof(leaf)
	t.mutex.Lock()
	latest := t.latestLeaves[user]
	t.mutex.Unlock()
	if bytes.Equal(latest.credential, leaf.Credential.Identity) && bytes.Equal(latest.proof, proof) {
		return latest.identity
	}
	identity, key := Identity{}, leaf.SignatureKey
	if issued, err := credential.Parse(leaf.Credential.Identity); err == nil {
		identity.IsProven, identity.CredentialEpoch = issued.HasProvenIdentity(proof), issued.Epoch
		if identity.IsProven {
			key = issued.GetEscrowKey()
		}
	}
	identity.Number = credential.FormatSafetyNumber(user, key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.latestLeaves == nil {
		t.latestLeaves = map[string]verifiedLeaf{}
	}
	t.latestLeaves[user] = verifiedLeaf{bytes.Clone(leaf.Credential.Identity), bytes.Clone(proof), identity}
	return identity
}

// Load reads the tracked numbers. It precedes every other use of t.
func (t *Tracker) Load(source store.Store) error {
	t.numbers = map[string]string{}
	return source.Scan(persist.SafetyNumberPrefix, func(key string, value []byte) error {
		t.numbers[strings.TrimPrefix(key, persist.SafetyNumberPrefix)] = string(value)
		t.hasUsers.Store(true)
		return nil
	})
}

// SetNumber starts or continues tracking user, and reports whether number is new. The caller then stores the Change.
func (t *Tracker) SetNumber(user, number string) (isChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.numbers[user] == number {
		return false
	}
	next := map[string]string{}
	maps.Copy(next, t.numbers)
	next[user], t.numbers = number, next
	t.hasUsers.Store(true)
	return true
}

// Change is a tracked user's new number.
type Change struct{ User, Number string }

// Encode returns the row that Load reads.
func (c Change) Encode() store.Change {
	return store.Change{Key: persist.SafetyNumberPrefix + c.User, Value: []byte(c.Number)}
}

// AdoptChanges adopts candidates in order, and tells publish which of them differed from the tracked number. Calls do not
// overlap, so the first caller has published a change before any other finds it adopted.
func (t *Tracker) AdoptChanges(candidates []Change, publish func(isChanged []bool)) {
	t.publicationMutex.Lock()
	defer t.publicationMutex.Unlock()
	isChanged := make([]bool, len(candidates))
	for index, candidate := range candidates {
		isChanged[index] = t.SetNumber(candidate.User, candidate.Number)
	}
	publish(isChanged)
}

// IsTracked reports whether the application has read the number of user.
func (t *Tracker) IsTracked(user string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.numbers[user] != ""
}

// ListCandidates returns the tracked users' numbers in next that differ from those in previous, which is nil at a join.
func (t *Tracker) ListCandidates(previous, next *mls.Tree) (changes []Change, err error) {
	if !t.hasUsers.Load() {
		return nil, nil
	}
	err = t.visitTrackedLeaves(next, func(user string, leaf *mls.LeafNode) {
		var previousLeaf *mls.LeafNode
		if previous != nil {
			_, previousLeaf, _ = previous.FindLeaf([]byte(user)) // An unreadable leaf counts as absent.
		}
		if previousLeaf != nil && bytes.Equal(previousLeaf.Credential.Identity, leaf.Credential.Identity) &&
			bytes.Equal(previousLeaf.Signature, leaf.Signature) {
			return
		}
		if previousLeaf != nil && t.ReadIdentity(user, previousLeaf).Number == t.ReadIdentity(user, leaf).Number {
			return
		}
		changes = append(changes, Change{user, t.ReadIdentity(user, leaf).Number})
	})
	return changes, err
}

// visitTrackedLeaves iterates over the smaller of the tree and the tracked users.
func (t *Tracker) visitTrackedLeaves(tree *mls.Tree, visit func(user string, leaf *mls.LeafNode)) error {
	t.mutex.Lock()
	numbers := t.numbers
	t.mutex.Unlock()
	if tree.MemberCount() < len(numbers) {
		return tree.VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
			if issued, _ := credential.Parse(leaf.Credential.Identity); issued != nil && numbers[issued.User] != "" {
				visit(issued.User, leaf)
			}
			return nil
		})
	}
	for user := range numbers {
		_, leaf, err := tree.FindLeaf([]byte(user))
		if err != nil {
			return err
		} else if leaf != nil {
			visit(user, leaf)
		}
	}
	return nil
}
