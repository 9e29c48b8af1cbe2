package signin

import (
	"context"
	"net/http"
	"time"
)

// clockSampleLifetime bounds the requests that expired tokens cause.
const clockSampleLifetime = time.Minute

// clockSample is one reading of the provider's clock. providerTime is zero after a failure.
type clockSample struct{ requestTime, providerTime time.Time }

// getCorrectedTime returns the provider's time if the node's clock is ahead of it by more than maxClockSkew, and otherwise
// the node's. It may send a request, so it is only for a token that the node's clock has refused.
func (v *Verifier) getCorrectedTime() time.Time {
	_, _, _ = v.discovery.Do("clock", func() (any, error) {
		if sample := v.clock.Load(); sample == nil || time.Since(sample.requestTime) > clockSampleLifetime {
			requestTime := time.Now()
			v.clock.Store(&clockSample{requestTime, v.fetchProviderTime()})
		}
		return nil, nil
	})
	sample := v.clock.Load()
	// This is an upper bound: the header Date omits fractions of a second.
	providerTime := sample.providerTime.Add(time.Since(sample.requestTime) + time.Second)
	if !sample.providerTime.IsZero() && time.Since(providerTime) > maxClockSkew {
		return providerTime
	}
	return time.Now()
}

// fetchProviderTime reads the header Date of the answer to an empty token request, which no cache serves.
func (v *Verifier) fetchProviderTime() (providerTime time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), providerTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, v.provider.Load().Metadata.TokenURL, nil)
	if err != nil {
		return providerTime
	}
	client := *v.keyClient
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response, err := client.Do(request)
	if err != nil {
		return providerTime
	}
	defer response.Body.Close()
	providerTime, _ = http.ParseTime(response.Header.Get("Date"))
	return providerTime
}
