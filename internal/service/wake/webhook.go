package wake

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/platform/tcpdial"
)

const (
	postTimeout        = 5 * time.Second
	maxResponseBytes   = 64 << 10
	maxIdleConnections = 64
)

// Webhook posts wakes as JSON. It is a prometheus.Collector of their count.
type Webhook struct {
	prometheus.Collector
	deliveredCount, failedCount prometheus.Counter

	url      string
	client   *http.Client
	logger   *slog.Logger
	logLimit rate.Sometimes
}

// NewWebhook returns a Webhook. A user name and password in url are sent as basic authentication.
func NewWebhook(url string, logger *slog.Logger) *Webhook {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.MaxResponseHeaderBytes = maxIdleConnections, maxResponseBytes
	transport.DialContext = tcpdial.DialContext
	// A timeout closes a connection of HTTP/1.1, but only a lost ping closes one of HTTP/2.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: postTimeout, PingTimeout: postTimeout}
	// Following a redirect would turn the POST into a GET without a body.
	stopAtRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	counts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "korvel_wakes_total", Help: "Wakes posted to the webhook. A failed one is retried.",
	}, []string{"result"})
	return &Webhook{
		Collector: counts, deliveredCount: counts.WithLabelValues("delivered"), failedCount: counts.WithLabelValues("failed"),
		url: url, client: &http.Client{Transport: transport, Timeout: postTimeout, CheckRedirect: stopAtRedirect},
		logger: logger, logLimit: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// PostWakes is the PostWakes of a Config.
func (w *Webhook) PostWakes(ctx context.Context, wakes []Wake) error {
	err := w.sendRequest(ctx, wakes)
	if urlError, found := errors.AsType[*url.Error](err); found {
		err = urlError.Err // The URL may hold a secret.
	}
	if err == nil {
		w.deliveredCount.Add(float64(len(wakes)))
	} else if ctx.Err() == nil {
		w.failedCount.Add(float64(len(wakes)))
		w.logLimit.Do(func() { w.logger.Warn("wake webhook failed", "error", err) })
	}
	return err
}

func (w *Webhook) sendRequest(ctx context.Context, wakes []Wake) error {
	body, err := json.Marshal(map[string][]Wake{"wakes": wakes})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := w.client.Do(request)
	if err != nil {
		// The cause may have silenced the idle connections too, and each would cost another postTimeout.
		w.client.CloseIdleConnections()
		return err
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxResponseBytes)) // allows reuse of the connection
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("response has status %d, expected 2xx", response.StatusCode)
	}
	return nil
}
