package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"korvel.example/korvel/device/transport"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// collectAnswers returns, by request name, what a session of user with key is told. The answers omit
// the user's name and the time.
func (s *scenario) collectAnswers(user string, key ed25519.PrivateKey) map[protoreflect.Name]string {
	authentications := make(chan *korvelv1.AuthenticateResponse, 16)
	session := s.Dial(transport.Config{}).OpenSession(user, key, transport.Handler{
		Connected: func(_ *korvelv1.Hello, response *korvelv1.AuthenticateResponse) {
			authentications <- response.CloneVT()
		},
		LogReceipt: func([]byte) {
			s.t.Errorf("an unknown key of user %q has got a log receipt, which counts the shard's commands", user)
		},
		Ended: func(error) { authentications <- &korvelv1.AuthenticateResponse{State: korvelv1.Device_REVOKED} },
	})
	defer session.Close()
	authentication := <-authentications
	authentication.UnixMs = 0
	answers := map[protoreflect.Name]string{"authenticate": authentication.String()}
	bodies := (&korvelv1.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range bodies.Len() {
		field := bodies.Get(index)
		if field.Name() == "authenticate" || field.Name() == "close_session" {
			continue
		}
		request := &korvelv1.Request{GroupId: s.groups[0][:]}
		request.ProtoReflect().Mutable(field)
		response, err := session.Call(s.ctx, request)
		answers[field.Name()] = strings.ReplaceAll(fmt.Sprint(response.GetBody(), err), user, "USER")
	}
	return answers
}

func TestUnknownKeyLearnsNothingOfAnAccount(t *testing.T) {
	s := newScenario(t, nil)
	s.createGroups(1)
	s.revokeAsAdministrator(s.linkDevice("phone"))
	ctx, admin := s.dialAdmin()
	s.requireSuccess(admin.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: s.colleague.User()}))
	_, key, err := ed25519.GenerateKey(nil)
	s.requireNoError(err)

	expected := s.collectAnswers(rand.Text(), key)
	for description, user := range map[string]string{"with a revocation": s.user, "deactivated": s.colleague.User()} {
		for name, answer := range s.collectAnswers(user, key) {
			if answer != expected[name] {
				t.Errorf("account %s: %s returned %q, but %q without an account", description, name, answer, expected[name])
			}
		}
	}
}
