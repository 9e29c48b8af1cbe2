package gateway

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRequestWithDenseListsIsNotForwarded(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		s, elements := connectClient(t, g).openSession("kofi"), slices.Repeat([][]byte{{}}, 100_000)
		request := buildCommit(testGroup, 0)
		request.Body = &korvelv1.Request_DepositEscrow{DepositEscrow: &korvelv1.DepositEscrowRequest{WrappedKeys: elements}}
		s.expectCode(request, korvelv1.Error_TOO_LARGE)
		upload := &korvelv1.UploadKeyPackagesRequest{Replacement: &korvelv1.Replacement{
			Endorsements: slices.Repeat([]*korvelv1.Endorsement{{}}, len(elements)),
		}}
		s.expectCode(&korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: upload}}, korvelv1.Error_TOO_LARGE)
	})
}

func TestChargeOfACommitDependsOnItsResponse(t *testing.T) {
	for response, expectedBytes := range map[*korvelv1.Response]int64{
		servicepb.NewErrorResponse(korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "final")):            1 << 10,
		servicepb.NewErrorResponse(korvelv1.Errorf(korvelv1.Error_OVERLOADED, "retryable")):              0,
		{Body: &korvelv1.Response_Commit{Commit: &korvelv1.CommitResponse{Sequence: 2, IsRejoin: true}}}: 0,
	} {
		runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
			s := connectClient(t, g).openSession("kofi")
			b.interceptReply.Store(new(func(request shard.Request, send func()) {
				if request.Method != servicepb.MethodDeviceRequest {
					send()
					return
				}
				request.Reply(wirefield.EncodeMessage(response), nil)
			}))
			s.expectCode(buildCommit(testGroup, 10), response.GetError().GetCode())
			meter, _ := g.meters.Peek(meterKey{"kofi", string(s.getPublicKey())})
			if charged := meter.unchargedBytes.Load(); charged != expectedBytes {
				t.Errorf("a commit with the response %v counts as %d bytes, expected %d", response, charged, expectedBytes)
			}
		})
	}
}

func (c *testClient) sendFragment(fragment *korvelv1.Fragment) {
	c.input <- wirefield.EncodeMessage(&korvelv1.ClientFrame{Fragment: fragment})
	synctest.Wait()
}

func TestInputBudgetIsTakenFromAnonymousAndStalledUploads(t *testing.T) {
	for name, test := range map[string]struct {
		holder       string
		idleDuration time.Duration
		isEvicted    bool
	}{
		"no account": {unenrolledUser, 0, true},
		"stalled":    {"mallory", 31 * time.Second, true},
		"current":    {"ama", time.Second, false},
	} {
		runWithGateway(t, Limits{MaxInputBytes: 4 * freeInputBytes}, func(t *testing.T, _ *backend, g *Gateway) {
			holder, newcomer := connectClient(t, g), connectClient(t, g)
			holder.openSession(test.holder)
			newcomer.openSession("kofi")
			holder.sendFragment(&korvelv1.Fragment{Data: make([]byte, 6*freeInputBytes)})
			time.Sleep(test.idleDuration)
			newcomer.sendFragment(&korvelv1.Fragment{Data: make([]byte, 2*freeInputBytes)})
			closed, open, expectedBytes := newcomer, holder, int64(5*freeInputBytes)
			if test.isEvicted {
				closed, open, expectedBytes = holder, newcomer, freeInputBytes
			}
			if len(closed.serveError) == 0 || !errors.Is(<-closed.serveError, errInputExhausted) || len(open.serveError) > 0 {
				t.Errorf("%s: the wrong connection was closed", name)
			} else if g.inputBytes.Load() != expectedBytes {
				t.Errorf("%s: %d bytes are charged, expected %d", name, g.inputBytes.Load(), expectedBytes)
			}
		})
	}
}

func TestConnectionEndsAfterItsLastSessionIsClosed(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		client := connectClient(t, g)
		closing := &korvelv1.Request{Body: &korvelv1.Request_CloseSession{CloseSession: &korvelv1.CloseSessionRequest{}}}
		client.openSession(unenrolledUser).expectCode(closing, codeSuccess)
		time.Sleep(authenticationTimeout + time.Second)
		if len(client.serveError) == 0 || !errors.Is(<-client.serveError, errNoSession) {
			t.Error("the connection did not end with errNoSession")
		}
	})
}
