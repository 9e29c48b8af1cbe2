//go:build linux && !race

package limitstest

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

func TestAdminRequests(t *testing.T) {
	l := startLimitTest(t)
	client := korvelgrpc.NewAdminClient(l.dialGRPC())
	ctx := admin.AttachToken(l.ctx, requireValue(l.Cluster.SignIn(signin.DevelopmentAdministrator)(l.ctx, korvelv1.DirectNoncePrefix)))
	getError := func(_ any, err error) error { return err }
	for limit, err := range map[string]error{
		"1024":  getError(client.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: heavyUser, DeviceKey: make([]byte, 1<<10)})),
		"1000":  getError(client.ReadAuditLog(ctx, &korvelv1.ReadAuditLogRequest{Limit: 1001})),
		"16384": getError(client.FindUsers(admin.AttachToken(l.ctx, strings.Repeat("x", 16<<10+1)), &korvelv1.FindUsersRequest{})),
		"65536": getError(client.FindUsers(admin.AttachToken(l.ctx, strings.Repeat("x", 64<<10)), &korvelv1.FindUsersRequest{})),
	} {
		if !strings.Contains(fmt.Sprint(err), limit) {
			t.Errorf("error is %v, expected it to name the limit %s", err, limit)
		}
	}
	l.runConcurrently(500, func(int) error {
		// Above its rate of handshakes the node refuses a connection, and a client must dial again.
		return getError(korvelgrpc.NewAdminClient(l.dialGRPC()).FindUsers(ctx, &korvelv1.FindUsersRequest{}, grpc.WaitForReady(true)))
	})
}

func TestLargeAdminRequestsWithoutToken(t *testing.T) {
	l, request := startLimitTest(t), &korvelv1.FindUsersRequest{Prefix: strings.Repeat("x", 8<<20)}
	l.runConcurrently(200, func(int) error {
		connection := l.dialGRPC()
		_, err := korvelgrpc.NewAdminClient(connection).FindUsers(l.ctx, request)
		if code := status.Code(err); code != codes.InvalidArgument && code != codes.Unavailable {
			t.Errorf("error is %v, expected a refusal or a closed connection", err)
		}
		return connection.Close()
	})
}

func (l *limitTest) postToConsole(method, header, body string) (statusCode int, reply string) {
	request := requireValue(http.NewRequestWithContext(l.ctx, http.MethodPost, "https://"+l.node.WebAddress+"/api/"+method, strings.NewReader(body)))
	request.Header.Set("Authorization", header)
	response := requireValue((&http.Transport{TLSClientConfig: l.Cluster.ClientTLSConfig(), DisableKeepAlives: true}).RoundTrip(request))
	defer response.Body.Close()
	return response.StatusCode, string(requireValue(io.ReadAll(response.Body)))
}

func TestConsole(t *testing.T) {
	t.Parallel()
	l := startLimitTest(t)
	findUsers := func(header, body string) int {
		statusCode, _ := l.postToConsole("FindUsers", header, body)
		return statusCode
	}
	for expected, actual := range map[int]int{
		http.StatusBadRequest:                  findUsers("", "{}"+strings.Repeat(" ", 16<<10)),
		http.StatusRequestHeaderFieldsTooLarge: findUsers(strings.Repeat("x", 40<<10), "{}"),
	} {
		if actual != expected {
			t.Errorf("status is %d, expected %d", actual, expected)
		}
	}
	dialer, connections := tls.Dialer{Config: l.Cluster.ClientTLSConfig()}, make([]io.ReadWriteCloser, 512)
	start := time.Now()
	l.runConcurrently(len(connections), func(index int) error {
		connections[index] = requireValue(dialer.DialContext(l.ctx, "tcp", l.node.WebAddress))
		_, err := fmt.Fprintf(connections[index],
			"POST /api/FindUsers HTTP/1.1\r\nHost: console\r\nPadding: %030000d\r\nContent-Length: 2\r\n\r\n{", 0)
		return err
	})
	ctx, cancel := context.WithTimeout(l.ctx, 200*time.Millisecond)
	defer cancel()
	if _, err := dialer.DialContext(ctx, "tcp", l.node.WebAddress); err == nil && time.Since(start) < 10*time.Second {
		t.Error("connection 513 was accepted before an unfinished request timed out")
	}
	for _, connection := range connections {
		_, _ = io.Copy(io.Discard, connection) // returns when the node closes the connection
		_ = connection.Close()
	}
	if actual := findUsers("", "{}"); actual != http.StatusUnauthorized {
		t.Errorf("status is %d, expected %d", actual, http.StatusUnauthorized)
	}
}
