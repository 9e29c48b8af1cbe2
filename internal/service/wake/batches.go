package wake

import (
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// splitCount is the number of parts of a set of users. Two splits reduce maxBatchSize to one user.
const splitCount = 23

// postBatches calls post concurrently for parts of users, and returns the users whose wakes were not accepted.
// It splits each failed batch, so that a user whom the webhook refuses blocks no other. While the webhook accepts
// nothing, it only tries splitCount random users alone, which bounds the posts of an outage. It reorders users.
func postBatches(users []string, post func(users []string) error) []string {
	rand.Shuffle(len(users), func(i, j int) { users[i], users[j] = users[j], users[i] })
	failed, isAnyAccepted := postParts([][]string{users}, post)
	if !isAnyAccepted && len(users) > splitCount {
		users = slices.Concat(failed...)
		sampleCount := min(len(users), splitCount)
		failed, isAnyAccepted = postParts([][]string{users[:sampleCount]}, post)
		failed = append(failed, users[sampleCount:])
	}
	var refused []string
	for isAnyAccepted && len(failed) > 0 {
		var divisible [][]string
		for _, batch := range failed {
			if len(batch) > 1 {
				divisible = append(divisible, batch)
			} else {
				refused = append(refused, batch...)
			}
		}
		failed, _ = postParts(divisible, post)
	}
	return append(refused, slices.Concat(failed...)...)
}

// postParts splits each of batches, and returns the parts that failed.
func postParts(batches [][]string, post func(users []string) error) (failed [][]string, isAnyAccepted bool) {
	var mutex sync.Mutex
	var posts errgroup.Group
	posts.SetLimit(maxIdleConnections)
	for _, batch := range batches {
		partSize := min(max(1, (len(batch)+splitCount-1)/splitCount), maxBatchSize)
		for part := range slices.Chunk(batch, partSize) {
			posts.Go(func() error {
				err := post(part)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					isAnyAccepted = true
				} else {
					failed = append(failed, part)
				}
				return nil
			})
		}
	}
	_ = posts.Wait()
	return failed, isAnyAccepted
}
