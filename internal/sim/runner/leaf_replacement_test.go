package runner

import (
	"slices"
	"testing"
)

func TestLargeGroupsShareTheBudgetThatSmallOnesLeave(t *testing.T) {
	budget := replacementBudget{remainingBytes: 1000, remainingLeafCount: 1000, remainingCommitCount: 3}
	var counts []int
	for _, leafCount := range []int{5, 100, 200} {
		counts = append(counts, budget.takeLeaves(leafCount, 10, 50))
	}
	if expected := []int{5, 40, 40}; !slices.Equal(counts, expected) || budget.remainingBytes != 0 {
		t.Errorf("the leaf counts are %v with %d bytes left, expected %v and 0", counts, budget.remainingBytes, expected)
	}
}

func TestGroupsShareTheQuotaOfLeaves(t *testing.T) {
	budget := replacementBudget{remainingBytes: 1e6, remainingLeafCount: 60, remainingCommitCount: 2}
	if counts := []int{budget.takeLeaves(10, 10, 50), budget.takeLeaves(100, 10, 50)}; !slices.Equal(counts, []int{10, 50}) {
		t.Errorf("the leaf counts are %v, expected 10 and 50", counts)
	}
}
