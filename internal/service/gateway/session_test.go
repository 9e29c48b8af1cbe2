package gateway

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var testGroup = buildGroupID(1)

// runWithGateway runs test under synctest, where time advances only while every goroutine is blocked.
func runWithGateway(t *testing.T, limits Limits, test func(t *testing.T, b *backend, g *Gateway)) {
	bubble.RunTest(t, func(t *testing.T) {
		b := newBackend(t)
		b.leaseTerm = 2 * time.Second
		test(t, b, b.startGateway(t, Config{Limits: limits, MaxPushDelay: 5 * time.Millisecond}))
	})
}

func TestEveryRequestBodyHasAKind(t *testing.T) {
	fields := (&korvelv1.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); findRequestKind(field.Number()) == nil {
			t.Errorf("requestKinds has no entry for %s", field.Name())
		}
	}
}

func TestPipelinedRequestCarriesAuthenticatedCaller(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		s := connectClient(t, g).newSession("kofi")
		held := b.holdReplies(servicepb.MethodGetDeviceState)
		s.sendRequest(s.buildAuthentication())
		id := s.sendRequest(buildSend(testGroup, 10))
		synctest.Wait()
		if len(b.listServed()) != 0 {
			t.Fatal("a request was forwarded before the authentication finished")
		}
		(<-held)()
		s.expectResponseCode(id, codeSuccess)
		served := b.listServed()[0]
		if served.Caller.User != "kofi" || !bytes.Equal(served.Caller.DeviceKey, s.getPublicKey()) || len(served.Request.GetSend().Message) != 10 {
			t.Fatalf("the shard received %v", served)
		}
	})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		client := connectClient(t, g)
		active := client.openSession("kofi")
		active.expectCode(&korvelv1.Request{}, korvelv1.Error_INVALID_ARGUMENT)
		active.expectCode(buildSend(testGroup, messageRequestBytes), korvelv1.Error_TOO_LARGE)
		active.expectCode(&korvelv1.Request{GroupId: []byte("short"), Body: buildFetch(testGroup).Body}, korvelv1.Error_INVALID_ARGUMENT)

		replay := connectClient(t, g).newSession("kofi")
		replay.expectCode(active.buildAuthentication(), korvelv1.Error_UNAUTHENTICATED)
		replay.expectCode(buildFetch(testGroup), korvelv1.Error_UNAVAILABLE)
		replay.expectCode(buildPing(), codeSuccess)
		replay.expectCode(client.newSession("").buildAuthentication(), korvelv1.Error_INVALID_ARGUMENT)

		inactive := client.openSession(unenrolledUser)
		inactive.expectCode(buildFetch(testGroup), korvelv1.Error_PERMISSION_DENIED)
		inactive.expectCode(buildSubscribe(testGroup), korvelv1.Error_PERMISSION_DENIED)
		b.publisher.PublishAccountUpdate(servicepb.LocateAccount(testLayout, unenrolledUser), unenrolledUser, &korvelv1.AccountUpdate{HeadSequence: 1})
		synctest.Wait()
		if len(b.listServed()) != 0 || inactive.getPushes().accountUpdateCount != 0 {
			t.Fatalf("forwarded %v and pushed %v, expected nothing", b.listServed(), inactive.getPushes())
		}
		inactive.expectCode(&korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: &korvelv1.EnrolRequest{}}}, codeSuccess)
	})
}

// A shard would decode the last body, so the policy of another one must never admit the request.
func TestRequestWithTwoBodiesEndsConnection(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		client := connectClient(t, g)
		client.input <- wirefield.AppendMessage(nil, fieldRequests, wirefield.EncodeMessage(buildPing()), wirefield.EncodeMessage(buildFetch(testGroup)))
		if err := <-client.serveError; !errors.Is(err, errMalformedFrame) {
			t.Fatalf("the stream ended with %v, expected errMalformedFrame", err)
		}
	})
}

func FuzzParseRequestAgreesWithDecoder(f *testing.F) {
	f.Add(wirefield.EncodeMessage(buildSend(testGroup, 3)))
	f.Add(slices.Concat(wirefield.EncodeMessage(buildFetch(testGroup)), wirefield.EncodeMessage(&korvelv1.Request{Id: 7, GroupId: []byte("other")})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := parseRequest(encoded)
		var decoded korvelv1.Request
		if err != nil || parsed.kind == nil || decoded.UnmarshalVT(encoded) != nil {
			return
		}
		body := decoded.ProtoReflect().WhichOneof(decoded.ProtoReflect().Descriptor().Oneofs().ByName("body"))
		if body.Name() != parsed.kind.name || !bytes.Equal(parsed.groupID, decoded.GroupId) {
			t.Fatalf("parsed %s for group %x, decoded %v", parsed.kind.name, parsed.groupID, &decoded)
		}
	})
}

func TestRevokedDeviceIsLockedOutBeforeConfirmation(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		client := connectClient(t, g)
		laptop, phone := client.openSession("kofi", testGroup), client.openSession("kofi", testGroup)
		held := b.holdReplies(servicepb.MethodDeviceRequest)
		fetchID := laptop.sendRequest(buildFetch(testGroup))
		sendFetchReply := <-held
		b.interceptReply.Store(nil)

		b.revokeDevice("kofi", laptop.getPublicKey())
		synctest.Wait()
		if b.getConfirmedCursor() != 1 {
			t.Fatal("the gateway waits for a timer before it confirms a revocation")
		}
		head := b.appendRecord(testGroup, nil, nil, nil)
		sendFetchReply()
		laptop.expectResponseCode(fetchID, korvelv1.Error_OUTCOME_UNKNOWN)
		laptop.expectCode(buildSend(testGroup, 1), korvelv1.Error_DEVICE_REVOKED)
		laptop.expectCode(laptop.buildAuthentication(), korvelv1.Error_DEVICE_REVOKED)
		waitUntil(t, "the sibling has the record", func() bool { return phone.getPushes().head == head })
		if pushes := laptop.getPushes(); pushes.head == head || pushes.endCode != korvelv1.Error_DEVICE_REVOKED {
			t.Fatalf("the revoked device received %+v", pushes)
		}
		phone.expectCode(buildSend(testGroup, 1), codeSuccess)
		if count := b.listServed()[1].Caller.RevocationCount; count != 1 {
			t.Fatalf("the sibling's revocation count is %d, expected 1", count)
		}
	})
}

func TestRevocationOvertakesAuthentication(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		s := connectClient(t, g).newSession("kofi")
		held := b.holdReplies(servicepb.MethodGetDeviceState)
		authenticationID, fetchID := s.sendRequest(s.buildAuthentication()), s.sendRequest(buildFetch(testGroup))
		sendActiveState := <-held
		b.revokeDevice("kofi", s.getPublicKey())
		synctest.Wait()
		sendActiveState()
		s.expectResponseCode(authenticationID, korvelv1.Error_DEVICE_REVOKED)
		s.expectResponseCode(fetchID, korvelv1.Error_DEVICE_REVOKED)
	})
}

func TestExpiredLeaseSuspendsServiceUntilRenewal(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		client := connectClient(t, g)
		laptop, phone := client.openSession("kofi", testGroup), client.openSession("kofi", testGroup)
		held := b.holdReplies(servicepb.MethodRenewLease)
		sendOldGrant := <-held
		b.revokeDevice("kofi", laptop.getPublicKey())
		time.Sleep(b.leaseTerm)
		sendOldGrant() // timed from its request, so it has expired already
		sendNewGrant := <-held

		head := b.appendRecord(testGroup, nil, nil, nil)
		laptopID, phoneID := laptop.sendRequest(buildFetch(testGroup)), phone.sendRequest(buildFetch(testGroup))
		time.Sleep(b.leaseTerm / 2)
		if len(b.listServed()) > 0 || laptop.getPushes().head == head || phone.getPushes().head == head {
			t.Fatal("a session was served under an expired lease")
		}
		b.interceptReply.Store(nil)
		sendNewGrant()
		laptop.expectResponseCode(laptopID, korvelv1.Error_DEVICE_REVOKED)
		phone.expectResponseCode(phoneID, codeSuccess)
		waitUntil(t, "the sibling is notified", func() bool { return phone.getPushes().head == head })
		if laptop.getPushes().head == head {
			t.Fatal("the revoked device was notified")
		}
	})
}

func TestPartitionedGatewayEndsSessions(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		s := connectClient(t, g).openSession("kofi")
		accountShard := servicepb.LocateAccount(testLayout, "kofi")
		b.SetAvailable(accountShard, false)
		waitUntil(t, "the session ends", func() bool { return s.getPushes().endCode == korvelv1.Error_UNAVAILABLE })
		s.expectCode(s.buildAuthentication(), korvelv1.Error_UNAVAILABLE)
		b.SetAvailable(accountShard, true)
		s.expectCode(s.buildAuthentication(), codeSuccess)
	})
}

func TestDrainAnswersRequestsInFlight(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		s := connectClient(t, g).openSession("kofi")
		held := b.holdReplies(servicepb.MethodDeviceRequest)
		id := s.sendRequest(buildSend(testGroup, 1))
		sendReply := <-held
		go func() {
			g.Drain(t.Context())
			g.Close()
		}()
		time.Sleep(time.Second)
		s.expectCode(buildSend(testGroup, 1), korvelv1.Error_UNAVAILABLE)
		sendReply()
		s.expectResponseCode(id, codeSuccess)
		if err := <-s.serveError; !errors.Is(err, errShuttingDown) {
			t.Fatalf("the stream ended with %v, expected errShuttingDown", err)
		}
	})
}
