// Package workload parses and validates workload files. docs/workloads.md describes the format.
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
	SiblingOnline   = "online"
	SiblingCold     = "cold"
	SiblingStale    = "stale"
	SiblingRestored = "restored"
	SiblingOffline  = "offline"
)

// Values of Revocation.SiblingCryptography.
const (
	CryptographyNative   = "native"
	CryptographyPortable = "portable"
)

// Values of Fault.Kind.
const (
	FaultKill      = "kill"
	FaultPause     = "pause"
	FaultPartition = "partition"
	FaultEmptyDisk = "empty_disk"
	FaultOldDisk   = "old_disk"
	// FaultPartialPartition separates a node from one other node only.
	FaultPartialPartition = "partial_partition"
	// FaultLimitBandwidth caps all traffic of a node. It may overlap the other kinds.
	FaultLimitBandwidth = "limit_bandwidth"
	// FaultJitter delays all traffic of a node by a random time, in order. It may overlap the other kinds.
	FaultJitter = "jitter"
	// FaultRestore stops the cluster and returns it to a backup.
	FaultRestore = "restore"
)

// Values of Fault.Target.
const (
	TargetAny             = "any"
	TargetAccountLeader   = "account_leader"
	TargetAccountFollower = "account_follower"
	TargetHotGroupLeader  = "hot_group_leader"
	TargetHotGroupQuorum  = "hot_group_quorum"
	TargetGateway         = "gateway"
	TargetZone            = "zone"
	TargetAll             = "all"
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

// ActionChangeMembers is the stolen device action that the help desk undoes.
const ActionChangeMembers = "change_members"

// ActionEmptyGroups is the stolen device action that removes every member of some groups and leaves.
const ActionEmptyGroups = "empty_groups"

// ActionReplaceLeaves is the stolen device action that spends a day's quota on replacing other members' leaves.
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

// Workload is the content of a workload file.
type Workload struct {
	Name         string        `toml:"name"`
	Seed         int64         `toml:"seed"`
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
	ZoneCount int `toml:"zones"`
	// GatewayCount is the number of gateway-only nodes, in addition to NodeCount data nodes.
	GatewayCount int `toml:"gateways"`
}

// Population is the [population] table.
type Population struct {
	UserCount        int           `toml:"users"`
	OrganizationSize int           `toml:"organization_size"`
	DevicesPerUser   []DeviceCount `toml:"devices_per_user"`
	OnlineFraction   float64       `toml:"online_fraction"`
	GroupsPerUser    float64       `toml:"groups_per_user"`
	GroupSizes       []SizeBand    `toml:"group_sizes"`
	TreeFill         float64       `toml:"tree_fill"`
	// DevicesPerConnection is zero if the key is absent.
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

// Traffic is the [traffic] table.
type Traffic struct {
	MessagesPerSecond   float64   `toml:"messages_per_second"`
	CommitsPerSecond    float64   `toml:"commits_per_second"`
	ZipfExponent        float64   `toml:"zipf_exponent"`
	MessageBytes        Range     `toml:"message_bytes"`
	CommitMix           CommitMix `toml:"commit_mix"`
	ReconnectsPerSecond float64   `toml:"reconnects_per_second"`
}

// CommitMix holds the weights of the commit types.
type CommitMix struct {
	Update float64 `toml:"update"`
	Add    float64 `toml:"add"`
	Remove float64 `toml:"remove"`
}

// Surge is the [surge] table. From At on, the last organization adds these rates to its part of Traffic.
type Surge struct {
	At                Duration `toml:"at"`
	MessagesPerSecond float64  `toml:"messages_per_second"`
	CommitsPerSecond  float64  `toml:"commits_per_second"`
}

// HotGroups is one [[hot_groups]] table.
type HotGroups struct {
	Count             int     `toml:"count"`
	Size              int     `toml:"size"`
	CommitsPerSecond  float64 `toml:"commits_per_second"`
	MessagesPerSecond float64 `toml:"messages_per_second"`
}

// Revocation is one [[revocations]] table.
type Revocation struct {
	At          Duration `toml:"at"`
	UserCount   int      `toml:"users"`
	Interval    Duration `toml:"interval"`
	GroupCount  int      `toml:"groups"`
	DeviceCount int      `toml:"devices"`
	ReportedBy  string   `toml:"reported_by"`
	// RawStolenDeviceCount is nil without the key. Parse resolves it into StolenDeviceCount.
	RawStolenDeviceCount *int `toml:"stolen_devices"`
	StolenDeviceCount    int  `toml:"-"`
	// StolenDeviceInterval separates the reports of one user's stolen devices. Parse sets its default.
	StolenDeviceInterval *Duration `toml:"stolen_device_interval"`
	// RawSiblingState is a string or a list of strings. Parse expands it into SiblingStates.
	RawSiblingState any `toml:"sibling_state"`
	// SiblingStates has one value for each sibling, the reporter first.
	SiblingStates        []string `toml:"-"`
	SiblingCores         int      `toml:"sibling_cores"`
	SiblingCryptography  string   `toml:"sibling_cryptography"`
	SiblingRoundTrip     Duration `toml:"sibling_round_trip"`
	SiblingMbitPerSecond float64  `toml:"sibling_mbit_per_second"`
	MissedCommits        int      `toml:"missed_commits"`
	SiblingReturnsAfter  Duration `toml:"sibling_returns_after"`
	CrashAtProgress      float64  `toml:"crash_at_progress"`
	StolenDeviceActions  []string `toml:"stolen_device_actions"`
	StolenActionPercent  int      `toml:"stolen_action_percent"`
	StaleKeyPackageAdds  int      `toml:"stale_key_package_adds"`
}

// Incident is the [incident] table: one revocation job for background users of the first organization.
type Incident struct {
	At        Duration `toml:"at"`
	UserCount int      `toml:"users"`
	// LockedOutUserCount of the users lose every device. Each other user loses one of DeviceCount.
	LockedOutUserCount int `toml:"users_without_device"`
	DeviceCount        int `toml:"devices"`
	// The recoveries and the enrolments of new users are spread from RecoveriesAt to the end of the measured phase.
	RecoveriesAt   Duration `toml:"recoveries_at"`
	RecoveryCount  int      `toml:"recoveries"`
	EnrolmentCount int      `toml:"enrolments"`
}

// Fault is one [[faults]] table. Exactly one of At and AtProgress is set.
type Fault struct {
	At         *Duration `toml:"at"`
	AtProgress *float64  `toml:"at_progress"`
	Kind       string    `toml:"kind"`
	Target     string    `toml:"target"`
	Duration   Duration  `toml:"duration"`
	// Factor times the mean rate at which the nodes have sent is the cap of FaultLimitBandwidth.
	Factor float64 `toml:"factor"`
	// BackupAge is how long before At the backup of FaultRestore starts.
	BackupAge Duration `toml:"backup_age"`
	// MaxDelay bounds the delay of FaultJitter in each direction.
	MaxDelay Duration `toml:"max_delay"`
}

// DegradesLink reports whether f only slows the traffic of its nodes.
func (f Fault) DegradesLink() bool { return f.Kind == FaultLimitBandwidth || f.Kind == FaultJitter }

// LosesDisk reports whether f replaces the data directories of its nodes.
func (f Fault) LosesDisk() bool { return f.Kind == FaultEmptyDisk || f.Kind == FaultOldDisk }

// RandomFaults is the [random_faults] table: further faults, drawn from the seed.
type RandomFaults struct {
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
