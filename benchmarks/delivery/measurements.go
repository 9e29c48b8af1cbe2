package main

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"

	"korvel.example/korvel/benchmarks/internal/report"
	"korvel.example/korvel/internal/sim/history"
)

// resumption is the moment at which a device on a new connection has received all that it missed.
type resumption struct {
	UnixMilliseconds int64
	NodeID           uint64
}

type nodeSample struct {
	Time                      time.Time
	CPUSeconds, ResidentBytes float64
}

type nodeRecord struct {
	ID            uint64
	Zone          string
	IsGatewayOnly bool
	Samples       []nodeSample
}

// measurements is the result of one generator, or of all.
type measurements struct {
	System                                            string
	GeneratorIndex, GeneratorCount, SubscriptionCount int
	GeneratorCores                                    float64
	Start                                             time.Time
	// Seconds is indexed by the time at which the messages were scheduled.
	Seconds []*history.Second
	// Resumptions has one list for each device.
	Resumptions [][]resumption
	Nodes       []nodeRecord
	Failures    []string
}

func (m *measurements) saveFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(m), file.Close())
}

func loadMeasurements(path string) (m *measurements, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := gob.NewDecoder(file).Decode(&m); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

func summarizeFiles(_ context.Context, o *options, paths []string) error {
	var total *measurements
	isLoaded := map[int]bool{}
	for _, path := range paths {
		m, err := loadMeasurements(path)
		switch {
		case err != nil:
			return err
		case m.GeneratorCount != len(paths) || isLoaded[m.GeneratorIndex]:
			return fmt.Errorf("got %d files, expected one of each of %d generators", len(paths), m.GeneratorCount)
		case total == nil:
			total = m
		case m.Start.Sub(total.Start).Abs() > time.Second/2 || len(m.Seconds) != len(total.Seconds):
			return fmt.Errorf("%s and %s are of different runs", paths[0], path)
		default:
			total.merge(m)
		}
		isLoaded[m.GeneratorIndex] = true
	}
	if total == nil {
		return errors.New("-summarize requires measurement files")
	}
	figures, err := total.summarize(o.summaryOptions)
	for _, failure := range total.Failures {
		err = errors.Join(err, errors.New(failure))
	}
	return errors.Join(err, report.PrintLine(figures))
}

func (m *measurements) merge(other *measurements) {
	for index, second := range other.Seconds {
		m.Seconds[index].Merge(second)
	}
	m.SubscriptionCount += other.SubscriptionCount
	m.GeneratorCores += other.GeneratorCores
	m.Resumptions = append(m.Resumptions, other.Resumptions...)
	m.Nodes, m.Failures = append(m.Nodes, other.Nodes...), append(m.Failures, other.Failures...)
}
