package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"korvel.example/korvel/benchmarks/internal/client"
	"korvel.example/korvel/benchmarks/internal/natscluster"
)

const (
	defaultStreamCount = 6 // The fastest; see journal/message-storage.md.
	natsSampleCount    = 2000
)

// natsSystem has one subject for each group, and no TLS or authentication.
type natsSystem struct {
	*options
	cluster     *natscluster.Cluster
	connections []*nats.Conn
	streams     []jetstream.Stream
}

func startNATS(ctx context.Context, o *options, load *generator) (system, error) {
	cluster, err := natscluster.Start(natscluster.Options{NodeCount: defaultNodeCount, CoresPerNode: o.coresPerNode})
	if err != nil {
		return nil, err
	}
	s := &natsSystem{options: o, cluster: cluster}
	s.streams, err = cluster.CreateStreams(ctx, cmp.Or(o.shardCount, defaultStreamCount), func(*jetstream.StreamConfig) {})
	for index := 0; index < o.connectionCount && err == nil; index++ {
		err = s.openConnection(index%defaultNodeCount, load)
	}
	return s, err
}

func (s *natsSystem) openConnection(nodeIndex int, load *generator) error {
	connection, err := s.cluster.Connect(nodeIndex)
	if err != nil {
		return err
	}
	inbox := fmt.Sprintf("ack.%d.", len(s.connections))
	s.connections = append(s.connections, connection)
	_, err = connection.Subscribe(inbox+"*", func(reply *nats.Msg) {
		id, err := strconv.ParseUint(reply.Subject[len(inbox):], 10, 64)
		sequence, replyErr := natscluster.ParseAcknowledgement(reply)
		if err := errors.Join(err, replyErr); err != nil {
			load.fail(err)
			return
		}
		load.recordAcknowledgement(id, sequence)
	})
	return err
}

// locateStream is independent of the group's connection, as a Korvel shard is.
func (s *natsSystem) locateStream(m message) int {
	return (int(m.group) + int(m.group)/s.connectionCount) % len(s.streams)
}

func (s *natsSystem) sendMessages(connection int, batch []message) error {
	payload := make([]byte, s.messageBytes)
	for _, m := range batch {
		subject, reply := natscluster.FormatSubject(s.locateStream(m), int(m.group)), fmt.Sprintf("ack.%d.%d", connection, m.id)
		if err := s.connections[connection].PublishRequest(subject, reply, client.FillPayload(payload, uint64(m.id))); err != nil {
			return err
		}
	}
	return nil
}

// verifyMessages reads back a sample.
func (s *natsSystem) verifyMessages(ctx context.Context, acknowledged []message) error {
	for index := 0; index < len(acknowledged); index += 1 + len(acknowledged)/natsSampleCount {
		m := acknowledged[index]
		stored, err := s.streams[s.locateStream(m)].GetMsg(ctx, uint64(m.sequence))
		if err != nil || !bytes.Equal(stored.Data, client.FillPayload(make([]byte, s.messageBytes), uint64(m.id))) {
			return errors.Join(fmt.Errorf("message %d is not stored at sequence %d", m.id, m.sequence), err)
		}
	}
	return nil
}

func (s *natsSystem) listProcessIDs() []int { return s.cluster.ListProcessIDs() }

func (s *natsSystem) Close() error { return s.cluster.Close() }
