package runner

import (
	"cmp"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/report"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	deliveryShardCount = 32
	maxReportedErrors  = 50
)

// metrics collects a worker's history.Summary. It is safe for concurrent use.
type metrics struct {
	plan     *plan.Plan
	duration time.Duration
	// startTime is the history time at which the measured phase starts; zero during set-up.
	startTime     atomic.Int64
	deliveryCount atomic.Int64
	deliveries    [deliveryShardCount]struct {
		sync.Mutex
		bySecond, byOrganization []history.Histogram
	}

	mutex   sync.Mutex
	summary *history.Summary
}

func newMetrics(p *plan.Plan) *metrics {
	duration := p.Workload.Duration.Duration
	m := &metrics{plan: p, duration: duration, summary: &history.Summary{Counters: map[string]float64{}, Failures: map[string]uint64{}, ScheduleLag: &history.Histogram{}}}
	m.summary.Seconds, m.summary.Requests = history.NewSeconds(duration), map[string]uint64{}
	m.summary.Recoveries, m.summary.Enrolments = &history.Histogram{}, &history.Histogram{}
	for index := range m.deliveries {
		m.deliveries[index].bySecond = make([]history.Histogram, len(m.summary.Seconds))
		m.deliveries[index].byOrganization = make([]history.Histogram, len(p.Organizations))
	}
	for range p.Organizations {
		m.summary.Organizations = append(m.summary.Organizations, history.NewSecond())
	}
	return m
}

// findSecond returns the second of the measured phase that contains the history time t.
func (m *metrics) findSecond(t int64) (second int64, isMeasured bool) {
	offset := t - m.startTime.Load()
	return offset / 1e6, t != 0 && offset >= 0 && offset < m.duration.Microseconds()
}

// countDelivery counts a message or commit that a device processed, if that is within the measured phase.
func (m *metrics) countDelivery() {
	if _, isMeasured := m.findSecond(history.GetTime()); isMeasured {
		m.deliveryCount.Add(1)
	}
}

func (m *metrics) addDelivery(user, deviceIndex int, scheduledTime int64) {
	m.countDelivery()
	if second, isMeasured := m.findSecond(scheduledTime); isMeasured {
		shard := &m.deliveries[deviceIndex%deliveryShardCount]
		shard.Lock()
		defer shard.Unlock()
		latency := time.Duration(history.GetTime()-scheduledTime) * time.Microsecond
		shard.bySecond[second].Add(latency)
		shard.byOrganization[m.plan.GetOrganization(user).Index].Add(latency)
	}
}

// countRequest counts a transmission of the measured phase by its type and result.
func (m *metrics) countRequest(attempt *history.Attempt) {
	if _, isMeasured := m.findSecond(attempt.Start); !isMeasured {
		return
	}
	name := cmp.Or(attempt.Name, attempt.Operation.String())
	if !attempt.IsAccepted() {
		name += ": " + attempt.Code.String()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.summary.Requests[name]++
}

func (m *metrics) countConnectionEnd(end transport.ConnectionEnd) {
	if end.Uptime == 0 {
		m.countConnectionEvent("not opened: " + end.Cause)
	} else {
		m.countConnectionEvent("ended: " + end.Cause)
	}
}

// countConnectionEvent counts an event of the measured phase in its second.
func (m *metrics) countConnectionEvent(name string) {
	if second, isMeasured := m.findSecond(history.GetTime()); isMeasured {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.summary.Seconds[second].AddConnectionEvents(name, 1)
	}
}

func (m *metrics) addOperation(operation plan.Operation, lag, latency time.Duration, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.summary.ScheduleLag.Add(lag)
	switch {
	case errors.Is(err, engine.ErrNotMember), errors.Is(err, engine.ErrAlreadyMember):
		m.summary.Counters[report.CounterSuperseded]++
	case err != nil:
		m.summary.Failures[m.plan.DescribeOperation(operation)+": "+describeCause(err)]++
		if operation.Kind != plan.OperationReconnect {
			m.addAcknowledgement(operation, max(latency, operationTimeout))
		}
	case operation.Kind != plan.OperationReconnect:
		m.addAcknowledgement(operation, latency)
		if operation.At+latency > m.duration {
			return
		}
		if operation.Kind == plan.OperationSend {
			m.summary.Counters[report.CounterMessages]++
		} else {
			m.summary.Counters[report.CounterCommits]++
		}
	}
}

func (m *metrics) addAcknowledgement(operation plan.Operation, latency time.Duration) {
	m.summary.Seconds[operation.At/time.Second].Acknowledgements.Add(latency)
	m.summary.Organizations[m.plan.GetOrganization(operation.User).Index].Acknowledgements.Add(latency)
}

// addEnrolment takes the result of the call name. latencies is a histogram of the summary.
func (m *metrics) addEnrolment(name string, latencies *history.Histogram, latency time.Duration, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil {
		m.summary.Failures[name+": "+describeCause(err)]++
	} else {
		latencies.Add(latency)
	}
}

// describeCause returns a description of err that names no group or user.
func describeCause(err error) string {
	if code := korvelv1.GetErrorCode(err); code != korvelv1.Error_UNSPECIFIED {
		return code.String()
	}
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	// Joined errors name nodes after their first cause.
	cause, _, _ := strings.Cut(err.Error(), "\n")
	return cause
}

// addError reports whether message was kept.
func (m *metrics) addError(message string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.summary.Errors) == maxReportedErrors {
		return false
	}
	m.summary.Errors = append(m.summary.Errors, message)
	return true
}

func (m *metrics) addToCounter(name string, value float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.summary.Counters[name] += value
}

func (m *metrics) getCounter(name string) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.summary.Counters[name]
}

// buildSummary returns a copy of the measurements so far.
func (m *metrics) buildSummary() *history.Summary {
	m.mutex.Lock()
	summary := m.summary.CloneVT()
	m.mutex.Unlock()
	summary.Measured = &history.Interval{Start: m.startTime.Load(), End: m.startTime.Load() + m.duration.Microseconds()}
	summary.Counters[report.CounterDeliveries] = float64(m.deliveryCount.Load())
	for shardIndex := range m.deliveries {
		shard := &m.deliveries[shardIndex]
		shard.Lock()
		for index, second := range summary.Seconds {
			second.Deliveries.Merge(&shard.bySecond[index])
		}
		for index, organization := range summary.Organizations {
			organization.Deliveries.Merge(&shard.byOrganization[index])
		}
		shard.Unlock()
	}
	return summary
}
