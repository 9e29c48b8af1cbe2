package wake

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// splitCount is the number of parts of a failed batch. Two splits reduce maxBatchSize to one user.
const splitCount = 23

// postBatches calls post concurrently for batches of users, and returns the users whose wakes were not accepted.
// It splits a failed batch, so that a user whom the webhook refuses blocks no other. It splits only a random one
// of each size, which bounds the posts while the webhook is down. It reorders users.
func postBatches(users []string, post func(users []string) error) (failed []string) {
	rand.Shuffle(len(users), func(i, j int) { users[i], users[j] = users[j], users[i] })
	for size := maxBatchSize; len(users) > 0; size = (len(users) + splitCount - 1) / splitCount {
		batches := slices.Collect(slices.Chunk(users, size))
		results := make([]error, len(batches))
		var posts sync.WaitGroup
		for index, batch := range batches {
			posts.Go(func() { results[index] = post(batch) })
		}
		posts.Wait()
		users = nil
		for index, batch := range batches {
			if results[index] != nil && len(batch) > 1 && users == nil {
				users = batch
			} else if results[index] != nil {
				failed = append(failed, batch...)
			}
		}
	}
	return failed
}
