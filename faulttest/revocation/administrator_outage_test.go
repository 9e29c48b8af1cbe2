//go:build faulttest

package revocation

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// S12 and O1: the shard of a deactivated administrator's account is down. Other administrators can still revoke.
func TestFaultDeactivatedAdministratorActsWhileOwnShardIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", "--replication-factor", "1", "--account-shards", "3")
	health, err := c.admin.GetClusterHealth(c.createAdminContext(), &korvelv1.GetClusterHealthRequest{})
	harness.RequireSuccess(t, "read the placement", err)
	findUserOnNode := func(nodeID uint32) string {
		for index := range 100 {
			name := fmt.Sprint("user", index)
			for _, entry := range health.Shards {
				if entry.Leader == nodeID && entry.Id == servicepb.LocateAccount(shard.Layout{AccountShardCount: 3}, name).String() {
					return name
				}
			}
		}
		t.Fatalf("node %d leads no account shard: %v", nodeID, health.Shards)
		return ""
	}
	user, administrator := findUserOnNode(1), findUserOnNode(2)
	laptop := c.enrolUser(user, "laptop")
	c.enrolUser(administrator, "laptop")
	_, err = c.runAdmin("deactivate", administrator, "--yes")
	harness.RequireSuccess(t, "deactivate", err)
	c.killNode(1)

	token := c.provider.SignClaims(map[string]any{"sub": administrator, "groups": []string{harness.AdministratorGroup}})
	ctx := metadata.AppendToOutgoingContext(harness.CreateContext(t, callTimeout), "authorization", "Bearer "+token)
	request := &korvelv1.RevokeDeviceRequest{User: user, DeviceKey: laptop.id[:]}
	_, err = c.admin.RevokeDevice(ctx, request)
	if status.Code(err) != codes.PermissionDenied {
		t.Errorf("the deactivated administrator's RevokeDevice returned %v, expected PermissionDenied", err)
	}
	_, err = c.admin.RevokeDevice(c.createAdminContext(), request)
	harness.ExpectSuccess(t, "revoke as another administrator", err)
}
