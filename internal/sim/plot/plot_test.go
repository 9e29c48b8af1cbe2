package plot

import (
	"encoding/xml"
	"os"
	"slices"
	"testing"

	"korvel.example/korvel/internal/sim/report"
)

func TestFiguresHaveLabelsAsText(t *testing.T) {
	const workload = "<script>&"
	paths, err := WriteFiles(&report.Report{
		Workload:    workload,
		Revocations: []report.Revocation{{GroupCount: 150, Progress: []report.Progress{{Ms: 60, PendingCount: 150}, {Ms: 300, FinishedCount: 150}}}},
		Timeline:    []report.Latencies{{AckMs: report.Quantiles{P50: 2, P99: 9}}, {}, {AckMs: report.Quantiles{P50: 3, P99: 900}}},
		Faults:      []report.Fault{{Kind: "kill", StartSeconds: 1, EndSeconds: 2}},
	}, t.TempDir())
	if err != nil || len(paths) != 2 {
		t.Fatalf("WriteFiles = %q, %v, expected two paths", paths, err)
	}
	for index, expectedLabels := range [][]string{
		{"Revocation progress: " + workload, "block 0, 150 groups"}, {"acknowledgement p99", "fault: kill", "1000"},
	} {
		data, err := os.ReadFile(paths[index])
		if err != nil {
			t.Fatal(err)
		}
		var document struct {
			Labels []string `xml:"g>text"`
		}
		if err := xml.Unmarshal(data, &document); err != nil {
			t.Fatal(err)
		}
		for _, expected := range expectedLabels {
			if !slices.Contains(document.Labels, expected) {
				t.Errorf("%s has labels %q, expected %q among them", paths[index], document.Labels, expected)
			}
		}
	}
}

func TestEmptyReportWritesNoFile(t *testing.T) {
	if paths, err := WriteFiles(&report.Report{Faults: []report.Fault{{Kind: "kill"}}}, t.TempDir()); err != nil || len(paths) != 0 {
		t.Fatalf("WriteFiles = %q, %v, expected no path", paths, err)
	}
}
