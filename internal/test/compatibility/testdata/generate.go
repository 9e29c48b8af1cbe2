// Command generate wrote version3.zip. It builds in the source of release 0.3.0:
//
//	go run ./internal/test/compatibility/testdata/generate.go OUTPUT_FILE
//
// That release's own copy of this file wrote version2.zip with release 0.2.0, whose copy wrote version1.zip.
package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	checkError(err)
	return value
}

func main() {
	localcluster.RunNodeIfRequested()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	directory := requireValue(os.MkdirTemp("", "korvel-archive-"))
	defer os.RemoveAll(directory)
	f := requireValue(fixture.Start(ctx, localcluster.Options{NodeCount: 1, Configure: func(config *node.Config) {
		config.Cluster.AccountShards, config.Cluster.GroupShards = 2, 2
		config.Storage.LogRetentionBytes = 4096 // flushes Pebble and truncates the Raft log continually
		config.Service.EvictionDelay.Duration = 200 * 365 * 24 * time.Hour
		config.Service.SiblingTimeout.Duration = 500 * time.Millisecond
		config.Storage.SegmentAge.Duration = time.Second
	}}))
	defer f.Close()
	dataNode := f.Cluster.Nodes()[0]

	deviceIDs, messages := map[string]string{}, map[string][]string{}
	startDevice := func(start fixture.StartFunc, storeName string) *fixture.Device {
		user, name, _ := strings.Cut(storeName, "-")
		config := f.BuildConfig(user, name)
		config.KeyPackageCount = 6
		config.Store = requireValue(store.OpenSQLite(filepath.Join(directory, storeName+".db"), make([]byte, 32)))
		started := requireValue(f.StartDevice(ctx, start, config))
		deviceIDs[storeName] = started.ID().String()
		return started
	}
	yaw := startDevice(engine.Enrol, "yaw-desktop")
	kofiLaptop, amaLaptop := startDevice(engine.Enrol, "kofi-laptop"), startDevice(engine.Enrol, "ama-laptop")
	kofiPhone := startDevice(kofiLaptop.LinkSibling, "kofi-phone")
	efua := startDevice(engine.Enrol, "efua-phone")
	checkError(efua.Close())
	stopLoad := startLoad(ctx, f, "efua")
	var groups []engine.GroupID
	createGroup := func() { groups = append(groups, requireValue(yaw.CreateGroupWith(ctx, "kofi", "ama"))) }
	sendToGroups := func(text string, receivers ...*fixture.Device) {
		for _, group := range groups {
			checkError(yaw.SyncGroup(ctx, group))
			requireValue(yaw.Send(ctx, group, []byte(text)))
			messages[group.String()] = append(messages[group.String()], text)
		}
		for _, receiver := range receivers {
			checkError(receiver.Sync(ctx))
		}
	}
	createGroup()
	createGroup()
	checkError(amaLaptop.Sync(ctx))
	amaPhone := startDevice(amaLaptop.LinkSibling, "ama-phone")
	sendToGroups("in the inbox, before the finished revocation", kofiLaptop, kofiPhone, amaLaptop, amaPhone)
	checkError(kofiLaptop.Close())
	requireValue(kofiPhone.Revoke(ctx, kofiLaptop.ID()))
	requireValue(kofiPhone.WatchRevocation(ctx, kofiLaptop.ID(), func(*korvelv1.RevocationStatus) {}))
	sendToGroups("in the inbox, after the finished revocation", kofiPhone, amaLaptop, amaPhone)
	time.Sleep(2 * time.Second) // kofiPhone uploads KeyPackages
	for _, closed := range []*fixture.Device{kofiPhone, amaLaptop, amaPhone} {
		checkError(closed.Close())
	}
	sendToGroups("not fetched, in a segment")

	// Abena is evicted from a fourth group, whose next two epochs have deposits.
	abenaLaptop := startDevice(engine.Enrol, "abena-laptop")
	abenaPhone := startDevice(abenaLaptop.LinkSibling, "abena-phone")
	evictingGroup := requireValue(yaw.CreateGroupWith(ctx, "abena"))
	for _, closed := range []*fixture.Device{abenaLaptop, abenaPhone} {
		checkError(closed.Sync(ctx))
		checkError(closed.Close())
	}
	revokeAndSeal(ctx, f.Cluster, abenaLaptop)
	escrowedMessages := map[string][]string{}
	sendToEvictedUser := func(text string) {
		requireValue(yaw.Send(ctx, evictingGroup, []byte(text)))
		escrowedMessages[evictingGroup.String()] = append(escrowedMessages[evictingGroup.String()], text)
	}
	sendToEvictedUser("escrowed, in a segment")
	time.Sleep(15 * time.Second) // the node writes segments and flushes

	// With the default retention, later commands stay only in the Raft log.
	checkError(dataNode.Stop())
	config := requireValue(node.LoadConfig(dataNode.ConfigPath))
	config.Storage.LogRetentionBytes, config.Storage.SegmentAge.Duration = 0, 0
	checkError(config.Save(dataNode.ConfigPath))
	checkError(dataNode.Restart())
	checkError(f.Cluster.WaitHealthy(ctx))
	createGroup()
	requireValue(yaw.UpdateLeaf(ctx, groups[0]))
	sendToGroups("not fetched, in the Raft log")
	requireValue(yaw.UpdateLeaf(ctx, evictingGroup))
	sendToEvictedUser("escrowed, in the Raft log")
	checkError(f.Cluster.CreateBackup(ctx, filepath.Join(directory, "backup")))
	revokeAndSeal(ctx, f.Cluster, amaLaptop)
	checkError(dataNode.Kill())
	loadMessages := stopLoad()
	f.CloseClients()
	for _, closed := range []*fixture.Device{yaw, kofiLaptop, kofiPhone, amaLaptop, amaPhone, abenaLaptop, abenaPhone, efua} {
		checkError(closed.Config.Store.(*store.SQLite).Close())
	}

	checkError(os.CopyFS(filepath.Join(directory, "node-1", "data"), os.DirFS(dataNode.DataDirectory)))
	checkError(os.CopyFS(filepath.Join(directory, "node-1", "data-ledger"), os.DirFS(dataNode.DataDirectory+"-ledger")))
	keys := requireValue(os.ReadFile(filepath.Join(dataNode.Directory, "service-keys.pem")))
	checkError(os.WriteFile(filepath.Join(directory, "service-keys.pem"), keys, 0o600))
	manifest := requireValue(json.Marshal(map[string]any{
		"DeviceIDs": deviceIDs, "Messages": messages, "EscrowedMessages": escrowedMessages, "LoadMessages": loadMessages,
	}))
	checkError(os.WriteFile(filepath.Join(directory, "manifest.json"), manifest, 0o600))
	outputFile := requireValue(os.Create(os.Args[1]))
	archive := zip.NewWriter(outputFile)
	checkError(archive.AddFS(os.DirFS(directory)))
	checkError(archive.Close())
	checkError(outputFile.Close())
}

// startLoad has four users send and commit, each in a group with reader. stop returns the acknowledged messages.
func startLoad(ctx context.Context, f *fixture.Fixture, reader string) (stop func() map[string][]string) {
	ctx, cancel := context.WithCancel(ctx)
	var senders sync.WaitGroup
	groups, texts := make([]engine.GroupID, 4), make([][]string, 4)
	for index := range groups {
		sender := requireValue(f.StartDevice(ctx, engine.Enrol, f.BuildConfig(fmt.Sprint("sender", index), "phone")))
		groups[index] = requireValue(sender.CreateGroupWith(ctx, reader))
		senders.Go(func() {
			for number := 0; ; number++ {
				if _, err := sender.Send(ctx, groups[index], fmt.Append(nil, number)); err != nil {
					return
				}
				texts[index] = append(texts[index], fmt.Sprint(number))
				if number%10 == 9 {
					_, _ = sender.UpdateLeaf(ctx, groups[index]) // The next Send fails too.
				}
				time.Sleep(150 * time.Millisecond)
			}
		})
	}
	return func() map[string][]string {
		cancel()
		senders.Wait()
		messages := map[string][]string{}
		for index, group := range groups {
			messages[group.String()] = texts[index]
		}
		return messages
	}
}

func revokeAndSeal(ctx context.Context, cluster *localcluster.Cluster, target *fixture.Device) {
	token := requireValue(cluster.SignIn(signin.DevelopmentAdministrator)(ctx, "unused"))
	channel := requireValue(grpc.NewClient(cluster.ClientAddresses()[0],
		grpc.WithTransportCredentials(credentials.NewTLS(cluster.ClientTLSConfig()))))
	defer channel.Close()
	key := target.ID()
	ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
	request := &korvelv1.RevokeDeviceRequest{User: target.User(), DeviceKey: key[:]}
	for !requireValue(korvelgrpc.NewAdminClient(channel).RevokeDevice(ctx, request)).Sealed {
		time.Sleep(10 * time.Millisecond)
	}
}
