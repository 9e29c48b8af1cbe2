package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// repeatedSignInTimeout ends a script whose token is too old, and whose prompt nobody reads.
const repeatedSignInTimeout = 3 * time.Minute

// staleSignInError is the refusal of a call that succeeds after a new sign-in.
type staleSignInError struct{ error }

// signedInConnection attaches an administrator's token to each call, and signs in again if a call needs a recent sign-in.
type signedInConnection struct {
	grpc.ClientConnInterface
	signIn func(ctx context.Context, nonce string) (string, error)
	prompt io.Writer
	// current is replaced once for all the calls that it has failed.
	current atomic.Pointer[adminToken]
}

type adminToken struct {
	idToken   string
	renewOnce sync.Once
	renewErr  error
}

// Invoke implements grpc.ClientConnInterface.
func (c *signedInConnection) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	token := c.current.Load()
	err := c.invokeWithToken(ctx, token, method, request, reply, options)
	if _, isStale := errors.AsType[staleSignInError](err); !isStale {
		return err
	}
	token.renewOnce.Do(func() {
		token.renewErr = c.replaceToken(ctx, "This action needs a recent sign-in.", c.obtainBoundToken)
	})
	if token.renewErr != nil {
		return newSignInError(fmt.Errorf("%w; signing in again failed: %w", err, token.renewErr))
	}
	return c.invokeWithToken(ctx, c.current.Load(), method, request, reply, options)
}

func (c *signedInConnection) invokeWithToken(
	ctx context.Context, token *adminToken, method string, request, reply any, options []grpc.CallOption,
) error {
	ctx, err := admin.AttachSignedRequest(ctx, token.idToken, request.(proto.Message))
	if err != nil {
		return err
	}
	return c.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
}

func (c *signedInConnection) obtainBoundToken(ctx context.Context) (string, error) {
	return admin.ObtainBoundToken(ctx, c.signIn)
}

func (c *signedInConnection) replaceToken(ctx context.Context, reason string, obtainToken func(context.Context) (string, error)) error {
	ctx, cancel := context.WithTimeout(ctx, repeatedSignInTimeout)
	defer cancel()
	fmt.Fprintln(c.prompt, reason)
	idToken, err := obtainToken(ctx)
	if err == nil {
		c.current.Store(&adminToken{idToken: idToken})
	}
	return err
}

func newSignInError(err error) error {
	if errors.Is(err, signin.ErrProviderUnavailable) {
		err = fmt.Errorf(`%w. Meanwhile an operator can revoke with "korvel admin revoke --operator-config"`, err)
	}
	return adminError{err, adminExitDenied}
}

// errClusterReplaced invalidates every status that the command has read.
var errClusterReplaced = errors.New("a restore has replaced the cluster and may have lost recent revocations; repeat the command")

// operatorConnection gives the calls of an admin.OperatorConnection retries and exit codes.
type operatorConnection struct {
	*admin.OperatorConnection
	// lifetime ends when the client finds a successor of its cluster, whose nodes it refuses.
	lifetime context.Context
}

// Invoke implements grpc.ClientConnInterface.
func (c operatorConnection) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	err := retryAdminCall(ctx, request, minAdminCallAttempts, func(ctx context.Context) error {
		return c.OperatorConnection.Invoke(ctx, method, request, reply)
	})
	if c.lifetime.Err() != nil {
		return adminError{errClusterReplaced, adminExitIncomplete}
	}
	return err
}

// runAsOperator calls run with a client that authenticates with the certificate of s.operatorConfigPath.
func (s *adminSession) runAsOperator(ctx context.Context, run func() error) error {
	err := node.RunAsOperator(ctx, s.operatorConfigPath, func(client *cluster.Node) error {
		lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx)) // The command still makes calls after an interrupt.
		defer cancel()
		go func() {
			select {
			case err := <-client.Failed():
				if errors.Is(err, cluster.ErrSuperseded) {
					cancel()
				}
			case <-lifetime.Done():
			}
		}()
		s.client = korvelgrpc.NewAdminClient(operatorConnection{&admin.OperatorConnection{Router: client.Router()}, lifetime})
		return run()
	})
	if _, hasExitCode := errors.AsType[adminError](err); !hasExitCode && errors.Is(err, context.DeadlineExceeded) {
		return adminError{err, adminExitUnavailable}
	}
	return err
}
