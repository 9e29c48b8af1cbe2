package virtualclient

import (
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
)

// startCertifiedEpoch makes an inner commit, and gives its epoch a credential with revocationCount on both devices.
func startCertifiedEpoch(t *testing.T, committer, follower *testDevice, revocationCount uint64) {
	epoch := committer.commitInner(t, InnerChange{}, follower).Epoch
	issued := credential.Credential{
		User: "kofi", Epoch: epoch.Number(), RevocationCount: revocationCount, EpochID: epoch.ID(),
		SigningKey: epoch.SigningPublicKey(), Signature: make([]byte, 64),
	}
	for _, d := range []*testDevice{committer, follower} {
		requireError(t, d.keyring.SetCredential(epoch.ID(), issued.Marshal()), nil)
	}
}

func TestSiblingJoinsAtARefreshWithNoSecretOfTheGroup(t *testing.T) {
	for name, makeCommit := range map[string]func(d *testDevice, peer, shared *mls.Group) (*mls.CommitResult, []*mls.Message){
		"commit": func(d *testDevice, _, shared *mls.Group) (*mls.CommitResult, []*mls.Message) {
			return d.commitOuter(shared).CommitResult, nil
		},
		"Update": func(d *testDevice, peer, shared *mls.Group) (*mls.CommitResult, []*mls.Message) {
			proposals := []*mls.Message{mustSucceed(d.keyring.ProposeUpdate(d.reserveGeneration(), shared)).Message}
			return mustSucceed(peer.Commit(mls.CommitOptions{References: proposals})), proposals
		},
	} {
		t.Run(name, func(t *testing.T) {
			laptop, phone, _ := createSiblings(t)
			startCertifiedEpoch(t, laptop, phone, 0)
			peer, shared := laptop.joinPeerGroup()
			join := func() (Processed, *mls.CommitResult, error) {
				committed, proposals := makeCommit(laptop, peer, shared)
				joined, err := phone.keyring.JoinFromRefresh(peer.Public(), shared.OwnIndex(), committed.Message, proposals)
				return joined, committed, err
			}
			_, _, err := join()
			requireError(t, err, ErrForeignLeaf) // An update that is no refresh has no init secret.

			startCertifiedEpoch(t, laptop, phone, 1)
			joined, committed, err := join()
			requireError(t, err, nil)
			requireSameEpoch(t, committed.Group, joined.Group)
			phone.keyring.Consume(joined.Operation)
			next := phone.commitOuter(joined.Group)
			processed := mustSucceed(laptop.keyring.ProcessCommit(committed.Group, next.Message, nil))
			requireSameEpoch(t, next.Group, processed.Group)
		})
	}
}
