package gateway

import (
	"slices"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestOnlyAPendingRevocationExemptsFromTheByteQuotaAndNotWithoutBound(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		s := connectClient(t, g).openSession("kofi")
		s.expectCode(buildCommit(testGroup, 100), codeSuccess)
		meter, _ := g.meters.Peek(meterKey{"kofi", string(s.getPublicKey())})
		meter.isCharging.Store(true)
		meter.isExhausted.Store(true)
		meter.unchargedBytes.Store(2 * maxUnchargedBytes)
		invited := buildCommit(testGroup, 100)
		invited.GetCommit().Invited = true
		s.expectCode(invited, korvelv1.Error_OVERLOADED)
		inner := &korvelv1.Request_InnerCommit{InnerCommit: &korvelv1.InnerCommitRequest{}}
		s.expectCode(&korvelv1.Request{Body: inner}, korvelv1.Error_OVERLOADED)

		b.revokeDevice("kofi", make([]byte, 32))
		time.Sleep(3 * time.Second)
		s.expectCode(buildCommit(testGroup, 10_000), codeSuccess)
		meter.takeFreeBytes(int(meter.freeBytes.Tokens()))
		s.expectCode(buildCommit(testGroup, 10_000), korvelv1.Error_OVERLOADED)
	})
}

func TestDepositForManyEvictedUsersIsChargedMostlyForItsMessageKeys(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		const keyBytes, maxRecipientCharge = 50_000, 20_000
		s := connectClient(t, g).openSession("kofi")
		deposit := &korvelv1.DepositEscrowRequest{
			MessageKeys: make([]byte, keyBytes), WrappedKeys: slices.Repeat([][]byte{make([]byte, 64)}, 8*1000),
		}
		request := buildCommit(testGroup, 0)
		request.Body = &korvelv1.Request_DepositEscrow{DepositEscrow: deposit}
		s.expectCode(request, codeSuccess)
		meter, _ := g.meters.Peek(meterKey{"kofi", string(s.getPublicKey())})
		if charged := meter.unchargedBytes.Load(); charged <= keyBytes || charged > keyBytes+maxRecipientCharge {
			t.Errorf("the deposit counts as %d bytes, expected %d to %d", charged, keyBytes+1, keyBytes+maxRecipientCharge)
		}
	})
}
