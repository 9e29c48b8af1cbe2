package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/internal/node"
	"korvel.example/korvel/internal/profile"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	usersPerConnection = 16
	generationIDBytes  = 32
	senderDataBytes    = 28
	// framingBytes is the size of an MLSMessage with a PrivateMessage, less its two ciphertexts.
	framingBytes = 34
)

// korvelSystem uses the public API over TLS. Accounts and groups are real, with one member each.
// A message is a PrivateMessage whose ciphertexts are random, which a server cannot tell.
type korvelSystem struct {
	*options
	load        *generator
	cluster     *localcluster.Cluster // nil with -profile
	profile     profile.Profile
	generatorID int64 // keeps the user names of several generators apart
	connections []*korvelConnection
	groups      []korvelGroup
	// responses has a channel for each user.
	responses []chan *korvelv1.Response
}

type korvelGroup struct {
	id     []byte
	cursor atomic.Uint64
}

// connectCluster loads the profile of the running cluster, or starts a local one.
func (s *korvelSystem) connectCluster(ctx context.Context) (err error) {
	if s.clientProfilePath != "" {
		if s.profile, err = profile.Load(s.clientProfilePath); err == nil && (!s.profile.IsDevelopment || len(s.profile.Addresses) == 0) {
			err = fmt.Errorf("profile %s needs addresses and a development issuer", s.clientProfilePath)
		}
		return err
	}
	s.cluster, err = localcluster.Start(ctx, localcluster.Options{
		NodeCount: nodeCount, Executable: s.executable, Environment: []string{fmt.Sprint("GOMAXPROCS=", s.coresPerNode)},
		Configure: func(config *node.Config) { config.Cluster.GroupShards = s.shardCount },
	})
	if err != nil {
		return err
	}
	s.profile = s.cluster.Profile()
	return s.cluster.WaitHealthy(ctx)
}

func startKorvel(ctx context.Context, o *options, load *generator) (system, error) {
	s := &korvelSystem{options: o, load: load, generatorID: rand.Int64(), groups: make([]korvelGroup, o.groupCount)}
	err := s.connectCluster(ctx)
	// The random order spreads the connections of several generators over all nodes.
	nodeOrder := rand.Perm(len(s.profile.Addresses))
	for index := 0; index < o.connectionCount && err == nil; index++ {
		err = s.openConnection(ctx, s.profile.Addresses[nodeOrder[index%len(nodeOrder)]])
	}
	if err != nil {
		return s, err
	}
	leaves := make([]mls.LeafOptions, o.connectionCount*usersPerConnection)
	for range leaves {
		s.responses = append(s.responses, make(chan *korvelv1.Response, 1))
	}
	return s, s.visitGroups(func(c *korvelConnection, index int) (err error) {
		user := s.getMember(index)
		if user == index {
			if leaves[user], err = c.enrolUser(ctx, user); err != nil {
				return err
			}
		}
		s.groups[index].id = ciphersuite.Default().RandomSecret()[:korvelv1.GroupIDBytes]
		s.groups[index].cursor.Store(1)
		return c.createGroup(ctx, user, s.groups[index].id, leaves[user])
	})
}

func (s *korvelSystem) getMember(group int) int { return group % len(s.responses) }

// visitGroups visits the groups of each user in order, and the users concurrently.
func (s *korvelSystem) visitGroups(visit func(c *korvelConnection, index int) error) error {
	var visitors errgroup.Group
	for user := range s.responses {
		visitors.Go(func() (err error) {
			for index := user; index < s.groupCount && err == nil; index += len(s.responses) {
				err = visit(s.connections[user%s.connectionCount], index)
			}
			return err
		})
	}
	return visitors.Wait()
}

func (s *korvelSystem) encodeMessage(m message) (encoded, generationID []byte) {
	payload := m.fillPayload(make([]byte, s.messageBytes-framingBytes))
	return (&mls.Message{Private: &mls.PrivateMessage{
		GroupID: s.groups[m.group].id, ContentType: mls.ContentApplication,
		EncryptedSenderData: payload[:senderDataBytes], Ciphertext: payload[senderDataBytes:],
	}}).Marshal(), payload[:generationIDBytes]
}

func (s *korvelSystem) sendMessages(connection int, batch []message) error {
	requests := make([]*korvelv1.Request, len(batch))
	for index, m := range batch {
		send := &korvelv1.SendRequest{AfterSequence: s.groups[m.group].cursor.Load()}
		send.Message, send.GenerationId = s.encodeMessage(m)
		requests[index] = &korvelv1.Request{
			Id: uint64(m.id) + 1, SessionId: uint32(s.getMember(int(m.group)) + 1), GroupId: s.groups[m.group].id, Body: &korvelv1.Request_Send{Send: send},
		}
	}
	return s.connections[connection].sendRequests(requests...)
}

// verifyMessages requires each log to hold exactly the acknowledged messages, at their sequences.
func (s *korvelSystem) verifyMessages(ctx context.Context, acknowledged []message) error {
	logs := make([][]uint32, s.groupCount)
	for _, m := range acknowledged {
		logs[m.group] = append(logs[m.group], m.id)
	}
	return s.visitGroups(func(c *korvelConnection, index int) error {
		expected, head := logs[index], uint64(len(logs[index])+1)
		slices.SortFunc(expected, func(a, b uint32) int { return cmp.Compare(acknowledged[a].sequence, acknowledged[b].sequence) })
		for len(expected) > 0 {
			fetch := &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: head - uint64(len(expected))}}
			response, err := c.callService(ctx, s.getMember(index), &korvelv1.Request{GroupId: s.groups[index].id, Body: fetch})
			if err != nil {
				return err
			}
			if fetched := response.GetFetch(); fetched.GetHeadSequence() != head || len(fetched.GetRecords()) == 0 {
				return fmt.Errorf("group %d has head %d and returned %d records, expected head %d", index, fetched.GetHeadSequence(), len(fetched.GetRecords()), head)
			}
			for _, record := range response.GetFetch().Records {
				m := acknowledged[expected[0]]
				if encoded, _ := s.encodeMessage(m); record.Sequence != m.sequence || !bytes.Equal(record.Body, encoded) {
					return fmt.Errorf("record %d of group %d is not message %d", record.Sequence, index, m.id)
				}
				expected = expected[1:]
			}
		}
		return nil
	})
}

func (s *korvelSystem) saveProfile(ctx context.Context) {
	cpuProfile, err := s.cluster.Nodes()[0].FetchEndpoint(ctx, fmt.Sprint("/debug/pprof/profile?seconds=", max(1, int(s.duration.Seconds())-1)))
	if err == nil {
		err = os.WriteFile(s.profilePath, cpuProfile, 0o644)
	}
	if err != nil {
		log.Print("CPU profile: ", err)
	}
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
	for _, c := range s.connections {
		c.client.Close()
	}
	if s.cluster == nil {
		return nil
	}
	return s.cluster.Close()
}
