package runner

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/stolen"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	probeBytes         = 64
	stolenCallTimeout  = 3 * time.Second
	stolenGroupCount   = 64
	firstProbeInterval = 5 * time.Millisecond
	// lastProbeInterval makes the probes of the nodes outlast a lease.
	lastProbeInterval = 3 * time.Second
	// searchTrialsPerWorker is divided among the stolen.Config.SearchTrialCount of all stolen devices.
	searchTrialsPerWorker = 1 << 16
)

// stolenSessions holds one session of the stolen device on every node. They open before the report,
// so that P6 is tested against gateways that already know the device.
type stolenSessions struct {
	device    *simulatedDevice
	sessions  []*transport.Session
	callCount atomic.Uint64
}

// openStolenSessions subscribes on every node to the hot groups and some others, and records pushes.
func (t *theft) openStolenSessions(ctx context.Context) *stolenSessions {
	s, subscribe := &stolenSessions{device: t.device}, &korvelv1.SubscribeRequest{}
	for _, group := range t.Groups[:min(len(t.Groups), stolenGroupCount)] {
		if state, err := t.device.GetGroup(t.worker.buildGroupID(group)); err == nil {
			subscribe.Groups = append(subscribe.Groups, &korvelv1.GroupCursor{GroupId: state.ID[:], Sequence: state.Sequence})
		}
	}
	for _, client := range t.worker.nodeClients {
		session := client.OpenSession(t.getUserName(), t.device.PrivateKey(), transport.Handler{GroupUpdate: s.recordPush})
		s.sessions = append(s.sessions, session)
		// The result is in the history, and a node may be down.
		go func() {
			_, _ = callOnce(ctx, session, &korvelv1.Request{Body: &korvelv1.Request_Subscribe{Subscribe: subscribe}})
		}()
	}
	return s
}

func (s *stolenSessions) recordPush(update *korvelv1.GroupUpdate) {
	entries := &history.History{}
	for _, record := range update.Records {
		entries.Pushes = append(entries.Pushes, &history.Push{Device: uint32(s.device.index), Group: observe.GetGroupKey(update.GroupId), Sequence: record.Sequence})
	}
	s.device.worker.recorder.Record(entries)
}

func callOnce(ctx context.Context, session *transport.Session, request *korvelv1.Request) (*korvelv1.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, stolenCallTimeout)
	defer cancel()
	return session.CallOnce(ctx, request)
}

// callNode sends request in the session that predates the report. Once the node has ended that, it
// sends request in a new one.
func (s *stolenSessions) callNode(ctx context.Context, node int, request *korvelv1.Request) (*korvelv1.Response, error) {
	response, err := callOnce(ctx, s.sessions[node], request)
	if korvelv1.GetErrorCode(err) != korvelv1.Error_DEVICE_REVOKED {
		return response, err
	}
	session := s.device.worker.nodeClients[node].OpenSession(s.device.User(), s.device.PrivateKey(), transport.Handler{})
	defer session.Close()
	return callOnce(ctx, session, request)
}

// Call implements stolen.Caller, on each node in turn.
func (s *stolenSessions) Call(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	return s.callNode(ctx, int(s.callCount.Add(1))%len(s.sessions), request)
}

func (s *stolenSessions) close() {
	for _, session := range s.sessions {
		session.Close()
	}
}

// copyStolenState copies the device's secrets.
func (t *theft) copyStolenState() (err error) {
	config := stolen.Config{
		OlderSecrets: t.initialSecrets, SearchTrialCount: searchTrialsPerWorker / int64(len(t.worker.revocations)*len(t.thefts)),
		Caller: t.sessions, Seed: t.worker.plan.NewRandom("stolen device", t.User).Uint64() + uint64(t.index),
		ObserveCommit: t.recordStolenCommit, ObserveCreation: t.recordCreation, GroupPercent: t.StolenActionPercent,
	}
	for _, s := range t.siblings {
		config.SiblingKeys = append(config.SiblingKeys, s.id[:])
	}
	if config.Secrets, err = t.device.ExportSecrets(); err != nil {
		return err
	}
	t.stolenState, err = stolen.Load(config)
	return err
}

func (r *revocation) recordCreation(id engine.GroupID, revocationCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.creationCounts[id] = revocationCount
}

// recordStolenCommit tells the checker which commits justify a gap (P7).
func (t *theft) recordStolenCommit(actionName string, commit []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch actionName {
	case stolen.ActionMalformedCommit:
		t.record.MalformedCommits = append(t.record.MalformedCommits, history.ComputeDigest(commit))
	case stolen.ActionSelectiveCommit:
		t.record.SelectiveCommits = append(t.record.SelectiveCommits, history.ComputeDigest(commit))
	case stolen.ActionHijackLeaf, stolen.ActionChangeSafetyNumber:
		t.record.HijackingCommits = append(t.record.HijackingCommits, history.ComputeDigest(commit))
	}
}

func (t *theft) performStolenActions(ctx context.Context) {
	for _, action := range t.StolenDeviceActions {
		if t.stolenState != nil && ctx.Err() == nil && stolen.HasAction(action) {
			outcome, err := t.stolenState.Perform(ctx, action)
			t.reportError("stolen device action "+action, err)
			t.worker.logger.Info("stolen device action", "user", t.User, "action", action, "attempts", outcome.AttemptCount, "accepted", outcome.AcceptedCount)
		}
	}
}

// probeNodes asks every node, from the acknowledgement on and at growing intervals, to serve the
// stolen device (P6) and to hand out a KeyPackage of its user (P2). The checker judges the answers.
func (t *theft) probeNodes(ctx context.Context, sessions *stolenSessions) {
	group := t.worker.buildGroupID(t.Groups[len(t.Groups)-1])
	var tasks sync.WaitGroup
	for node := range t.worker.nodeClients {
		tasks.Go(func() { t.probeClaim(ctx, node) })
		tasks.Go(func() {
			for interval := time.Duration(0); interval < lastProbeInterval && sleepFor(ctx, interval); interval = max(2*interval, firstProbeInterval) {
				fetch := &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{MaxBytes: 1}}
				_, _ = sessions.callNode(ctx, node, &korvelv1.Request{GroupId: group[:], Body: fetch})
			}
		})
	}
	tasks.Wait()
}
