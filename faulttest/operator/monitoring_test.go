//go:build faulttest

package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	alertsPath    = "../../deploy/alerts.yml"
	dashboardPath = "../../deploy/dashboard.json"
)

// prometheus is a server that scrapes a cluster, and evaluates the shipped rules.
type prometheus struct {
	t       *testing.T
	address string
}

// getAddress returns the address of the node's port at portOffset from the client port.
func (c *cluster) getAddress(id, portOffset int) string {
	host, port, _ := net.SplitHostPort(c.addresses[id-1])
	clientPort, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(clientPort+portOffset))
}

func (c *cluster) startPrometheus(binary string) prometheus {
	var targets []string
	for _, id := range c.listNodes() {
		targets = append(targets, strconv.Quote(c.getAddress(id, 3)))
	}
	rulesPath, err := filepath.Abs(alertsPath)
	harness.RequireSuccess(c.t, "resolve the path of the rules", err)
	harness.WriteFile(c.t, c.buildPath("prometheus.yml"), fmt.Sprintf("global: {scrape_interval: 2s, evaluation_interval: 2s}\n"+
		"rule_files: [%q]\nscrape_configs: [{job_name: korvel, static_configs: [{targets: [%s]}]}]\n", rulesPath, strings.Join(targets, ",")))
	p := prometheus{c.t, reserveAddress(c.t)}
	process := exec.CommandContext(c.t.Context(), binary, "--config.file", c.buildPath("prometheus.yml"), "--log.level", "warn",
		"--storage.tsdb.path", c.buildPath("prometheus"), "--web.listen-address", p.address)
	process.Stderr, process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	harness.RequireSuccess(c.t, "start Prometheus", process.Start())
	c.t.Cleanup(func() { _ = process.Wait() })
	return p
}

func (p prometheus) countSeries(query string) (int, error) {
	response, err := http.Get("http://" + p.address + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var reply struct {
		Error string
		Data  struct{ Result []any }
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || reply.Error != "" {
		return 0, fmt.Errorf("query %s: %s: %w", query, reply.Error, err)
	}
	return len(reply.Data.Result), nil
}

func (p prometheus) waitForSeries(timeout time.Duration, query string) {
	p.t.Helper()
	harness.ExpectSuccess(p.t, "wait for a series", retryCall(timeout, func() error {
		count, err := p.countSeries(query)
		if err == nil && count == 0 {
			return fmt.Errorf("%s has no series", query)
		}
		return err
	}))
}

func (p prometheus) listPanelQueries() (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	harness.RequireSuccess(p.t, "decode the dashboard", json.Unmarshal(harness.ReadFile(p.t, dashboardPath), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$__rate_interval", "5m", "$__range", "1h").Replace(target.Expr))
		}
	}
	return queries
}

// expectShippedQueries checks that each panel has data, and that each alert has a runbook.
func (p prometheus) expectShippedQueries() {
	for _, query := range p.listPanelQueries() {
		p.waitForSeries(callTimeout, query)
	}
	rules := string(harness.ReadFile(p.t, alertsPath))
	if alertCount, runbookCount := strings.Count(rules, "- alert:"), strings.Count(rules, "runbook:"); alertCount != runbookCount {
		p.t.Errorf("%d alerts have %d runbooks", alertCount, runbookCount)
	}
}

// stallingStore blocks its writes while stall is locked. Its device stays connected.
type stallingStore struct {
	store.Store
	stall *sync.Mutex
}

func (s stallingStore) Write(changes []store.Change) error {
	s.stall.Lock()
	defer s.stall.Unlock()
	return s.Store.Write(changes)
}

func TestAlertsFireInPrometheus(t *testing.T) {
	const promisedDuration, gateway = time.Minute, 4
	binary := os.Getenv("KORVEL_TEST_PROMETHEUS")
	if _, err := os.Stat(binary); err != nil {
		t.Skip("KORVEL_TEST_PROMETHEUS names no program")
	}
	c := startCluster(t, clusterOptions{})
	c.startNodes(c.addNode("--gateway-only"))
	p := c.startPrometheus(binary)
	p.waitForSeries(callTimeout, `count(korvel_sign_in_provider_up == 1) == 4`)
	var stall sync.Mutex
	ama, bob, kofi := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone"), c.installApplication("kofi", "phone")
	harness.RequireSuccess(t, "enrol kofi", kofi.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
		config.Store = stallingStore{config.Store, &stall}
		return device.Enrol(ctx, config)
	}))
	group := ama.createGroup("bob", "kofi")
	ama.sendMessages(group, "first")
	harness.RequireSuccess(t, "revoke ama's laptop", ama.revokeDevice(ama.linkDevice("laptop").ID()))
	bob.linkDevice("laptop").closeDevice()
	kofi.linkDevice("laptop").closeDevice()
	p.waitForSeries(callTimeout, `sum(korvel_revocation_stage_seconds_bucket{stage="done",le=~"60(\\.0)?"}) == 1`)
	p.expectShippedQueries()
	p.waitForSeries(callTimeout, `absent(ALERTS{severity="page"})`)

	c.requireOperator("membership", "maintenance", strconv.Itoa(gateway))
	p.waitForSeries(callTimeout, `korvel_maintenance_end_timestamp_seconds > time()`)
	c.signalNodes(syscall.SIGTERM, 3, gateway)
	bob.closeDevice()
	c.requireAdmin("revoke", "bob", "laptop")
	p.waitForSeries(callTimeout, `sum(korvel_revocations_waiting{reason=~"sibling|eviction"}) == 1 and max(korvel_revocation_oldest_pending_seconds) > 10`)
	stall.Lock()
	endStall := sync.OnceFunc(stall.Unlock)
	defer endStall()
	reportTime := time.Now()
	c.requireAdmin("revoke", "kofi", "laptop")
	c.provider.FailingPath.Store(new("*"))
	p.waitForSeries(callTimeout, `sum(korvel_revocations_waiting{reason="refresh"}) == 1`)

	p.waitForSeries(2*promisedDuration-time.Since(reportTime), `ALERTS{alertname="KorvelRevocationLate",alertstate="firing"}`)
	t.Logf("the page came %v after the report", time.Since(reportTime))
	if time.Since(reportTime) < promisedDuration {
		t.Error("the revocation without a sibling has caused the page")
	}
	queries := p.listPanelQueries() // The first two are the share of timely revocations and the longest wait.
	p.waitForSeries(callTimeout, fmt.Sprintf("(%s) < 1 and (%s) > 60", queries[0], queries[1]))
	p.waitForSeries(callTimeout, `ALERTS{alertname="KorvelSignInProviderDown",alertstate="firing"}`)
	p.waitForSeries(callTimeout, `ALERTS{alertname="KorvelReplicasNotRebuilt"}`)
	p.waitForSeries(callTimeout, fmt.Sprintf(`ALERTS{alertname="KorvelNodeDown",instance=%q} and on () count(ALERTS{alertname="KorvelNodeDown"}) == 1`,
		c.getAddress(3, 3)))

	endStall()
	c.provider.FailingPath.Store(nil)
	bob.openDevice()
	p.waitForSeries(2*callTimeout, `sum(korvel_revocation_stage_seconds_count{stage="done_after_absence"}) == 1`)
	p.waitForSeries(2*callTimeout, `absent(ALERTS{alertname=~"KorvelRevocationLate|KorvelSignInProviderDown"})`)
}
