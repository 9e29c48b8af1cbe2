package signin

import (
	"net/http"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

type emptyResponseTransport struct{}

func (emptyResponseTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestProviderRequestsAreRateLimited(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		client, start := limitRequestRate(http.Client{Transport: emptyResponseTransport{}}), time.Now()
		for range providerRequestBurst + 10*providerRequestsPerSecond {
			response, err := client.Get("http://127.0.0.1/keys")
			if err != nil {
				t.Fatal(err)
			}
			_ = response.Body.Close()
		}
		if elapsed := time.Since(start).Round(time.Millisecond); elapsed != 10*time.Second {
			t.Errorf("the requests took %s, expected 10s", elapsed)
		}
	})
}
