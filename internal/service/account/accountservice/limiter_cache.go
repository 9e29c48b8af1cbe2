package accountservice

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

const maxCachedLimiters = 1 << 15

// limiterCache holds a token bucket for each recently used key. It is safe for concurrent use.
type limiterCache[Key comparable] struct {
	buckets *lru.Cache[Key, *rate.Limiter]
	limit   rate.Limit
	burst   int
}

func newLimiterCache[Key comparable](limit rate.Limit, burst int) *limiterCache[Key] {
	buckets, _ := lru.New[Key, *rate.Limiter](maxCachedLimiters) // Fails only for a size below 1.
	return &limiterCache[Key]{buckets, limit, burst}
}

// takeTokens reports whether the bucket of key had count tokens.
func (c *limiterCache[Key]) takeTokens(key Key, count int, now time.Time) bool {
	bucket, found := c.buckets.Get(key)
	if !found {
		bucket = rate.NewLimiter(c.limit, c.burst)
		if previous, found, _ := c.buckets.PeekOrAdd(key, bucket); found {
			bucket = previous
		}
	}
	return bucket.AllowN(now, count)
}
