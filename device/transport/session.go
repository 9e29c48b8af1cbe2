package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Handler receives a session's events. Every field is optional. A callback must not block, and must
// not modify its argument, which other sessions share.
type Handler struct {
	// Connected follows every successful authentication. Subscriptions must then be renewed.
	Connected     func(*korvelv1.Hello, *korvelv1.AuthenticateResponse)
	GroupUpdate   func(*korvelv1.GroupUpdate)
	AccountUpdate func(*korvelv1.AccountUpdate)
	// Ended reports that the service has refused the session permanently.
	Ended func(error)
	// HasPendingRevocation is called for each dial. If it returns true, a busy node admits the Client first.
	HasPendingRevocation func() bool
	// AcceptsAbridgedCommits is AuthenticateRequest.accepts_abridged_commits.
	AcceptsAbridgedCommits bool
	// HandlesDeposits is AuthenticateRequest.handles_deposits.
	HandlesDeposits bool
	// ClientVersion is AuthenticateRequest.client_version. It defaults to korvelv1.ClientVersion3.
	ClientVersion uint32
	// ErasureConfirmation is AuthenticateRequest.erasure_confirmation.
	ErasureConfirmation []byte
	// GetHistory returns AuthenticateRequest.account_sequence and history_receipts. It must not use the Client.
	GetHistory func() (accountSequence uint64, receipts []*korvelv1.HistoryReceipt)
	// LogReceipt takes each log_receipt before the response or push that has it is delivered.
	LogReceipt func([]byte)
	// GetLogReceipts returns AuthenticateRequest.log_receipts. It must not use the Client.
	GetLogReceipts func() [][]byte
	// CheckHello precedes every authentication. Its error ends the session, and goes to Ended. It must not use the Client.
	CheckHello func(*korvelv1.Hello) error
}

// Session is one device's authenticated use of a Client. It is safe for concurrent use.
type Session struct {
	client  *Client
	id      uint32
	user    string
	key     ed25519.PrivateKey
	handler Handler
	ctx     context.Context
	cancel  context.CancelCauseFunc
	retries retryBudget
	// authenticationCount lets only the latest authentication be retried. Otherwise each end of the
	// session during an outage would add one more loop of retries.
	authenticationCount atomic.Uint64
	// authenticationMutex queues authentications in the order of their counts.
	authenticationMutex sync.Mutex
	// authenticationRefusal is the answer to the latest completed authentication, or nil after a success.
	authenticationRefusal atomic.Pointer[korvelv1.Error]
}

// callOptions is the context value that controls how a call is queued.
type callOptions struct {
	hasPriority   bool
	handleDequeue func()
	handleRetry   func(*korvelv1.Error)
}

type callOptionsKey struct{}

func getCallOptions(ctx context.Context) callOptions {
	options, _ := ctx.Value(callOptionsKey{}).(callOptions)
	return options
}

// WithPriority returns a context whose calls are sent ahead of other queued calls.
func WithPriority(ctx context.Context) context.Context {
	options := getCallOptions(ctx)
	options.hasPriority = true
	return context.WithValue(ctx, callOptionsKey{}, options)
}

// WithDequeueCallback returns a context whose calls invoke handleDequeue each time that a request
// leaves the send queue, so that a producer can keep that queue short. handleDequeue must not block
// or use the Client. Such commits count as the refresh of a revocation, and pass the Client's uploads.
func WithDequeueCallback(ctx context.Context, handleDequeue func()) context.Context {
	options := getCallOptions(ctx)
	options.handleDequeue = handleDequeue
	return context.WithValue(ctx, callOptionsKey{}, options)
}

// WithRetryCallback returns a context whose calls pass handleRetry each refusal after which they repeat their
// request. It runs on the caller's goroutine.
func WithRetryCallback(ctx context.Context, handleRetry func(refusal *korvelv1.Error)) context.Context {
	options := getCallOptions(ctx)
	options.handleRetry = handleRetry
	return context.WithValue(ctx, callOptionsKey{}, options)
}

type startTimeKey struct{}

// WithStartTime returns a context whose calls report their wait since startTime. A congested gateway starts the
// oldest call first, so an operation of several calls then waits for its queue only once.
func WithStartTime(ctx context.Context, startTime time.Time) context.Context {
	return context.WithValue(ctx, startTimeKey{}, startTime)
}

func getStartTime(ctx context.Context) time.Time {
	if startTime, isSet := ctx.Value(startTimeKey{}).(time.Time); isSet {
		return startTime
	}
	return time.Now()
}

// OpenSession returns a session that authenticates as user's device key on every connection.
func (c *Client) OpenSession(user string, key ed25519.PrivateKey, handler Handler) *Session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastSessionID++
	s := &Session{client: c, id: c.lastSessionID, user: user, key: key, handler: handler}
	s.ctx, s.cancel = context.WithCancelCause(c.ctx)
	c.sessions[s.id] = s
	c.sessionCount.Add(1)
	if c.current != nil {
		s.authenticate(c.current, 0)
	} else {
		sendSignal(c.sessionOpened)
	}
	return s
}

// Reauthenticate opens the session again, ahead of any later call. A device needs this after it
// becomes active.
func (s *Session) Reauthenticate() {
	s.reauthenticate(nil, 0)
}

// reauthenticate authenticates on the current connection, unless expected is another connection.
func (s *Session) reauthenticate(expected *connection, attemptCount int) {
	s.client.mutex.RLock()
	defer s.client.mutex.RUnlock()
	if conn := s.client.current; conn != nil && cmp.Or(conn.ctx.Err(), s.ctx.Err()) == nil && (expected == nil || expected == conn) {
		s.authenticate(conn, attemptCount)
	}
}

func (s *Session) buildAuthentication(conn *connection) *korvelv1.Request {
	request := &korvelv1.Request{SessionId: s.id, Body: &korvelv1.Request_Authenticate{
		Authenticate: &korvelv1.AuthenticateRequest{
			User:                   s.user,
			DeviceKey:              s.getPublicKey(),
			Signature:              ed25519.Sign(s.key, korvelv1.BuildAuthenticationMessage(conn.hello.Challenge, s.user)),
			AcceptsHomeAddresses:   len(s.client.config.Addresses) > 1 && s.client.countSessions() == 1,
			HandlesDeposits:        s.handler.HandlesDeposits,
			AcceptsAbridgedCommits: s.handler.AcceptsAbridgedCommits,
			ErasureConfirmation:    s.handler.ErasureConfirmation,
			ClientVersion:          cmp.Or(s.handler.ClientVersion, korvelv1.ClientVersion3),
		},
	}}
	if input := request.GetAuthenticate(); s.handler.GetHistory != nil {
		input.AccountSequence, input.HistoryReceipts = s.handler.GetHistory()
	}
	if s.handler.GetLogReceipts != nil {
		request.GetAuthenticate().LogReceipts = s.handler.GetLogReceipts()
	}
	return request
}

// authenticate queues an authentication on conn and handles its response in the background.
func (s *Session) authenticate(conn *connection, attemptCount int) {
	if s.handler.CheckHello != nil {
		if err := s.handler.CheckHello(conn.hello); err != nil {
			s.cancel(err) // No call reaches conn. The caller holds the mutex that end needs.
			go s.end(err)
			return
		}
	}
	request, start := s.buildAuthentication(conn), time.Now()
	s.authenticationMutex.Lock()
	count, reply := s.authenticationCount.Add(1), conn.enqueue(s.ctx, request, callOptions{hasPriority: true})
	s.authenticationMutex.Unlock()
	go func() {
		response := conn.waitForResponse(s.ctx, reply)
		s.observeAttempt(conn, request, response, start)
		conn.offerHomes(response.GetAuthenticate().GetHomeAddresses())
		s.authenticationRefusal.Store(response.GetError())
		switch refusal := response.GetError(); {
		case s.ctx.Err() != nil:
		case refusal.GetCode().IsRetryable():
			waitBeforeRetry(conn.ctx, refusal, attemptCount)
			if s.authenticationCount.Load() == count {
				s.reauthenticate(conn, attemptCount+1)
			}
		case refusal != nil:
			s.end(refusal)
		case s.handler.Connected != nil:
			s.handler.Connected(conn.hello, response.GetAuthenticate())
		}
	}()
}

// GetWaitReason returns why the session is not connected or not authenticated, or nil if no reason is known.
func (s *Session) GetWaitReason() error {
	s.client.mutex.RLock()
	defer s.client.mutex.RUnlock()
	if refusal := s.authenticationRefusal.Load(); refusal != nil && s.client.current != nil {
		return errors.New("authentication failed: " + refusal.Error()) // Its code is not that of any call.
	}
	return s.client.lastError
}

func (s *Session) reportLogReceipt(receipt []byte) {
	if len(receipt) > 0 && s.handler.LogReceipt != nil {
		s.handler.LogReceipt(receipt)
	}
}

func (s *Session) getPublicKey() []byte {
	return s.key[ed25519.SeedSize:]
}

func (s *Session) observeAttempt(conn *connection, request *korvelv1.Request, response *korvelv1.Response, start time.Time) {
	if observe := s.client.config.Observe; observe != nil {
		observe(Attempt{s.user, s.getPublicKey(), conn.address, request, response, start, time.Now()})
	}
}

// Close ends the session. The Client stays open.
func (s *Session) Close() {
	s.unregister(ErrClosed, &korvelv1.CloseSessionRequest{})
}

// CloseWithWake is Close for a device that has received messages which it has not processed, so the service wakes
// it again. waitForReply returns once the service has that request, or after a second.
func (s *Session) CloseWithWake() (waitForReply func()) {
	_, reply := s.unregister(ErrClosed, &korvelv1.CloseSessionRequest{HasUnprocessedPushes: true})
	return func() {
		if reply == nil {
			return
		}
		select {
		case <-reply:
		case <-s.client.stopped:
		case <-time.After(time.Second):
		}
	}
}

func (s *Session) end(cause error) {
	wasOpen, _ := s.unregister(cause, &korvelv1.CloseSessionRequest{})
	if wasOpen && s.handler.Ended != nil {
		s.handler.Ended(cause)
	}
}

// unregister ends the session with cause. reply is nil unless it has queued request.
func (s *Session) unregister(cause error, request *korvelv1.CloseSessionRequest) (wasOpen bool, reply <-chan *korvelv1.Response) {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	if s.client.sessions[s.id] == nil {
		return false, nil
	}
	delete(s.client.sessions, s.id)
	s.client.sessionCount.Add(-1)
	s.cancel(cause)
	if conn := s.client.current; conn != nil {
		body := &korvelv1.Request_CloseSession{CloseSession: request}
		reply = conn.enqueue(conn.ctx, &korvelv1.Request{SessionId: s.id, Body: body}, callOptions{})
	}
	return true, reply
}

// WaitForHello returns the connected node's Hello, waiting for a connection if there is none.
func (s *Session) WaitForHello(ctx context.Context) (*korvelv1.Hello, error) {
	conn, err := s.waitForConnection(ctx)
	if err != nil {
		return nil, err
	}
	return conn.hello, nil
}

func (s *Session) waitForConnection(ctx context.Context) (*connection, error) {
	for {
		s.client.mutex.RLock()
		conn, changed := s.client.current, s.client.changed
		s.client.mutex.RUnlock()
		switch {
		case s.ctx.Err() != nil:
			return nil, context.Cause(s.ctx)
		case ctx.Err() != nil:
			return nil, errors.Join(context.Cause(ctx), s.GetWaitReason())
		case conn != nil && conn.ctx.Err() == nil:
			return conn, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-s.ctx.Done():
		}
	}
}

// Call sends request, and repeats it after retryable errors until ctx or the session ends. A refusal
// is a *korvelv1.Error. If Call stops while a transmission may have been applied, the error's code
// is OUTCOME_UNKNOWN. It does not wait for the byte quota, which can take hours.
func (s *Session) Call(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	if isUrgentCall(ctx, request) {
		s.client.beginUrgentCall()
		defer s.client.endUrgentCall()
	}
	var lastRefusal error
	for attemptCount, callTime := 0, getStartTime(ctx); ; attemptCount++ {
		isUnknown := korvelv1.GetErrorCode(lastRefusal) == korvelv1.Error_OUTCOME_UNKNOWN
		conn, err := s.waitForConnection(ctx)
		if err != nil && isUnknown {
			return nil, errors.Join(lastRefusal, err)
		} else if err != nil {
			// The first error gives the code: the session's end takes precedence over a retryable refusal.
			return nil, errors.Join(err, lastRefusal)
		}
		response, refusal := s.transmit(ctx, conn, request, time.Since(callTime))
		if !refusal.GetCode().IsRetryable() {
			s.retries.addTokens(1 + min(attemptCount, 1))
		}
		switch {
		case refusal == nil:
			return response, nil
		case isUnknown && (isSessionRefusal(refusal.Code) || refusal.IsByteQuota):
			// This refusal says nothing about the earlier transmission.
			return nil, errors.Join(lastRefusal, refusal)
		case !refusal.Code.IsRetryable() || refusal.IsByteQuota:
			return nil, refusal
		case !isUnknown:
			lastRefusal = refusal
		}
		s.waitUntilRetry(ctx, conn, request, refusal, attemptCount, time.Since(callTime))
	}
}

// waitUntilRetry delays the repetition of a request that was sent on conn.
func (s *Session) waitUntilRetry(
	ctx context.Context, conn *connection, request *korvelv1.Request, refusal *korvelv1.Error, attemptCount int,
	callAge time.Duration,
) {
	options, isUpload := getCallOptions(ctx), queuedRequest{Request: request}.isUpload()
	if options.handleRetry != nil {
		options.handleRetry(refusal)
	}
	// The delay of a refusal and the budget are meant for ordinary traffic.
	needsToken := !options.hasPriority && options.handleDequeue == nil
	// An old call has waited behind a backlog, which all sessions of a lost node would upload again at once.
	if needsToken && isUpload && (refusal.Code == korvelv1.Error_OVERLOADED || callAge > maxRetryTokenInterval) {
		s.retries.discardTokens()
	}
	switch {
	case conn.ctx.Err() != nil:
		needsToken = needsToken && isUpload
	case needsToken:
		waitBeforeRetry(ctx, refusal, attemptCount)
	default:
		waitBeforeRetry(ctx, nil, attemptCount)
	}
	if needsToken {
		s.retries.waitForToken(ctx, request.SizeVT(), s.ctx.Done())
	}
}

func isSessionRefusal(code korvelv1.Error_Code) bool {
	return code == korvelv1.Error_DEVICE_REVOKED || code == korvelv1.Error_ACCOUNT_DEACTIVATED
}

// CallOnce sends request once, with no retry.
func (s *Session) CallOnce(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	conn, err := s.waitForConnection(ctx)
	if err != nil {
		return nil, err
	}
	response, refusal := s.transmit(ctx, conn, request, 0)
	if refusal != nil {
		return nil, refusal
	}
	return response, nil
}

func (s *Session) transmit(
	ctx context.Context, conn *connection, request *korvelv1.Request, waited time.Duration,
) (*korvelv1.Response, *korvelv1.Error) {
	const maxRequestBytes = korvelv1.MaxFrameBytes - 2*targetFrameBytes
	if size := request.SizeVT(); size > maxRequestBytes {
		return nil, korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "request has %d bytes, the limit is %d", size, maxRequestBytes)
	}
	envelope := &korvelv1.Request{
		SessionId: s.id, GroupId: request.GroupId, FollowsConflict: request.FollowsConflict, Body: request.Body,
		WaitedMs: uint32(min(waited.Milliseconds(), math.MaxUint32)),
	}
	start := time.Now()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		envelope.TimeoutMs = uint32(min(max(deadline.Sub(start).Milliseconds()+1, 1), math.MaxUint32))
	}
	response := conn.waitForResponse(ctx, conn.enqueue(ctx, envelope, getCallOptions(ctx)))
	s.observeAttempt(conn, envelope, response, start)
	s.reportLogReceipt(response.LogReceipt)
	return response, response.GetError()
}
