//go:build js

// Command wasm exposes package device to src/worker.js. Parameters and results are JSON, except for plaintexts.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"syscall/js"

	"korvel.example/korvel/device"
)

// host has the worker's database and its functions signIn, reportProgress and finishCall.
var host = js.Global().Get("korvelHost")

var errorCodes = []struct {
	code string
	err  error
}{
	{"revoked", device.ErrRevoked}, {"deactivated", device.ErrDeactivated}, {"storage", device.ErrStorage},
	{"closed", device.ErrClosed}, {"offline", device.ErrOffline}, {"not_enrolled", device.ErrNotEnrolled},
	{"already_enrolled", device.ErrAlreadyEnrolled}, {"not_member", device.ErrNotMember},
	{"already_member", device.ErrAlreadyMember}, {"no_key_package", device.ErrNoKeyPackage},
	{"quota_exceeded", device.ErrQuotaExceeded}, {"invalid_argument", device.ErrInvalidArgument},
	{"unknown_link_code", device.ErrUnknownLinkCode}, {"approval_required", device.ErrApprovalRequired},
	{"aborted", context.Canceled},
}

func getErrorCode(err error) string {
	for _, candidate := range errorCodes {
		if errors.Is(err, candidate.err) {
			return candidate.code
		}
	}
	return "failed"
}

func main() {
	var s session
	var cancelFuncs sync.Map
	host.Set("startCall", js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		message := arguments[0]
		callID := message.Get("callId").Int()
		ctx, cancel := context.WithCancel(context.Background())
		cancelFuncs.Store(callID, cancel)
		go func() {
			defer cancel()
			reply, err := s.handleMessage(ctx, callID, message)
			if err != nil {
				reply = object{"error": object{"code": getErrorCode(err), "message": err.Error()}}
			}
			cancelFuncs.Delete(callID)
			host.Call("finishCall", callID, reply)
		}()
		return nil
	}))
	host.Set("cancelCall", js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		if cancel, isFound := cancelFuncs.Load(arguments[0].Int()); isFound {
			cancel.(context.CancelFunc)()
		}
		return nil
	}))
	select {}
}

func (s *session) handleMessage(ctx context.Context, callID int, message js.Value) (object, error) {
	c := call{id: callID, method: message.Get("method").String()}
	if err := json.Unmarshal([]byte(message.Get("parameters").String()), &c); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", device.ErrInvalidArgument, c.method, err)
	}
	if plaintext := message.Get("plaintext"); !plaintext.IsUndefined() {
		c.plaintext = copyToGo(plaintext)
	}
	result, err := s.runCall(ctx, c)
	if err != nil {
		return nil, err
	}
	reply := object{}
	if event, isEvent := result.(device.Event); isEvent {
		result, reply["plaintext"] = encodeEvent(event, callID), copyToJS(event.Plaintext)
	}
	encoded, err := json.Marshal(result)
	reply["result"] = string(encoded)
	return reply, err
}
