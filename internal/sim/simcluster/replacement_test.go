package simcluster

import (
	"testing"
	"time"
)

func TestLateCommitsOfAVoidReplacementAreRefused(t *testing.T) { // P2
	t.Parallel()
	w := loadWorkload(t, "testdata/late-replacements.toml", 1, 1)
	result := runScenario(t, Scenario{Workload: w, CommitterDelay: time.Second})
	scenarioCase{maxLockoutSeconds: 3}.checkResult(t, result)
	if requests := result.Traffic.RequestCounts; requests["COMMIT: KEY_PACKAGE_REJECTED"] == 0 {
		t.Errorf("requests = %v, expected a commit that is refused with KEY_PACKAGE_REJECTED", requests)
	}
}
