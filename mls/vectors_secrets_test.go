package mls

import (
	"math/bits"
	"testing"

	"korvel.example/korvel/mls/wire"
)

func TestVectorsSecretTree(t *testing.T) {
	runVectors(t, "secret-tree.json", func(t *testing.T, v vectorCase) {
		suite, senderData := v.getSuite(), decodeField[vectorCase](v, "sender_data")
		key, nonce := deriveSenderDataKey(suite, senderData.getBytes("sender_data_secret"), senderData.getBytes("ciphertext"))
		senderData.requireField(t, "key", key)
		senderData.requireField(t, "nonce", nonce)
		leaves := decodeField[[][]vectorCase](v, "leaves")
		tree, depth := newSecretTree(v.getBytes("encryption_secret")), bits.Len(uint(len(leaves)-1))
		for leaf, generations := range leaves {
			for _, expected := range generations {
				for name, contentType := range map[string]ContentType{"handshake": ContentCommit, "application": ContentApplication} {
					tree = requireValue(tree.updateRatchet(suite, depth, LeafIndex(leaf), contentType, func(r *ratchet) error {
						key, err := r.takeKey(suite, expected.getUint32("generation"))
						expected.requireField(t, name+"_key", key.Key)
						expected.requireField(t, name+"_nonce", key.Nonce)
						return err
					}))
				}
			}
		}
	})
}

func TestVectorsKeySchedule(t *testing.T) {
	runVectors(t, "key-schedule.json", func(t *testing.T, v vectorCase) {
		suite, initSecret := v.getSuite(), v.getBytes("initial_init_secret")
		for number, epoch := range v.getList("epochs") {
			context := GroupContext{
				suite, v.getBytes("group_id"), uint64(number), epoch.getBytes("tree_hash"),
				epoch.getBytes("confirmed_transcript_hash"), nil,
			}
			joinerSecret := deriveJoinerSecret(&context, initSecret, epoch.getBytes("commit_secret"))
			memberSecret := suite.Extract(joinerSecret, epoch.getBytes("psk_secret"))
			group := &Group{public: &PublicGroup{context: &context}, schedule: deriveKeySchedule(&context, memberSecret)}
			initSecret = group.getSecret(secretInit)
			for name, actual := range map[string][]byte{
				"group_context":       context.Marshal(),
				"joiner_secret":       joinerSecret,
				"welcome_secret":      suite.DeriveSecret(memberSecret, "welcome"),
				"init_secret":         initSecret,
				"sender_data_secret":  group.getSecret(secretSenderData),
				"encryption_secret":   group.schedule.getSecretTree(suite).exportState(suite, 0).Nodes[0].Secret,
				"exporter_secret":     group.getSecret(secretExporter),
				"epoch_authenticator": group.EpochAuthenticator(),
				"external_secret":     group.getSecret(secretExternal),
				"confirmation_key":    group.getSecret(secretConfirmation),
				"membership_key":      group.getSecret(secretMembership),
				"resumption_psk":      group.ResumptionPSK(),
				"external_pub":        group.deriveExternalKey().Public,
			} {
				epoch.requireField(t, name, actual)
			}
			exporter := decodeField[vectorCase](epoch, "exporter")
			exporter.requireField(t, "secret", requireValue(
				group.ExportSecret(decodeField[string](exporter, "label"), exporter.getBytes("context"),
					int(exporter.getUint32("length")))))
		}
	})
}

func TestVectorsPSKSecret(t *testing.T) {
	runVectors(t, "psk_secret.json", func(t *testing.T, v vectorCase) {
		var ids []*PreSharedKeyID
		keys := map[*PreSharedKeyID][]byte{}
		for _, psk := range v.getList("psks") {
			id := &PreSharedKeyID{Type: PSKExternal, ID: psk.getBytes("psk_id"), Nonce: psk.getBytes("psk_nonce")}
			ids, keys[id] = append(ids, id), psk.getBytes("psk")
		}
		v.requireField(t, "psk_secret",
			requireValue(derivePSKSecret(v.getSuite(), ids, func(id *PreSharedKeyID) []byte { return keys[id] })))
	})
}

func TestVectorsTranscriptHashes(t *testing.T) {
	runVectors(t, "transcript-hashes.json", func(t *testing.T, v vectorCase) {
		content := requireValue(wire.Parse("AuthenticatedContent", v.getBytes("authenticated_content"), func(d *wire.Decoder) *authenticatedContent {
			format, message := wireFormat(d.ReadUint16()), &PublicMessage{FramedContent: readFramedContent(d)}
			message.readAuthData(d)
			return newAuthenticatedContent(format, message)
		}))
		suite := v.getSuite()
		confirmed := content.computeConfirmedTranscriptHash(suite, v.getBytes("interim_transcript_hash_before"))
		v.requireField(t, "confirmed_transcript_hash_after", confirmed)
		requireEqualBytes(t, "confirmation_tag", suite.MAC(v.getBytes("confirmation_key"), confirmed), content.ConfirmationTag)
		context := &GroupContext{Suite: suite, ConfirmedTranscriptHash: confirmed}
		v.requireField(t, "interim_transcript_hash_after", computeInterimTranscriptHash(context, content.ConfirmationTag))
	})
}

// newProtectionGroup returns leaf 1 of a two-member group with the vector's secrets.
func newProtectionGroup(v vectorCase) *Group {
	suite := v.getSuite()
	context := GroupContext{
		suite, v.getBytes("group_id"), decodeField[uint64](v, "epoch"), v.getBytes("tree_hash"),
		v.getBytes("confirmed_transcript_hash"), nil,
	}
	group := &Group{
		config: &defaultConfig, public: &PublicGroup{context: &context, tree: &Tree{depth: 1}}, ownIndex: 1,
		signatureKey: KeyPair{Private: v.getBytes("signature_priv")}, schedule: (&keySchedule{secrets: suite.RandomSecret()}).expand(suite),
	}
	copy(group.getSecret(secretSenderData), v.getBytes("sender_data_secret"))
	copy(group.getSecret(secretMembership), v.getBytes("membership_key"))
	group.schedule.secretTree = newSecretTree(v.getBytes("encryption_secret"))
	return group
}

func TestVectorsMessageProtection(t *testing.T) {
	runVectors(t, "message-protection.json", func(t *testing.T, v vectorCase) {
		group := newProtectionGroup(v)
		for name, content := range map[string]FramedContent{
			"proposal":    {ContentType: ContentProposal, Proposal: requireValue(ParseProposal(v.getBytes("proposal")))},
			"commit":      {ContentType: ContentCommit, Commit: requireValue(ParseCommit(v.getBytes("commit")))},
			"application": {ContentType: ContentApplication, Application: v.getBytes("application")},
		} {
			for suffix, encrypt := range map[string]*EncryptOptions{"_pub": nil, "_priv": {}} {
				_, protected, err := group.wrapHandshake(requireValue(group.signContent(content, encrypt)), encrypt)
				requireNoError(t, err)
				if name+suffix == "application_pub" {
					// No exported function creates such a message, and none accepts it.
					_, _, err := group.Decrypt(protected)
					requireError(t, err, ErrMalformed)
					continue
				}
				for _, message := range []*Message{v.getMessage(name + suffix), requireValue(ParseMessage(protected.Marshal()))} {
					received := requireValue(group.unwrapHandshake(message, content.ContentType))
					requireNoError(t, received.verifySignature(group.config, group.Context(), v.getBytes("signature_pub")))
					requireEqualBytes(t, name+suffix, received.appendBody(nil), content.appendBody(nil))
				}
			}
		}
	})
}
