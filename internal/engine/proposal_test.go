package engine_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The proxy turns one message into a proposal that no member may commit.
func TestInvalidProposalIsIgnored(t *testing.T) {
	type signFunc = func(*mls.Proposal) []byte
	for name, buildBody := range map[string]func(*harness, signFunc) []byte{
		"malformed": func(*harness, signFunc) []byte { return []byte("no MLSMessage") },
		"wrong signature": func(_ *harness, sign signFunc) []byte {
			body := bytes.Clone(sign(mls.NewRemoveProposal(0)))
			body[len(body)-10] ^= 1
			return body
		},
		"Remove of a blank leaf": func(_ *harness, sign signFunc) []byte { return sign(mls.NewRemoveProposal(7)) },
		"unknown PSK": func(_ *harness, sign signFunc) []byte {
			id := &mls.PreSharedKeyID{Type: mls.PSKExternal, ID: []byte("unknown"), Nonce: generateSecret()}
			return sign(&mls.Proposal{Type: mls.ProposalPreSharedKey, PSK: id})
		},
		"Add by the service": func(h *harness, sign signFunc) []byte {
			stranger := h.enrolUser()
			claimed, err := stranger.ClaimKeyPackage(h.ctx, stranger.User())
			h.requireNoError(err)
			keyPackage, err := mls.ParseKeyPackage(claimed.Data)
			h.requireNoError(err)
			return sign(mls.NewAddProposal(keyPackage))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p := h.startProxy()
			colleague, phone := h.enrolUser(), h.enrolUser(p.configureDevice)
			group := h.createGroup(colleague, phone)
			state, err := phone.GetGroup(group)
			h.requireNoError(err)
			senderKey := h.loadServiceKeys().Sender.Seed()
			body := buildBody(h, func(proposal *mls.Proposal) []byte {
				message, err := mls.NewExternalProposal(ciphersuite.Default(), group[:], state.Epoch, 0, senderKey, proposal)
				h.requireNoError(err)
				return message.Marshal()
			})
			p.setRecordEditor(func(record *korvelv1.Record) {
				if record.Sequence == state.Sequence+1 {
					record.Kind, record.User, record.Body = korvelv1.Record_PROPOSAL, "", body
				}
			})
			h.requireSuccess(colleague.Send(h.ctx, group, nil))

			h.requireDelivery(group, phone, colleague)
			h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
			h.requireDelivery(group, colleague, phone)
			members, err := phone.ListMembers(group)
			if expected := []string{colleague.User(), phone.User()}; err != nil || !slices.Equal(members, expected) {
				t.Errorf("members are %q with error %v, expected %q", members, err, expected)
			}
		})
	}
}

func (h *harness) loadServiceKeys() *pki.ServiceKeys {
	keys, err := pki.LoadServiceKeys(filepath.Join(string(cluster.SecretsDirectory()), pki.ServiceKeysFile))
	h.requireNoError(err)
	return keys
}

// Format version 1 stored proposals without verifying them.
func TestStoredInvalidProposalIsIgnored(t *testing.T) {
	h := newHarness(t)
	colleague, phone := h.enrolUser(), h.enrolUser()
	group, disk := h.createGroup(colleague, phone), phone.Config.Store
	h.requireNoError(phone.Close())
	unsigned, err := mls.NewExternalProposal(ciphersuite.Default(), group[:], 1, 0, generateSecret(), mls.NewRemoveProposal(0))
	h.requireNoError(err)
	key, state := "state/"+group.String(), &storepb.GroupState{Proposals: [][]byte{unsigned.Marshal(), []byte("no MLSMessage")}}
	encoded, err := disk.Get(key)
	h.requireNoError(errors.Join(err, state.UnmarshalVT(encoded)))
	encoded, err = state.MarshalVT()
	h.requireNoError(errors.Join(err, disk.Write([]store.Change{{Key: key, Value: encoded}})))

	phone = h.reopenDevice(phone, disk)
	h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
	h.requireDelivery(group, phone, colleague)
}
