package engine_test

import (
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The copy is the store of a process that was killed before the response to its enrolment or recovery.
func TestStoreOfAnAcceptedEnrolmentIsNotErasable(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	var source, copied atomic.Pointer[store.Store]
	configure := func(config *engine.Config) {
		p.configureDevice(config)
		source.Store(new(config.Store))
	}
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetEnrol() != nil {
			copied.Store(new(h.copyStore(*source.Load())))
		}
	}))
	enrolled := h.enrolUser(configure)
	enrolledCopy := *copied.Load()
	checkStore := func(interrupted store.Store) error {
		config := h.BuildConfig(enrolled.User(), "erased")
		return engine.CheckUnfinishedLink(h.ctx, engine.Config{Client: config.Client, Store: interrupted})
	}
	h.requireErrorIs(checkStore(enrolledCopy), engine.ErrAlreadyEnrolled)
	h.startDevice(engine.Recover, enrolled.User(), configure)
	h.requireErrorIs(checkStore(*copied.Load()), engine.ErrAlreadyEnrolled)
	h.requireErrorIs(checkStore(enrolledCopy), engine.ErrRevoked)
}
