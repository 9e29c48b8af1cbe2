package wake

import (
	"math/rand/v2"
	"slices"
)

// maxFailedPosts bounds the posts of one postBatches while the webhook is down. Isolating one refused user
// in a full batch takes 10.
const maxFailedPosts = 24

// postBatches calls post for batches of users, and returns the users whose wakes were not accepted. It halves a
// failed batch, so that a user whom the webhook always refuses blocks no other. It reorders users.
func postBatches(users []string, post func(users []string) error) (failed []string) {
	rand.Shuffle(len(users), func(i, j int) { users[i], users[j] = users[j], users[i] })
	failureCount := 0
	var postBatch func(batch []string)
	postBatch = func(batch []string) {
		if failureCount < maxFailedPosts && post(batch) == nil {
			return
		}
		failureCount++
		if len(batch) == 1 || failureCount >= maxFailedPosts {
			failed = append(failed, batch...)
			return
		}
		postBatch(batch[:len(batch)/2])
		postBatch(batch[len(batch)/2:])
	}
	for batch := range slices.Chunk(users, maxBatchSize) {
		postBatch(batch)
	}
	return failed
}
