package runner

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/stolen"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	probeBytes         = 64
	controlProbeCount  = 3
	stolenCallTimeout  = 3 * time.Second
	stolenGroupCount   = 64
	firstProbeInterval = 5 * time.Millisecond
	// lastProbeInterval makes the probes of the nodes outlast a lease.
	lastProbeInterval = 3 * time.Second
)

// stolenSessions holds one session of the stolen device on every node. They open before the report,
// so that P6 is tested against gateways that already know the device.
type stolenSessions struct {
	device    *simulatedDevice
	sessions  []*transport.Session
	callCount atomic.Uint64
}

// openStolenSessions subscribes on every node to the hot groups and some others, and records pushes.
func (r *revocation) openStolenSessions(ctx context.Context) *stolenSessions {
	s, subscribe := &stolenSessions{device: r.stolen}, &korvelv1.SubscribeRequest{}
	for _, group := range r.Groups[:min(len(r.Groups), stolenGroupCount)] {
		if state, err := r.stolen.GetGroup(r.worker.buildGroupID(group)); err == nil {
			subscribe.Groups = append(subscribe.Groups, &korvelv1.GroupCursor{GroupId: state.ID[:], Sequence: state.Sequence})
		}
	}
	for _, client := range r.worker.nodeClients {
		session := client.OpenSession(r.stolen.User(), r.stolen.PrivateKey(), transport.Handler{GroupUpdate: s.recordPush})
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

// copyStolenState copies the device's secrets, then sends the control probes that the copy must decrypt.
func (r *revocation) copyStolenState(ctx context.Context, sessions *stolenSessions) (err error) {
	config := stolen.Config{Caller: sessions, Seed: r.worker.plan.NewRandom("stolen device", r.User).Uint64(), ObserveCommit: r.recordStolenCommit}
	for _, s := range r.siblings {
		config.SiblingKeys = append(config.SiblingKeys, s.id[:])
	}
	if config.Secrets, err = r.stolen.ExportSecrets(); err != nil {
		return err
	}
	// Where a malformed commit has made the SDK drop a group's secrets, the copy keeps earlier ones.
	for id, secrets := range r.initialSecrets.Groups {
		if config.Secrets.Groups[id].Group == nil {
			config.Secrets.Groups[id] = secrets
		}
	}
	r.stolenState, err = stolen.Load(config)
	ctx, cancel := context.WithTimeout(ctx, r.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, group := range r.Groups[max(len(r.Groups)-controlProbeCount, 0):] {
		probes.Go(func() error { return r.sendControlProbe(ctx, group) })
	}
	return errors.Join(err, probes.Wait())
}

// recordStolenCommit tells the checker which commits justify a gap (P7).
func (r *revocation) recordStolenCommit(actionName string, commit []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch actionName {
	case stolen.ActionMalformedCommit:
		r.record.MalformedCommits = append(r.record.MalformedCommits, history.ComputeDigest(commit))
	case stolen.ActionHijackLeaf:
		r.record.HijackingCommits = append(r.record.HijackingCommits, history.ComputeDigest(commit))
	}
}

func (r *revocation) sendControlProbe(ctx context.Context, group int) error {
	sender := r.findConnectedMember(group)
	sender.connectionMutex.RLock()
	defer sender.connectionMutex.RUnlock()
	sequence, err := sender.sendMessage(ctx, sender.Device, r.worker.buildGroupID(group), observe.BuildPlaintext(probeBytes, 0))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.controlSequences[uint64(group)] = sequence
	return err
}

func (r *revocation) performStolenActions(ctx context.Context) {
	for _, action := range r.StolenDeviceActions {
		if r.stolenState != nil && ctx.Err() == nil {
			outcome, err := r.stolenState.Perform(ctx, action)
			r.reportError("stolen device action "+action, err)
			r.worker.logger.Info("stolen device action", "user", r.User, "action", action, "attempts", outcome.AttemptCount, "accepted", outcome.AcceptedCount)
		}
	}
}

// probeNodes asks every node, from the acknowledgement on and at growing intervals, to serve the
// stolen device (P6) and to hand out a KeyPackage of its user (P2). The checker judges the answers.
func (r *revocation) probeNodes(ctx context.Context, sessions *stolenSessions) {
	group := r.worker.buildGroupID(r.Groups[len(r.Groups)-1])
	var tasks sync.WaitGroup
	for node := range r.worker.nodeClients {
		tasks.Go(func() { r.probeClaim(ctx, node) })
		tasks.Go(func() {
			for interval := time.Duration(0); interval < lastProbeInterval && sleepFor(ctx, interval); interval = max(2*interval, firstProbeInterval) {
				fetch := &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{MaxBytes: 1}}
				_, _ = sessions.callNode(ctx, node, &korvelv1.Request{GroupId: group[:], Body: fetch})
			}
		})
	}
	tasks.Wait()
}
