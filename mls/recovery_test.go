package mls

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls/ciphersuite"
)

// recoveryMember is synchronized unless follower is set.
type recoveryMember struct {
	group       *Group
	follower    *TreeFollower
	recoveryKey KeyPair
	leaf        LeafOptions
	isThief     bool
	// firstCommitEpoch and commitKeys are the service's record of the member's commits.
	firstCommitEpoch uint64
	commitKeys       [][]byte
}

func (m *recoveryMember) getIndex() LeafIndex {
	if m.follower != nil {
		return m.follower.group.ownIndex
	}
	return m.group.ownIndex
}

// recoveryModel applies the service's and the SDK's rules for recovery entries to real states.
type recoveryModel struct {
	*testGroup
	random       *rand.Rand
	members      []*recoveryMember
	publishedKey []byte
	dueKeys      [][]byte
	// entryEpochs has the latest epoch with an entry for each key.
	entryEpochs map[string]uint64
	// revoked holds the tree keys of each revoked thief, and externalKeys every recovery key that has existed.
	revoked      []*Group
	externalKeys map[string]KeyPair

	repeatsEntries, checksExternalKey bool
	recoveredCount                    int
}

func (s *recoveryModel) selectMember(matches func(*recoveryMember) bool) *recoveryMember {
	candidates := slices.DeleteFunc(slices.Clone(s.members), func(m *recoveryMember) bool { return !matches(m) })
	if len(candidates) == 0 {
		return nil
	}
	return candidates[s.random.IntN(len(candidates))]
}

func (s *recoveryModel) adoptEpoch(m *recoveryMember, next *Group) {
	m.group, m.follower = next, nil
	key := next.DeriveRecoveryKey()
	if s.externalKeys[string(key.Public)] = key; bytes.Equal(key.Public, s.publishedKey) || !s.checksExternalKey {
		m.recoveryKey = key
	}
}

// buildCommit makes an external commit if committer is desynchronized. A thief corrupts path secrets and entries.
func (s *recoveryModel) buildCommit(committer *recoveryMember, options CommitOptions) *CommitResult {
	b := &commitBuilder{options: options, committer: committer.group}
	if committer.follower == nil {
		b.initSecret = committer.group.getSecret(secretInit)
	} else {
		kemOutput, initSecret, err := s.suite.SendExport(s.publishedKey, nil, externalInitLabel, s.suite.HashSize())
		requireNoError(s.t, err)
		b.committer, b.initSecret = s.server.newNonMember(), initSecret
		b.committer.signatureKey, b.options.Leaf = committer.leaf.SignatureKey, committer.leaf
		b.options.Proposals = []*Proposal{{Type: ProposalExternalInit, KEMOutput: kemOutput}, NewRemoveProposal(committer.getIndex())}
	}
	requireNoError(s.t, errors.Join(b.collectProposals(), b.updateTree()))
	const ciphertextBytes = 82
	corruptedShare := []float64{0, 0.2, 0.6, 1}[s.random.IntN(4)]
	for _, node := range b.commit.Path.Nodes {
		for end := ciphertextBytes; committer.isThief && end <= len(node.EncryptedPathSecrets); end += ciphertextBytes {
			if s.random.Float64() < corruptedShare {
				node.EncryptedPathSecrets[end-1] ^= 1
			}
		}
	}
	requireNoError(s.t, errors.Join(b.signCommit(), b.describeEpoch(), b.encryptRecoveryEntries()))
	for _, entry := range b.result.RecoveryEntries {
		if committer.isThief && s.random.IntN(2) == 0 {
			entry[len(entry)-1] ^= 1
		}
	}
	return &b.result
}

func (s *recoveryModel) submitCommit(committer *recoveryMember, hasEntries bool, proposals ...*Proposal) {
	options := CommitOptions{Proposals: proposals}
	if hasEntries {
		options.RecoveryKeys, s.dueKeys = s.dueKeys, nil
	}
	result, entries := s.buildCommit(committer, options), map[string][]byte{}
	for index, key := range options.RecoveryKeys {
		entries[string(key)], s.entryEpochs[string(key)] = result.RecoveryEntries[index], result.Group.Epoch()
	}
	if committer.commitKeys = append(committer.commitKeys, s.publishedKey); committer.firstCommitEpoch == 0 {
		committer.firstCommitEpoch = result.Group.Epoch()
	}
	if s.publishedKey = result.Group.DeriveRecoveryKey().Public; committer.isThief && s.random.IntN(4) == 0 {
		s.publishedKey = s.suite.GenerateKeyPair().Public
	}
	message := reparseMessage(result.Message)
	next, _, err := s.server.ProcessCommit(message, nil)
	requireNoError(s.t, err)
	s.server = next
	s.adoptEpoch(committer, result.Group)
	s.members = slices.DeleteFunc(s.members, func(m *recoveryMember) bool { return m != committer && !s.followCommit(m, message, entries) })
	s.checkRevokedStates(result, entries)
}

// followCommit returns false if the commit removes m.
func (s *recoveryModel) followCommit(m *recoveryMember, message *Message, entries map[string][]byte) (isMember bool) {
	if m.follower == nil {
		if next, _, err := m.group.ProcessCommit(message, ProcessOptions{}); err == nil {
			s.adoptEpoch(m, next)
			return true
		}
		m.follower = m.group.NewTreeFollower()
	}
	loaded := requireValue(LoadTreeFollower(s.config, m.follower.MarshalState(), m.follower.Public().Tree()))
	next, _, err := loaded.ProcessCommit(message, ProcessOptions{})
	if errors.Is(err, ErrRemoved) {
		return false
	}
	requireNoError(s.t, err)
	m.follower = next
	if recovered, err := next.RecoverGroup(m.recoveryKey, entries[string(m.recoveryKey.Public)]); err == nil {
		s.adoptEpoch(m, recovered)
		s.recoveredCount++
	}
	return true
}

// checkRevokedStates gives a revoked thief every entry and every recovery key. It must hold no key of the update path's
// recipients, and the decrypted entry must not be the init secret or yield the epoch by itself.
func (s *recoveryModel) checkRevokedStates(result *CommitResult, entries map[string][]byte) {
	tree := s.server.tree
	for _, thief := range s.revoked {
		for _, key := range thief.privateKeys {
			publicKey := requireValue(s.suite.DerivePublicKey(key.Secret))
			for _, index := range result.Summary.ListPathRecipients() {
				if bytes.Equal(tree.findNode(tree.newWalker(), index).encryptionKey(), publicKey) {
					s.t.Fatalf("a revoked key is a recipient in epoch %d", s.server.Epoch())
				}
			}
		}
	}
	for publicKey, entry := range entries {
		guess := &TreeFollower{group: result.Group, commitSecret: make([]byte, s.suite.HashSize())}
		if key, found := s.externalKeys[publicKey]; !found {
			continue
		} else if _, err := guess.RecoverGroup(key, entry); err == nil {
			s.t.Fatalf("an entry of epoch %d works without the commit secret", s.server.Epoch())
		} else if bytes.Equal(key.Public, result.Group.DeriveRecoveryKey().Public) {
			s.t.Fatalf("the state of epoch %d opens an entry of its commit", s.server.Epoch())
		}
	}
}

// selectCommitter returns a synchronized member other than excluded, after a resync if there is none.
func (s *recoveryModel) selectCommitter(excluded *recoveryMember) *recoveryMember {
	committer := s.selectMember(func(m *recoveryMember) bool { return m != excluded && m.follower == nil })
	if committer == nil {
		committer = s.selectMember(func(m *recoveryMember) bool { return !m.isThief })
		s.submitCommit(committer, false)
	}
	return committer
}

// revokeThief removes the leaf of thief, or lets a sibling replace it by a commit. The entries follow later.
func (s *recoveryModel) revokeThief(thief *recoveryMember) {
	committer, stolenState := s.selectCommitter(thief), thief.group
	if thief.follower != nil {
		stolenState = thief.follower.group
	}
	dueKeys := slices.Concat(s.dueKeys, thief.commitKeys)
	for key, epoch := range s.entryEpochs {
		if s.repeatsEntries && thief.firstCommitEpoch != 0 && thief.firstCommitEpoch <= epoch {
			dueKeys = append(dueKeys, []byte(key))
		}
	}
	slices.SortFunc(dueKeys, bytes.Compare)
	s.dueKeys, s.revoked = slices.CompactFunc(dueKeys, bytes.Equal), append(s.revoked, stolenState)
	if s.random.IntN(2) == 0 {
		s.submitCommit(committer, false, NewRemoveProposal(thief.getIndex()))
	} else {
		thief.isThief, thief.commitKeys, thief.firstCommitEpoch = false, nil, 0
		s.submitCommit(thief, false)
	}
}

// runThefts returns the number of members who are desynchronized after every thief's revocation and its entries.
func (s *recoveryModel) runThefts(thiefCount int) (lostCount int) {
	s.publishedKey = s.testGroup.members[0].DeriveRecoveryKey().Public
	for _, state := range s.testGroup.members {
		m := &recoveryMember{leaf: LeafOptions{Credential: requireValue(state.OwnLeaf()).Credential, SignatureKey: state.signatureKey}}
		s.adoptEpoch(m, state)
		s.members = append(s.members, m)
	}
	isHonest := func(m *recoveryMember) bool { return !m.isThief && m.follower == nil }
	for range s.random.IntN(12) {
		s.submitCommit(s.selectMember(isHonest), false)
	}
	for range thiefCount {
		s.selectMember(isHonest).isThief = true
	}
	for {
		thief, honest := s.selectMember(func(m *recoveryMember) bool { return m.isThief }), s.selectMember(isHonest)
		switch choice := s.random.IntN(10); {
		case thief == nil && len(s.dueKeys) > 0:
			s.submitCommit(s.selectCommitter(nil), true)
		case thief == nil:
			return len(slices.DeleteFunc(s.members, isHonest))
		case choice < 4:
			s.submitCommit(thief, s.random.IntN(2) == 0)
		case choice < 6:
			s.revokeThief(thief)
		case honest == nil || choice == 6:
			s.submitCommit(s.selectMember(func(m *recoveryMember) bool { return !m.isThief }), false)
		default:
			s.submitCommit(honest, s.random.IntN(2) == 0)
		}
	}
}

func TestRecoveryEntriesRestoreEveryMemberOnlyWithAllRules(t *testing.T) {
	tier.SkipIfShort(t)
	const seedCount, memberCount = 60, 12
	for name, rules := range map[string]struct{ repeatsEntries, checksExternalKey bool }{
		"all rules": {true, true}, "entries are not repeated": {false, true}, "external_pub is not checked": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failedSeedCount, recoveredCount := 0, 0
			for seed := range uint64(seedCount) {
				config := &Config{Identity: func(c Credential) []byte { return c.Identity }, Cache: NewCache(1 << 24)}
				model := &recoveryModel{
					testGroup: newTestGroup(t, ciphersuite.Default(), config, memberCount), random: rand.New(rand.NewPCG(seed, 0)),
					entryEpochs: map[string]uint64{}, externalKeys: map[string]KeyPair{},
					repeatsEntries: rules.repeatsEntries, checksExternalKey: rules.checksExternalKey,
				}
				failedSeedCount += min(1, model.runThefts(1+int(seed%3)))
				recoveredCount += model.recoveredCount
			}
			t.Logf("%d of %d seeds lost a member, after %d recoveries", failedSeedCount, seedCount, recoveredCount)
			if (failedSeedCount == 0) != (name == "all rules") || recoveredCount == 0 {
				t.Errorf("expected recoveries, and a lost member exactly if a rule is omitted")
			}
		})
	}
}
