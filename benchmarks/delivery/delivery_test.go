package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/history"
)

func TestWrongDeliveriesFailTheRun(t *testing.T) {
	type delivery struct {
		deviceIndex, groupNumber int
		sequence                 uint64
		body                     string
	}
	for expected, last := range map[string]delivery{
		"after record 3":        {0, 7, 3, "a"},
		"record 2 of group 7":   {0, 7, 2, "b"},
		"the sequences 3 and 4": {1, 7, 4, "a"},
		"is no message":         {1, 7, 3, "altered"},
		"is no member":          {1, 8, 3, "a"},
	} {
		ctx, fail := context.WithCancelCause(t.Context())
		g, target := &generator{fail: fail, result: measurements{Seconds: history.NewSeconds(time.Second)}}, &group{number: 7}
		target.addMessage([]byte("a"), 0)
		target.addMessage([]byte("b"), 0)
		devices := [2]device{}
		for index := range devices {
			devices[index].generator, devices[index].subscriptions = g, []subscription{{group: target}}
		}
		for _, next := range []delivery{{0, 7, 3, "a"}, last} {
			if ctx.Err() != nil {
				t.Fatalf("a correct delivery failed: %v", context.Cause(ctx))
			}
			if s := devices[next.deviceIndex].findSubscription(next.groupNumber); s != nil {
				devices[next.deviceIndex].recordDelivery(s, next.sequence, []byte(next.body))
			}
		}
		if err := context.Cause(ctx); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: got error %v, expected %q", last, err, expected)
		}
		fail(nil)
	}
}

func TestFailoverRequiresEveryDisplacedDevice(t *testing.T) {
	m := measurements{
		Start: time.UnixMilli(0), Nodes: []nodeRecord{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}},
		Resumptions: [][]resumption{{{0, 2}, {500, 1}, {4000, 2}, {9000, 1}}, {{0, 1}, {500, 2}, {8000, 2}}},
	}
	if result, err := m.summarizeFailover("a", time.UnixMilli(1000)); err != nil || result.DisplacedCount != 1 || result.Resumption.Max != 3000 {
		t.Errorf("got %+v and error %v, expected one device that resumed after 3000 ms", result, err)
	}
	m.Resumptions = append(m.Resumptions, []resumption{{0, 1}})
	if _, err := m.summarizeFailover("a", time.UnixMilli(1000)); err == nil {
		t.Error("a device that never resumed caused no error")
	}
}
