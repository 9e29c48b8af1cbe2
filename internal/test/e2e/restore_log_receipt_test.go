package e2e

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// editLogReceipts changes the store of a closed device. It also deletes the receipts that name a position of the ledger.
func (s *restoreScenario) editLogReceipts(d *fixture.Device, edit func(receipt []byte) []byte) {
	s.editReceipts(d, (*korvelv1.AuthenticateRequest).Reset)
	var changes []store.Change
	s.requireNoError(d.Config.Store.Scan("receipt/", func(key string, value []byte) error {
		changes = append(changes, store.Change{Key: key, Value: edit(bytes.Clone(value))})
		return nil
	}))
	s.requireNoError(d.Config.Store.Write(changes))
}

// keepOnlyGroupReceipts leaves the rollback of a message as the only one that d can reveal.
func (s *restoreScenario) keepOnlyGroupReceipts(d *fixture.Device) {
	s.editLogReceipts(d, func(encoded []byte) []byte {
		if receipt, _ := korvelv1.ParseLogReceipt(encoded); receipt.ShardKey%2 == 0 {
			return nil
		}
		return encoded
	})
}

// loseMessage rolls back all volumes after the laptop has sent a message and the colleague has been pushed it. A third
// member then uses its sequence again. It returns with those two devices closed.
func (s *restoreScenario) loseMessage() (third *fixture.Device) {
	third = s.enrolUser("third")
	s.createGroups(1, third.User())
	s.requireNoError(errors.Join(third.Sync(s.ctx), s.colleague.Sync(s.ctx)))
	third.Disconnect()
	rollBack := s.copyVolumes()
	s.waitForTexts(s.sendMessages(s.laptop, s.groups[0], "lost", 1), s.colleague)
	s.requireNoError(s.colleague.Acknowledge(s.events[s.colleague]...))
	s.requireNoError(errors.Join(s.laptop.Close(), s.colleague.Close()))
	rollBack()
	third.Connect()
	s.sendMessages(third, s.groups[0], "later", 3)
	return third
}

func TestLogReceiptFencesBeforeItsHolderAcceptsARecord(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"sender", "receiver"} {
		t.Run(role, func(t *testing.T) {
			s := newRestoreScenario(t)
			third := s.loseMessage()
			holder := map[string]*fixture.Device{"sender": s.laptop, "receiver": s.colleague}[role]
			s.keepOnlyGroupReceipts(holder)
			holder = s.reopenClosed(holder)
			s.waitForLostHistory()
			polling, cancel := context.WithCancel(s.ctx)
			cancel()
			for event, err := holder.Receive(polling); err == nil; event, err = holder.Receive(polling) {
				if event.Kind == engine.EventMessage {
					t.Errorf("the %s has accepted %q", role, event.Plaintext)
				}
			}

			s.resumeShards(restore.Options{Policy: restore.TrustNewestCopy})
			s.waitForKind(holder, s.groups[0], engine.EventRestored)
			s.verifyConvergence(s.groups[0], third, holder)
		})
	}
}

func TestForgedLogReceiptFencesNothing(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	for _, forge := range []func(*korvelv1.LogReceipt){
		func(receipt *korvelv1.LogReceipt) { receipt.Index += 1000 },
		func(receipt *korvelv1.LogReceipt) { receipt.Nonce++ },
		func(receipt *korvelv1.LogReceipt) { receipt.ShardKey ^= 2 },
	} {
		s.verifyConvergence(s.groups[0], s.laptop, s.colleague)
		s.requireNoError(s.colleague.Close())
		s.editLogReceipts(s.colleague, func(encoded []byte) []byte {
			receipt, _ := korvelv1.ParseLogReceipt(encoded)
			forge(&receipt)
			return append(receipt.AppendEncoding(nil), encoded[len(encoded)-korvelv1.LogReceiptMACBytes:]...)
		})
		state := s.colleague.Config.Store
		s.colleague = s.reopenClosed(s.colleague)
		s.colleague.Config.Store = state
	}
	s.verifyConvergence(s.groups[0], s.laptop, s.colleague)
	if count := s.sumMetric("korvel_fenced_shards"); count != 0 {
		t.Fatalf("%v shards are fenced, expected none", count)
	}
}

func TestGatewayThatOutlivesARollbackFencesTheCluster(t *testing.T) {
	options := &localcluster.Options{NodeCount: 3, GatewayCount: 1, Configure: func(config *node.Config) {
		config.Cluster.AccountShards, config.Cluster.GroupShards = 2, 2
	}}
	s := &restoreScenario{newScenario(t, options), map[*fixture.Device][]engine.Event{}}
	s.createGroups(1)
	rollBack := s.copyVolumes()
	s.laptop.Disconnect()
	s.requireNoError(s.laptop.SetClient(s.Dial(transport.Config{Addresses: []string{s.Cluster.Nodes()[3].ClientAddress}})))
	s.laptop.Connect()
	s.sendMessages(s.laptop, s.groups[0], "lost", 1)
	s.requireNoError(errors.Join(s.laptop.Close(), s.colleague.Close()))
	rollBack()
	s.waitForLostHistory()
}
