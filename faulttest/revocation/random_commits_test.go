//go:build faulttest

package revocation

import (
	"errors"
	"slices"
	"strings"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// commitDefects omits a wrong confirmation tag with an intact Welcome: see TestFaultForkedWelcomeBlocksEviction.
var commitDefects = []string{
	"underivable leaf", "external_pub", "Welcome", "confirmation tag and Welcome", "confirmation tag, external_pub and Welcome",
}

// sendMalformedCommits makes the commits that docs/security.md allows a stolen device before the report.
func (h *history) sendMalformedCommits(target *application) {
	secrets, err := engine.ReadSecrets(target.memoryStore)
	if err != nil {
		return
	}
	client := transport.Dial(target.transport)
	defer client.Close()
	s := &stolenDevice{Secrets: secrets, t: h.t, session: client.OpenSession(secrets.User, secrets.DeviceKey, transport.Handler{})}
	for index, group := range h.groups {
		defect, removed, added := pickElement(h, commitDefects), pickElement(h, h.users), pickElement(h, h.users)
		if h.random.IntN(3) > 0 {
			removed = ""
		}
		if h.random.IntN(2) == 0 {
			err := s.commitWithDefect(group, defect, []string{removed}, []string{added})
			if err == nil {
				h.counters.malformedCommits.Add(1)
			}
			h.logStep("%s commits in g%d with defect %q, Remove %q, Add %q: %v", target, index, defect, removed, added, err)
		}
	}
	if defect := pickElement(h, commitDefects); h.random.IntN(3) == 0 {
		h.logStep("%s commits in the inner group with defect %q: %v", target, defect, s.commitInnerWithDefect(defect))
	}
}

func applyDefect(defect string, commit *mls.Message, info *mls.GroupInfo, signingSeed []byte) (err error) {
	suite := ciphersuite.Default()
	if strings.Contains(defect, "confirmation tag") {
		info.ConfirmationTag = generateBytes(32)
		commit.Public.ConfirmationTag = info.ConfirmationTag
	}
	if strings.Contains(defect, "external_pub") {
		info.Extensions = info.Extensions.With(mls.Extension{Type: mls.ExtensionExternalPub, Data: wire.AppendVector(nil, suite.GenerateKeyPair().Public)})
	}
	info.Signature = nil
	encoded := info.Marshal()
	info.Signature, err = suite.SignWithLabel(suite.DeriveSigningKey(signingSeed), "GroupInfoTBS", encoded[:len(encoded)-1])
	return err
}

func (s *stolenDevice) commitWithDefect(id device.GroupID, defect string, removedUsers, addedUsers []string) error {
	state := s.Groups[id].Group
	if state == nil {
		return errors.New("the store has no state of the group")
	}
	var options mls.CommitOptions
	for _, user := range removedUsers {
		if index, _, _ := state.Tree().FindLeaf([]byte(user)); index != mls.NoLeaf && user != s.User {
			options.Proposals = append(options.Proposals, mls.NewRemoveProposal(index))
		}
	}
	for _, user := range addedUsers {
		if index, _, _ := state.Tree().FindLeaf([]byte(user)); user == s.User || index != mls.NoLeaf && !slices.Contains(removedUsers, user) {
			continue
		}
		claim := &korvelv1.ClaimKeyPackageRequest{User: user, ClaimId: generateBytes(16)}
		response, _ := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: claim}})
		if keyPackage, err := mls.ParseKeyPackage(response.GetKeyPackage().GetKeyPackage()); err == nil {
			options.Proposals = append(options.Proposals, mls.NewAddProposal(keyPackage))
		}
	}
	result, err := state.Commit(options)
	if err == nil {
		err = applyDefect(defect, result.Message, result.GroupInfo, state.ExportSecrets().SignatureKey)
	}
	if err != nil {
		return err
	}
	request := &korvelv1.CommitRequest{Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), AfterSequence: s.Groups[id].Sequence}
	if result.Welcome != nil {
		if request.Welcome = (&mls.Message{Welcome: result.Welcome}).Marshal(); strings.Contains(defect, "Welcome") {
			request.Welcome[len(request.Welcome)-1] ^= 1
		}
	}
	response, err := s.sendRequest(&korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_Commit{Commit: request}})
	if err == nil && response.GetCommit().GetSequence() == 0 {
		return errors.New("the commit got a conflict")
	}
	return err
}

func (s *stolenDevice) commitInnerWithDefect(defect string) error {
	transition, err := s.Inner.Commit(virtualclient.InnerChange{})
	if err == nil {
		err = applyDefect(defect, transition.Commit, transition.GroupInfo, s.DeviceKey.Seed())
	}
	if err != nil {
		return err
	}
	return s.submitInnerCommit(transition)
}
