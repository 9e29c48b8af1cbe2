package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"

	"korvel.example/korvel/benchmarks/internal/client"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	messageBytes = 500
	// setupRecordCount covers a group's creation and the commit that adds its members.
	setupRecordCount   = 2
	fetchedRecordCount = 10
)

// storedGroup is a group as its owner knows it. It makes one request at a time.
type storedGroup struct {
	owner       *owner
	id          []byte
	memberCount int

	mutex sync.Mutex
	state *mls.Group // nil unless the group is committable
	epoch uint64
	// checksums has an entry for the body of each record after the creation.
	checksums []uint32
}

func (o *owner) createGroup(ctx context.Context, additions []*mls.Proposal) (g *storedGroup, err error) {
	g = &storedGroup{owner: o, memberCount: 1 + len(additions)}
	if g.id, g.state, err = o.connection.CreateGroup(ctx, o.sessionID, o.leaf); err != nil {
		return g, err
	}
	return g, g.submitCommit(ctx, mls.CommitOptions{Proposals: additions, OmitPath: true})
}

func (g *storedGroup) getHead() uint64 { return uint64(1 + len(g.checksums)) }

func (g *storedGroup) callService(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	request.GroupId = g.id
	return g.owner.connection.CallService(ctx, g.owner.sessionID, request)
}

// appendRecord requires request to store body at the next sequence.
func (g *storedGroup) appendRecord(ctx context.Context, request *korvelv1.Request, body []byte) error {
	response, err := g.callService(ctx, request)
	g.checksums = append(g.checksums, crc32.ChecksumIEEE(body))
	if sequence := max(response.GetSend().GetSequence(), response.GetCommit().GetSequence()); err == nil && sequence != g.getHead() {
		return fmt.Errorf("group %x stored a record at sequence %d, expected %d", g.id, sequence, g.getHead())
	}
	return err
}

func (g *storedGroup) submitCommit(ctx context.Context, options mls.CommitOptions) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	result, err := g.state.Commit(options)
	if err != nil {
		return err
	}
	request := client.BuildCommitRequest(result, g.getHead())
	g.state, g.epoch = result.Group, g.epoch+1
	return g.appendRecord(ctx, request, request.GetCommit().Commit)
}

func (g *storedGroup) updateLeaf(ctx context.Context) error {
	return g.submitCommit(ctx, mls.CommitOptions{})
}

func (g *storedGroup) sendMessage(ctx context.Context) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	send := &korvelv1.SendRequest{AfterSequence: g.getHead()}
	send.Message, send.GenerationId = client.EncodeMessage(g.id, g.epoch, rand.Uint64(), messageBytes)
	return g.appendRecord(ctx, &korvelv1.Request{Body: &korvelv1.Request_Send{Send: send}}, send.Message)
}

// fetchRecords reads the latest records and compares them with what was sent.
func (g *storedGroup) fetchRecords(ctx context.Context) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	fetch := &korvelv1.FetchRequest{AfterSequence: g.getHead() - min(g.getHead()-setupRecordCount, fetchedRecordCount)}
	response, err := g.callService(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: fetch}})
	if err != nil {
		return err
	}
	fetched, expected := response.GetFetch(), g.checksums[fetch.AfterSequence-1:]
	if fetched.GetHeadSequence() != g.getHead() || len(fetched.Records) != len(expected) {
		return fmt.Errorf("group %x has head %d and returned %d records, expected %d and %d",
			g.id, fetched.GetHeadSequence(), len(fetched.GetRecords()), g.getHead(), len(expected))
	}
	for index, record := range fetched.Records {
		if crc32.ChecksumIEEE(record.Body) != expected[index] {
			return fmt.Errorf("record %d of group %x differs from what was sent", record.Sequence, g.id)
		}
	}
	return nil
}
