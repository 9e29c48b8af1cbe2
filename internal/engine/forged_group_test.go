package engine_test

import (
	"crypto/ed25519"
	"path/filepath"
	"sync"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func loadServiceKeys() *pki.ServiceKeys {
	return grouptest.Must(pki.LoadServiceKeys(filepath.Join(string(cluster.SecretsDirectory()), pki.ServiceKeysFile)))
}

// forgeLeaf certifies a new key for user with the test cluster's issuer key.
func forgeLeaf(user string) mls.LeafOptions {
	key, issuer := ciphersuite.Default().GenerateSigningKey(), grouptest.Must(credential.NewIssuer(loadServiceKeys().Issuer))
	issued := grouptest.Must(issuer.Issue(credential.Credential{User: user, Epoch: 1, EpochID: key.Public, SigningKey: key.Public}))
	return mls.LeafOptions{Credential: mls.NewBasicCredential(issued.Marshal()), SignatureKey: key}
}

// forgeGroup returns the state of creator in epoch of a group with the given id, whose second leaf is member.
func forgeGroup(id engine.GroupID, epoch uint64, creator, member mls.LeafOptions) *mls.Group {
	suite, senders := ciphersuite.Default(), group.EncodeExternalSenders(loadServiceKeys().Sender.Public().(ed25519.PublicKey))
	state := grouptest.Must(mls.CreateGroup(nil, mls.CreateOptions{
		Suite: suite, GroupID: id[:], Leaf: creator, Extensions: mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: senders}},
	}))
	keyPackage, _, err := mls.NewKeyPackage(suite, mls.KeyPackageOptions{Leaf: member})
	proposals := []*mls.Proposal{mls.NewAddProposal(grouptest.Must(keyPackage, err))}
	for ; state.Epoch() < epoch; proposals = nil {
		state = grouptest.Must(state.Commit(mls.CommitOptions{Proposals: proposals})).Group
	}
	return state
}

func encodePublicState(state *mls.Group) *korvelv1.GetTreeResponse {
	info := grouptest.Must(state.SignGroupInfo(mls.GroupInfoOptions{}))
	return &korvelv1.GetTreeResponse{GroupInfo: info.Marshal(), Tree: grouptest.Must(state.Tree().Marshal())}
}

// forgeEviction returns a valid history in which the service evicts the second leaf of state.
func forgeEviction(state *mls.Group) *korvelv1.GetCommitHistoryResponse {
	proposal := grouptest.Must(mls.NewExternalProposal(
		ciphersuite.Default(), state.Context().GroupID, state.Epoch(), 0, loadServiceKeys().Sender.Seed(), mls.NewRemoveProposal(1)))
	commit := grouptest.Must(state.Commit(mls.CommitOptions{References: []*mls.Message{proposal}}))
	record := &korvelv1.Record{Body: commit.Message.Marshal(), Proposals: [][]byte{proposal.Marshal()}}
	return &korvelv1.GetCommitHistoryResponse{Tree: encodePublicState(state), Commits: []*korvelv1.Record{record}}
}

// falseRecipient is a user whom a proxy lists as evicted, and whose keys that proxy has.
type falseRecipient struct {
	group      engine.GroupID
	user       string
	signingKey mls.KeyPair
	// firstEpoch and attestation answer a GetEvictionsRequest. history, unless nil, replaces the service's.
	firstEpoch  uint64
	attestation []byte
	history     *korvelv1.GetCommitHistoryResponse

	mutex                     sync.Mutex
	depositCount, openedCount int
}

// signAttestation returns a statement by signer that r was evicted in epoch.
func (r *falseRecipient) signAttestation(epoch uint64, signer string, signingSeed []byte) []byte {
	eviction := &escrowpb.Eviction{User: r.user, SigningKey: r.signingKey.Public}
	statement := &escrowpb.Statement{GroupId: r.group[:], Epoch: epoch, Signer: signer, Evictions: []*escrowpb.Eviction{eviction}}
	return grouptest.Must(escrow.SignAttestation(statement, signingSeed))
}

// requestDeposits makes p mark every message, ask for a deposit for r, and try to decrypt it.
func (r *falseRecipient) requestDeposits(p *proxy) {
	publicKey, deviceKey, _ := ed25519.GenerateKey(nil)
	refusal := korvelv1.Errorf(korvelv1.Error_ESCROW_REQUIRED, "injected")
	refusal.EscrowRecipients = &korvelv1.EscrowRecipients{
		Version: 1000, Keys: escrow.ListRecipients(generateSecret(), "", [][]byte{publicKey})[:1],
		Users: []*korvelv1.EvictedUser{{User: r.user, EvictionSequence: 1, KeyCount: 1}},
	}
	p.setRecordEditor(func(record *korvelv1.Record) { record.NeedsDeposit = record.Kind == korvelv1.Record_MESSAGE })
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		switch deposit := request.GetDepositEscrow(); {
		case len(deposit.GetMessageKeys()) > 0:
			r.openDeposit(deviceKey, deposit)
		case deposit != nil && len(deposit.Attestation) == 0:
			response.Body = &korvelv1.Response_Error{Error: refusal}
		case request.GetGetEvictions() != nil:
			evidence := &korvelv1.GetEvictionsResponse{
				FirstEpochs: map[string]uint64{r.user: r.firstEpoch}, Attestation: r.attestation,
			}
			response.Body = &korvelv1.Response_Evictions{Evictions: evidence}
		case request.GetGetCommitHistory() != nil && r.history != nil:
			response.Body = &korvelv1.Response_CommitHistory{CommitHistory: r.history}
		}
	})
}

func (r *falseRecipient) openDeposit(deviceKey ed25519.PrivateKey, deposit *korvelv1.DepositEscrowRequest) {
	part := &korvelv1.GetEscrowResponse{MessageKeys: deposit.MessageKeys, WrappedKey: deposit.WrappedKeys[0]}
	innerLayer := grouptest.Must(escrow.DecryptDeposit(r.group[:], deposit.Epoch, deviceKey, part))
	_, err := escrow.DecryptForUser(r.group[:], deposit.Epoch, []mls.KeyPair{r.signingKey}, deposit.UserKeys[0], innerLayer)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.depositCount++; err == nil {
		r.openedCount++
	}
}

// requireDepositsOpen checks whether r has decrypted the deposits since the previous call.
func (h *harness) requireDepositsOpen(r *falseRecipient, expected bool) {
	h.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.depositCount == 0 || r.openedCount > 0 != expected {
		h.Fatalf("the proxy decrypted %d of %d deposits, expected any: %t", r.openedCount, r.depositCount, expected)
	}
	r.depositCount, r.openedCount = 0, 0
}
