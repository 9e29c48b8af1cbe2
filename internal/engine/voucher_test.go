package engine_test

import (
	"crypto/ed25519"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/credential"
	nodecluster "korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const forgedUser = "forged"

// leakHarness has a cluster of its own, whose first issuer key is distrusted.
type leakHarness struct {
	*harness
	leakedIssuer *credential.Issuer
	senderKey    ed25519.PublicKey
}

func (h *leakHarness) forgeLeaf(user string) mls.LeafOptions {
	key := ciphersuite.Default().GenerateSigningKey()
	issued := grouptest.Must(h.leakedIssuer.Issue(credential.Credential{User: user, Epoch: 1, EpochID: key.Public, SigningKey: key.Public}))
	return mls.LeafOptions{Credential: mls.NewBasicCredential(issued.Marshal()), SignatureKey: key}
}

// requireNoLeaf fails if d has adopted a state with a leaf of user.
func (h *leakHarness) requireNoLeaf(d *fixture.Device, id engine.GroupID, user string) {
	h.Helper()
	if members, _ := d.ListMembers(id); slices.Contains(members, user) {
		h.Fatalf("the members are %q, expected no leaf of %q", members, user)
	}
}

// Each proxy acts as a gateway that has the leaked key.
func TestDeviceRefusesLeavesOfADistrustedKey(t *testing.T) {
	h := &leakHarness{harness: newHarness(t)}
	h.Cluster = grouptest.Must(localcluster.Start(h.ctx, localcluster.Options{NodeCount: 1}))
	t.Cleanup(func() { h.CloseClients(); h.requireNoError(h.Cluster.Close()) })
	directory := h.Cluster.SecretsDirectory()
	keys := grouptest.Must(directory.LoadServiceKeys())
	h.leakedIssuer, h.senderKey = grouptest.Must(credential.NewIssuer(keys.Issuer)), keys.List.SenderKey
	colleague := h.enrolUser() // Its credential is genuine, and has the distrusted key.
	h.requireNoError(directory.DistrustIssuers())
	h.requireNoError(h.Cluster.RunAsOperator(h.ctx, func(client *nodecluster.Node) error {
		return node.DeliverIssuerKeys(h.ctx, client, grouptest.Must(directory.LoadServiceKeys()), io.Discard)
	}))
	for name, attack := range map[string]func(*leakHarness, *proxy, *fixture.Device, *fixture.Device){
		"external commit": injectExternalCommit, "KeyPackage": injectKeyPackage, "Welcome": injectWelcome,
	} {
		t.Run(name, func(t *testing.T) {
			child := &leakHarness{&harness{t, h.Fixture, h.ctx}, h.leakedIssuer, h.senderKey}
			p := child.startProxy()
			victim := child.enrolUser(p.configureDevice)
			defer victim.Close()
			attack(child, p, victim, colleague)
		})
	}
}

func injectExternalCommit(h *leakHarness, p *proxy, victim, colleague *fixture.Device) {
	id := h.createGroup(victim, colleague)
	h.requireDelivery(id, colleague, victim)
	request := &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_GetGroupInfo{GetGroupInfo: &korvelv1.GetGroupInfoRequest{}}}
	state := grouptest.Must(h.OpenSession(colleague.User(), colleague.PrivateKey()).Call(h.ctx, request)).GetGroupInfo()
	forger := grouptest.NewAuthority().NewMember(forgedUser)
	forger.Leaf = h.forgeLeaf(forgedUser)
	commit := forger.BuildExternalCommit(state).Commit
	p.setRecordEditor(func(record *korvelv1.Record) {
		if record.Sequence == state.HeadSequence+1 {
			record.Body, record.User, record.Abridgement, record.ExternalPub = commit, forgedUser, nil, nil
		}
	})
	h.requireSuccess(colleague.UpdateLeaf(h.ctx, id))
	h.requireNoError(victim.SyncGroup(h.ctx, id))
	h.requireNoLeaf(victim, id, forgedUser)
	h.requireDelivery(id, victim, colleague)
}

// injectKeyPackage also fakes the acceptance of the commit.
func injectKeyPackage(h *leakHarness, p *proxy, victim, colleague *fixture.Device) {
	id := grouptest.Must(victim.CreateGroup(h.ctx))
	keyPackage, _, err := mls.NewKeyPackage(ciphersuite.Default(), mls.KeyPackageOptions{Leaf: h.forgeLeaf(colleague.User())})
	h.requireNoError(err)
	var isFaked atomic.Bool
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if claimed := response.GetKeyPackage(); claimed != nil {
			claimed.KeyPackage = keyPackage.Marshal()
		} else if commit := request.GetCommit(); len(commit.GetWelcome()) > 0 && response.GetError() != nil {
			isFaked.Store(true)
			response.Body = &korvelv1.Response_Commit{Commit: &korvelv1.CommitResponse{Sequence: commit.AfterSequence + 1}}
		}
	})
	_, err = victim.AddMembers(h.ctx, id, colleague.User())
	if !isFaked.Load() {
		h.Fatalf("AddMembers returned %v, and the service has refused no commit", err)
	}
	h.requireNoLeaf(victim, id, colleague.User())
}

func injectWelcome(h *leakHarness, p *proxy, victim, colleague *fixture.Device) {
	id, senders := grouptest.Must(colleague.CreateGroup(h.ctx)), group.EncodeExternalSenders(h.senderKey)
	forged := grouptest.Must(mls.CreateGroup(nil, mls.CreateOptions{
		Suite: ciphersuite.Default(), GroupID: id[:], Leaf: h.forgeLeaf(forgedUser),
		Extensions: mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: senders}},
	}))
	keyPackage := grouptest.Must(mls.ParseKeyPackage(grouptest.Must(colleague.ClaimKeyPackage(h.ctx, victim.User())).Data))
	added := grouptest.Must(forged.Commit(mls.CommitOptions{Proposals: []*mls.Proposal{mls.NewAddProposal(keyPackage)}}))
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if join := response.GetJoin(); join.GetKind() == korvelv1.GetJoinResponse_WELCOME {
			join.Message, join.Tree = (&mls.Message{Welcome: added.Welcome}).Marshal(), grouptest.Must(added.Group.Tree().Marshal())
			join.ConfirmationTag, join.ExternalPub = nil, nil
		}
	})
	h.requireSuccess(colleague.AddMembers(h.ctx, id, victim.User()))
	h.requireNoError(victim.SyncGroup(h.ctx, id))
	h.requireNoLeaf(victim, id, forgedUser)
	h.requireDelivery(id, victim, colleague)
}
