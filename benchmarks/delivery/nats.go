package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/prometheus/procfs"

	"korvel.example/korvel/benchmarks/internal/cpuset"
	"korvel.example/korvel/benchmarks/internal/natscluster"
)

const (
	// natsRepublish has each stream publish a stored message to a core subject of its group. A connected
	// device gets it at most once. Recovering what a device missed is left to the application.
	natsRepublish = "nats-republish"
	// natsConsumers gives each device a push consumer of each stream, filtered to its groups, in memory and
	// without acknowledgements. A device could resume from one sequence for each stream.
	natsConsumers = "nats-consumers"

	defaultStreamCount = 1 // The cheapest; see journal/delivery-comparison.md.
	republishPrefix    = "g."
	inboxCapacity      = 256
)

// natsSystem has one subject for each group. It neither authenticates nor authorizes.
type natsSystem struct {
	*generator
	*natscluster.Cluster
	streams []jetstream.Stream
}

func startNATS(ctx context.Context, g *generator) (system, error) {
	cluster, err := natscluster.Start(natscluster.Options{NodeCount: g.plan.Workload.Cluster.NodeCount, CoresPerNode: g.coresPerNode, UsesTLS: true})
	if err != nil {
		return nil, err
	}
	s := &natsSystem{generator: g, Cluster: cluster}
	s.streams, err = cluster.CreateStreams(ctx, cmp.Or(g.shardCount, defaultStreamCount), func(config *jetstream.StreamConfig) {
		config.MaxConsumers = len(g.devices)
		if g.system == natsRepublish {
			config.RePublish = &jetstream.RePublish{Source: config.Subjects[0], Destination: republishPrefix + "{{wildcard(1)}}"}
		}
	})
	return s, errors.Join(err, cpuset.PinProcesses(cluster.ListProcessIDs(), g.coresPerNode))
}

func (s *natsSystem) sampleNodes(_ context.Context, nodes []nodeRecord) ([]nodeRecord, error) {
	processIDs := s.ListProcessIDs()
	if nodes == nil {
		nodes = make([]nodeRecord, len(processIDs))
	}
	for index, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return nodes, err
		}
		status, err := process.Stat()
		if err != nil {
			return nodes, err
		}
		nodes[index].Samples = append(nodes[index].Samples, nodeSample{time.Now(), status.CPUTime(), float64(status.ResidentMemory())})
	}
	return nodes, nil
}

func (s *natsSystem) locateStream(g *group) int { return g.number % len(s.streams) }

type natsConnection struct {
	*device
	system *natsSystem
	client *nats.Conn
}

func (s *natsSystem) connectDevice(ctx context.Context, d *device) (_ connection, err error) {
	c, inbox := &natsConnection{device: d, system: s}, make(chan *nats.Msg, inboxCapacity)
	if c.client, err = s.Connect(d.index % s.plan.Workload.Cluster.NodeCount); err != nil {
		return nil, err
	}
	go func() {
		for received := range inbox {
			if err := c.handleMessage(received); err != nil {
				s.fail(err)
			}
		}
	}()
	subjects := []string{fmt.Sprint("d.", d.index)}
	if s.system == natsConsumers {
		err = c.createConsumers(ctx, subjects[0])
	} else {
		subjects = nil
		for _, subscribed := range d.subscriptions {
			subjects = append(subjects, fmt.Sprint(republishPrefix, subscribed.group.number))
		}
	}
	for index := 0; index < len(subjects) && err == nil; index++ {
		_, err = c.client.ChanSubscribe(subjects[index], inbox)
	}
	return c, cmp.Or(err, c.client.FlushTimeout(drainTimeout))
}

func (c *natsConnection) createConsumers(ctx context.Context, subject string) error {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	filters := map[int][]string{}
	for _, s := range c.subscriptions {
		index := c.system.locateStream(s.group)
		filters[index] = append(filters[index], natscluster.FormatSubject(index, s.group.number))
	}
	for index, subjects := range filters {
		_, err := c.system.streams[index].CreatePushConsumer(ctx, jetstream.ConsumerConfig{
			DeliverSubject: subject, FilterSubjects: subjects, AckPolicy: jetstream.AckNonePolicy,
			Replicas: 1, MemoryStorage: true, InactiveThreshold: time.Hour,
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *natsConnection) handleMessage(received *nats.Msg) error {
	_, suffix, _ := strings.Cut(received.Subject, ".")
	number, err := strconv.Atoi(suffix)
	sequence, sequenceErr := c.system.parseSequence(received)
	if err := errors.Join(err, sequenceErr); err != nil {
		return fmt.Errorf("message of subject %q: %w", received.Subject, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.findSubscription(number); s != nil {
		c.recordDelivery(s, sequence, received.Data)
	}
	return nil
}

func (s *natsSystem) parseSequence(received *nats.Msg) (uint64, error) {
	if s.system == natsRepublish {
		return strconv.ParseUint(received.Header.Get(jetstream.SequenceHeader), 10, 64)
	}
	metadata, err := received.Metadata()
	if err != nil {
		return 0, err
	}
	return metadata.Sequence.Stream, nil
}

func (c *natsConnection) sendMessage(ctx context.Context, g *group, body, _ []byte) (uint64, error) {
	reply, err := c.client.RequestWithContext(ctx, natscluster.FormatSubject(c.system.locateStream(g), g.number), body)
	if err != nil {
		return 0, err
	}
	return natscluster.ParseAcknowledgement(reply)
}

func (c *natsConnection) reconnect() error {
	return errors.New("the NATS systems require reconnects_per_second = 0")
}
