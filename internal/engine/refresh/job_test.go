package refresh

import (
	"testing"
	"time"
)

func TestSiblingOutwaitsTheCollectionOfAJob(t *testing.T) {
	d := newFakeDevice(t)
	d.handleEvent(Resumed{})
	d.addGroup(Group{MemberCount: 3})
	d.revocationCount++
	d.reportAccount(AccountChanged{OwnCount: 1, IsJob: true})
	d.handleEvent(ReplacementUploaded{RevocationCount: 1})
	if d.advanceTime(29 * time.Second); len(d.attempts) != 0 {
		t.Fatalf("attempts = %v after 29 s, expected none", d.attempts)
	}
	if d.advanceTime(time.Second); len(d.attempts) != 1 {
		t.Fatalf("attempts = %v after 30 s, expected 1", d.attempts)
	}
}
