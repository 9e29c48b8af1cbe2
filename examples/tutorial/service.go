package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/url"
	"os"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
)

// service is the profile.json of "korvel dev" and a client of its nodes.
type service struct {
	Addresses []string `json:"addresses"`
	CAFile    string   `json:"ca_file"`
	RootKey   []byte   `json:"root_key"`
	IssuerURL string   `json:"issuer_url"`
	ClientID  string   `json:"client_id"`

	client *transport.Client
}

func connectToService(profilePath string) (*service, error) {
	s := &service{}
	text, err := os.ReadFile(profilePath)
	if err == nil {
		err = json.Unmarshal(text, s)
	}
	if err != nil {
		return nil, fmt.Errorf("read the profile: %w", err)
	}
	certificate, err := os.ReadFile(s.CAFile)
	if err != nil {
		return nil, fmt.Errorf("read the profile's ca_file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificate) {
		return nil, fmt.Errorf("ca_file %s holds no certificate", s.CAFile)
	}
	s.client = transport.Dial(transport.Config{Addresses: s.Addresses, TLS: &tls.Config{RootCAs: roots}})
	return s, nil
}

func (s *service) buildConfig(user, deviceName string) device.Config {
	return device.Config{
		User:    user,
		Name:    deviceName,
		Client:  s.client,
		RootKey: s.RootKey,
		Store:   store.NewMemory(),
		SignIn: func(ctx context.Context, nonce string) (string, error) {
			return s.fetchToken(ctx, user, nonce)
		},
	}
}

// fetchToken gets an ID token from the development issuer, which checks no password.
func (s *service) fetchToken(ctx context.Context, user, nonce string) (string, error) {
	issuer := clientcredentials.Config{
		ClientID: s.ClientID, TokenURL: s.IssuerURL + "/token", AuthStyle: oauth2.AuthStyleInParams,
		EndpointParams: url.Values{"user": {user}, "nonce": {nonce}},
	}
	token, err := issuer.Token(ctx)
	if err != nil {
		return "", err
	}
	idToken, _ := token.Extra("id_token").(string)
	return idToken, nil
}
