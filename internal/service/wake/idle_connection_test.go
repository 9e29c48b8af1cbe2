package wake

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestOneTimeoutReplacesAllSilentConnections(t *testing.T) {
	const connectionCount = 4
	var arrivals, posts sync.WaitGroup
	var isFailedOver atomic.Bool
	var oldConnections sync.Map
	arrivals.Add(connectionCount)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if !isFailedOver.Load() {
			oldConnections.Store(r.RemoteAddr, true)
			arrivals.Done()
			arrivals.Wait()
		} else if _, isOld := oldConnections.Load(r.RemoteAddr); isOld {
			<-r.Context().Done()
		}
	}))
	defer server.Close()
	webhook := NewWebhook(server.URL, slog.New(slog.DiscardHandler))
	for range connectionCount {
		posts.Go(func() { _ = webhook.PostWakes(t.Context(), nil) })
	}
	posts.Wait()
	isFailedOver.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if webhook.PostWakes(ctx, nil) == nil {
		t.Fatal("a post on a silent connection succeeded")
	}
	if err := webhook.PostWakes(t.Context(), nil); err != nil {
		t.Errorf("the second post failed: %v", err)
	}
}
