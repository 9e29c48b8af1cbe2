package accountservice

import (
	"context"

	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var reserveSubject = servicepb.NewStub[servicepb.Binding, servicepb.Empty](servicepb.FirstServiceMethod + 23)

// requestReservation precedes the creation of an account for binding.
func (c deviceCall) requestReservation(binding *servicepb.Binding) error {
	id := servicepb.LocateAccount(c.router.Layout(), string(binding.SubjectDigest))
	_, err := reserveSubject.Call(c.ctx, c.router, id, binding)
	if err != nil && korvelv1.GetErrorCode(err) != korvelv1.Error_ALREADY_EXISTS {
		return newShardError(id, err)
	}
	return err
}

func (s *service) reserveSubject(ctx context.Context, binding *servicepb.Binding) (*servicepb.Empty, error) {
	body := &accountpb.Command_ReserveSubject{ReserveSubject: binding}
	_, err := s.proposeCommand(ctx, &accountpb.Command{Body: body})
	return &servicepb.Empty{}, err
}
