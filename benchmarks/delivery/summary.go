package main

import (
	"fmt"
	"math"
	"slices"
	"time"

	"korvel.example/korvel/benchmarks/internal/report"
	"korvel.example/korvel/internal/sim/history"
)

type summaryOptions struct {
	warmup           time.Duration
	lostZone         string
	faultUnixSeconds float64
}

// summary covers the time from the warm-up's end to the fault, or to the end of a run without one.
type summary struct {
	System              string         `json:"system"`
	IsVerified          bool           `json:"verified"`
	ConnectionCount     int            `json:"connections"`
	SubscriptionCount   int            `json:"subscriptions"`
	MessagesPerSecond   float64        `json:"messages_per_second"`
	DeliveriesPerSecond float64        `json:"deliveries_per_second"`
	Acknowledgement     report.Latency `json:"ack"`
	Delivery            report.Latency `json:"delivery"`
	SampledNodeCount    int            `json:"sampled_nodes"`
	ServerCores         float64        `json:"server_cores"`
	GatewayOnlyCores    float64        `json:"gateway_only_cores,omitempty"`
	ServerGigabytes     float64        `json:"server_rss_gb"`
	DeliveriesPerCore   float64        `json:"deliveries_per_core_second"`
	GeneratorCores      float64        `json:"generator_cores"`
	Failover            *failover      `json:"failover,omitempty"`
}

type failover struct {
	DisplacedCount int `json:"displaced_devices"`
	// Resumption counts from the fault.
	Resumption report.Latency `json:"resumption"`
	// DeliveryP99s has a value for the messages of each second from the fault on, to all devices.
	DeliveryP99s []float64 `json:"delivery_p99_ms_by_second"`
}

func (m *measurements) summarize(o summaryOptions) (s summary, err error) {
	s = summary{
		System: m.System, IsVerified: len(m.Failures) == 0, ConnectionCount: len(m.Resumptions),
		SubscriptionCount: m.SubscriptionCount, GeneratorCores: report.RoundFigure(m.GeneratorCores),
	}
	firstSecond, endSecond := int(o.warmup/time.Second), len(m.Seconds)
	faultTime, hasFault := time.UnixMilli(int64(o.faultUnixSeconds*1e3)), o.lostZone != "" || o.faultUnixSeconds != 0
	if hasFault {
		// The fault also delays the messages in flight.
		endSecond = int((faultTime.Sub(m.Start) - time.Second/2) / time.Second)
	}
	if firstSecond < 0 || firstSecond >= endSecond || endSecond > len(m.Seconds) {
		return s, fmt.Errorf("-warmup and -fault-time select seconds %d to %d of %d", firstSecond, endSecond, len(m.Seconds))
	}
	total := history.NewSecond()
	for _, second := range m.Seconds[firstSecond:endSecond] {
		total.Merge(second)
	}
	s.Acknowledgement, s.Delivery = report.SummarizeHistogram(total.Acknowledgements), report.SummarizeHistogram(total.Deliveries)
	s.MessagesPerSecond = math.Round(float64(s.Acknowledgement.Count) / float64(endSecond-firstSecond))
	s.DeliveriesPerSecond = math.Round(float64(s.Delivery.Count) / float64(endSecond-firstSecond))
	s.addUsage(m.Nodes, m.Start.Add(o.warmup), m.Start.Add(time.Duration(endSecond)*time.Second))
	if hasFault {
		s.Failover, err = m.summarizeFailover(o.lostZone, faultTime)
	}
	return s, err
}

func (s *summary) addUsage(nodes []nodeRecord, start, end time.Time) {
	for _, node := range nodes {
		samples := slices.DeleteFunc(slices.Clone(node.Samples), func(s nodeSample) bool { return s.Time.Before(start) || s.Time.After(end) })
		if len(samples) < 2 {
			continue
		}
		first, last := samples[0], samples[len(samples)-1]
		cores := (last.CPUSeconds - first.CPUSeconds) / last.Time.Sub(first.Time).Seconds()
		s.SampledNodeCount++
		s.ServerCores += cores
		s.ServerGigabytes += last.ResidentBytes / 1e9
		if node.IsGatewayOnly {
			s.GatewayOnlyCores += cores
		}
	}
	if s.ServerCores > 0 {
		s.DeliveriesPerCore = math.Round(s.DeliveriesPerSecond / s.ServerCores)
	}
	for _, figure := range []*float64{&s.ServerCores, &s.GatewayOnlyCores, &s.ServerGigabytes} {
		*figure = report.RoundFigure(*figure)
	}
}

// summarizeFailover times the devices whose last resumption before faultTime was on a node of lostZone.
func (m *measurements) summarizeFailover(lostZone string, faultTime time.Time) (*failover, error) {
	isLost, result := map[uint64]bool{}, &failover{}
	for _, node := range m.Nodes {
		isLost[node.ID] = node.Zone == lostZone
	}
	var latencies []time.Duration
	for _, resumptions := range m.Resumptions {
		index := 0
		for index < len(resumptions) && resumptions[index].UnixMilliseconds <= faultTime.UnixMilli() {
			index++
		}
		if index == 0 || !isLost[resumptions[index-1].NodeID] {
			continue
		}
		result.DisplacedCount++
		if index < len(resumptions) {
			latencies = append(latencies, time.UnixMilli(resumptions[index].UnixMilliseconds).Sub(faultTime))
		}
	}
	result.Resumption = report.SummarizeLatencies(latencies)
	for _, second := range m.Seconds[min(int(faultTime.Sub(m.Start)/time.Second), len(m.Seconds)):] {
		result.DeliveryP99s = append(result.DeliveryP99s, math.Round(report.SummarizeHistogram(second.Deliveries).P99))
	}
	if result.DisplacedCount == 0 || len(latencies) < result.DisplacedCount {
		return result, fmt.Errorf("%d of the %d devices of zone %q resumed", len(latencies), result.DisplacedCount, lostZone)
	}
	return result, nil
}
