package cluster

import (
	"testing"
	"time"
)

func TestOnlyAMajorityOverridesTheWallClock(t *testing.T) {
	const hour = time.Hour
	for name, test := range map[string]struct {
		offsets   []time.Duration
		nodeCount int
		expected  time.Duration
		isFound   bool
	}{
		"the node is wrong":            {[]time.Duration{0, -hour, -hour + time.Second}, 3, -hour, true},
		"a peer is wrong":              {[]time.Duration{0, -hour, time.Second}, 3, 0, true},
		"one is wrong and one is down": {[]time.Duration{0, -hour}, 3, 0, false},
		"all differ":                   {[]time.Duration{0, -hour, -2 * hour}, 3, 0, false},
		"two of five agree":            {[]time.Duration{0, -hour, -hour}, 5, 0, false},
		"half of the nodes agree":      {[]time.Duration{0, 0, -hour, -hour}, 4, 0, false},
		"all are within the tolerance": {[]time.Duration{0, -clockTolerance, -clockTolerance}, 3, 0, true},
	} {
		if offset, found := findMajorityOffset(test.offsets, test.nodeCount); offset != test.expected || found != test.isFound {
			t.Errorf("%s: the offset is %s (found: %t), expected %s (%t)", name, offset, found, test.expected, test.isFound)
		}
	}
}
