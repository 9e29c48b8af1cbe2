// Package report formats the results of benchmarks.
package report

import (
	"encoding/json"
	"math"
	"os"
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/history"
)

// Latency summarizes durations, in milliseconds.
type Latency struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// SummarizeLatencies sorts latencies and returns their quantiles.
func SummarizeLatencies(latencies []time.Duration) Latency {
	if len(latencies) == 0 {
		return Latency{}
	}
	slices.Sort(latencies)
	getQuantile := func(quantile float64) float64 {
		return RoundFigure(latencies[int(quantile*float64(len(latencies)-1))].Seconds() * 1e3)
	}
	return Latency{len(latencies), getQuantile(0.5), getQuantile(0.99), getQuantile(1)}
}

// SummarizeHistogram returns upper bounds of the quantiles of h.
func SummarizeHistogram(h *history.Histogram) Latency {
	getQuantile := func(quantile float64) float64 { return RoundFigure(h.ComputeQuantile(quantile).Seconds() * 1e3) }
	return Latency{int(h.CountSamples()), getQuantile(0.5), getQuantile(0.99), getQuantile(1)}
}

// RoundFigure rounds value to two decimal digits.
func RoundFigure(value float64) float64 { return math.Round(value*100) / 100 }

// PrintLine writes result to standard output as one line of JSON.
func PrintLine(result any) error { return json.NewEncoder(os.Stdout).Encode(result) }
