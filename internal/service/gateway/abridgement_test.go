package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const leafCiphertextBytes = 1000

// appendAbridgeableCommit appends a deferrable commit of author with one ciphertext for each of recipients.
func (b *backend) appendAbridgeableCommit(id groupID, author string, recipients []string) {
	plan := &servicepb.AbridgementPlan{}
	for index, user := range recipients {
		plan.RecipientNodes = append(plan.RecipientNodes, uint32(2*index))
		plan.LeafUsers = append(plan.LeafUsers, servicepb.HashUser(user))
	}
	ciphertext := wire.AppendVector([]byte{0}, make([]byte, leafCiphertextBytes))
	path := &mls.UpdatePath{
		Leaf:  &mls.LeafNode{Source: mls.LeafSourceCommit, Credential: mls.NewBasicCredential([]byte(author))},
		Nodes: []mls.UpdatePathNode{{EncryptedPathSecrets: bytes.Repeat(ciphertext, len(recipients))}},
	}
	content := mls.FramedContent{Sender: mls.Sender{Type: mls.SenderMember}, ContentType: mls.ContentCommit, Commit: &mls.Commit{Path: path}}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	event := b.applyRecord(id, (&mls.Message{Public: &mls.PublicMessage{FramedContent: content}}).Marshal(), nil, nil)
	event.Records[0].Kind, event.Records[0].User = korvelv1.Record_COMMIT, author
	event.IsDeferrable, event.AbridgementPlan = true, wirefield.EncodeMessage(plan)
	b.publishEvent(event)
}

func TestHeldCommitReachesEachSessionInItsForm(t *testing.T) {
	runWithFullLink(t, func(t *testing.T, b *backend, g *Gateway, _ func()) {
		users := []string{"author", "abridged", "complete", "offline"}
		id := b.createGroups(1, users...)[0]
		expectedCounts := map[*testSession]int64{}
		for user, ciphertextCount := range map[string]int64{"author": 3, "abridged": 1, "complete": 3} {
			s := connectClient(t, g).newSession(user)
			request := s.buildAuthentication()
			request.GetAuthenticate().AcceptsAbridgedCommits = user != "complete"
			s.expectCode(request, codeSuccess)
			s.expectChangedGroups(s.sendRequest(buildResume([]groupID{id}, false)))
			s.receivedBytes.Store(0)
			expectedCounts[s] = ciphertextCount
		}
		time.Sleep(5 * time.Second)
		b.appendAbridgeableCommit(id, users[0], users[1:])
		time.Sleep(35 * time.Second) // The record cache has expired it.
		expectMetric(t, g, "held_commits_total", 1)
		b.appendRecord(id, nil, nil, nil)
		time.Sleep(time.Second)
		for s, expected := range expectedCounts {
			count, sequences := s.receivedBytes.Load()/leafCiphertextBytes, s.getPushes().sequences
			if count != expected || !slices.Equal(sequences, []uint64{2, 3}) {
				t.Errorf("%s received the records %v with %d ciphertexts, expected [2 3] and %d", s.user, sequences, count, expected)
			}
		}
	})
}
