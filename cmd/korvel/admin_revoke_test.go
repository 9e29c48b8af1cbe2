package main

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

type fixedStatusClient struct {
	korvelgrpc.AdminClient
	status *korvelv1.RevocationStatus
}

func (c fixedStatusClient) GetRevocation(
	context.Context, *korvelv1.GetDeviceRevocationRequest, ...grpc.CallOption,
) (*korvelv1.RevocationStatus, error) {
	return c.status, nil
}

func TestAdminWatchFailsOnlyIfTheReportDisappears(t *testing.T) {
	for name, test := range map[string]struct{ wasReported, isReported, isLost bool }{
		"lost report":     {wasReported: true, isLost: true},
		"retained report": {wasReported: true, isReported: true},
		"self-revocation": {},
	} {
		t.Run(name, func(t *testing.T) {
			key := make([]byte, 32)
			s := &adminSession{
				clientSession: clientSession{output: io.Discard, errorOutput: io.Discard},
				client:        fixedStatusClient{status: &korvelv1.RevocationStatus{DeviceKey: key, Done: true, IsReported: test.isReported}},
			}
			target := &revocationTarget{status: &korvelv1.RevocationStatus{DeviceKey: key, IsReported: test.wasReported}}
			err := s.followTargets(t.Context(), []*revocationTarget{target}, (*korvelv1.RevocationStatus).GetDone, time.Minute)
			if (err != nil) != test.isLost || err != nil && !strings.Contains(err.Error(), "lost the report") {
				t.Fatalf("followTargets returned %v, expected a lost report: %t", err, test.isLost)
			}
		})
	}
}
