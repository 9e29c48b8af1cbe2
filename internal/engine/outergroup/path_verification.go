package outergroup

import (
	"context"

	"korvel.example/korvel/internal/engine/replica"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// reportVerifiedEpochs is the background work of groupstate.Report.
func (g *Group) reportVerifiedEpochs(ctx context.Context) error {
	if g.GetView().UnreportedEpoch == 0 {
		return nil
	}
	return g.pool.session.RunDeferred(ctx, func(ctx context.Context) error {
		view := g.GetView()
		request := &korvelv1.ReportVerifiedEpochsRequest{
			FirstEpoch: view.Verified.First, LastEpoch: view.Verified.Last, AfterSequence: view.Sequence,
		}
		_, err := g.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_ReportVerifiedEpochs{ReportVerifiedEpochs: request}})
		if code := korvelv1.GetErrorCode(err); err != nil && (code == korvelv1.Error_UNSPECIFIED || code.IsRetryable()) {
			return err
		}
		return g.Update(func(t *replica.Transaction) error {
			t.ConfirmReport(view.Verified)
			return nil
		})
	})
}

// reportLeaf sends request in the background, at most once.
func (g *Group) reportLeaf(request *korvelv1.ReportVerifiedEpochsRequest) {
	c := g.pool.session.FindConnection()
	if c == nil {
		return
	}
	c.Spawn(func() {
		_ = g.pool.session.RunDeferred(c.Context(), func(ctx context.Context) error {
			_, err := g.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_ReportVerifiedEpochs{ReportVerifiedEpochs: request}})
			return err
		})
	})
}
