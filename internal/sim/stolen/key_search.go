package stolen

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// A key is always tried on every ciphertext once its public key has occurred in
// the tree or in a handshake message. Any other key can succeed only if the MLS
// code encrypts to a key outside the tree. That defect would not be specific to
// one group, so those trials, one scalar multiplication each, have limits.
const (
	maxExhaustiveTrialsPerCommit = 2_000
	maxExhaustiveTrialsPerDevice = 50_000
)

// keySearch follows the public state of a group after the SDK's code has
// refused a commit, and applies the held private keys to each update path
// directly, with none of the SDK's checks.
type keySearch struct {
	device *Device
	public *mls.PublicGroup
	// state is the member state of the current epoch, or nil if it is not held.
	state *mls.Group
	// pendingStates holds the states whose private keys are not yet in keys.
	pendingStates []*mls.Group
	keys          map[string]*heldKey // by private key
}

type heldKey struct {
	mls.KeyPair
	isPublished bool
}

func newKeySearch(d *Device, initial *mls.Group, heldStates []*mls.Group) *keySearch {
	search := &keySearch{device: d, pendingStates: slices.Clone(heldStates), keys: map[string]*heldKey{}}
	search.adoptState(initial)
	return search
}

// adoptState advances to an epoch whose member state is held.
func (s *keySearch) adoptState(state *mls.Group) {
	s.public, s.state, s.pendingStates = state.Public(), state, append(s.pendingStates, state)
}

// searchCommit advances past a commit for which no member state could be built,
// and reports whether its commit secret is known nevertheless, or a held key is
// still in the tree. That is stricter than deriving the epoch secret, which also
// needs the init secret.
func (s *keySearch) searchCommit(commit *mls.Message, proposals []*mls.Message) (summary *mls.CommitSummary, isExposed bool, err error) {
	heldPreviousEpoch, previousTranscriptHash := s.state != nil, s.public.Context().ConfirmedTranscriptHash
	if s.public, summary, err = s.public.ProcessCommit(commit, proposals); err != nil {
		return nil, false, fmt.Errorf("public validation: %w", err)
	}
	s.state = nil
	published := commit.Marshal()
	for _, proposal := range proposals {
		published = append(published, proposal.Marshal()...)
	}
	searchesTree := heldPreviousEpoch || slices.ContainsFunc(slices.Concat(summary.Added, summary.Updated, summary.Removed), s.device.isOwnChange)
	if searchesTree {
		if err := s.collectKeys(); err != nil {
			return nil, false, err
		}
		if published, err = s.public.Tree().Marshal(); err != nil {
			return nil, false, err
		}
	}
	for _, key := range s.keys {
		if bytes.Contains(published, key.Public) {
			key.isPublished, isExposed = true, searchesTree
		}
	}
	path := commit.Public.Commit.Path
	if isExposed || path == nil {
		return summary, isExposed || heldPreviousEpoch, nil
	}
	provisional := *s.public.Context()
	provisional.ConfirmedTranscriptHash = previousTranscriptHash
	return summary, s.decryptsAnyPathSecret(path, &provisional, searchesTree), nil
}

func (s *keySearch) collectKeys() error {
	for _, state := range s.pendingStates {
		secrets := state.ExportSecrets()
		for _, node := range append(slices.Clone(secrets.PathKeys), mls.NodeSecret{Secret: secrets.EncryptionKey}) {
			if s.keys[string(node.Secret)] != nil {
				continue
			}
			public, err := state.Context().Suite.DerivePublicKey(node.Secret)
			if err != nil {
				return err
			}
			s.keys[string(node.Secret)] = &heldKey{KeyPair: mls.KeyPair{Private: node.Secret, Public: public}}
		}
	}
	s.pendingStates = nil
	return nil
}

func (s *keySearch) decryptsAnyPathSecret(path *mls.UpdatePath, provisional *mls.GroupContext, mayTryEveryKey bool) bool {
	ciphertexts, context := listCiphertexts(path), provisional.Marshal()
	trialCount := int64(len(ciphertexts) * len(s.keys))
	isExhaustive := mayTryEveryKey && trialCount <= maxExhaustiveTrialsPerCommit &&
		s.device.exhaustiveTrialCount.Add(trialCount) <= maxExhaustiveTrialsPerDevice
	for _, key := range s.keys {
		if !key.isPublished && !isExhaustive {
			continue
		}
		for _, ciphertext := range ciphertexts {
			if _, err := provisional.Suite.DecryptWithLabel(key.KeyPair, "UpdatePathNode", context, ciphertext); err == nil {
				return true
			}
		}
	}
	return false
}

func listCiphertexts(path *mls.UpdatePath) (ciphertexts []ciphersuite.HPKECiphertext) {
	for _, node := range path.Nodes {
		var next ciphersuite.HPKECiphertext
		for input := cryptobyte.String(node.EncryptedPathSecrets); wire.ReadVector(&input, &next.KEMOutput) && wire.ReadVector(&input, &next.Ciphertext); {
			ciphertexts = append(ciphertexts, next)
		}
	}
	return ciphertexts
}

// isResultOf reports whether commit produced the epoch of state.
func isResultOf(state *mls.Group, commit *mls.Message) bool {
	context := state.Context()
	return context.Epoch == commit.Public.Epoch+1 &&
		context.Suite.VerifyMAC(state.ExportSecrets().ConfirmationKey, context.ConfirmedTranscriptHash, commit.Public.ConfirmationTag)
}

func parseHandshake(body []byte) (*mls.Message, error) {
	message, err := mls.ParseMessage(body)
	if err == nil && message.Public == nil {
		return nil, fmt.Errorf("%w: handshake is not a PublicMessage", mls.ErrMalformed)
	}
	return message, err
}
