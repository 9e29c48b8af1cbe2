package pendingchange_test

import (
	"errors"
	"testing"

	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A service could otherwise return an updated leaf to the key that all groups have shared, with a valid endorsement.
func TestMembersTakeOnlyAReplacementThatRaisesTheRevocationCount(t *testing.T) {
	for count, expected := range []error{pendingchange.ErrInvalid, pendingchange.ErrInvalid, nil} {
		authority := grouptest.NewAuthority()
		f, committer, owner := newFixture(), authority.NewMember("committer"), authority.NewMember("owner")
		options := mls.CreateOptions{Suite: ciphersuite.Default(), GroupID: []byte{1}, Leaf: committer.Leaf}
		owner.IssueCredential(1)
		signingKey, add := owner.Leaf.SignatureKey, mls.CommitOptions{Proposals: []*mls.Proposal{owner.BuildAdd()}}
		f.state = grouptest.Must(grouptest.Must(mls.CreateGroup(newConfig(), options)).Commit(add)).Group

		owner.IssueCredential(uint64(count))
		keyPackage := grouptest.Must(mls.ParseKeyPackage(owner.BuildReplacement().KeyPackage))
		endorsed := grouptest.Must(pendingchange.EndorseReplacement(keyPackage, []mls.KeyPair{signingKey}))
		if _, err := pendingchange.ResolveReplacement(f.state.Public(), endorsed); !errors.Is(err, expected) {
			t.Errorf("revocation count %d: the committer has error %v, expected %v", count, err, expected)
		}
		content := &korvelv1.ChangeContent{
			Author: "owner", Kind: &korvelv1.ChangeContent_Replacement{Replacement: &korvelv1.LeafReplacement{KeyPackageRef: keyPackage.Ref()}},
		}
		change := &korvelv1.PendingChange{
			Content: grouptest.Must(content.MarshalVT()), Signature: endorsed.Endorsements[0].Signature,
		}
		carried := f.verifyCommit([]*mls.Proposal{f.remove, mls.NewAddProposal(keyPackage)}, change)[0]
		if !errors.Is(carried.Err, expected) || carried.IsUnendorsed {
			t.Errorf("revocation count %d: a receiver has %+v, expected error %v and an endorsement", count, carried, expected)
		}
	}
}
