package accountservice

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/account/accountpb"
)

// WakeReason tells a push service how urgent a Wake is.
type WakeReason string

const (
	// WakeRevocation is urgent: groups stay pending until a sibling connects.
	WakeRevocation WakeReason = "revocation"
	// WakeAccountChanged reports an invitation, removal or claim while no device is connected.
	WakeAccountChanged WakeReason = "account_changed"
)

// Wake asks a mobile push service to make the devices of a user connect.
type Wake struct {
	User string `json:"user"`
	// Devices holds the hexadecimal keys of the active devices.
	Devices []string   `json:"devices"`
	Reason  WakeReason `json:"reason"`
}

func (s *service) wakeDevices(user string, state *accountpb.Account, reason WakeReason) {
	wake := Wake{User: user, Reason: reason}
	for _, key := range state.ActiveKeys {
		wake.Devices = append(wake.Devices, hex.EncodeToString(key))
	}
	if len(wake.Devices) > 0 {
		s.config.WakeDevices(wake)
	}
}

const (
	webhookQueueLength      = 4096
	webhookWorkersPerQueue  = 4
	webhookTimeout          = 5 * time.Second
	maxWebhookResponseBytes = 4096
)

// Webhook posts each Wake as JSON. Each reason has its own bounded queue, so other traffic never
// delays a revocation. Delivery is best effort.
type Webhook struct {
	url      string
	client   *http.Client
	logger   *slog.Logger
	logLimit rate.Sometimes
	queues   map[WakeReason]chan Wake
}

// NewWebhook returns a Webhook that posts to url until ctx ends.
func NewWebhook(ctx context.Context, url string, logger *slog.Logger) *Webhook {
	w := &Webhook{url: url, client: &http.Client{Timeout: webhookTimeout}, logger: logger, logLimit: rate.Sometimes{Interval: time.Second}, queues: map[WakeReason]chan Wake{}}
	for _, reason := range []WakeReason{WakeRevocation, WakeAccountChanged} {
		queue := make(chan Wake, webhookQueueLength)
		w.queues[reason] = queue
		for range webhookWorkersPerQueue {
			go w.drainQueue(ctx, queue)
		}
	}
	return w
}

// WakeDevices queues wake, or drops it if the queue is full.
func (w *Webhook) WakeDevices(wake Wake) {
	select {
	case w.queues[wake.Reason] <- wake:
	default:
		w.logFailure(wake, errors.New("queue is full"))
	}
}

func (w *Webhook) drainQueue(ctx context.Context, queue <-chan Wake) {
	for {
		select {
		case wake := <-queue:
			if err := w.postWake(ctx, wake); err != nil && ctx.Err() == nil {
				w.logFailure(wake, err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (w *Webhook) logFailure(wake Wake, err error) {
	if urlError, found := errors.AsType[*url.Error](err); found {
		err = urlError.Err // The URL may hold a secret.
	}
	w.logLimit.Do(func() { w.logger.Warn("wake webhook failed", "reason", wake.Reason, "error", err) })
}

func (w *Webhook) postWake(ctx context.Context, wake Wake) error {
	body, err := json.Marshal(wake)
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
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("response has status %d", response.StatusCode)
	}
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxWebhookResponseBytes))
	return err
}
