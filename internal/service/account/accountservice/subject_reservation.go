package accountservice

import (
	"bytes"
	"context"
	"fmt"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// reserveSubject returns its request if it succeeds, and an empty Binding if the subject is reserved for another name.
var reserveSubject = servicepb.NewStub[servicepb.Binding, servicepb.Binding](servicepb.FirstServiceMethod + 23)

// requestReservation precedes the creation of an account for binding.
func (c deviceCall) requestReservation(binding *servicepb.Binding) error {
	id := servicepb.LocateAccount(c.router.Layout(), string(binding.SubjectDigest))
	reserved, err := reserveSubject.Call(c.ctx, c.router, id, binding)
	if err != nil {
		return newShardError(id, err)
	} else if reserved.Name != binding.Name {
		// A retry finds the other enrolment's account, or follows the expiry of its reservation.
		message := fmt.Sprintf("the user %q has begun to enrol under another name", binding.Name)
		return &korvelv1.Error{Code: korvelv1.Error_UNAVAILABLE, Message: message, RetryAfterMs: 250}
	}
	return nil
}

func (s *service) reserveSubject(ctx context.Context, binding *servicepb.Binding) (*servicepb.Binding, error) {
	body := &accountpb.Command_ReserveSubject{ReserveSubject: binding}
	result, err := s.proposeCommand(ctx, &accountpb.Command{Body: body})
	if result != nil && result.ReservedUser != "" && s.isUserOfOtherSubject(ctx, result.ReservedUser, binding.SubjectDigest) {
		_, err = s.proposeCommand(ctx, &accountpb.Command{Body: body, TakenUser: result.ReservedUser})
	}
	if korvelv1.GetErrorCode(err) == korvelv1.Error_ALREADY_EXISTS { // An error loses its code between nodes.
		return &servicepb.Binding{}, nil
	}
	return binding, err
}

// isUserOfOtherSubject reports whether no enrolment of the subject can create the account user any more.
func (s *service) isUserOfOtherSubject(ctx context.Context, user string, subjectDigest []byte) bool {
	response, err := lookUp.Call(ctx, s.router, servicepb.LocateAccount(s.router.Layout(), user), &servicepb.LookupRequest{User: user})
	return err == nil && len(response.Entries) > 0 && !bytes.Equal(response.Entries[0].Binding.SubjectDigest, subjectDigest)
}
