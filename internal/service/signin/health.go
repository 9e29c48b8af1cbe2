package signin

import (
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// probeInterval is the minimum time between two requests for a provider's metadata that only metrics need.
const probeInterval = 15 * time.Second

var providerUpMetric = prometheus.NewDesc("korvel_sign_in_provider_up",
	"1 if the latest download of the provider's metadata and keys has succeeded.", []string{"issuer"}, nil)

// providerHealth is the result of the latest download from a provider.
type providerHealth struct {
	mutex                        sync.Mutex
	logger                       *slog.Logger
	hasResult, isDown, isProbing bool
	probeTime                    time.Time
}

// SetLogger makes the providers log when their downloads start or cease to fail.
func (p Providers) SetLogger(logger *slog.Logger) {
	for _, verifier := range p {
		verifier.health.mutex.Lock()
		verifier.health.logger = logger.With("issuer_url", verifier.config.IssuerURL)
		verifier.health.mutex.Unlock()
	}
}

func (h *providerHealth) recordDownload(err error) {
	h.mutex.Lock()
	wasDown, logger := h.isDown, h.logger
	h.hasResult, h.isDown = true, err != nil
	h.mutex.Unlock()
	switch {
	case logger == nil:
	case err != nil && !wasDown:
		logger.Warn("the sign-in provider is unavailable", "error", err)
	case err == nil && wasDown:
		logger.Info("the sign-in provider is available again")
	}
}

// Collector returns the metric of the providers' health. A scrape starts a download in the background, since
// a node with cached keys contacts no provider. That download does not change the cache.
func (p Providers) Collector() prometheus.Collector { return healthCollector(p) }

type healthCollector Providers

func (healthCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- providerUpMetric
}

func (c healthCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, verifier := range c {
		if hasResult, isDown := verifier.startProbe(); hasResult {
			value := map[bool]float64{false: 1}[isDown]
			metrics <- prometheus.MustNewConstMetric(providerUpMetric, prometheus.GaugeValue, value, verifier.config.IssuerURL)
		}
	}
}

// startProbe starts a download if one is due, and returns the previous result.
func (v *Verifier) startProbe() (hasResult, isDown bool) {
	h := &v.health
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isProbing && time.Since(h.probeTime) >= probeInterval {
		h.isProbing, h.probeTime = true, time.Now()
		go func() {
			_, err := v.downloadProvider()
			h.recordDownload(err)
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.isProbing = false
		}()
	}
	return h.hasResult, h.isDown
}
