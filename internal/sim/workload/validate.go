package workload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxCount       = 10_000_000
	maxMemberships = 1e9
	maxNodes       = 1000
)

// MaxDevicesPerConnection is below a node's limit on the sessions of one connection.
const MaxDevicesPerConnection = 14_000

// requiredKeys lists, for each table name, the keys that have no default.
var requiredKeys = map[string]string{
	"":                 "name seed duration population",
	"population":       "users organization_size devices_per_user online_fraction groups_per_user group_sizes tree_fill",
	"devices_per_user": "count weight",
	"group_sizes":      "min max weight",
	"traffic":          "messages_per_second commits_per_second zipf_exponent message_bytes commit_mix",
	"message_bytes":    "min max",
	"surge":            "at",
	"hot_groups":       "count size commits_per_second messages_per_second",
	"revocations":      "at users groups devices reported_by sibling_state sibling_cores sibling_round_trip sibling_mbit_per_second",
	"incident":         "at users users_without_device devices",
	"faults":           "kind target duration",
	"random_faults":    "mean_interval max_duration",
}

// validator collects every problem of a workload, each with the path of its key.
type validator struct{ problems []string }

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, fmt.Sprintf(format, arguments...))
	}
}

func checkBounds[T int | float64](v *validator, key string, value, minimum, maximum T) {
	v.require(value >= minimum && value <= maximum, "%s is %v, expected %v to %v", key, value, minimum, maximum)
}

func (v *validator) checkChoice(key, value string, choices ...string) {
	v.require(slices.Contains(choices, value), "%s is %q, expected one of %s", key, value, strings.Join(choices, ", "))
}

func (v *validator) checkRange(key string, r Range, maximum int) {
	checkBounds(v, key+".min", r.Min, 1, maximum)
	checkBounds(v, key+".max", r.Max, r.Min, maximum)
}

func (v *validator) checkRequiredKeys(tableName, path string, value any) {
	switch value := value.(type) {
	case []any:
		for index, element := range value {
			v.checkRequiredKeys(tableName, fmt.Sprintf("%s[%d]", path, index), element)
		}
	case map[string]any:
		if path != "" {
			path += "."
		}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			v.require(key == strings.ToLower(key), "key %q must be lowercase", path+key)
			v.checkRequiredKeys(key, path+key, value[key])
		}
		for key := range strings.FieldsSeq(requiredKeys[tableName]) {
			v.require(value[key] != nil, "key %s%s is missing", path, key)
		}
	}
}

func (v *validator) checkWorkload(w *Workload) {
	v.require(w.Name != "", "name is empty")
	v.require(w.Duration.Duration > 0, "duration is 0, expected a positive duration")
	checkBounds(v, "cluster.nodes", w.Cluster.NodeCount, 1, maxNodes)
	checkBounds(v, "cluster.zones", w.Cluster.ZoneCount, 0, w.Cluster.NodeCount)
	checkBounds(v, "cluster.gateways", w.Cluster.GatewayCount, 0, maxNodes)
	v.checkPopulation(&w.Population)
	if w.Traffic == (Traffic{}) {
		w.Traffic.MessageBytes = Range{Min: 40, Max: 2000}
	}
	v.checkTraffic(&w.Traffic)
	if surge := w.Surge; surge != nil {
		checkBounds(v, "surge.messages_per_second", surge.MessagesPerSecond, 0, maxCount)
		checkBounds(v, "surge.commits_per_second", surge.CommitsPerSecond, 0, maxCount)
	}
	organizationSize := min(w.Population.UserCount, w.Population.OrganizationSize)
	hotGroupCount, revokedCount := 0, 0
	for _, hot := range w.HotGroups {
		hotGroupCount += hot.Count
	}
	for index := range w.Revocations {
		v.checkRevocation(fmt.Sprintf("revocations[%d].", index), &w.Revocations[index], w.Duration.Duration, hotGroupCount)
		revokedCount += w.Revocations[index].UserCount
	}
	v.require(revokedCount < organizationSize,
		"revocations name %d users, expected fewer than the %d of the first organization", revokedCount, organizationSize)
	v.checkIncident(w, organizationSize-revokedCount)
	for index, hot := range w.HotGroups {
		path := fmt.Sprintf("hot_groups[%d].", index)
		checkBounds(v, path+"count", hot.Count, 0, 100_000)
		checkBounds(v, path+"size", hot.Size, 2, min(organizationSize, korvelv1.MaxGroupMembers))
		checkBounds(v, path+"commits_per_second", hot.CommitsPerSecond, 0, maxCount)
		checkBounds(v, path+"messages_per_second", hot.MessagesPerSecond, 0, maxCount)
	}
	for index, fault := range w.Faults {
		path := fmt.Sprintf("faults[%d].", index)
		v.checkFault(path, fault, w)
		needsRevocation := fault.AtProgress != nil || strings.HasPrefix(fault.Target, "account_")
		v.require(!needsRevocation || revokedCount > 0, "%starget or at_progress needs a [[revocations]] table", path)
		v.require(!strings.HasPrefix(fault.Target, "hot_group_") || hotGroupCount > 0, "%starget %q needs a hot group", path, fault.Target)
	}
	if random := w.RandomFaults; random != nil {
		v.require(min(random.MeanInterval.Duration, random.MaxDuration.Duration) >= 100*time.Millisecond,
			"random_faults.mean_interval is %v and max_duration is %v, expected at least 100ms", random.MeanInterval, random.MaxDuration)
	}
}

func (v *validator) checkPopulation(p *Population) {
	checkBounds(v, "population.users", p.UserCount, 2, maxCount)
	checkBounds(v, "population.organization_size", p.OrganizationSize, 2, maxCount)
	checkBounds(v, "population.online_fraction", p.OnlineFraction, 0, 1)
	checkBounds(v, "population.groups_per_user", p.GroupsPerUser, 0, maxMemberships/float64(max(p.UserCount, 1)))
	checkBounds(v, "population.tree_fill", p.TreeFill, 0, 1)
	checkBounds(v, "population.devices_per_connection", p.DevicesPerConnection, 0, MaxDevicesPerConnection)
	var deviceWeights, sizeWeights []float64
	for index, choice := range p.DevicesPerUser {
		checkBounds(v, fmt.Sprintf("population.devices_per_user[%d].count", index), choice.Count, 1, korvelv1.MaxDevices)
		deviceWeights = append(deviceWeights, choice.Weight)
	}
	for index, band := range p.GroupSizes {
		v.checkRange(fmt.Sprintf("population.group_sizes[%d]", index), band.Range, korvelv1.MaxGroupMembers)
		sizeWeights = append(sizeWeights, band.Weight)
	}
	v.checkWeights("population.devices_per_user", deviceWeights...)
	v.checkWeights("population.group_sizes", sizeWeights...)
}

func (v *validator) checkWeights(key string, weights ...float64) {
	total := 0.0
	for _, weight := range weights {
		checkBounds(v, "a weight of "+key, weight, 0, 1e12)
		total += weight
	}
	v.require(total > 0, "%s has no positive weight", key)
}

func (v *validator) checkTraffic(t *Traffic) {
	checkBounds(v, "traffic.messages_per_second", t.MessagesPerSecond, 0, maxCount)
	checkBounds(v, "traffic.commits_per_second", t.CommitsPerSecond, 0, maxCount)
	checkBounds(v, "traffic.reconnects_per_second", t.ReconnectsPerSecond, 0, maxCount)
	checkBounds(v, "traffic.zipf_exponent", t.ZipfExponent, 0, 10)
	v.checkRange("traffic.message_bytes", t.MessageBytes, korvelv1.MaxMessageBytes-1024)
	if t.CommitsPerSecond > 0 {
		v.checkWeights("traffic.commit_mix", t.CommitMix.Update, t.CommitMix.Add, t.CommitMix.Remove)
	}
}

func (v *validator) checkRevocation(path string, r *Revocation, duration time.Duration, hotGroupCount int) {
	checkBounds(v, path+"users", r.UserCount, 1, maxCount)
	checkBounds(v, path+"groups (which includes the hot groups)", r.GroupCount, max(hotGroupCount, 1), 1_000_000)
	checkBounds(v, path+"devices", r.DeviceCount, 1, korvelv1.MaxDevices)
	r.StolenDeviceCount = *cmp.Or(r.RawStolenDeviceCount, new(1))
	checkBounds(v, path+"stolen_devices", r.StolenDeviceCount, 1, max(r.DeviceCount, 1))
	r.StolenDeviceInterval = cmp.Or(r.StolenDeviceInterval, &Duration{defaultStolenDeviceInterval})
	r.SiblingCryptography = cmp.Or(r.SiblingCryptography, CryptographyNative)
	v.checkChoice(path+"sibling_cryptography", r.SiblingCryptography, CryptographyNative, CryptographyPortable)
	checkBounds(v, path+"sibling_cores", r.SiblingCores, 1, 1024)
	checkBounds(v, path+"sibling_mbit_per_second", r.SiblingMbitPerSecond, 0.01, 1e6)
	checkBounds(v, path+"missed_commits", r.MissedCommits, 0, maxCount)
	checkBounds(v, path+"crash_at_progress", r.CrashAtProgress, 0, 1)
	checkBounds(v, path+"stolen_action_percent", r.StolenActionPercent, 0, 100)
	checkBounds(v, path+"stale_key_package_adds", r.StaleKeyPackageAdds, 0, 10_000)
	v.checkChoice(path+"reported_by", r.ReportedBy, ReportedBySibling, ReportedByAdmin, ReportedByIncident)
	for _, action := range r.StolenDeviceActions {
		v.checkChoice(path+"stolen_device_actions", action, stolenActions...)
	}
	lastReport := r.At.Seconds() + float64(r.UserCount-1)*r.Interval.Seconds()
	v.require(lastReport <= duration.Seconds(), "%sat and interval put the last report at %vs, after duration %v", path, lastReport, duration)
	v.expandSiblingStates(path, r)
	v.require(r.ReportedBy != ReportedBySibling || len(r.SiblingStates) > 0 && r.SiblingStates[0] != SiblingOffline,
		"%sreported_by is \"sibling\", which needs a first sibling that is not offline", path)
	v.require(len(r.SiblingStates) > 0 || !slices.Contains(r.StolenDeviceActions, ActionEmptyGroups),
		"%sstolen_device_actions has %q, which needs a sibling", path, ActionEmptyGroups)
	canMissCommits := slices.ContainsFunc(r.SiblingStates, MissesCommits)
	v.require(r.MissedCommits == 0 || canMissCommits, "%smissed_commits needs a stale, restored or offline sibling", path)
	v.require(r.SiblingReturnsAfter.Duration == 0 || slices.Contains(r.SiblingStates, SiblingOffline),
		"%ssibling_returns_after needs an offline sibling", path)
}

func (v *validator) checkIncident(w *Workload, backgroundUserCount int) {
	i := w.Incident
	for index, r := range w.Revocations {
		isValid := i != nil && r.At == i.At && r.Interval.Duration == 0 && r.StolenDeviceCount == 1
		v.require(r.ReportedBy != ReportedByIncident || isValid,
			"revocations[%d].reported_by is %q, which needs an [incident] with the same at, no interval and one stolen device",
			index, r.ReportedBy)
	}
	if i == nil {
		return
	}
	v.require(i.At.Duration <= w.Duration.Duration, "incident.at is %v, after duration %v", i.At, w.Duration)
	checkBounds(v, "incident.users", i.UserCount, 1, backgroundUserCount-1)
	checkBounds(v, "incident.users_without_device", i.LockedOutUserCount, 0, i.UserCount)
	checkBounds(v, "incident.devices", i.DeviceCount, i.UserCount, i.UserCount+i.LockedOutUserCount*(korvelv1.MaxDevices-1))
	checkBounds(v, "incident.recoveries", i.RecoveryCount, 0, i.LockedOutUserCount)
	checkBounds(v, "incident.enrolments", i.EnrolmentCount, 0, maxCount)
	isInRange := i.At.Duration < i.RecoveriesAt.Duration && i.RecoveriesAt.Duration <= w.Duration.Duration
	v.require(i.RecoveryCount+i.EnrolmentCount == 0 || isInRange,
		"incident.recoveries_at is %v, expected a time after at %v and within duration %v", i.RecoveriesAt, i.At, w.Duration)
	v.require(!slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Kind == FaultRestore }),
		"a fault of kind %q can lose the job of [incident]", FaultRestore)
}

// MissesCommits reports whether a sibling in state is stopped before the missed commits are made.
func MissesCommits(state string) bool { return state != SiblingOnline && state != SiblingCold }

func (v *validator) expandSiblingStates(path string, r *Revocation) {
	siblingCount := min(max(r.DeviceCount-r.StolenDeviceCount, 0), korvelv1.MaxDevices)
	values, isList := r.RawSiblingState.([]any)
	if !isList {
		values = []any{r.RawSiblingState}
	}
	for _, value := range values {
		v.checkChoice(path+"sibling_state", fmt.Sprint(value), siblingStates...)
		r.SiblingStates = append(r.SiblingStates, fmt.Sprint(value))
	}
	if !isList {
		r.SiblingStates = slices.Repeat(r.SiblingStates, siblingCount)
	}
	v.require(len(r.SiblingStates) == siblingCount,
		"%ssibling_state has %d values, expected %d (devices - stolen_devices)", path, len(r.SiblingStates), siblingCount)
}

func (v *validator) checkFault(path string, f Fault, w *Workload) {
	v.checkChoice(path+"kind", f.Kind, faultKinds...)
	v.checkChoice(path+"target", f.Target, faultTargets...)
	v.require((f.At == nil) != (f.AtProgress == nil), "%sat and at_progress: expected exactly one", path)
	if f.At != nil {
		v.require(f.At.Duration < w.Duration.Duration, "%sat is %v, expected less than duration %v", path, f.At, w.Duration)
	}
	if f.AtProgress != nil {
		checkBounds(v, path+"at_progress", *f.AtProgress, 0, 1)
	}
	if f.Kind == FaultLimitBandwidth {
		checkBounds(v, path+"factor", f.Factor, 0.001, 1000)
		v.require(f.At == nil || f.At.Duration > 0, "%sat is 0, before any traffic from which to compute the limit", path)
	} else {
		v.require(f.Factor == 0, "%sfactor needs kind %q", path, FaultLimitBandwidth)
	}
	v.require((f.Kind == FaultJitter) == (f.MaxDelay.Duration > 0),
		"%smax_delay is %v, expected a positive value exactly with kind %q", path, f.MaxDelay, FaultJitter)
	if f.Kind == FaultRestore {
		v.require(f.Target == TargetAll && f.At != nil, "%skind %q needs target %q and at", path, f.Kind, TargetAll)
		v.require(f.At == nil || f.BackupAge.Duration > 0 && f.BackupAge.Duration <= f.At.Duration,
			"%sbackup_age is %v, expected a positive value of at most at", path, f.BackupAge)
		for _, r := range w.Revocations {
			v.require(!slices.Contains(r.StolenDeviceActions, ActionChangeMembers),
				"%skind %q can lose the additions that %q checks", path, f.Kind, ActionChangeMembers)
			v.require(!slices.Contains(r.StolenDeviceActions, ActionEmptyGroups),
				"%skind %q can lose the rejoins that %q checks", path, f.Kind, ActionEmptyGroups)
		}
	} else {
		v.require(f.BackupAge.Duration == 0, "%sbackup_age needs kind %q", path, FaultRestore)
	}
	v.require(f.Target != TargetZone || w.Cluster.ZoneCount >= 3, "%starget %q needs cluster.zones of at least 3", path, f.Target)
	v.require(f.Target != TargetGateway || w.Cluster.GatewayCount > 0, "%starget %q needs cluster.gateways", path, f.Target)
	hasQuorum := f.Target == TargetHotGroupQuorum || f.Target == TargetAll
	hasOneTarget := !hasQuorum && f.Target != TargetZone
	v.require(f.Kind != FaultPartialPartition || hasOneTarget, "%skind %q needs a target of one node", path, f.Kind)
	losesDisk := f.LosesDisk()
	v.require(!losesDisk || f.Target != TargetGateway, "%skind %q needs a data node, not target %q", path, f.Kind, f.Target)
	v.require(!losesDisk || !hasQuorum, "%skind %q on a quorum stops the shard until an operator recovers it (I8)", path, f.Kind)
	needsReplicas := losesDisk || f.Kind == FaultPartialPartition || f.Target == TargetAccountFollower
	v.require(!needsReplicas || w.Cluster.NodeCount >= 3, "%skind %q on target %q needs cluster.nodes of at least 3", path, f.Kind, f.Target)
}
