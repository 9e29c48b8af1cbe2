package accountservice

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Nodes whose clocks are wrong see a fresh token as an old one, which must not block the report of a theft. A token whose
// nonce covers a challenge is younger than that challenge, by any clock. See journal/bugs/wrong-node-clock-refused-sign-ins.md.

const challengeBytes = 8 + sha256.Size

// maxChallengeLead is how far the clock of the leader that made a challenge may be ahead of this one's.
const maxChallengeLead = time.Minute

// buildChallenge returns unixMs and a MAC, so that nobody can obtain a token for a later time.
func (c deviceCall) buildChallenge(unixMs int64) []byte {
	challenge, mac := binary.BigEndian.AppendUint64(nil, uint64(unixMs)), hmac.New(sha256.New, c.config.ChallengeKey)
	mac.Write(challenge)
	mac.Write([]byte(c.caller.User))
	return mac.Sum(challenge)
}

func (c deviceCall) readChallengeAge(salt []byte) (age time.Duration, isChallenge bool) {
	var unixMs int64
	if _, err := binary.Decode(salt, binary.BigEndian, &unixMs); err != nil || !hmac.Equal(salt[:min(len(salt), challengeBytes)], c.buildChallenge(unixMs)) {
		return 0, false
	}
	age = time.Duration(c.readUnixMs()-unixMs) * time.Millisecond
	return max(age, 0), age >= -maxChallengeLead
}

// verifyDespiteClock follows cause, the token's refusal. With an error, it returns a challenge if the token was valid
// when it was issued. The caller checks the nonce, which covers the salt.
func (c deviceCall) verifyDespiteClock(signIn *korvelv1.SignIn, cause error) (_ *signin.Identity, challenge []byte, _ error) {
	if len(c.config.ChallengeKey) == 0 {
		return nil, nil, cause
	}
	age, isChallenge := c.readChallengeAge(signIn.GetSalt())
	identity, err := c.config.SignIn.VerifyTokenOfAge(c.ctx, signIn.GetIdToken(), age)
	if err != nil {
		return nil, nil, cause
	} else if !isChallenge {
		return nil, c.buildChallenge(c.readUnixMs()), cause
	}
	return identity, nil, nil
}
