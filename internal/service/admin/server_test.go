package admin_test

import (
	"context"
	"fmt"
	"log"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

var shared *fixture.Fixture

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	var err error
	if shared, err = fixture.Start(context.Background(), localcluster.Options{}); err != nil {
		log.Fatal(err)
	}
	m.Run()
	if err := shared.Close(); err != nil {
		log.Fatal(err)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func newSignedInContext(t *testing.T, user string) context.Context {
	token, err := shared.Cluster.SignIn(user)(t.Context(), korvelv1.DirectNoncePrefix)
	requireNoError(t, err)
	return admin.AttachToken(newTestContext(t), token)
}

func dialNode(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient(shared.Cluster.ClientAddresses()[0],
		grpc.WithTransportCredentials(credentials.NewTLS(shared.Cluster.ClientTLSConfig())))
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestEveryMethodNeedsAnAdministrator(t *testing.T) {
	connection := dialNode(t)
	for ctx, expected := range map[context.Context]codes.Code{
		newTestContext(t): codes.Unauthenticated,
		admin.AttachToken(newTestContext(t), "a.b.c"): codes.Unauthenticated,
		newSignedInContext(t, "ama"):                  codes.PermissionDenied,
	} {
		for _, method := range korvelgrpc.Admin_ServiceDesc.Methods {
			empty := &korvelv1.GetClusterHealthRequest{}
			if err := connection.Invoke(ctx, "/korvel.v1.Admin/"+method.MethodName, empty, empty); status.Code(err) != expected {
				t.Errorf("%s returned %v, expected code %s", method.MethodName, err, expected)
			}
		}
	}
}

func TestInvalidRequestsGetTypedErrors(t *testing.T) {
	client, ctx := korvelgrpc.NewAdminClient(dialNode(t)), newSignedInContext(t, signin.DevelopmentAdministrator)
	getCode := func(_ any, err error) codes.Code { return status.Code(err) }
	for expected, results := range map[codes.Code][]codes.Code{
		codes.InvalidArgument: {
			getCode(client.GetAccount(ctx, &korvelv1.GetAccountRequest{})),
			getCode(client.ReadAuditLog(ctx, &korvelv1.ReadAuditLogRequest{User: strings.Repeat("x", 256)})),
			getCode(client.FindUsers(ctx, &korvelv1.FindUsersRequest{Limit: admin.MaxPageSize + 1})),
			getCode(client.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: "absent", DeviceKey: []byte{1}})),
		},
		codes.NotFound: {
			getCode(client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: "absent"})),
			getCode(client.GetRevocation(ctx, &korvelv1.GetDeviceRevocationRequest{User: "absent"})),
			getCode(client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: "absent"})),
		},
	} {
		for index, code := range results {
			if code != expected {
				t.Errorf("request %d has code %s, expected %s", index, code, expected)
			}
		}
	}
}

func TestLargestUndoFitsTheRequestLimit(t *testing.T) {
	request := &korvelv1.UndoMembershipChangesRequest{
		User: strings.Repeat("x", korvelv1.MaxNameBytes), DeviceKey: make([]byte, 32), SinceUnixMs: time.Time{}.UnixMilli(), All: true,
	}
	for range korvelv1.MaxChangesPerUndo {
		request.GroupIds = append(request.GroupIds, make([]byte, korvelv1.GroupIDBytes))
		request.ChangeIds = append(request.ChangeIds, servicepb.BuildChangeID(make([]byte, 32), time.Now().UnixMilli()))
	}
	client, ctx := korvelgrpc.NewAdminClient(dialNode(t)), newSignedInContext(t, signin.DevelopmentAdministrator)
	if _, err := client.UndoMembershipChanges(ctx, request); status.Code(err) != codes.NotFound {
		t.Errorf("the undo for an unknown user returned %v, expected code NotFound", err)
	}
}

func TestListsAreMergedAcrossShards(t *testing.T) {
	tier.SkipIfShort(t)
	client, ctx := korvelgrpc.NewAdminClient(dialNode(t)), newSignedInContext(t, signin.DevelopmentAdministrator)
	var users []string
	for index := range 9 {
		users = append(users, fmt.Sprint("listed-", index))
		_, err := shared.StartDevice(ctx, engine.Enrol, shared.BuildConfig(users[index], "phone"))
		requireNoError(t, err)
	}
	found, err := client.FindUsers(ctx, &korvelv1.FindUsersRequest{Prefix: "listed-", Limit: 5})
	requireNoError(t, err)
	if !slices.Equal(found.Users, users[:5]) {
		t.Errorf("users are %q, expected %q", found.Users, users[:5])
	}
	var audited []string
	for request, isLastPage := (&korvelv1.ReadAuditLogRequest{Limit: 2}), false; !isLastPage; {
		page, err := client.ReadAuditLog(ctx, request)
		requireNoError(t, err)
		for _, entry := range page.Entries {
			if request.BeforeCursor = entry.Cursor; slices.Contains(users, entry.User) {
				audited = append(audited, entry.User)
			}
		}
		isLastPage = len(page.Entries) == 0
	}
	slices.Sort(audited)
	if !slices.Equal(audited, users) {
		t.Errorf("audit log has enrolments of %q, expected %q", audited, users)
	}
}
