package mls

import (
	"fmt"
	"slices"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// An abridged commit is a commit without the path secrets that are encrypted to leaves, of which a
// receiver needs at most one. It is an extension of RFC 9420, and leads to the same epoch as the complete commit.
//
// A receiver can compute neither the transcript hash nor the input of the commit's signature. The committer
// therefore signs a second time, with the same key: the FramedContentTBS without any encrypted path secret,
// followed by the new confirmed transcript hash. The receiver checks its path secret against the signed public
// keys. The confirmation tag, which depends on the old init secret, replaces the membership tag.
// commit_binding.go makes the content of both forms equal. A wrong path secret or confirmation tag makes the commit
// malformed in either form. After any other failure the receiver should fetch the complete commit.

const abridgedCommitLabel = "Korvel AbridgedCommitTBS"

// Abridgement is what a receiver needs in addition to an abridged commit.
type Abridgement struct {
	// ConfirmedTranscriptHash is that of the new epoch.
	ConfirmedTranscriptHash []byte
	// LeafCiphertexts are results of [AbridgeCommit]. Those for other leaves are ignored.
	LeafCiphertexts [][]byte
}

// WithAbridgement returns a copy of m that ProcessCommit treats as an abridged commit. A member needs
// Config.MinAbridgedRecipients for that.
func (m *Message) WithAbridgement(abridgement Abridgement) *Message {
	return &Message{Public: m.Public, abridgement: &abridgement}
}

// ListPathRecipients returns the node to which each path secret is encrypted, in the order of the commit.
func (s *CommitSummary) ListPathRecipients() (recipients []NodeIndex) {
	for _, step := range s.path {
		recipients = append(recipients, step.recipients...)
	}
	return recipients
}

// GetLeaf returns the leaf that n denotes, unless n is a parent.
func (n NodeIndex) GetLeaf() (_ LeafIndex, isLeaf bool) { return n.firstLeaf(), n.level() == 0 }

// SignAbridgedCommit returns the signature that [AbridgeCommit] needs for result, an abridgeable commit of g.
func (g *Group) SignAbridgedCommit(result *CommitResult) ([]byte, error) {
	return signAbridgedCommit(result, g.Context(), g.signatureKey)
}

// SignAbridgedCommit is [Group.SignAbridgedCommit] for a result of [PublicGroup.CommitExternally].
func (p *PublicGroup) SignAbridgedCommit(result *CommitResult) ([]byte, error) {
	return signAbridgedCommit(result, p.context, result.Group.signatureKey)
}

func signAbridgedCommit(result *CommitResult, previous *GroupContext, key KeyPair) ([]byte, error) {
	content, err := marshalAbridgedTBS(result.Message.Public, previous, result.Group.Context().ConfirmedTranscriptHash)
	if err != nil {
		return nil, err
	}
	return signWithLabel(previous.Suite, key, abridgedCommitLabel, content)
}

// VerifyAbridgedSignature checks the signature that [AbridgeCommit] takes for commit, which leads from p to next.
func (p *PublicGroup) VerifyAbridgedSignature(commit *Message, next *PublicGroup, signature []byte) error {
	abridged, err := removePathSecrets(commit.Public)
	if err != nil {
		return err
	}
	abridged.Signature = signature
	content := newAuthenticatedContent(wirePublicMessage, abridged)
	content.abridgement = &Abridgement{ConfirmedTranscriptHash: next.context.ConfirmedTranscriptHash}
	return p.verifyHandshakeSignature(p.config, content)
}

// MeasureLargestCiphertext returns the encoded size of the largest encrypted path secret of p.
func (p *UpdatePath) MeasureLargestCiphertext() (byteCount int) {
	for _, node := range p.Nodes {
		for d := (wire.Decoder{Input: node.EncryptedPathSecrets}); len(d.Input) > 0; {
			remainingBytes := len(d.Input)
			readHPKECiphertext(&d)
			byteCount = max(byteCount, remainingBytes-len(d.Input))
		}
	}
	return byteCount
}

// AbridgeCommit splits commit, given its [CommitSummary.ListPathRecipients]. It returns one of leafCiphertexts for
// each leaf in recipients.
func AbridgeCommit(commit *Message, recipients []NodeIndex, signature []byte) (_ *Message, leafCiphertexts [][]byte, _ error) {
	abridged, err := removePathSecrets(commit.Public)
	if err != nil {
		return nil, nil, err
	}
	buffer := make([]byte, 0, commit.Public.Commit.estimateSize()+4*len(recipients)-leafSizeHint)
	for index, node := range commit.Public.Commit.Path.Nodes {
		kept, d := &abridged.Commit.Path.Nodes[index].EncryptedPathSecrets, wire.Decoder{Input: node.EncryptedPathSecrets}
		for ; len(d.Input) > 0 && len(recipients) > 0; recipients = recipients[1:] {
			remaining := d.Input
			readHPKECiphertext(&d)
			encoded := remaining[:len(remaining)-len(d.Input)]
			if leaf, isLeaf := recipients[0].GetLeaf(); isLeaf {
				buffer = append(wire.AppendUint32(buffer, leaf), encoded...)
				leafCiphertexts, buffer = append(leafCiphertexts, slices.Clip(buffer)), buffer[len(buffer):]
			} else {
				*kept = append(*kept, encoded...)
			}
		}
		if err := d.Finish("encrypted_path_secret"); err != nil {
			return nil, nil, err
		}
	}
	abridged.Signature, abridged.ConfirmationTag = signature, commit.Public.ConfirmationTag
	return &Message{Public: abridged}, leafCiphertexts, nil
}

// removePathSecrets returns a copy of the FramedContent of commit without any encrypted path secret.
func removePathSecrets(commit *PublicMessage) (*PublicMessage, error) {
	if commit == nil || commit.Commit == nil || commit.Commit.Path == nil {
		return nil, fmt.Errorf("%w: only a PublicMessage with an update path can be abridged", ErrInvalidCommit)
	}
	path := &UpdatePath{Leaf: commit.Commit.Path.Leaf, Nodes: slices.Clone(commit.Commit.Path.Nodes)}
	for index := range path.Nodes {
		path.Nodes[index].EncryptedPathSecrets = nil
	}
	result := &PublicMessage{FramedContent: commit.FramedContent}
	result.Commit = &Commit{commit.Commit.Proposals, path}
	return result, nil
}

func marshalAbridgedTBS(commit *PublicMessage, context *GroupContext, confirmedTranscriptHash []byte) ([]byte, error) {
	stripped, err := removePathSecrets(commit)
	if err != nil {
		return nil, err
	}
	return wire.AppendVector(newAuthenticatedContent(wirePublicMessage, stripped).marshalTBS(context), confirmedTranscriptHash), nil
}

func (a *authenticatedContent) verifyAbridgedSignature(config *Config, context *GroupContext, publicKey []byte) error {
	content, err := marshalAbridgedTBS(a.PublicMessage, context, a.abridgement.ConfirmedTranscriptHash)
	if err != nil {
		return err
	}
	return config.verifySignature(context.Suite, publicKey, abridgedCommitLabel, content, a.Signature)
}

// countCiphertexts returns the number of encrypted path secrets that a commit has for s.
func (s *pathStep) countCiphertexts(isAbridged bool) (count int) {
	for _, recipient := range s.recipients {
		if !isAbridged || recipient.level() > 0 {
			count++
		}
	}
	return count
}

// expandPath returns path, which has passed public validation, with each ciphertext that ownIndex can decrypt at
// its position in the complete commit. The ciphertexts of the other leaves are empty.
func (a *Abridgement) expandPath(path *UpdatePath, outcome *commitOutcome, ownIndex LeafIndex) (_ *UpdatePath, err error) {
	stepIndex := outcome.findCommonStep(ownIndex)
	if stepIndex < 0 {
		return path, nil
	}
	var encoded []byte
	kept := wire.Decoder{Input: path.Nodes[stepIndex].EncryptedPathSecrets}
	for _, recipient := range outcome.path[stepIndex].recipients {
		var ciphertext ciphersuite.HPKECiphertext
		if leaf, isLeaf := recipient.GetLeaf(); !isLeaf {
			ciphertext = readHPKECiphertext(&kept)
		} else if leaf == ownIndex {
			if ciphertext, err = a.findCiphertext(leaf); err != nil {
				return nil, err
			}
		}
		encoded = appendHPKECiphertext(encoded, ciphertext)
	}
	expanded := &UpdatePath{path.Leaf, slices.Clone(path.Nodes)}
	expanded.Nodes[stepIndex].EncryptedPathSecrets = encoded
	return expanded, nil
}

func (a *Abridgement) findCiphertext(leaf LeafIndex) (ciphersuite.HPKECiphertext, error) {
	for _, encoded := range a.LeafCiphertexts {
		if d := (wire.Decoder{Input: encoded}); LeafIndex(d.ReadUint32()) == leaf {
			if ciphertext := readHPKECiphertext(&d); d.Finish("leaf_ciphertext") == nil {
				return ciphertext, nil
			}
		}
	}
	return ciphersuite.HPKECiphertext{}, fmt.Errorf("%w: %w: leaf %d", ErrDecrypt, ErrMissingCiphertext, leaf)
}
