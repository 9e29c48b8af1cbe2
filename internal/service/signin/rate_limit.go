package signin

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"golang.org/x/time/rate"
)

// Any client can cause a request to the provider, with an unknown key ID or authorization code.
const (
	providerRequestsPerSecond = 5
	providerRequestBurst      = 20
	maxRateLimitWait          = 4 * time.Second
)

type rateLimitedTransport struct {
	base    http.RoundTripper
	limiter *rate.Limiter
}

func limitRequestRate(client http.Client) *http.Client {
	client.Transport = rateLimitedTransport{
		cmp.Or(client.Transport, http.DefaultTransport), rate.NewLimiter(providerRequestsPerSecond, providerRequestBurst),
	}
	return &client
}

// RoundTrip fails at once if the request would have to wait past its deadline or maxRateLimitWait.
func (t rateLimitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(request.Context(), maxRateLimitWait)
	defer cancel()
	if err := t.limiter.Wait(ctx); err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	return t.base.RoundTrip(request)
}
