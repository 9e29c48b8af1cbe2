package e2e

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/undo"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/link"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

var userCounts = flag.String("user-counts", "100,10000", "sizes of BenchmarkManyUsers")

// dialAdmin returns a client of the first node, and a context with an administrator's token.
func dialAdmin(
	ctx context.Context, tb testing.TB, local *localcluster.Cluster, options ...grpc.DialOption,
) (context.Context, korvelgrpc.AdminClient) {
	token := mustGet(local.SignIn(signin.DevelopmentAdministrator)(ctx, korvelv1.DirectNoncePrefix))
	options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(local.ClientTLSConfig())))
	channel := mustGet(grpc.NewClient(local.ClientAddresses()[0], options...))
	tb.Cleanup(func() { channel.Close() })
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token), korvelgrpc.NewAdminClient(channel)
}

// connectAdmin returns a connected client on a link like the measured device's.
func (f *benchmarkFixture) connectAdmin() (context.Context, korvelgrpc.AdminClient) {
	var options []grpc.DialOption
	if *roundTrip > 0 {
		options = append(options, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return link.New(*roundTrip, 50).DialContext(ctx, "tcp", address)
		}))
	}
	ctx, client := dialAdmin(f.ctx, f.b, f.Cluster, options...)
	mustGet(client.FindUsers(ctx, &korvelv1.FindUsersRequest{Limit: 1}))
	return ctx, client
}

// BenchmarkIncident follows one account through a theft and a restore. Each step needs the earlier ones
// and can run only once, so select no single step and use -benchtime 1x without -count.
func BenchmarkIncident(b *testing.B) {
	if flag.Lookup("test.benchtime").Value.String() != "1x" {
		b.Skip("needs -benchtime 1x")
	}
	for _, groupCount := range parseSizes(*groupCounts) {
		b.Run(fmt.Sprint(groupCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, 201, 32)
			accomplice := f.offlineUsers[0]
			f.offlineUsers = f.offlineUsers[1:]
			phone := f.startMeasuredDevice(engine.Enrol, "phone")
			laptop := mustGet(f.StartDevice(f.ctx, phone.LinkSibling, f.BuildConfig(measuredUser, "laptop")))
			groups := f.createMixedGroups(groupCount)
			mustSucceed(laptop.Sync(f.ctx))
			f.runParallel(groupCount, func(index int) { mustGet(laptop.AddMembers(f.ctx, groups[index], accomplice)) })
			theftTime := time.Now()
			mustGet(fixture.SendProbe(f.ctx, groups, laptop))
			mustSucceed(laptop.Close())
			mustSucceed(phone.Sync(f.ctx))
			f.measureIdempotentSend(phone, groups[0])
			closeMeasuredDevice(phone)
			phone = f.measureWake(groups)
			defer closeMeasuredDevice(phone)
			f.measureRejoin(phone, laptop.ID(), groups)
			f.measureMessageList(phone.NewUndoClient(laptop.ID(), theftTime), groupCount)
			f.measureUndo(phone, laptop.ID(), groupCount)
			f.measureRestore(phone, groups)
		})
	}
}

func (f *benchmarkFixture) measureIdempotentSend(phone *fixture.Device, group engine.GroupID) {
	plaintext := make([]byte, 400)
	mustGet(phone.Send(f.ctx, group, plaintext))
	f.measureOperation("send", func(*testing.B) { mustGet(phone.Send(f.ctx, group, plaintext)) })
	for _, name := range []string{"send_with_new_key", "send_with_used_key"} {
		f.measureOperation(name, func(*testing.B) { mustGet(phone.SendWithKey(f.ctx, group, plaintext, "key")) })
	}
}

func (f *benchmarkFixture) measureWake(groups []engine.GroupID) (phone *fixture.Device) {
	expected := f.sendTraffic(groups, 1)
	f.measureOperation("open_sync_and_read", func(*testing.B) {
		phone = f.openMeasuredDevice("phone")
		mustSucceed(phone.Sync(f.ctx))
		f.waitUntil(func() bool { return f.messageCount.Load() == expected })
	})
	return phone
}

func (f *benchmarkFixture) measureRejoin(phone *fixture.Device, stolenID engine.ID, groups []engine.GroupID) {
	phone.Disconnect()
	ctx, client := f.connectAdmin()
	mustGet(client.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: measuredUser, DeviceKey: stolenID[:]}))
	expected := f.messageCount.Load() + int64(len(groups))
	mustGet(fixture.SendProbe(f.ctx, groups, f.organiser))
	f.measureOperation("rejoin_and_read_escrow", func(*testing.B) {
		phone.Connect()
		f.waitUntil(func() bool { return f.messageCount.Load() == expected })
	})
}

func (f *benchmarkFixture) measureMessageList(client undo.Client, expectedCount int) {
	f.measureOperation("list_sent_messages", func(b *testing.B) {
		if messages := mustGet(client.ListSentMessages(f.ctx)); len(messages) != expectedCount {
			b.Fatalf("the list has %d messages, expected %d", len(messages), expectedCount)
		}
	})
}

func (f *benchmarkFixture) measureUndo(phone *fixture.Device, stolenID engine.ID, changeCount int) {
	f.measureOperation("count_changes", func(*testing.B) { mustGet(phone.GetRevocation(f.ctx, stolenID)) })
	ctx, adminClient := f.connectAdmin()
	remainingCount := changeCount
	measureClient := func(name string, client undo.Client, count int) {
		var changes []*korvelv1.MembershipChange
		f.measureOperation("list_changes_as_"+name, func(*testing.B) {
			changes = undo.SelectByState(mustGet(client.ListChanges(ctx)), korvelv1.MembershipChange_UNDOABLE)
		})
		remainingCount -= count
		f.measureOperation("undo_half_as_"+name, func(b *testing.B) {
			changes = undo.SelectByState(mustGet(client.UndoChanges(ctx, changes[:count])), korvelv1.MembershipChange_UNDOABLE)
			if len(changes) != remainingCount {
				b.Fatalf("%d changes are undoable, expected %d", len(changes), remainingCount)
			}
		})
	}
	measureClient("owner", phone.NewUndoClient(stolenID, time.Time{}), changeCount/2)
	measureClient("administrator", admin.NewUndoClient(adminClient, measuredUser, stolenID[:], time.Time{}), remainingCount)
}

func (f *benchmarkFixture) measureRestore(phone *fixture.Device, groups []engine.GroupID) {
	mustGet(fixture.SendProbe(f.ctx, groups, f.organiser)) // It commits the removals of the undo.
	mustSucceed(phone.Sync(f.ctx))
	f.organiser.Disconnect()
	f.measureBackupCommands()
	f.measureOperation("first_send_after_restore", func(*testing.B) { mustGet(phone.Send(f.ctx, groups[4], []byte("first"))) })
	f.measureOperation("sync_after_restore", func(*testing.B) { mustSucceed(phone.Sync(f.ctx)) })
	f.measureOperation("rebuild_one_group", func(*testing.B) { mustGet(phone.Send(f.ctx, groups[9], []byte("second"))) })
	f.measureOperation("rebuild_all_groups", func(*testing.B) { mustGet(fixture.SendProbe(f.ctx, groups, phone)) })
}

func (f *benchmarkFixture) measureBackupCommands() {
	directory := f.b.TempDir()
	f.measureOperation("backup_create", func(*testing.B) { mustSucceed(f.Cluster.CreateBackup(f.ctx, directory)) })
	f.measureOperation("backup_verify", func(*testing.B) {
		source := mustGet(backup.Open(directory))
		mustSucceed(source.VerifyShards(f.ctx, source.ListShards(), func(shard.ID, int64) {}))
	})
	f.measureOperation("backup_restore", func(*testing.B) { mustSucceed(f.Cluster.RestoreBackup(f.ctx, directory)) })
	f.measureOperation("backup_resume", func(*testing.B) { mustGet(f.Cluster.ResumeShards(f.ctx, restore.Options{})) })
}

func BenchmarkManyUsers(b *testing.B) {
	for _, userCount := range parseSizes(*userCounts) {
		b.Run(fmt.Sprint(userCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, userCount, 1)
			ctx, client := f.connectAdmin()
			for _, prefix := range []string{"", "USER", "99"} {
				f.measureOperation("find_users_"+prefix, func(b *testing.B) {
					request := &korvelv1.FindUsersRequest{Prefix: prefix, Limit: admin.MaxPageSize}
					if len(mustGet(client.FindUsers(ctx, request)).Users) == 0 {
						b.Fatalf("no user matches the prefix %q", prefix)
					}
				})
			}
			f.measureOperation("get_account_by_other_case", func(*testing.B) {
				mustGet(client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: strings.ToUpper(f.offlineUsers[0])}))
			})
			f.measureOperation("read_whole_audit_log", func(b *testing.B) {
				request, entryCount := &korvelv1.ReadAuditLogRequest{Limit: admin.MaxPageSize}, 0
				for hasMore := true; hasMore; {
					entries := mustGet(client.ReadAuditLog(ctx, request)).Entries
					entryCount, hasMore = entryCount+len(entries), len(entries) == admin.MaxPageSize
					if hasMore {
						request.BeforeCursor = entries[len(entries)-1].Cursor
					}
				}
				b.ReportMetric(float64(entryCount), "entries")
			})
			f.measureOperation("set_quota", func(*testing.B) {
				mustSucceed(f.Cluster.RunAsOperator(f.ctx, func(node *cluster.Node) error {
					request := &servicepb.SetQuotaRequest{User: f.offlineUsers[0], BytesPerDay: new(uint64(1 << 30))}
					id := servicepb.LocateAccount(node.Router().Layout(), request.User)
					_, err := servicepb.SetQuota.Call(f.ctx, node.Router(), id, request)
					return err
				}))
			})
			f.measureOperation("enrol_in_new_organization", func(*testing.B) {
				config := f.BuildConfig(rand.Text(), "phone")
				config.SignIn = f.Cluster.BuildSignIn("other", config.User)
				mustGet(f.StartDevice(f.ctx, engine.Enrol, config))
			})
		})
	}
}
