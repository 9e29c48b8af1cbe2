package e2e

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/signin"
)

// deviceProcessArgument makes the test binary run one device, whose memory can then be measured.
const deviceProcessArgument = "revoke-in-device-process"

func init() {
	if len(os.Args) == 4 && os.Args[1] == deviceProcessArgument {
		runDeviceProcess(os.Args[2], engine.ID(mustGet(hex.DecodeString(os.Args[3]))))
		os.Exit(0)
	}
}

// runDeviceProcess opens the phone, revokes target, and prints the process's Linux status file.
func runDeviceProcess(clusterDirectory string, target engine.ID) {
	ctx, cluster := context.Background(), mustGet(profile.Load(filepath.Join(clusterDirectory, profile.FileName)))
	phone := mustGet(engine.Open(engine.Config{
		Client: transport.Dial(transport.Config{Addresses: cluster.Addresses, TLS: mustGet(cluster.LoadTLSConfig())}),
		Store:  mustGet(store.OpenSQLite(filepath.Join(clusterDirectory, "phone.db"), make([]byte, store.KeyBytes))),
		SignIn: func(ctx context.Context, nonce string) (string, error) {
			return signin.FetchDevelopmentToken(ctx, cluster.IssuerURL, measuredUser, nonce)
		},
	}))
	mustGet(phone.Revoke(ctx, target))
	mustGet(phone.WatchRevocation(ctx, target, nil))
	mustSucceed(phone.Close())
	status, _ := os.ReadFile("/proc/self/status")
	fmt.Print(string(status))
}

func (f *benchmarkFixture) measureColdRevocation(groups []engine.GroupID) {
	f.measureOperation("start_process_and_revoke", func(b *testing.B) {
		var target engine.ID
		runUntimed(b, func() {
			phone := f.openMeasuredDevice("phone")
			laptop := f.startMeasuredDevice(phone.LinkSibling, rand.Text())
			target = laptop.ID()
			f.waitForGroups(laptop, groups)
			closeMeasuredDevice(laptop)
			closeMeasuredDevice(phone)
		})
		process := exec.CommandContext(f.ctx, mustGet(os.Executable()), deviceProcessArgument, f.Cluster.Directory(), target.String())
		process.Env, process.Stderr = append(os.Environ(), "GOMAXPROCS=4"), os.Stderr
		_, peak, _ := strings.Cut(string(mustGet(process.Output())), "VmHWM:")
		var peakKibibytes float64
		if _, err := fmt.Sscan(peak, &peakKibibytes); err == nil {
			b.ReportMetric(peakKibibytes*1024/1e6, "peak-RSS-MB")
		}
	})
}
