package affinity

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	reportInterval = 2 * time.Second
	// hintInterval is the time for which the users that a home should follow are collected.
	hintInterval    = 250 * time.Millisecond
	maxUsersPerHint = 1024
	homeRetention   = 14 * 24 * time.Hour
	// After a change of the plan, clients are told over this many reports, so that they move gradually.
	updateReportCount = 50
	// Up to maxReplicatedSessions in the cluster, every gateway follows the users of undirected sessions. That
	// takes about 8 KB for each session. Their hints are repeated twice within undirectedRetention.
	maxReplicatedSessions = 64_000
	undirectedRetention   = 3 * time.Minute
)

// PropagationTime is how long after a change of the sessions every gateway has the resulting plan. A gateway
// reports, the coordinator waits two intervals for others, and the next reports fetch the plan; half an interval is left
// for the calls.
const PropagationTime = 4*reportInterval + reportInterval/2

var (
	reportGateway    = servicepb.NewStub[servicepb.GatewayReport, servicepb.AffinityPlan](servicepb.MethodReportGateway)
	coordinatorShard = shard.NewID(shard.KindAccount, 0)
)

// Session describes the session of an active device.
type Session struct {
	Organization, User string
	// AcceptsHomes is AuthenticateRequest.accepts_home_addresses.
	AcceptsHomes bool
	Client       Client
}

// Client is the connection of a Session.
type Client interface {
	// UpdateHomes calls Directory.AssignHomes, and tells the client if the addresses have changed.
	UpdateHomes()
}

// Config configures a Directory.
type Config struct {
	Router        shard.Router
	Zone          string
	IsGatewayOnly bool
	// ClientAddress is this node's address as clients know it, or empty.
	ClientAddress string
	// Sessions yields the gateway's sessions.
	Sessions iter.Seq[Session]
	// RetainUser makes this gateway follow the groups of a user.
	RetainUser func(user string, duration time.Duration)
}

// Directory is a gateway's copy of the plan. It is safe for concurrent use.
type Directory struct {
	config Config
	record *servicepb.GatewayRecord

	mutex sync.Mutex
	plan  *plan
	// hints holds, for each gateway, the users that it has yet to be told of.
	hints map[shard.NodeID]*servicepb.RetentionHint
}

// NewDirectory returns a Directory with an empty plan.
func NewDirectory(config Config) *Directory {
	d := &Directory{config: config, plan: newPlan(&servicepb.AffinityPlan{}), hints: map[shard.NodeID]*servicepb.RetentionHint{}}
	d.record = &servicepb.GatewayRecord{
		NodeId: uint64(config.Router.NodeID()), Zone: config.Zone, Address: config.ClientAddress, RunId: rand.Uint64(),
		IsGatewayOnly: config.IsGatewayOnly,
	}
	config.Router.RegisterNodeHandler(servicepb.NodeMethodRetainUsers, func(request shard.Request) {
		request.ServeInGoroutine(d.retainUsers)
	})
	return d
}

func (d *Directory) retainUsers(_ context.Context, payload []byte) ([]byte, error) {
	var hint servicepb.RetentionHint
	err := hint.UnmarshalVT(payload)
	for _, user := range hint.HomeUsers {
		d.config.RetainUser(user, homeRetention)
	}
	for _, user := range hint.UndirectedUsers {
		d.config.RetainUser(user, undirectedRetention)
	}
	return nil, err
}

// AssignHomes makes the homes of the user of session follow that user's groups, and returns the addresses
// to which the client is directed.
func (d *Directory) AssignHomes(session Session) (addresses []string, isElsewhere bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A client that ignores the addresses is unlikely to reach a home, unless every gateway is one.
	if !session.AcceptsHomes && len(d.plan.Gateways) > tierCount {
		if d.plan.sessionCount <= maxReplicatedSessions {
			for _, gateway := range d.plan.Gateways {
				hint := d.getHint(gateway)
				hint.UndirectedUsers = append(hint.UndirectedUsers, session.User)
			}
		}
		return nil, false
	}
	homes := d.plan.listHomes(session.Organization, session.User, d.record.NodeId)
	for _, home := range homes {
		hint := d.getHint(home)
		hint.HomeUsers = append(hint.HomeUsers, session.User)
		// A new gateway keeps its clients until the plan includes it.
		if home.Address != "" && session.AcceptsHomes && hasNode(d.plan.Gateways, d.record.NodeId) {
			addresses = append(addresses, home.Address)
		}
	}
	return addresses, len(addresses) > 0 && !hasNode(homes, d.record.NodeId)
}

func (d *Directory) getHint(gateway *servicepb.GatewayRecord) *servicepb.RetentionHint {
	node := shard.NodeID(gateway.NodeId)
	if d.hints[node] == nil {
		d.hints[node] = &servicepb.RetentionHint{}
	}
	return d.hints[node]
}

// Run reports the gateway's sessions and sends hints until ctx ends.
func (d *Directory) Run(ctx context.Context) {
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		for shard.SleepContext(ctx, hintInterval) {
			d.sendHints()
		}
	})
	var outdatedClients []Client
	var batchSize int
	for hintTime := time.Now(); shard.SleepContext(ctx, reportInterval); {
		version := d.plan.Version
		d.sendReport(ctx)
		if d.plan.Version != version { // Homes have changed or restarted.
			outdatedClients = d.repeatHints(true)
			batchSize = 1 + len(outdatedClients)/updateReportCount
		} else if time.Since(hintTime) >= undirectedRetention/3 {
			d.repeatHints(false)
			hintTime = time.Now()
		}
		count := min(batchSize, len(outdatedClients))
		for _, client := range outdatedClients[:count] {
			client.UpdateHomes()
		}
		outdatedClients = slices.Delete(outdatedClients, 0, count)
	}
}

// repeatHints covers the undirected sessions, and optionally the others. It returns the clients of the others.
func (d *Directory) repeatHints(includesDirected bool) (directedClients []Client) {
	for session := range d.config.Sessions {
		if includesDirected || !session.AcceptsHomes {
			d.AssignHomes(session)
		}
		if session.AcceptsHomes {
			directedClients = append(directedClients, session.Client)
		}
	}
	return directedClients
}

// sendHints ignores failures. A home that misses a hint reads the user's groups when a device arrives.
func (d *Directory) sendHints() {
	d.mutex.Lock()
	hints := d.hints
	d.hints = map[shard.NodeID]*servicepb.RetentionHint{}
	d.mutex.Unlock()
	for node, hint := range hints {
		send := func(batch *servicepb.RetentionHint) {
			_ = d.config.Router.SendToNode(node, traffic.Bulk, servicepb.NodeMethodRetainUsers, wirefield.EncodeMessage(batch))
		}
		for users := range slices.Chunk(hint.HomeUsers, maxUsersPerHint) {
			send(&servicepb.RetentionHint{HomeUsers: users})
		}
		for users := range slices.Chunk(hint.UndirectedUsers, maxUsersPerHint) {
			send(&servicepb.RetentionHint{UndirectedUsers: users})
		}
	}
}

// sendReport is the only writer of d.plan.
func (d *Directory) sendReport(ctx context.Context) {
	report, counts := &servicepb.GatewayReport{Gateway: d.record, PlanVersion: d.plan.Version}, map[string]uint64{}
	for session := range d.config.Sessions {
		counts[session.Organization]++
	}
	if len(counts) == 0 && !hasNode(d.plan.Gateways, d.record.NodeId) {
		return // Clients may not know this node.
	}
	for organization, count := range counts {
		report.Organizations = append(report.Organizations, &servicepb.OrganizationWeight{Organization: organization, SessionCount: count})
	}
	next, err := reportGateway.Call(ctx, d.config.Router, coordinatorShard, report)
	if err == nil && next.Version == 0 && d.plan.Version != 0 {
		report.Plan = d.plan.AffinityPlan
		next, err = reportGateway.Call(ctx, d.config.Router, coordinatorShard, report)
	}
	if err != nil || next.Version == 0 || next.Version == d.plan.Version {
		return
	}
	d.mutex.Lock()
	d.plan = newPlan(next)
	d.mutex.Unlock()
}
