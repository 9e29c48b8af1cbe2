package deployment

import "fmt"

const (
	// usersPerDataNode is from docs/capacity.md: 24 data nodes for 2 million users.
	usersPerDataNode = 2_000_000/24 + 1
	// growthFactor leaves room, because the shard counts cannot change.
	growthFactor = 2
	minNodeCount = 8
	maxUserCount = 100_000_000
)

// ComputeShardCounts returns one account shard and two group shards for each data node that userCount users may need.
func ComputeShardCounts(userCount int) (accountShardCount, groupShardCount int, _ error) {
	if userCount < 1 || userCount > maxUserCount {
		return 0, 0, fmt.Errorf("the number of users is %d, expected 1 to %d", userCount, maxUserCount)
	}
	nodeCount := max(minNodeCount, (growthFactor*userCount+usersPerDataNode-1)/usersPerDataNode)
	return nodeCount, 2 * nodeCount, nil
}
