package cluster

import (
	"context"
	"errors"
	"fmt"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

// The codes of peer.RemoteError. errorClasses[i] has code firstClassCode+i.
const (
	statusCode     = 1
	firstClassCode = 2
)

// errNotDelivered means that no service saw the request. A service's own
// ErrNotLeader proves less, because an earlier step may have been applied.
var errNotDelivered = fmt.Errorf("%w: request not delivered", shard.ErrNotLeader)

// errorClasses lists the errors that keep their identity between nodes, each
// before those that it wraps. Its order is part of the peer protocol.
var errorClasses = []error{
	shard.ErrOutcomeUnknown, context.Canceled, errNotDelivered, shard.ErrNotLeader, shard.ErrOverloaded,
	shard.ErrTooLarge, shard.ErrNotApplied, context.DeadlineExceeded,
}

// classifiedError has its own text and matches only class.
type classifiedError struct {
	class error
	text  string
}

func (e *classifiedError) Error() string { return e.text }

func (e *classifiedError) Unwrap() error { return e.class }

func encodeError(err error) error {
	if err == nil {
		return nil
	}
	for index, class := range errorClasses {
		if errors.Is(err, class) {
			return &peer.RemoteError{Code: uint16(firstClassCode + index), Data: []byte(err.Error())}
		}
	}
	if grpcStatus, isStatus := status.FromError(err); isStatus {
		if data, marshalErr := proto.Marshal(grpcStatus.Proto()); marshalErr == nil {
			return &peer.RemoteError{Code: statusCode, Data: data}
		}
	}
	return errors.New(err.Error())
}

// decodeError converts an error of the transport, or of a local or remote
// handler, to the errors of package shard.
func decodeError(err error) error {
	if err == nil {
		return nil
	}
	if remote, isRemote := errors.AsType[*peer.RemoteError](err); isRemote {
		err = decodeRemoteError(remote)
	}
	switch {
	case errors.Is(err, peer.ErrQueueFull):
		return &classifiedError{shard.ErrOverloaded, err.Error()}
	case errors.Is(err, peer.ErrNotSent):
		return &classifiedError{errNotDelivered, err.Error()}
	case errors.Is(err, peer.ErrReplyLost):
		return &classifiedError{shard.ErrOutcomeUnknown, err.Error()}
	case errors.Is(err, context.Canceled) && !errors.Is(err, shard.ErrOutcomeUnknown):
		// The handler's context ended, so it lost leadership at an unknown step.
		return &classifiedError{shard.ErrOutcomeUnknown, err.Error()}
	}
	return err
}

func decodeRemoteError(remote *peer.RemoteError) error {
	if index := int(remote.Code) - firstClassCode; index >= 0 && index < len(errorClasses) {
		return &classifiedError{errorClasses[index], remote.Error()}
	}
	if decoded := new(statuspb.Status); remote.Code == statusCode && proto.Unmarshal(remote.Data, decoded) == nil && decoded.Code != 0 {
		return status.ErrorProto(decoded)
	}
	return errors.New(remote.Error())
}

func requiresNewLeader(err error) bool {
	return errors.Is(err, shard.ErrNotLeader) || errors.Is(err, shard.ErrOutcomeUnknown)
}
