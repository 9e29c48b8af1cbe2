// Package workload parses and validates workload files. The TOML tags of [Workload] define the format, and
// workloads/smoke.toml is an example. An unknown key is an error, and so is a missing key that is not marked optional.
package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// MaxFileBytes bounds the size of a workload file.
const MaxFileBytes = 1 << 20

// ErrInvalid is wrapped by every error about the content of a workload.
var ErrInvalid = errors.New("invalid workload")

// Values of Revocation.ReportedBy.
const (
	ReportedBySibling = "sibling"
	ReportedByAdmin   = "admin"
	// ReportedByIncident puts the stolen device into the list of the Incident.
	ReportedByIncident = "incident"
)

// Values of Revocation.SiblingStates.
const (
	// SiblingOnline runs throughout.
	SiblingOnline = "online"
	// SiblingCold stops 3 s before the report and starts at the report.
	SiblingCold = "cold"
	// SiblingStale stops in set-up, misses MissedCommits and the traffic since, and starts at the report.
	SiblingStale = "stale"
	// SiblingRestored is stale, and starts from a backup that predates its own commits in 2% of the groups.
	SiblingRestored = "restored"
	// SiblingOffline is stale, and starts SiblingReturnsAfter after the report.
	SiblingOffline = "offline"
)

// Values of Revocation.SiblingCryptography.
const (
	CryptographyNative = "native"
	// CryptographyPortable hides AVX2 and AVX-512, and so all of Korvel's assembly. It keeps the instructions for AES,
	// GHASH and SHA-256, which phones have, and the libraries' scalar assembly. It changes nothing on ARM.
	CryptographyPortable = "portable"
)

// Values of Fault.Kind.
const (
	FaultKill  = "kill"
	FaultPause = "pause"
	// FaultPartition separates a node from the other nodes. Devices still reach it, except with TargetZone.
	FaultPartition = "partition"
	FaultEmptyDisk = "empty_disk"
	// FaultOldDisk restores a copy from the start of the measured phase.
	FaultOldDisk = "old_disk"
	// FaultPartialPartition separates a node from one other node only.
	FaultPartialPartition = "partial_partition"
	// FaultLimitBandwidth caps each direction of a node's traffic. All connections of the node share one FIFO queue for
	// each direction, and no packet is dropped. It may overlap the other kinds.
	FaultLimitBandwidth = "limit_bandwidth"
	// FaultJitter delays all traffic of a node by a random time, in order. It may overlap the other kinds.
	FaultJitter = "jitter"
	// FaultRestore takes a backup, kills all nodes at At, and restores the cluster after Duration. It needs At and
	// TargetAll. A late report delays a later restore by as much, so that their order and distance are as planned.
	FaultRestore = "restore"
)

// Values of Fault.Target. They refer to the account of the first revoked user and to the first hot group.
const (
	TargetAny             = "any"
	TargetAccountLeader   = "account_leader"
	TargetAccountFollower = "account_follower"
	TargetHotGroupLeader  = "hot_group_leader"
	// TargetHotGroupQuorum is a random majority, with or without the leader. It takes only FaultKill, FaultPause and
	// FaultPartition.
	TargetHotGroupQuorum = "hot_group_quorum"
	// TargetGateway is one gateway-only node. It cannot lose its disk.
	TargetGateway = "gateway"
	// TargetZone is every node of one zone, and needs at least three zones.
	TargetZone = "zone"
	// TargetAll is every node, so FaultKill restarts the cluster. It cannot lose its disks.
	TargetAll = "all"
)

var (
	siblingStates = []string{SiblingOnline, SiblingCold, SiblingStale, SiblingRestored, SiblingOffline}
	faultTargets  = []string{
		TargetAny, TargetAccountLeader, TargetAccountFollower, TargetHotGroupLeader, TargetHotGroupQuorum,
		TargetGateway, TargetZone, TargetAll,
	}
	faultKinds = []string{
		FaultKill, FaultPause, FaultPartition, FaultPartialPartition, FaultEmptyDisk, FaultOldDisk, FaultLimitBandwidth,
		FaultJitter, FaultRestore,
	}
	stolenActions = []string{
		"send", "commit", "hijack_leaf", "upload_key_packages", "create_groups",
		"race_inner_commits", "rejoin", "malformed_commit", "selective_commit", "revoke_owner", "erase_owner",
		"flood_account_log", "change_safety_number",
		ActionChangeMembers, ActionReplaceLeaves, ActionEmptyGroups,
	}
)

// ActionChangeMembers runs once, before the other actions. The stolen device adds an accomplice to about 2% of the
// groups. In an extra group it also removes a colleague and leaves, and the accomplice adds a user. After the
// revocation an administrator undoes this. The run fails if a change is not listed, or if the accomplice can still
// commit or decrypt. It cannot be combined with FaultRestore.
const ActionChangeMembers = "change_members"

// ActionEmptyGroups runs once, before the other actions. The user has extra groups, 2% of the planned number, with
// eight colleagues each. The stolen device removes them all and leaves. After the revocation a sibling undoes this, or
// an administrator if none is running. The run fails unless every member rejoins, including four who were offline until
// the others had. Such a group is not pending, so the checker requires that it accepts no message while the stolen leaf
// remains. The action needs a sibling, and cannot be combined with FaultRestore.
const ActionEmptyGroups = "empty_groups"

// ActionReplaceLeaves runs once, at the end of set-up. The stolen device removes other members and adds them again, in
// one commit for each group, until it has spent a default daily quota of bytes or of replaced leaves. The groups share
// that equally, and revoked users keep their leaves. A stale, restored or offline sibling misses these commits.
const ActionReplaceLeaves = "replace_leaves"

const defaultStolenDeviceInterval = 3 * time.Second

// Duration is a time.Duration that is written as a string with a unit, such as "50ms".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err == nil && d.Duration < 0 {
		return fmt.Errorf("duration %q is negative", text)
	}
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// Workload is the content of a workload file. Every table except Population is optional.
type Workload struct {
	Name string `toml:"name"`
	// Seed fixes the plan, and the keys of a derived population.
	Seed int64 `toml:"seed"`
	// Duration is that of the measured phase.
	Duration     Duration      `toml:"duration"`
	Cluster      Cluster       `toml:"cluster"`
	Population   Population    `toml:"population"`
	Traffic      Traffic       `toml:"traffic"`
	Surge        *Surge        `toml:"surge"`
	HotGroups    []HotGroups   `toml:"hot_groups"`
	Revocations  []Revocation  `toml:"revocations"`
	Incident     *Incident     `toml:"incident"`
	Faults       []Fault       `toml:"faults"`
	RandomFaults *RandomFaults `toml:"random_faults"`
}

// Cluster is the [cluster] table.
type Cluster struct {
	NodeCount int `toml:"nodes"`
	// ZoneCount is optional. Nodes are assigned to zones in turn.
	ZoneCount int `toml:"zones"`
	// GatewayCount is the optional number of gateway-only nodes, in addition to NodeCount data nodes. Devices then dial
	// only those.
	GatewayCount int `toml:"gateways"`
}

// Population is the [population] table.
type Population struct {
	// UserCount includes the revoked users.
	UserCount int `toml:"users"`
	// OrganizationSize sets the accounts' organizations. No group spans two.
	OrganizationSize int           `toml:"organization_size"`
	DevicesPerUser   []DeviceCount `toml:"devices_per_user"`
	// OnlineFraction is the probability that a device is connected.
	OnlineFraction float64 `toml:"online_fraction"`
	// GroupsPerUser is the mean over the users who are not revoked, without the hot groups.
	GroupsPerUser float64    `toml:"groups_per_user"`
	GroupSizes    []SizeBand `toml:"group_sizes"`
	// TreeFill is the share of the members who commit once in set-up. Zero leaves the trees' parent nodes blank.
	TreeFill float64 `toml:"tree_fill"`
	// DevicesPerConnection is optional. Real devices use 1. It is zero if the key is absent, which means about 64.
	DevicesPerConnection int `toml:"devices_per_connection"`
}

// DeviceCount is one weighted choice of devices_per_user.
type DeviceCount struct {
	Count  int     `toml:"count"`
	Weight float64 `toml:"weight"`
}

// Range is an inclusive interval that is sampled log-uniformly.
type Range struct {
	Min int `toml:"min"`
	Max int `toml:"max"`
}

// SizeBand is one weighted choice of group_sizes.
type SizeBand struct {
	Range
	Weight float64 `toml:"weight"`
}

// Traffic is the [traffic] table. Its arrivals are Poisson and open loop.
type Traffic struct {
	MessagesPerSecond float64 `toml:"messages_per_second"`
	CommitsPerSecond  float64 `toml:"commits_per_second"`
	// ZipfExponent distributes the operations over the groups with an online member, in random order.
	ZipfExponent float64 `toml:"zipf_exponent"`
	// MessageBytes is the size of a plaintext.
	MessageBytes Range     `toml:"message_bytes"`
	CommitMix    CommitMix `toml:"commit_mix"`
	// ReconnectsPerSecond is optional. A reconnect starts at its scheduled time, whatever the device is doing, and
	// fails unless a new session has resumed within 60 s. The calls that it aborts are repeated within their original
	// 60 s. Background messages use SendWithKey, so a repeated one must be logged once.
	ReconnectsPerSecond float64 `toml:"reconnects_per_second"`
}

// CommitMix holds the weights of the commit types.
type CommitMix struct {
	Update float64 `toml:"update"`
	Add    float64 `toml:"add"`
	Remove float64 `toml:"remove"`
}

// Surge is the [surge] table. From At on, the last organization adds these rates to its part of Traffic.
// Its commits are updates.
type Surge struct {
	At                Duration `toml:"at"`
	MessagesPerSecond float64  `toml:"messages_per_second"`
	CommitsPerSecond  float64  `toml:"commits_per_second"`
}

// HotGroups is one [[hot_groups]] table, in the first organization. Its rates apply to each group, and its commits are
// updates. Size includes every revoked user, and grows if they leave no room for another member.
type HotGroups struct {
	Count             int     `toml:"count"`
	Size              int     `toml:"size"`
	CommitsPerSecond  float64 `toml:"commits_per_second"`
	MessagesPerSecond float64 `toml:"messages_per_second"`
}

// Revocation is one [[revocations]] table, in the first organization.
type Revocation struct {
	At        Duration `toml:"at"`
	UserCount int      `toml:"users"`
	// Interval is the optional time between two users' reports.
	Interval Duration `toml:"interval"`
	// GroupCount counts the hot groups, and then others that are drawn in proportion to their size.
	GroupCount int `toml:"groups"`
	// DeviceCount includes the stolen devices. The others are the siblings.
	DeviceCount int    `toml:"devices"`
	ReportedBy  string `toml:"reported_by"`
	// RawStolenDeviceCount is optional, and Parse resolves it into StolenDeviceCount. The stolen devices are copied
	// together and reported one after another. One that is not yet reported follows its groups but refreshes none. The
	// first running sibling reports it if ReportedBy says so, and otherwise an administrator.
	RawStolenDeviceCount *int `toml:"stolen_devices"`
	StolenDeviceCount    int  `toml:"-"`
	// StolenDeviceInterval is optional, and separates the reports of one user's stolen devices. Parse sets its default.
	StolenDeviceInterval *Duration `toml:"stolen_device_interval"`
	// RawSiblingState is a string or a list of strings. Parse expands it into SiblingStates.
	RawSiblingState any `toml:"sibling_state"`
	// SiblingStates has one value for each sibling, the reporter first.
	SiblingStates []string `toml:"-"`
	// SiblingCores is the GOMAXPROCS of each sibling's process.
	SiblingCores int `toml:"sibling_cores"`
	// SiblingCryptography is optional.
	SiblingCryptography string   `toml:"sibling_cryptography"`
	SiblingRoundTrip    Duration `toml:"sibling_round_trip"`
	// SiblingMbitPerSecond applies to each direction.
	SiblingMbitPerSecond float64 `toml:"sibling_mbit_per_second"`
	// MissedCommits is optional, and is spread evenly over the user's groups.
	MissedCommits int `toml:"missed_commits"`
	// SiblingReturnsAfter is optional, and applies to SiblingOffline.
	SiblingReturnsAfter Duration `toml:"sibling_returns_after"`
	// CrashAtProgress is optional. 0.5 kills the committing sibling permanently at half of the groups.
	CrashAtProgress float64 `toml:"crash_at_progress"`
	// StolenDeviceActions is optional. These are tried 3 s before the report, at the report and after the enforcement:
	// send, commit, hijack_leaf, upload_key_packages, create_groups, race_inner_commits, rejoin, malformed_commit,
	// selective_commit (one member's path secret is wrong), revoke_owner, erase_owner, flood_account_log and
	// change_safety_number. The constants whose names start with Action describe the others.
	StolenDeviceActions []string `toml:"stolen_device_actions"`
	// StolenActionPercent is optional. An action on groups applies to that random share of the user's, and to at least
	// one.
	StolenActionPercent int `toml:"stolen_action_percent"`
	// StaleKeyPackageAdds is optional. Each invites the user to a new group with a KeyPackage that was claimed in
	// set-up, or for a later stolen device 500 ms before its report. Half of them race the revocation, and half follow
	// its acknowledgement. Every fourth uses the last-resort package.
	StaleKeyPackageAdds int `toml:"stale_key_package_adds"`
}

// Incident is the [incident] table: one revocation job for background users of the first organization.
// Worker 0 starts and polls it, and prolongs the run until it is done. Its lost devices are offline, and their siblings
// are background devices. A Revocation with ReportedByIncident adds a sample with sibling processes and stolen keys.
// The checker compares every other user's status with the final logs, and applies P3's 60 s to each who keeps a device.
type Incident struct {
	At        Duration `toml:"at"`
	UserCount int      `toml:"users"`
	// LockedOutUserCount of the users lose every device. Each other user loses one of DeviceCount, and keeps one that
	// is online.
	LockedOutUserCount int `toml:"users_without_device"`
	DeviceCount        int `toml:"devices"`
	// The recoveries and the enrolments of new users are spread from RecoveriesAt to the end of the measured phase.
	// Both counts are optional. An administrator approves the recoveries, which are those of users without a device.
	RecoveriesAt   Duration `toml:"recoveries_at"`
	RecoveryCount  int      `toml:"recoveries"`
	EnrolmentCount int      `toml:"enrolments"`
}

// Fault is one [[faults]] table. Exactly one of At and AtProgress is set.
// A fault waits while its target has another one. All faults heal when the measured phase ends.
type Fault struct {
	At *Duration `toml:"at"`
	// AtProgress is a share of the first revoked user's groups.
	AtProgress *float64 `toml:"at_progress"`
	Kind       string   `toml:"kind"`
	Target     string   `toml:"target"`
	// Duration lasts until the node is restarted, resumed or reconnected.
	Duration Duration `toml:"duration"`
	// Factor sets the cap of FaultLimitBandwidth. It multiplies the mean rate at which the nodes of the same role (data
	// or gateway-only) have sent since the measured phase began.
	Factor float64 `toml:"factor"`
	// BackupAge is how long before At the backup of FaultRestore starts.
	BackupAge Duration `toml:"backup_age"`
	// MaxDelay bounds the uniform delay of FaultJitter in each direction.
	MaxDelay Duration `toml:"max_delay"`
}

// DegradesLink reports whether f only slows the traffic of its nodes.
func (f Fault) DegradesLink() bool { return f.Kind == FaultLimitBandwidth || f.Kind == FaultJitter }

// LosesDisk reports whether f replaces the data directories of its nodes.
func (f Fault) LosesDisk() bool { return f.Kind == FaultEmptyDisk || f.Kind == FaultOldDisk }

// RandomFaults is the [random_faults] table: further faults, drawn from the seed.
// Beside them it draws a series of FaultLimitBandwidth, with factors from 0.5 to 2.
type RandomFaults struct {
	// MeanInterval runs from the end of one fault to the next, which also waits until the cluster is healthy.
	MeanInterval Duration `toml:"mean_interval"`
	MaxDuration  Duration `toml:"max_duration"`
}

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse decodes and validates a workload. An unknown key or a missing required key is an error.
func Parse(data []byte) (*Workload, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("%w: file exceeds %d bytes", ErrInvalid, MaxFileBytes)
	}
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	w := &Workload{Cluster: Cluster{NodeCount: 3}}
	var document map[string]any
	for _, target := range []any{w, &document} {
		if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(target); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, describeDecodeError(err))
		}
	}
	var v validator
	v.checkRequiredKeys("", "", document)
	if len(v.problems) == 0 {
		v.checkWorkload(w)
	}
	if len(v.problems) > 0 {
		return nil, fmt.Errorf("%w: %s", ErrInvalid, strings.Join(v.problems, "; "))
	}
	return w, nil
}

func describeDecodeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := decodeError.Position()
		return fmt.Errorf("line %d, column %d (expected TOML in UTF-8): %w", line, column, err)
	}
	return err
}
