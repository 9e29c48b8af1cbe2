//go:build faulttest

package scenarios

import (
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// stolenDevice sends requests of the public protocol with the secrets in a device's store.
type stolenDevice struct {
	*engine.Secrets
	t       *testing.T
	session *transport.Session
}

// stealDevice closes the application and opens a session with its device key.
func (a *application) stealDevice() *stolenDevice {
	a.t.Helper()
	harness.RequireSuccess(a.t, "sync", a.Sync(a.createContext()))
	a.closeDevice()
	return a.readStoredDevice()
}

// readStoredDevice is stealDevice for an application that is closed.
func (a *application) readStoredDevice() *stolenDevice {
	a.t.Helper()
	disk, err := store.OpenSQLite(a.cluster.buildPath("%s.db", a), storeKey)
	harness.RequireSuccess(a.t, "open the store", err)
	defer disk.Close()
	secrets, err := engine.ReadSecrets(disk)
	harness.RequireSuccess(a.t, "read the secrets", err)
	client := transport.Dial(a.transport)
	a.t.Cleanup(client.Close)
	return &stolenDevice{secrets, a.t, client.OpenSession(secrets.User, secrets.DeviceKey, transport.Handler{HandlesDeposits: true})}
}

// sendRequest logs a refusal and returns nil for it, because refusing the request is a valid fix.
func (s *stolenDevice) sendRequest(request *korvelv1.Request) *korvelv1.Response {
	s.t.Helper()
	response, err := s.session.Call(harness.CreateContext(s.t, callTimeout), request)
	if err != nil {
		s.t.Logf("the service refused %T: %v", request.Body, err)
	}
	return response
}

// encodeEmptyUpload returns a KeyPackageUpload that names one generation and lists no KeyPackage.
func encodeEmptyUpload(epochID []byte, innerLeaf, generation uint32) []byte {
	return wire.AppendVector(wire.AppendUint32(wire.AppendUint32(wire.AppendVector(nil, epochID), innerLeaf), generation), nil)
}
