package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/benchmarks/internal/client"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const usersPerConnection = 16

// korvelSystem uses the public API over TLS. Accounts and groups are real, with one member each.
type korvelSystem struct {
	*options
	load        *generator
	cluster     *localcluster.Cluster // nil with -profile
	profile     profile.Profile
	connections []*client.Connection
	groupIDs    [][]byte
}

// connectCluster loads the profile of the running cluster, or starts a local one.
func (s *korvelSystem) connectCluster(ctx context.Context) (err error) {
	if s.clientProfilePath != "" {
		s.profile, err = client.LoadProfile(s.clientProfilePath)
		return err
	}
	s.cluster, err = localcluster.Start(ctx, localcluster.Options{
		NodeCount: s.nodeCount, Executable: s.executable, Environment: []string{fmt.Sprint("GOMAXPROCS=", s.coresPerNode)},
		Configure: func(config *node.Config) {
			config.Cluster.GroupShards, config.Storage.SegmentAge.Duration = s.shardCount, s.segmentAge
			config.Service.Retention.Duration = s.retention
		},
	})
	if err != nil {
		return err
	}
	s.profile = s.cluster.Profile()
	return s.cluster.WaitHealthy(ctx)
}

func startKorvel(ctx context.Context, o *options, load *generator) (system, error) {
	s := &korvelSystem{options: o, load: load, groupIDs: make([][]byte, o.groupCount)}
	err := s.connectCluster(ctx)
	if err == nil {
		s.connections, err = client.OpenConnections(ctx, client.Config{Profile: s.profile, HandleResponse: s.handleResponse, Fail: load.fail}, o.connectionCount)
	}
	if err != nil {
		return s, err
	}
	leaves := make([]mls.LeafOptions, s.countUsers())
	return s, s.visitGroups(func(c *client.Connection, index int) (err error) {
		if index < len(leaves) {
			if leaves[index], err = c.EnrolUser(ctx, s.getSessionID(index)); err != nil {
				return err
			}
		}
		s.groupIDs[index], _, err = c.CreateGroup(ctx, s.getSessionID(index), leaves[index%len(leaves)])
		return err
	})
}

func (s *korvelSystem) countUsers() int { return s.connectionCount * usersPerConnection }

func (s *korvelSystem) getSessionID(group int) uint32 { return uint32(group%s.countUsers() + 1) }

// visitGroups visits the groups of each user in order, and the users concurrently.
func (s *korvelSystem) visitGroups(visit func(c *client.Connection, index int) error) error {
	var visitors errgroup.Group
	for user := range s.countUsers() {
		visitors.Go(func() (err error) {
			for index := user; index < s.groupCount && err == nil; index += s.countUsers() {
				err = visit(s.connections[user%s.connectionCount], index)
			}
			return err
		})
	}
	return visitors.Wait()
}

func (s *korvelSystem) encodeMessage(m message) (encoded, generationID []byte) {
	return client.EncodeMessage(s.groupIDs[m.group], 0, uint64(m.id), s.messageBytes)
}

func (s *korvelSystem) sendMessages(connection int, batch []message) error {
	requests := make([]*korvelv1.Request, len(batch))
	for index, m := range batch {
		send := &korvelv1.SendRequest{AfterSequence: max(uint64(m.cursor), 1)}
		send.Message, send.GenerationId = s.encodeMessage(m)
		requests[index] = &korvelv1.Request{
			Id: uint64(m.id) + 1, SessionId: s.getSessionID(int(m.group)), GroupId: s.groupIDs[m.group], Body: &korvelv1.Request_Send{Send: send},
		}
	}
	return s.connections[connection].SendRequests(requests...)
}

func (s *korvelSystem) handleResponse(response *korvelv1.Response) {
	if refusal := response.GetError(); refusal == nil {
		s.load.recordAcknowledgement(response.Id-1, response.GetSend().GetSequence())
	} else if delay := client.GetRetryDelay(refusal); delay > 0 {
		time.AfterFunc(delay, func() { s.load.resendMessage(response.Id-1, refusal.Code == korvelv1.Error_OUTCOME_UNKNOWN) })
	} else {
		s.load.fail(refusal)
	}
}

// verifyMessages requires each log to hold exactly the acknowledged messages, at their sequences.
func (s *korvelSystem) verifyMessages(ctx context.Context, acknowledged []message) error {
	logs := make([][]uint32, s.groupCount)
	for _, m := range acknowledged {
		logs[m.group] = append(logs[m.group], m.id)
	}
	return s.visitGroups(func(c *client.Connection, index int) error {
		expected, head := logs[index], uint64(len(logs[index])+1)
		slices.SortFunc(expected, func(a, b uint32) int { return cmp.Compare(acknowledged[a].sequence, acknowledged[b].sequence) })
		for len(expected) > 0 {
			fetch := &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: head - uint64(len(expected))}}
			response, err := c.CallService(ctx, s.getSessionID(index), &korvelv1.Request{GroupId: s.groupIDs[index], Body: fetch})
			if err != nil {
				return err
			}
			if fetched := response.GetFetch(); fetched.GetHeadSequence() != head || len(fetched.GetRecords()) == 0 {
				return fmt.Errorf("group %d has head %d and returned %d records, expected head %d",
					index, fetched.GetHeadSequence(), len(fetched.GetRecords()), head)
			}
			for _, record := range response.GetFetch().Records {
				m := acknowledged[expected[0]]
				if encoded, _ := s.encodeMessage(m); record.Sequence != uint64(m.sequence) || !bytes.Equal(record.Body, encoded) {
					return fmt.Errorf("record %d of group %d is not message %d", record.Sequence, index, m.id)
				}
				expected = expected[1:]
			}
		}
		return nil
	})
}

func (s *korvelSystem) listProcessIDs() (processIDs []int) {
	if s.cluster == nil {
		return nil
	}
	for _, node := range s.cluster.Nodes() {
		processIDs = append(processIDs, node.GetProcessID())
	}
	return processIDs
}

func (s *korvelSystem) Close() error {
	if s.cluster == nil {
		return nil
	}
	return s.cluster.Close()
}
