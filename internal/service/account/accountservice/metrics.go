package accountservice

import (
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	pendingRevocationsMetric = prometheus.NewDesc("korvel_revocations_pending", "Revocations that are not done.", nil, nil)
	pendingGroupsMetric      = prometheus.NewDesc("korvel_revocation_pending_groups",
		"Pending groups, summed over revocations.", nil, nil)
	unsealedGroupsMetric = prometheus.NewDesc("korvel_revocation_unsealed_groups",
		"Pending groups that are not sealed, summed over revocations.", nil, nil)
	oldestUnsealedMetric = prometheus.NewDesc("korvel_revocation_oldest_unsealed_seconds",
		"Age of the oldest revocation that is not sealed.", nil, nil)
	oldestPendingMetric = prometheus.NewDesc("korvel_revocation_oldest_pending_seconds",
		"Age of the oldest revocation that is not done.", nil, nil)
	oldestUnacknowledgedMetric = prometheus.NewDesc("korvel_revocation_oldest_unacknowledged_seconds",
		"Age of the oldest revocation that is not acknowledged.", nil, nil)
	oldestAttendedMetric = prometheus.NewDesc("korvel_revocation_oldest_attended_seconds",
		"Longest time for which a revocation that is not done has had a connected sibling, if it has one now.", nil, nil)

	awaitsLeaderMetric, awaitsEnforcementMetric = describeReason("leader"), describeReason("enforcement")
	awaitsArchiveMetric, awaitsEvictionMetric   = describeReason("archive"), describeReason("eviction")
	awaitsSiblingMetric, awaitsRefreshMetric    = describeReason("sibling"), describeReason("refresh")
)

func describeReason(reason string) *prometheus.Desc {
	return prometheus.NewDesc("korvel_revocations_waiting", "Revocations that are not done, by what they wait for.",
		nil, prometheus.Labels{"reason": reason})
}

// pendingAccount is an account with a revocation that is not done.
type pendingAccount struct {
	*accountpb.Account
	hasLeader, isOnline bool
	onlineDuration      time.Duration
}

func (a pendingAccount) selectReason(status *korvelv1.RevocationStatus) *prometheus.Desc {
	switch {
	case !a.hasLeader:
		return awaitsLeaderMetric
	case !status.Enforced && !status.Acknowledged:
		return awaitsEnforcementMetric
	case !status.Acknowledged:
		return awaitsArchiveMetric
	case status.PendingCount == 0: // The shard of a former group has yet to learn of it.
		return awaitsEnforcementMetric
	case a.isOnline:
		return awaitsRefreshMetric
	case a.EvictionCount >= status.RevocationCount:
		return awaitsEvictionMetric
	}
	return awaitsSiblingMetric
}

// stateReadTimeout keeps a stalled disk from blocking a scrape.
const stateReadTimeout = time.Second

// Metrics is a prometheus.Collector for the revocations of the account shards that a node leads, and of its replicas
// that know no leader. A node without account replicas, or that cannot read them, has no gauges.
type Metrics struct {
	stateReads singleflight.Group
	stages     *prometheus.HistogramVec

	mutex        sync.Mutex
	workers      map[*revocationWorker]bool
	replicas     map[shard.ID]shard.Replica
	isLeaderless func(shard.ID) bool
	readTime     func() time.Time
}

// NewMetrics returns a Metrics for Config.
func NewMetrics() *Metrics {
	return &Metrics{stages: newStageHistogram(), workers: map[*revocationWorker]bool{}, replicas: map[shard.ID]shard.Replica{}}
}

// SetLeaderlessCheck sets the function that reports whether the node's replica of a shard knows no leader.
func (m *Metrics) SetLeaderlessCheck(isLeaderless func(shard.ID) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isLeaderless = isLeaderless
}

func (m *Metrics) addReplica(replica shard.Replica, readTime func() time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replicas[replica.ShardID()], m.readTime = replica, readTime
}

// readGauges may block on the disk.
func (m *Metrics) readGauges() map[*prometheus.Desc]float64 {
	m.mutex.Lock()
	workers, replicas, isLeaderless, readTime := maps.Clone(m.workers), maps.Clone(m.replicas), m.isLeaderless, m.readTime
	m.mutex.Unlock()
	if len(replicas) == 0 {
		return nil
	}
	var accounts []pendingAccount
	storedShards := map[shard.ID]bool{}
	for id, replica := range replicas {
		if isLeaderless == nil || !isLeaderless(id) {
			continue
		}
		// The read fails if the replica has moved away or awaits a snapshot.
		stored, err := readThrough(replica.ViewSnapshot, func(reader shard.Reader) (stored []pendingAccount, _ error) {
			for _, user := range account.ListPendingUsers(reader) {
				stored = append(stored, pendingAccount{Account: account.GetAccount(reader, user)})
			}
			return stored, nil
		})
		if err == nil {
			accounts, storedShards[id] = append(accounts, stored...), true
		}
	}
	for worker := range workers {
		if !storedShards[worker.replica.ShardID()] {
			isOnline := worker.isOnline()
			state, onlineDuration := worker.progress.samplePresence(isOnline)
			accounts = append(accounts, pendingAccount{state, true, isOnline, onlineDuration})
		}
	}
	return summarizeRevocations(accounts, readTime())
}

func (m *Metrics) addWorker(worker *revocationWorker) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.workers[worker] = true
}

func (m *Metrics) removeWorker(worker *revocationWorker) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.workers, worker)
}

// Describe implements prometheus.Collector.
func (m *Metrics) Describe(descriptions chan<- *prometheus.Desc) {
	m.stages.Describe(descriptions)
	for description := range summarizeRevocations(nil, time.Time{}) {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (m *Metrics) Collect(metrics chan<- prometheus.Metric) {
	m.stages.Collect(metrics)
	for description, value := range m.computeGauges() {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
	}
}

func (m *Metrics) computeGauges() map[*prometheus.Desc]float64 {
	select {
	case result := <-m.stateReads.DoChan("", func() (any, error) { return m.readGauges(), nil }):
		return result.Val.(map[*prometheus.Desc]float64)
	case <-time.After(stateReadTimeout):
		return nil
	}
}

func summarizeRevocations(accounts []pendingAccount, now time.Time) map[*prometheus.Desc]float64 {
	gauges := map[*prometheus.Desc]float64{
		pendingRevocationsMetric: 0, pendingGroupsMetric: 0, oldestPendingMetric: 0, oldestUnacknowledgedMetric: 0,
		unsealedGroupsMetric: 0, oldestUnsealedMetric: 0, oldestAttendedMetric: 0, awaitsLeaderMetric: 0,
		awaitsEnforcementMetric: 0, awaitsArchiveMetric: 0, awaitsEvictionMetric: 0, awaitsSiblingMetric: 0, awaitsRefreshMetric: 0,
	}
	for _, pending := range accounts {
		gauges[oldestAttendedMetric] = max(gauges[oldestAttendedMetric], pending.onlineDuration.Seconds())
		for _, status := range pending.GetRevocations() {
			ageSeconds := now.Sub(time.UnixMilli(status.ReportedUnixMs)).Seconds()
			if !status.Done {
				gauges[pendingRevocationsMetric]++
				gauges[pending.selectReason(status)]++
				gauges[pendingGroupsMetric] += float64(status.PendingCount)
				gauges[oldestPendingMetric] = max(gauges[oldestPendingMetric], ageSeconds)
			}
			if !status.Sealed && !status.Done {
				gauges[unsealedGroupsMetric] += float64(status.UnsealedCount)
				gauges[oldestUnsealedMetric] = max(gauges[oldestUnsealedMetric], ageSeconds)
			}
			if !status.Acknowledged {
				gauges[oldestUnacknowledgedMetric] = max(gauges[oldestUnacknowledgedMetric], ageSeconds)
			}
		}
	}
	return gauges
}
