package groupclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Dependencies are the parts that the clients of one device use.
type Dependencies struct {
	Session *session.Session
	// Writer is nil without a store.
	Writer      *persist.Writer
	MLSConfig   *mls.Config
	Trust       *trust.Domain
	Limiter     *cpulimit.Limiter
	TreeMutexes *TreeMutexes
}

// Client sends the requests of one group.
type Client struct {
	deps *Dependencies
	id   api.GroupID
}

// New returns the client of the group id.
func New(deps *Dependencies, id api.GroupID) Client { return Client{deps, id} }

// Call sends request for this group.
func (c *Client) Call(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	return c.deps.Session.CallGroup(ctx, c.id[:], request)
}

// GetEvictions returns nil with an error.
func (c *Client) GetEvictions(ctx context.Context, request *korvelv1.GetEvictionsRequest) (*korvelv1.GetEvictionsResponse, error) {
	response, err := c.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetEvictions{GetEvictions: request}})
	return response.GetEvictions(), err
}

// errLostJoin reports a restore while the device was reading the records before a join.
var errLostJoin = fmt.Errorf("%w: a restore has lost it", failure.ErrUnusableJoin)

const estimatedRecordBytes = 2 << 10

// ForegroundFetchBytes is the size of a fetch for which a call of the application waits.
const ForegroundFetchBytes = 1 << 20

// FetchPages yields the records between request.AfterSequence and endSequence, both exclusive. An error is last.
func (c *Client) FetchPages(
	ctx context.Context, request *korvelv1.FetchRequest, endSequence uint64,
) iter.Seq2[[]*korvelv1.Record, error] {
	isBeyondEnd := func(record *korvelv1.Record) bool { return record.Sequence >= endSequence }
	return func(yield func([]*korvelv1.Record, error) bool) {
		for cursor := request.AfterSequence; cursor+1 < endSequence; {
			page := request.CloneVT()
			page.AfterSequence, page.EndSequence = cursor, endSequence
			page.MaxBytes = uint32(min((endSequence-cursor)*estimatedRecordBytes, ForegroundFetchBytes))
			response, err := c.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: page}})
			if err = cmp.Or(err, c.deps.Writer.WaitForCapacity(ctx)); err != nil {
				yield(nil, err)
				return
			}
			records := response.GetFetch().GetRecords()
			if head := response.GetFetch().GetHeadSequence(); head+1 < endSequence && len(records) == 0 {
				yield(nil, fmt.Errorf("%w: the user's log ends at sequence %d, before %d", errLostJoin, head, endSequence))
				return
			} else if len(records) == 0 || records[0].Sequence <= cursor {
				return
			}
			cursor = records[len(records)-1].Sequence
			if !yield(slices.DeleteFunc(records, isBeyondEnd), nil) {
				return
			}
		}
	}
}

// FetchRecordAt returns nil if the record has expired, or the user may not read it.
func (c *Client) FetchRecordAt(ctx context.Context, sequence uint64) (*korvelv1.Record, error) {
	request := &korvelv1.FetchRequest{AfterSequence: sequence - 1, MaxBytes: 1}
	response, err := c.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	if records := response.GetFetch().GetRecords(); len(records) > 0 && records[0].Sequence == sequence {
		return records[0], nil
	} else if failure.IsUnusable(err) {
		return nil, nil
	}
	return nil, err
}

// BuildRemovalQueries splits seen, the sequence of each user's removal, into requests within the service's limits.
func BuildRemovalQueries(seen map[string]uint64) (requests []*korvelv1.LeaseRepairRequest) {
	var batch map[string]uint64
	nameBytes := 0
	for user, sequence := range seen {
		if batch == nil || len(batch) == korvelv1.MaxSeenRemovals || nameBytes > maxRemovalQueryNameBytes {
			batch, nameBytes = map[string]uint64{}, 0
			requests = append(requests, &korvelv1.LeaseRepairRequest{SeenRemovals: batch})
		}
		batch[user], nameBytes = sequence, nameBytes+len(user)
	}
	return requests
}

// maxRemovalQueryNameBytes keeps a request below the gateway's limit of 64 KiB.
const maxRemovalQueryNameBytes = 32 << 10

// ListRemainingUsers returns the users whose membership has outlasted their removal in seen. A former member cannot
// check that, and gets all users of seen.
func (c *Client) ListRemainingUsers(ctx context.Context, seen map[string]uint64) (users []string, err error) {
	for _, request := range BuildRemovalQueries(seen) {
		response, err := c.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_LeaseRepair{LeaseRepair: request}})
		if errors.Is(err, failure.ErrNotMember) {
			return slices.Collect(maps.Keys(seen)), nil
		} else if err != nil {
			return nil, err
		}
		users = append(users, response.GetRepairLease().GetRemovedUsers()...)
	}
	return users, nil
}
