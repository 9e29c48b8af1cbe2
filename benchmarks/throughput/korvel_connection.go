package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"korvel.example/korvel/internal/signin"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const (
	// A user has one setup or verification call in flight. Its request ID is firstCallID + user.
	firstCallID = 1 << 40
	windowBytes = 4 << 20
)

type korvelConnection struct {
	system    *korvelSystem
	client    *grpc.ClientConn
	stream    korvelv1.Delivery_ExchangeClient
	hello     *korvelv1.Hello
	sendMutex sync.Mutex
}

func (s *korvelSystem) openConnection(ctx context.Context, address string) error {
	tlsConfig, err := s.profile.LoadTLSConfig()
	if err != nil {
		return err
	}
	client, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(korvelv1.Codec{}), grpc.MaxCallRecvMsgSize(korvelv1.MaxFrameBytes)))
	if err != nil {
		return err
	}
	c := &korvelConnection{system: s, client: client}
	s.connections = append(s.connections, c)
	if c.stream, err = korvelv1.NewDeliveryClient(client).Exchange(ctx); err != nil {
		return err
	}
	frame, err := c.stream.Recv()
	if c.hello = frame.GetHello(); err == nil {
		go func() { s.load.fail(c.receiveResponses()) }()
	}
	return err
}

// receiveResponses resends a message that was shed. Any other refusal fails the run.
func (c *korvelConnection) receiveResponses() error {
	for {
		frame, err := c.stream.Recv()
		if err != nil {
			return err
		}
		for _, response := range frame.Responses {
			if response.Id >= firstCallID {
				c.system.responses[response.Id-firstCallID] <- response
			} else if refusal := response.GetError(); refusal.GetCode() == korvelv1.Error_OVERLOADED {
				time.AfterFunc(getRetryDelay(refusal), func() { c.system.load.resendMessage(response.Id - 1) })
			} else if refusal != nil {
				return refusal
			} else {
				sequence := response.GetSend().GetSequence()
				c.system.groups[c.system.load.recordAcknowledgement(response.Id-1, sequence)].cursor.Store(sequence)
			}
		}
	}
}

func getRetryDelay(refusal *korvelv1.Error) time.Duration {
	return time.Duration(refusal.RetryAfterMs) * time.Millisecond
}

func (c *korvelConnection) sendRequests(requests ...*korvelv1.Request) error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	return c.stream.Send(&korvelv1.ClientFrame{Requests: requests})
}

func (c *korvelConnection) callService(ctx context.Context, user int, request *korvelv1.Request) (*korvelv1.Response, error) {
	request.Id, request.SessionId = firstCallID+uint64(user), uint32(user+1)
	if err := c.sendRequests(request); err != nil {
		return nil, err
	}
	select {
	case response := <-c.system.responses[user]:
		if refusal := response.GetError(); refusal.GetCode() == korvelv1.Error_OVERLOADED {
			time.Sleep(getRetryDelay(refusal))
			return c.callService(ctx, user, request)
		} else if refusal != nil {
			return nil, fmt.Errorf("%T: %w", request.Body, refusal)
		}
		return response, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// enrolUser opens the session of a new account and returns the options of its leaves.
func (c *korvelConnection) enrolUser(ctx context.Context, user int) (leaf mls.LeafOptions, err error) {
	suite, name := ciphersuite.Default(), fmt.Sprintf("user%d@%x.example.com", user, c.system.generatorID)
	deviceKey, signingKey := ed25519.NewKeyFromSeed(suite.RandomSecret()), suite.GenerateSigningKey()
	publicKey, signIn := deviceKey.Public().(ed25519.PublicKey), &korvelv1.SignIn{Salt: suite.RandomSecret()[:16]}
	inner, err := virtualclient.CreateInnerGroup(suite.RandomSecret()[:korvelv1.GroupIDBytes], deviceKey)
	if err != nil {
		return leaf, err
	}
	tree, treeErr := inner.Inner.Group().Tree().Marshal()
	signIn.IdToken, err = signin.FetchDevelopmentToken(ctx, c.system.profile.IssuerURL, name, korvelv1.ComputeSignInNonce(korvelv1.SignIn_ENROL, publicKey, 0, signIn.Salt))
	if err = errors.Join(err, treeErr); err != nil {
		return leaf, err
	}
	authenticate := &korvelv1.Request{Body: &korvelv1.Request_Authenticate{Authenticate: &korvelv1.AuthenticateRequest{
		User: name, DeviceKey: publicKey, Signature: ed25519.Sign(deviceKey, korvelv1.BuildAuthenticationMessage(c.hello.Challenge, name)),
	}}}
	enrol := &korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: &korvelv1.EnrolRequest{
		SignIn: signIn, DeviceName: "generator", GroupInfo: inner.GroupInfo.Marshal(), Tree: tree,
		Credential: &korvelv1.CredentialRequest{EpochId: inner.Epoch.ID(), SigningKey: signingKey.Public},
	}}}
	for _, request := range []*korvelv1.Request{authenticate, enrol, authenticate} {
		response, err := c.callService(ctx, user, request)
		if err != nil {
			return leaf, err
		}
		for _, record := range response.GetAccount().GetRecords() {
			leaf = mls.LeafOptions{Credential: mls.NewBasicCredential(record.Credential), SignatureKey: signingKey}
		}
	}
	return leaf, nil
}

func (c *korvelConnection) createGroup(ctx context.Context, user int, groupID []byte, leaf mls.LeafOptions) error {
	extensions := mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: c.hello.ExternalSenders}}
	created, err := mls.CreateGroup(nil, mls.CreateOptions{Suite: ciphersuite.Default(), GroupID: groupID, Leaf: leaf, Extensions: extensions})
	if err != nil {
		return err
	}
	info, infoErr := created.SignGroupInfo(mls.GroupInfoOptions{})
	tree, treeErr := created.Tree().Marshal()
	if err := errors.Join(infoErr, treeErr); err != nil {
		return err
	}
	body := &korvelv1.Request_CreateGroup{CreateGroup: &korvelv1.CreateGroupRequest{GroupInfo: info.Marshal(), Tree: tree}}
	_, err = c.callService(ctx, user, &korvelv1.Request{GroupId: groupID, Body: body})
	return err
}
