package accountservice

import (
	"time"

	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// hourlyReserveBytes is what one device may write into the disk reserve, for each kind of budget.
	hourlyReserveBytes = 256 << 10
	// commandOverheadBytes stands for the rows that a command changes.
	commandOverheadBytes = 512
)

// reserveBudgetKey keeps a thief, and a sibling's own uploads, from spending what a revocation needs.
type reserveBudgetKey struct {
	deviceKey        string
	isRevocationStep bool
}

func newReserveBudgets() *limiterCache[reserveBudgetKey] {
	return newLimiterCache[reserveBudgetKey](rate.Every(time.Hour/hourlyReserveBytes), hourlyReserveBytes)
}

// chargeDiskReserve bounds a device's commands while the shard has only its disk reserve. The refusal is
// final, because a device that retried a link would not start the inner Remove of a revocation meanwhile.
func (c deviceCall) chargeDiskReserve(command *accountpb.Command) error {
	if command.GetRevoke() != nil || len(command.GetDecideReview().GetRevokedKeys()) > 0 || c.replica.CheckDiskSpace() == nil {
		return nil
	}
	commit := command.GetInnerCommit()
	key := reserveBudgetKey{
		string(c.caller.DeviceKey), commit != nil && commit.Link == nil || command.GetReserveGenerations() != nil,
	}
	if c.reserveBudgets.takeTokens(key, command.SizeVT()+commandOverheadBytes, time.Now()) {
		return nil
	}
	return korvelv1.Errorf(korvelv1.Error_QUOTA_EXCEEDED,
		"the service's disks are full, so a device may write only %d bytes an hour", hourlyReserveBytes)
}
