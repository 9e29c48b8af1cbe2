package e2e

import (
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
)

func TestIdempotencyKeyRepeatsOnlyAMessageThatARestoreLost(t *testing.T) {
	s := newRestoreScenario(t)
	s.createGroups(1)
	sendText := func(text string) engine.Position {
		position, err := s.laptop.SendWithKey(s.ctx, s.groups[0], []byte(text), "key of "+text)
		s.requireNoError(err)
		return position
	}
	kept := sendText("kept")
	rollBack := s.createBackup()
	lost := sendText("lost")
	rollBack()
	s.resumeShards(restore.Options{})

	if repeated := sendText("kept"); repeated != kept {
		t.Errorf("the kept message has position %+v, expected %+v", repeated, kept)
	}
	if first, second := sendText("lost"), sendText("lost"); first == lost || second != first {
		t.Fatalf("the message lost at %+v has positions %+v and %+v, expected one new position", lost, first, second)
	}
	s.waitForTexts([]string{"kept", "lost"}, s.colleague)
}

func TestIdempotencyKeyRepeatsAMessageLostWithARejoin(t *testing.T) {
	s := newRestoreScenario(t)
	phone, rollBack := s.rejoinAfterBackup()
	sendText := func(text string) { s.requireSuccess(phone.SendWithKey(s.ctx, s.groups[0], []byte(text), text)) }
	texts := []string{"repeated before the next rejoin", "repeated after it"}
	s.colleague.Disconnect()
	for _, text := range texts {
		sendText(text)
	}
	rollBack()
	s.resumeShards(restore.Options{})
	s.colleague.Connect()
	for _, text := range texts {
		sendText(text)
	}
	s.waitForTexts(texts, s.colleague)
}
