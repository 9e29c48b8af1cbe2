package main

import (
	"bufio"
	"context"
	"math"
	"net/http"
	"strconv"
	"strings"
)

// reportedMetrics maps the name of a node's metric to its name and unit in the output.
var reportedMetrics = map[string]struct {
	name string
	unit float64
}{
	"korvel_store_bytes":              {"store_mb", 1e6},
	"korvel_store_read_amplification": {"read_amplification", 1},
	"korvel_store_write_stalls_total": {"write_stalls", 1},
	"process_resident_memory_bytes":   {"rss_mb", 1e6},
	"process_cpu_seconds_total":       {"cpu_seconds", 1},
}

func averageMetrics(ctx context.Context, urls []string) (map[string]float64, error) {
	values := map[string]float64{}
	for _, url := range urls {
		if err := addMetrics(ctx, url, values); err != nil {
			return nil, err
		}
	}
	for name, sum := range values {
		values[name] = math.Round(10*sum/float64(len(urls))) / 10
	}
	return values, nil
}

func addMetrics(ctx context.Context, url string, sums map[string]float64) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if metric, found := reportedMetrics[name]; found {
			value, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return err
			}
			sums[metric.name] += value / metric.unit
		}
	}
	return lines.Err()
}
