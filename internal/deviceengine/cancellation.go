package deviceengine

import (
	"context"
	"fmt"

	"korvel.example/korvel/internal/escrow"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxCancellationBytes is the service's limit for the authenticated data of a commit.
const maxCancellationBytes = 1 << 10

// commitCancellations tells the members that the evicted users are removed. Otherwise the service could keep
// asking for deposits for them.
func (g *group) commitCancellations(ctx context.Context, users []string) error {
	for len(users) > 0 {
		count := 1
		for count < len(users) && len(escrow.EncodeCancellation(users[:count+1])) <= maxCancellationBytes {
			count++
		}
		_, err := g.commit(ctx, commitPlan{needsPath: true, authenticatedData: escrow.EncodeCancellation(users[:count])})
		if hasCode(err, korvelv1.Error_ALREADY_EXISTS) {
			return fmt.Errorf("%w: a removed user was added again: %w", ErrAlreadyMember, err)
		} else if err != nil {
			return err
		}
		users = users[count:]
	}
	return nil
}
