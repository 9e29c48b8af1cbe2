package groupservice

import "context"

// scanBeforeLeadership fills the cache of a restarted replica that is about to lead. After a restart of all nodes, it
// gets the leadership while the gateways load their indexes, and each session waits for every shard. See journal/recovery.md.
func (s *service) scanBeforeLeadership() {
	if s.cacheScanEnd.Load() == nil && s.replica.IsPreferredLeader() {
		fillCache := s.prepareCacheScan(context.Background()) // Its reads fail once the replica has stopped.
		go fillCache()
	}
}

// prepareCacheScan returns a scan that follows the previous one. The caller must run it. It ends at an error, since
// any other read of a group caches it too.
func (s *service) prepareCacheScan(ctx context.Context) (fillCache func()) {
	end := make(chan struct{})
	previousEnd := s.cacheScanEnd.Swap(&end)
	return func() {
		defer close(end)
		waitForScan(ctx, previousEnd)
		scan := s.StartCacheScan()
		for hasMore := scan != nil; hasMore && ctx.Err() == nil; {
			if s.readSnapshot(scan.ReadGroups) != nil || s.useCache(func() { hasMore = s.FinishScanStep(scan) }) != nil {
				return
			}
		}
	}
}

// waitForScan takes a value of service.cacheScanEnd, which is nil before the first scan.
func waitForScan(ctx context.Context, end *chan struct{}) {
	if end != nil {
		select {
		case <-*end:
		case <-ctx.Done():
		}
	}
}
