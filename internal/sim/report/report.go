// Package report turns a checked history into the JSON report that docs/workloads.md describes.
package report

import "korvel.example/korvel/internal/sim/check"

// Names of the counters in a history's summaries.
const (
	CounterUsers          = "users"
	CounterDevices        = "devices"
	CounterOnlineDevices  = "online_devices"
	CounterMemberships    = "memberships"
	CounterConnections    = "connections"
	CounterReplacedLeaves = "replaced_leaves"
	CounterSkipped        = "skipped"
	CounterMessages       = "messages"
	CounterCommits        = "commits"
	CounterDeliveries     = "deliveries"
	CounterInterrupted    = "interrupted"
	CounterSuperseded     = "superseded"
	CounterProbeFailures  = "probe_failures"
	CounterProbeGaps      = "probe_gaps"
	CounterWorkerCores    = "worker_cores"
	CounterServerNodes    = "server_nodes"
	CounterServerCores    = "server_cores"
	CounterServerRSS      = "server_peak_rss_bytes"
	CounterServerDisk     = "server_disk_bytes"
	CounterServerSendRate = "server_sent_bytes_per_second"
	// CausedBytesPrefix is followed by a traffic.Cause.
	CausedBytesPrefix = "caused_bytes_"
	// With these prefixes, a CounterServer counter covers the nodes of one role.
	DataNodePrefix = "data_"
	GatewayPrefix  = "gateway_"
)

// Report is the result of one run.
type Report struct {
	Workload        string            `json:"workload"`
	Seed            int64             `json:"seed"`
	Violations      []check.Violation `json:"violations"`
	ViolationCounts map[string]uint64 `json:"violation_counts"`
	// Errors lists steps of the workload that could not be carried out.
	Errors        []string                  `json:"errors"`
	Checked       map[string]uint64         `json:"checked"`
	GapCounts     map[check.GapCause]uint64 `json:"gaps"`
	Population    Population                `json:"population"`
	Traffic       Traffic                   `json:"traffic"`
	Probe         Probe                     `json:"probe"`
	Server        Server                    `json:"server"`
	LoadGenerator LoadGenerator             `json:"load_generator"`
	Revocations   []Revocation              `json:"revocations"`
	Incident      *Incident                 `json:"incident,omitempty"`
	Faults        []Fault                   `json:"faults"`
	// Timeline has one entry for each second of the measured phase.
	Timeline []Latencies `json:"timeline"`
}

// Population describes the population at the start of the measured phase.
type Population struct {
	UserCount         int     `json:"users"`
	DeviceCount       int     `json:"devices"`
	OnlineDeviceCount int     `json:"online_devices"`
	MembershipCount   int     `json:"memberships"`
	ConnectionCount   int     `json:"connections"`
	ReplacedLeafCount int     `json:"replaced_leaves"`
	SetupSeconds      float64 `json:"setup_seconds"`
}

// Revocation is the result for one stolen device. Times in milliseconds run from the report.
type Revocation struct {
	Block               int        `json:"block"`
	User                int        `json:"user"`
	RevocationCount     int        `json:"revocation_count"`
	ReportedSeconds     float64    `json:"reported_seconds"`
	GroupCount          int        `json:"groups"`
	VerifiedGroupCount  int        `json:"verified_groups"`
	EvictedGroupCount   int        `json:"evicted_groups"`
	DelegatedGroupCount int        `json:"delegated_groups"`
	ReplacedGroupCount  int        `json:"replaced_groups"`
	ExposedMessageCount int        `json:"exposed_messages"`
	EnforcedMs          *float64   `json:"enforced_ms"`
	AcknowledgedMs      *float64   `json:"acknowledged_ms"`
	SealedMs            *float64   `json:"sealed_ms"`
	DoneMs              *float64   `json:"done_ms"`
	UsableMs            *float64   `json:"usable_ms"`
	MaxAttemptCount     int        `json:"max_attempts"`
	Progress            []Progress `json:"progress"`
}

// Progress is one status that a client heard.
type Progress struct {
	Ms            float64 `json:"ms"`
	FinishedCount int     `json:"finished"`
	PendingCount  int     `json:"pending"`
}

// Quantiles summarises durations in milliseconds.
type Quantiles struct {
	P50         float64 `json:"p50"`
	P99         float64 `json:"p99"`
	Max         float64 `json:"max"`
	SampleCount uint64  `json:"count"`
}

// Latencies run from an operation's scheduled time.
type Latencies struct {
	AckMs      Quantiles `json:"ack_ms"`
	DeliveryMs Quantiles `json:"delivery_ms"`
}

// LatencySummary holds the latencies of the whole measured phase and of some of its seconds.
type LatencySummary struct {
	Latencies
	OutsideFaults Latencies `json:"outside_faults"`
	// DuringRevocations covers the seconds outside faults in which some revocation was not yet done.
	DuringRevocations Latencies `json:"during_revocations"`
}

// Traffic describes the background operations.
type Traffic struct {
	MessagesPerSecond   float64           `json:"messages_per_second"`
	CommitsPerSecond    float64           `json:"commits_per_second"`
	DeliveriesPerSecond float64           `json:"deliveries_per_second"`
	FailedRequestCount  uint64            `json:"failed_requests"`
	Failures            map[string]uint64 `json:"failures"`
	RequestCounts       map[string]uint64 `json:"requests"`
	SupersededCount     int               `json:"superseded_requests"`
	// InterruptedCount is the number of calls that a reconnect aborted, and that were repeated.
	InterruptedCount int `json:"interrupted_requests"`
	// SealedSendMs runs from a message that a sealed group refused until its acknowledgement.
	SealedSendMs Quantiles `json:"sealed_send_ms"`
	// The first organization has the revocations and the hot groups, and the last has the surge.
	FirstOrganization  Latencies `json:"first_organization"`
	LastOrganization   Latencies `json:"last_organization"`
	OtherOrganizations Latencies `json:"other_organizations"`
	LatencySummary
}

// Probe describes the messages of the latency probe, which runs in a process of its own.
type Probe struct {
	LatencySummary
	FailureCount int `json:"failed_messages"`
	// GapCount is the part of FailureCount that was reported as a gap.
	GapCount int `json:"messages_in_gaps"`
	// RolledBackCount is the part of GapCount that was sent between a backup and its restore.
	RolledBackCount int         `json:"rolled_back_messages"`
	Timeline        []Latencies `json:"timeline"`
}

// Server describes the node processes.
type Server struct {
	Usage
	DataNodes Usage `json:"data_nodes"`
	Gateways  Usage `json:"gateways"`
	// CausedBytes is what devices were sent in the measured phase, by traffic.Cause.
	CausedBytes map[string]int64 `json:"caused_bytes"`
}

// Usage holds sums over nodes.
type Usage struct {
	NodeCount          int     `json:"nodes"`
	CPUCores           float64 `json:"cpu_cores"`
	PeakRSSBytes       int64   `json:"peak_rss_bytes"`
	DiskBytes          int64   `json:"disk_bytes"`
	SentBytesPerSecond float64 `json:"sent_bytes_per_second"`
}

// LoadGenerator describes the simulator itself.
type LoadGenerator struct {
	WorkerCount        int       `json:"workers"`
	CPUCores           float64   `json:"cpu_cores"`
	MachineCPUFraction float64   `json:"machine_cpu_fraction"`
	ScheduleLagMs      Quantiles `json:"schedule_lag_ms"`
	// SkippedCount is the number of operations that a worker was too far behind to start.
	SkippedCount int `json:"skipped_operations"`
	// IsSaturated means that the latencies measure the simulator or its machine, not only the service.
	IsSaturated      bool              `json:"saturated"`
	SaturatedWorkers []SaturatedWorker `json:"saturated_workers"`
	Sharing          string            `json:"sharing"`
}

// SaturatedWorker shows how much of a run one saturated worker affects.
type SaturatedWorker struct {
	Index              int     `json:"index"`
	OperationCount     uint64  `json:"operations"`
	LateOperationCount uint64  `json:"late_operations"`
	MachineCPUFraction float64 `json:"machine_cpu_fraction"`
}

// Fault is one injected fault. Its times run from the start of the measured phase.
type Fault struct {
	Kind         string   `json:"kind"`
	Target       string   `json:"target"`
	Nodes        []uint32 `json:"nodes"`
	StartSeconds float64  `json:"start_seconds"`
	EndSeconds   float64  `json:"end_seconds"`
	// RecoverySeconds runs from the fault's start, and HealRecoverySeconds from its end, until the
	// latencies of the probe and of the background devices are normal.
	RecoverySeconds     float64 `json:"recovery_seconds"`
	HealRecoverySeconds float64 `json:"heal_recovery_seconds"`
}
