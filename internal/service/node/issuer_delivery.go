package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	issuerDeliveryTimeout = 5 * time.Second
	auditStatusInterval   = 200 * time.Millisecond
	auditProgressInterval = 5 * time.Second
)

// DeliverIssuerKeys gives the data nodes the issuer list and key of keys. It succeeds if one has them, from which the
// others get them, and names those others on output.
func DeliverIssuerKeys(ctx context.Context, client *cluster.Node, keys *pki.ServiceKeys, output io.Writer) error {
	if err := CheckServiceKeys(ctx, client, keys); err != nil { // Another cluster must not get the private key.
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, issuerDeliveryTimeout)
	defer cancel()
	ids := client.ListDataNodes()
	errs := make([]error, len(ids))
	var calls sync.WaitGroup
	for index, id := range ids {
		calls.Go(func() {
			list, err := client.Router().CallNode(ctx, id, nodeMethodInstallIssuerUpdate, keys.EncodeIssuerUpdate())
			if err == nil && !bytes.Equal(list, keys.SignedList) {
				err = errors.New("it has a newer issuer list, so this directory is an old copy")
			}
			if err != nil {
				errs[index] = fmt.Errorf("node %d: %w", id, err)
			}
		})
	}
	calls.Wait()
	installedCount := 0
	for _, err := range errs {
		if err == nil {
			installedCount++
		}
	}
	if installedCount == 0 {
		return fmt.Errorf("no data node has installed issuer list %d: %w", keys.List.Version, errors.Join(errs...))
	}
	fmt.Fprintf(output, "%d of %d data nodes sign with the key of issuer list %d.\n", installedCount, len(ids), keys.List.Version)
	if err := errors.Join(errs...); err != nil {
		fmt.Fprintf(output, "The others get it from them when they are back:\n%v\n", err)
	}
	return nil
}

// WaitForLeafAudits returns the sum of the group shards' audits once each has checked its leaves against list.
func WaitForLeafAudits(ctx context.Context, client *cluster.Node, list *credential.IssuerList, progress io.Writer) (*servicepb.LeafAudit, error) {
	keyCount := uint32(len(list.ListKeys(credential.KeyDistrusted)))
	ids := client.Router().Layout().ListShards(shard.KindGroup)
	audits := make([]*servicepb.LeafAudit, len(ids))
	for progressTime := time.Now(); ; {
		callContext, cancel := context.WithTimeout(ctx, issuerDeliveryTimeout)
		var calls sync.WaitGroup
		for index, id := range ids {
			if !audits[index].GetIsDone() {
				calls.Go(func() {
					audit, _ := servicepb.GetLeafAudit.Call(callContext, client.Router(), id, &servicepb.Empty{})
					if audit.GetDistrustedKeyCount() >= keyCount {
						audits[index] = audit
					}
				})
			}
		}
		calls.Wait()
		cancel()
		if slices.ContainsFunc(audits, func(audit *servicepb.LeafAudit) bool { return audit.GetDistrustedKeyCount() > keyCount }) {
			return nil, errors.New("the groups know of a later distrust than this directory, and accept no commit: repeat the command without --resume")
		}
		total, pendingShards := sumAudits(ids, audits)
		if len(pendingShards) == 0 {
			return total, nil
		} else if time.Since(progressTime) >= auditProgressInterval {
			progressTime = time.Now()
			fmt.Fprintf(progress, "Checked %d leaves in %d groups. Waiting for %v.\n", total.LeafCount, total.GroupCount, pendingShards)
		}
		if !shard.SleepContext(ctx, auditStatusInterval) {
			return nil, fmt.Errorf("%w; the audit continues, and --resume waits for it", context.Cause(ctx))
		}
	}
}

func sumAudits(ids []shard.ID, audits []*servicepb.LeafAudit) (total *servicepb.LeafAudit, pendingShards []shard.ID) {
	total = &servicepb.LeafAudit{}
	for index, audit := range audits {
		if !audit.GetIsDone() {
			pendingShards = append(pendingShards, ids[index])
		}
		total.GroupCount, total.LeafCount = total.GroupCount+audit.GetGroupCount(), total.LeafCount+audit.GetLeafCount()
		total.ForgedCount += audit.GetForgedCount()
		total.UnverifiableCount += audit.GetUnverifiableCount()
		total.Findings = append(total.Findings, audit.GetFindings()...)
	}
	return total, pendingShards
}
