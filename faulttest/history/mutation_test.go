//go:build faulttest

package history

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestHeldEachRuleCanFail corrupts copies of two real histories, and expects more violations of every rule.
func TestHeldEachRuleCanFail(t *testing.T) {
	isUsed, detections := map[string]bool{}, map[string]string{}
	for _, faultKind := range []string{"pause_majority", "restore"} {
		t.Run(faultKind, func(t *testing.T) {
			c := startCluster(t, clusterOptions{3, 0, 3, shortTimeouts})
			runWorkload(c, workloadOptions{40 * time.Second, 8, 8, 12, faultKind, theftActions + ",revoke,revoke,link", 300 * time.Millisecond, 2 * time.Second, false})
			baseline := checkHistory(c.history)
			for _, name := range slices.Sorted(maps.Keys(mutations)) {
				h := cloneHistory(c.history)
				mutations[name](h)
				k := checkHistory(h)
				for rule := range k.counts {
					if isUsed[rule] = true; len(k.violations[rule]) > len(baseline.violations[rule]) && !strings.Contains(detections[rule], name) {
						detections[rule] += " " + name
					}
				}
			}
		})
	}
	for _, rule := range slices.Sorted(maps.Keys(isUsed)) {
		if detections[rule] != "" {
			t.Logf("%s detects:%s", rule, detections[rule])
		} else if !strings.HasPrefix(rule, "(") {
			t.Errorf("no mutation violates the rule %q", rule)
		}
	}
}

func cloneEntries[T any](entries []*T, update func(*T)) (copies []*T) {
	for _, entry := range entries {
		copied := *entry
		update(&copied)
		copies = append(copies, &copied)
	}
	return copies
}

func cloneHistory(source *history) *history {
	h, clients := &history{origin: source.origin, accounts: source.accounts, auditSamples: source.auditSamples}, map[*client]*client{}
	cloneClient := func(field **client) {
		if c := *field; clients[c] == nil {
			clients[c] = &client{
				cluster: c.cluster, user: c.user, name: c.name, id: c.id, deliversOwnMessages: c.deliversOwnMessages, origin: c.origin, startTime: c.startTime, readyTime: c.readyTime,
				deliveries: cloneEntries(c.deliveries, func(*delivery) {}), connectTimes: c.connectTimes, finalDigest: c.finalDigest, finalGroups: maps.Clone(c.finalGroups),
			}
			clients[c].isReported.Store(c.isReported.Load())
		}
		*field = clients[*field]
	}
	for _, c := range source.clients {
		cloneClient(&c)
		h.clients = append(h.clients, c)
	}
	h.attempts = cloneEntries(source.attempts, func(a *attempt) {
		cloneClient(&a.client)
		a.request, a.response = a.request.CloneVT(), a.response.CloneVT()
	})
	h.calls = cloneEntries(source.calls, func(c *call) { cloneClient(&c.client) })
	h.observations = cloneEntries(source.observations, func(o *observation) { cloneClient(&o.client) })
	h.undos = cloneEntries(source.undos, func(u *undo) { cloneClient(&u.client) })
	h.statuses = cloneEntries(source.statuses, func(read *statusRead) { read.status = read.status.CloneVT() })
	h.faults, h.wakes, h.auditLog = cloneEntries(source.faults, func(*fault) {}), source.wakes, slices.Clone(source.auditLog)
	return h
}

// mutateSample changes about one entry in 20.
func mutateSample[T any](entries []*T, mutate func(*T)) {
	for _, entry := range entries {
		if rand.N(20) == 0 {
			mutate(entry)
		}
	}
}

func mutateAttempts(mutate func(*attempt)) func(*history) {
	return func(h *history) {
		mutateSample(h.attempts, func(a *attempt) {
			if a.request.GetFetch().GetMaxBytes() != finalFetchBytes {
				mutate(a)
			}
		})
	}
}

func replaceSuccesses(code korvelv1.Error_Code) func(*history) {
	return mutateAttempts(func(a *attempt) {
		if a.getSequence() != 0 {
			a.response.Body = &korvelv1.Response_Error{Error: &korvelv1.Error{Code: code}}
		}
	})
}

func mutateFinalLogs(mutate func([]*korvelv1.Record) []*korvelv1.Record) func(*history) {
	return func(h *history) {
		for _, a := range h.attempts {
			if fetch := a.response.GetFetch(); fetch != nil && a.request.GetFetch().GetMaxBytes() == finalFetchBytes {
				fetch.Records = mutate(fetch.Records)
			}
		}
	}
}

func mutateClients(mutate func(*client)) func(*history) {
	return func(h *history) {
		for _, c := range h.clients {
			mutate(c)
		}
	}
}

func mutateEvents(mutate func(*delivery)) func(*history) {
	return mutateClients(func(c *client) { mutateSample(c.deliveries, mutate) })
}

func replaceErrors(err error) func(*history) {
	return func(h *history) { mutateSample(h.calls, func(c *call) { c.err = err }) }
}

var mutations = map[string]func(*history){
	"applied_but_unavailable": replaceSuccesses(korvelv1.Error_UNAVAILABLE),
	"applied_but_wrong_epoch": replaceSuccesses(korvelv1.Error_WRONG_EPOCH),
	"applied_but_revoked":     replaceSuccesses(korvelv1.Error_DEVICE_REVOKED),
	"false_not_member":        replaceErrors(device.ErrNotMember),
	"false_already_member":    replaceErrors(device.ErrAlreadyMember),
	"false_revoked":           replaceErrors(device.ErrRevoked),
	"unrequested_removals": func(h *history) {
		h.calls = slices.DeleteFunc(h.calls, func(c *call) bool { return c.kind == "leave" || c.kind == "revoke" })
	},
	"empty_pools": func(h *history) {
		for _, a := range h.attempts {
			if count := a.response.GetKeyPackageCount(); count != nil {
				count.HasLastResort = false
			}
		}
	},
	"unknown_error": replaceErrors(errors.New("unknown")),
	"timeout":       replaceErrors(context.DeadlineExceeded),
	"timeout_in_rolling_restart": func(h *history) {
		h.faults = []*fault{{kind: "rolling_restart"}}
		replaceErrors(context.DeadlineExceeded)(h)
	},
	"wrong_position": func(h *history) {
		mutateSample(h.calls, func(c *call) { c.position.Sequence = max(c.position.Sequence, 2) - 1 })
	},
	"stale_response": mutateAttempts(func(a *attempt) {
		if send := a.response.GetSend(); send != nil {
			send.Sequence--
		} else if fetch := a.response.GetFetch(); fetch != nil {
			fetch.HeadSequence--
			slices.Reverse(fetch.Records)
		} else if account := a.response.GetAccount(); account != nil {
			account.HeadSequence = 0
		}
	}),
	"response_to_other_user": func(h *history) { mutateAttempts(func(a *attempt) { a.client = drawElement(h.clients) })(h) },
	"second_claim": func(h *history) {
		h.attempts = append(h.attempts, cloneEntries(h.attempts[:len(h.attempts)/4], func(a *attempt) {
			if a.request = a.request.CloneVT(); a.request.GetClaimKeyPackage() != nil {
				a.request.GetClaimKeyPackage().ClaimId = []byte("other")
			}
		})...)
	},
	"lost_records": mutateFinalLogs(func(records []*korvelv1.Record) []*korvelv1.Record {
		return slices.DeleteFunc(records, func(record *korvelv1.Record) bool { return record.Sequence%20 == 0 })
	}),
	"old_message_logged_again": mutateFinalLogs(func(records []*korvelv1.Record) []*korvelv1.Record {
		messages := slices.DeleteFunc(slices.Clone(records), func(record *korvelv1.Record) bool { return record.Kind != korvelv1.Record_MESSAGE })
		mutateSample(messages, func(record *korvelv1.Record) { record.Body, record.Epoch = messages[0].Body, messages[0].Epoch })
		return records
	}),
	"no_quorum":          func(h *history) { h.faults = append(h.faults, &fault{interval{0, 10 * time.Second}, "no_quorum"}) },
	"reused_generations": func(h *history) { h.observations = append(h.observations, h.observations...) },
	"forked_epoch": func(h *history) {
		mutateSample(h.observations, func(o *observation) { o.EpochAuthenticator = []byte("fork") })
	},
	"diverged_device": mutateClients(func(c *client) { c.finalDigest, c.finalGroups = []byte(c.name), nil }),
	"lost_events": mutateClients(func(c *client) {
		c.deliveries = slices.DeleteFunc(c.deliveries, func(event *delivery) bool { return event.Kind == device.EventRemoved || rand.N(4) == 0 })
	}),
	"repeated_events": mutateClients(func(c *client) { c.deliveries = append(c.deliveries, c.deliveries[:len(c.deliveries)/20]...) }),
	"resent_messages": mutateClients(func(c *client) {
		c.deliveries = append(c.deliveries, cloneEntries(c.deliveries[:len(c.deliveries)/2], func(event *delivery) { event.Sequence++ })...)
	}),
	"pending_at_the_end": func(h *history) {
		h.accounts = maps.Clone(h.accounts)
		for user, account := range h.accounts {
			h.accounts[user] = account.CloneVT()
			h.accounts[user].Revocations = append(h.accounts[user].Revocations, &korvelv1.RevocationStatus{})
		}
	},
	"own_messages": mutateClients(func(c *client) { c.deliversOwnMessages = false }),
	"events_of_other_user": func(h *history) {
		mutateClients(func(c *client) { c.deliveries = drawElement(h.clients).deliveries })(h)
	},
	"gaps":                 mutateEvents(func(event *delivery) { event.Kind, event.LastSequence = device.EventGap, event.Sequence }),
	"malformed_commits":    mutateEvents(func(event *delivery) { event.Kind = device.EventMalformedCommit }),
	"late_or_wrong_events": mutateEvents(func(event *delivery) { event.time, event.Changes = event.time+time.Hour, nil }),
	"repeated_deposit_events": mutateClients(func(c *client) {
		clones := cloneEntries(c.deliveries, func(event *delivery) { event.Changes = []device.MemberChange{{Kind: device.MemberEvicted}} })
		c.deliveries = append(c.deliveries, clones...)
	}),
	"early_done": func(h *history) {
		h.statuses = append(h.statuses, cloneEntries(h.statuses, func(read *statusRead) {
			read.interval, read.status = interval{}, read.status.CloneVT()
			read.status.Acknowledged, read.status.Sealed, read.status.Done = true, true, true
		})...)
	},
	"late_done_without_wakes": func(h *history) {
		h.wakes, h.statuses = nil, cloneEntries(h.statuses, func(read *statusRead) {
			if read.status.Done {
				read.end += 2 * time.Minute
			}
		})
	},
	"lost_audit_entries": func(h *history) { h.auditLog = h.auditLog[:1] },
	"reversed_audit_log": func(h *history) { slices.Reverse(h.auditLog) },
	"ineffective_removal": func(h *history) {
		for _, c := range h.calls {
			if c.kind == "send" && c.err == nil && rand.N(50) == 0 {
				c.kind, c.argument = "remove", c.client.user
			}
		}
	},
	"ineffective_undo": func(h *history) {
		for _, c := range h.calls {
			if c.kind == "add" && c.err == nil && len(h.undos) < 40 {
				listed := []*korvelv1.MembershipChange{{GroupId: c.group[:], User: c.argument, State: korvelv1.MembershipChange_UNDOABLE}}
				h.undos = append(h.undos, &undo{interval{c.end, c.end}, c.client, c.end, listed, listed})
			}
		}
	},
}
