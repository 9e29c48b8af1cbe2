package accountservice

import (
	"testing"

	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) getDeviceState(user string, device *testDevice) *servicepb.DeviceState {
	caller := &servicepb.Caller{User: user, DeviceKey: device.key}
	return mustSucceed(servicepb.GetDeviceState.Call(f.Context(), f.cluster.Router(1), accountShard, caller))
}

func (f *fixture) callAsUser(user string, device *testDevice, request *korvelv1.Request) *korvelv1.Response {
	input := &servicepb.DeviceRequest{
		Caller: &servicepb.Caller{User: user, DeviceKey: device.key, Organization: testOrganization}, Request: request,
	}
	return mustSucceed(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(1), accountShard, input))
}

func TestAccountKeepsOrganizationOfEnrolment(t *testing.T) {
	for _, laterOrganization := range []string{"other", ""} {
		runWithFixture(t, func(f *fixture) {
			requireEqual(f, "organization of a linked device", f.getDeviceState(testUser, f.phone).Organization, testOrganization)
			f.verifier.organization = laterOrganization
			recovered := f.enrolDevice(korvelv1.SignIn_RECOVER)
			requireEqual(f, "organization after a recovery", f.getDeviceState(testUser, recovered).Organization, testOrganization)
		})
	}
}

func TestEnrolmentNeedsOrganization(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.verifier.organization = ""
		device := newTestDevice()
		enrol := &korvelv1.EnrolRequest{SignIn: buildSignIn("ama", korvelv1.SignIn_ENROL, device)}
		response := f.callAsUser("ama", device, &korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: enrol}})
		requireEqual(f, "error code", response.GetError().GetCode(), korvelv1.Error_PERMISSION_DENIED)
	})
}
