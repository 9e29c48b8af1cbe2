package wake

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// splitCount is the number of parts of a set of users. Two splits reduce maxBatchSize to one user.
const splitCount = 23

// stragglerTimeout is how long a post of several users may take after half of the concurrent posts have been accepted.
// A webhook that is slow for everybody therefore gets no additional posts.
const stragglerTimeout = time.Second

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
	var parts [][]string
	for _, batch := range batches {
		partSize := min(max(1, (len(batch)+splitCount-1)/splitCount), maxBatchSize)
		parts = slices.AppendSeq(parts, slices.Chunk(batch, partSize))
	}
	var mutex sync.Mutex
	var posts errgroup.Group
	acceptedCount, halfAccepted := 0, make(chan struct{})
	posts.SetLimit(maxIdleConnections)
	for _, part := range parts {
		posts.Go(func() error {
			failedParts := postPart(part, post, halfAccepted)
			mutex.Lock()
			defer mutex.Unlock()
			if failed = append(failed, failedParts...); len(failedParts) > 0 {
				return nil
			}
			acceptedCount++
			if acceptedCount == (len(parts)+1)/2 {
				close(halfAccepted)
			}
			return nil
		})
	}
	_ = posts.Wait()
	return failed, acceptedCount > 0
}

// postPart returns the failed parts of users. It splits a straggler without waiting for its reply.
func postPart(users []string, post func(users []string) error, halfAccepted <-chan struct{}) (failed [][]string) {
	if len(users) == 1 {
		halfAccepted = nil
	}
	result := make(chan error, 1)
	go func() { result <- post(users) }()
	var timeout <-chan time.Time
	for {
		select {
		case err := <-result:
			if err != nil {
				failed = [][]string{users}
			}
			return failed
		case <-halfAccepted:
			halfAccepted, timeout = nil, time.After(stragglerTimeout)
		case <-timeout:
			failed, _ = postParts([][]string{users}, post)
			return failed
		}
	}
}
