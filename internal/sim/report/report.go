// Package report turns a checked history into a JSON report. The comments of [Report] and its parts define the fields.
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
	Workload string `json:"workload"`
	Seed     int64  `json:"seed"`
	// Violations has at most 20 for each promise, and ViolationCounts the totals.
	Violations      []check.Violation `json:"violations"`
	ViolationCounts map[string]uint64 `json:"violation_counts"`
	// Errors lists steps of the workload that could not be carried out.
	Errors []string `json:"errors"`
	// Checked counts the observations that were tested against each promise.
	Checked map[string]uint64 `json:"checked"`
	// GapCounts counts the messages that devices reported as unreadable, once for each device.
	GapCounts     map[check.GapCause]uint64 `json:"gaps"`
	Population    Population                `json:"population"`
	Traffic       Traffic                   `json:"traffic"`
	Probe         Probe                     `json:"probe"`
	Server        Server                    `json:"server"`
	LoadGenerator LoadGenerator             `json:"load_generator"`
	Revocations   []Revocation              `json:"revocations"`
	Incident      *Incident                 `json:"incident,omitempty"`
	Faults        []Fault                   `json:"faults"`
	// Timeline has one entry for the operations that were scheduled in each second of the measured phase.
	Timeline []Latencies `json:"timeline"`
	// ConnectionEvents has, for each kind of event of the background devices, its count in each of those seconds.
	ConnectionEvents map[string][]uint64 `json:"connection_events"`
}

// Population describes the population at the start of the measured phase.
type Population struct {
	UserCount         int `json:"users"`
	DeviceCount       int `json:"devices"`
	OnlineDeviceCount int `json:"online_devices"`
	MembershipCount   int `json:"memberships"`
	// ConnectionCount covers the background devices.
	ConnectionCount int `json:"connections"`
	// ReplacedLeafCount is the result of workload.ActionReplaceLeaves.
	ReplacedLeafCount int     `json:"replaced_leaves"`
	SetupSeconds      float64 `json:"setup_seconds"`
}

// Revocation is the result for one stolen device. Times in milliseconds run from the report.
type Revocation struct {
	// Block is the index of the [[revocations]] table.
	Block int `json:"block"`
	User  int `json:"user"`
	// RevocationCount numbers the user's revocations from 1.
	RevocationCount int     `json:"revocation_count"`
	ReportedSeconds float64 `json:"reported_seconds"`
	// GroupCount is taken at the verification, and includes the groups that have evicted the user.
	GroupCount         int `json:"groups"`
	VerifiedGroupCount int `json:"verified_groups"`
	// In the final logs of the next three counts, the stale leaf ended by an eviction, by an Update, and by another
	// member's Remove and Add.
	EvictedGroupCount   int `json:"evicted_groups"`
	DelegatedGroupCount int `json:"delegated_groups"`
	ReplacedGroupCount  int `json:"replaced_groups"`
	// ExposedMessageCount covers other devices' messages that were accepted after the report and that the stolen state
	// decrypts.
	ExposedMessageCount int `json:"exposed_messages"`
	// The next four times include the start of a process, and end when a client hears the result. They are nil if none
	// does.
	EnforcedMs     *float64 `json:"enforced_ms"`
	AcknowledgedMs *float64 `json:"acknowledged_ms"`
	SealedMs       *float64 `json:"sealed_ms"`
	DoneMs         *float64 `json:"done_ms"`
	// UsableMs ends when the first running sibling has the secrets of a refreshed leaf in every group, and so can read
	// and send there.
	UsableMs *float64 `json:"usable_ms"`
	// MaxAttemptCount is the highest number of commits that were sent to one group.
	MaxAttemptCount int        `json:"max_attempts"`
	Progress        []Progress `json:"progress"`
}

// Progress is one status that a client heard.
type Progress struct {
	Ms            float64 `json:"ms"`
	FinishedCount int     `json:"finished"`
	PendingCount  int     `json:"pending"`
}

// Quantiles summarises durations in milliseconds. A quantile is at most 3% too high.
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
	// OutsideFaults omits the seconds from 1 s before each fault to 5 s after it.
	OutsideFaults Latencies `json:"outside_faults"`
	// DuringRevocations covers the seconds outside faults in which some revocation was not yet done.
	DuringRevocations Latencies `json:"during_revocations"`
}

// Traffic describes the background operations.
type Traffic struct {
	// The next two rates count acknowledgements within the measured phase.
	MessagesPerSecond float64 `json:"messages_per_second"`
	CommitsPerSecond  float64 `json:"commits_per_second"`
	// DeliveriesPerSecond counts the messages and commits that devices processed.
	DeliveriesPerSecond float64 `json:"deliveries_per_second"`
	// FailedRequestCount covers the SDK calls that failed or took over 60 s. Each counts as 60 s in AckMs.
	FailedRequestCount uint64 `json:"failed_requests"`
	// Failures divides them by operation, class of group and cause.
	Failures map[string]uint64 `json:"failures"`
	// RequestCounts counts the transmissions by type and result.
	RequestCounts map[string]uint64 `json:"requests"`
	// SupersededCount covers the operations that a change of membership made impossible.
	SupersededCount int `json:"superseded_requests"`
	// InterruptedCount is the number of calls that a reconnect aborted, and that were repeated.
	InterruptedCount int `json:"interrupted_requests"`
	// SealedSendMs runs from a message that a sealed group refused until its acknowledgement. It needs the history.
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
	// FailureCount covers the messages that count as 60 s. They fail the run, except for RolledBackCount.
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

// Usage holds sums over the nodes that answered. Cores and rates are means over the measured phase, and the peak
// includes the set-up. In an external cluster the profile's nodes relay the metrics of the others, the peak is sampled
// in each second of the measured phase, and DiskBytes excludes the write-ahead log.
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
	// SkippedCount is the number of operations that a worker would have started over 60 s late, or beside 200,000
	// others. They also count as failed.
	SkippedCount int `json:"skipped_operations"`
	// IsSaturated means that some worker skipped an operation, started over 1% of them more than 20 ms late, or had its
	// cores over 90% busy. The latencies of Traffic then measure the simulator too, and those of Probe do so only
	// through shared cores.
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
	// latencies of the probe and of the background devices are normal. A p99 is normal up to twice its value before
	// the first fault. That threshold is at least 50 ms for acknowledgements and 250 ms for deliveries, and at most 1 s.
	RecoverySeconds     float64 `json:"recovery_seconds"`
	HealRecoverySeconds float64 `json:"heal_recovery_seconds"`
}
