package account

import (
	"bytes"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func encodeCredential(user string, epoch uint64, epochID, signingKey string) []byte {
	claims := credential.Credential{User: user, Epoch: epoch, EpochID: []byte(epochID), SigningKey: []byte(signingKey)}
	claims.Signature = bytes.Repeat([]byte{1}, 64)
	return claims.Marshal()
}

func TestCredentialVerdicts(t *testing.T) {
	const issued, forged = servicepb.CredentialVerdicts_ISSUED, servicepb.CredentialVerdicts_FORGED
	f := newFixture(t)
	issueCredential := func(signingKey string) (encoded []byte, transition *accountpb.InnerTransition) {
		transition = f.buildTransition(0, "phone", "laptop", "tablet")
		transition.Credential = encodeCredential(testUser, transition.CredentialEpoch, string(transition.EpochId), signingKey)
		f.requireSuccess(f.applyCommand("phone", &accountpb.Command{Body: &accountpb.Command_InnerCommit{InnerCommit: transition}}))
		return transition.Credential, transition
	}
	genuine, transition := issueCredential("key")
	issueCredential("key") // A thief can request a credential for any public key.
	unknown := encodeCredential(testUser, 99, "unknown", "key")
	requireEqual(t, "a genuine credential", JudgeCredential(f.store, genuine), issued)
	requireEqual(t, "an unknown epoch ID", JudgeCredential(f.store, unknown), forged)
	requireEqual(t, "an invented user", JudgeCredential(f.store, encodeCredential("invented", 1, "id", "key")), forged)

	restore := &servicepb.RestoreStep{Kind: servicepb.RestoreStep_BEGIN, Incarnation: 5, IsRolledBack: true}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_Restore{Restore: restore}}))
	for name, test := range map[string]struct {
		encoded  []byte
		expected servicepb.CredentialVerdicts_Verdict
	}{
		"a genuine credential":        {genuine, issued},
		"another key for an epoch ID": {encodeCredential(testUser, transition.CredentialEpoch, string(transition.EpochId), "other"), forged},
		"a possibly lost credential":  {unknown, servicepb.CredentialVerdicts_UNVERIFIABLE},
		"a possibly lost account":     {encodeCredential("lost", 1, "id", "key"), servicepb.CredentialVerdicts_UNVERIFIABLE},
		"one from after the restore":  {encodeCredential(testUser, korvelv1.ComputeIncarnationStart(5)+1, "unknown", "key"), forged},
	} {
		requireEqual(t, name, JudgeCredential(f.store, test.encoded), test.expected)
	}
}
