// Command echo is a complete SDK application for a cluster of "korvel dev". It is the device of
// the user "echo", and answers each message with the same text. It imports only public packages.
//
// Usage: echo PROFILE STATE_DIRECTORY
package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
)

const user = "echo"

// profile is the profile.json of "korvel dev".
type profile struct {
	Addresses []string `json:"addresses"`
	CAFile    string   `json:"ca_file"`
	RootKey   []byte   `json:"root_key"`
	IssuerURL string   `json:"issuer_url"`
	ClientID  string   `json:"client_id"`
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: echo PROFILE STATE_DIRECTORY")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	context.AfterFunc(ctx, stop)
	if err := runDevice(ctx, os.Args[1], os.Args[2]); ctx.Err() == nil {
		log.Fatal(err)
	}
}

func runDevice(ctx context.Context, profilePath, stateDirectory string) error {
	cluster, tlsConfig, err := loadProfile(profilePath)
	if err != nil {
		return err
	}
	disk, err := openStore(stateDirectory)
	if err != nil {
		return err
	}
	defer disk.Close()
	client := transport.Dial(transport.Config{Addresses: cluster.Addresses, TLS: tlsConfig})
	defer client.Close()

	config := device.Config{User: user, Name: "server", Client: client, Store: disk, SignIn: cluster.fetchToken, RootKey: cluster.RootKey}
	d, err := device.Open(config)
	if errors.Is(err, device.ErrNotEnrolled) {
		d, err = device.Enrol(ctx, config)
	}
	if err != nil {
		return err
	}
	defer d.Close()
	return answerMessages(ctx, d)
}

func answerMessages(ctx context.Context, d *device.Device) error {
	for {
		event, err := d.Receive(ctx)
		if err != nil {
			return err
		}
		if event.Kind == device.EventMessage {
			if _, err := d.Send(ctx, event.Group, event.Plaintext); err != nil && !errors.Is(err, device.ErrNotMember) {
				return err
			}
		}
		if err := d.Acknowledge(event); err != nil {
			return err
		}
	}
}

func loadProfile(path string) (cluster profile, config *tls.Config, err error) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &cluster)
	}
	if err != nil {
		return cluster, nil, fmt.Errorf("read the profile: %w", err)
	}
	config = &tls.Config{RootCAs: x509.NewCertPool()}
	if text, err = os.ReadFile(cluster.CAFile); err == nil && !config.RootCAs.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s holds no certificate", cluster.CAFile)
	}
	return cluster, config, err
}

// fetchToken asks the development issuer. In production, run the OIDC authorization-code flow in a
// browser instead, with this nonce and max_age=0.
func (p profile) fetchToken(ctx context.Context, nonce string) (string, error) {
	issuer := clientcredentials.Config{
		ClientID: p.ClientID, TokenURL: p.IssuerURL + "/token", AuthStyle: oauth2.AuthStyleInParams,
		EndpointParams: url.Values{"user": {user}, "nonce": {nonce}},
	}
	token, err := issuer.Token(ctx)
	if err != nil {
		return "", err
	}
	idToken, _ := token.Extra("id_token").(string)
	return idToken, nil
}

// openStore keeps the key in a file. In production, keep it in the operating system's keychain.
func openStore(directory string) (*store.SQLite, error) {
	keyPath := filepath.Join(directory, "store.key")
	key, err := os.ReadFile(keyPath)
	if errors.Is(err, os.ErrNotExist) {
		key = make([]byte, 32)
		rand.Read(key)
		err = errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(keyPath, key, 0o600))
	}
	if err != nil {
		return nil, err
	}
	return store.OpenSQLite(filepath.Join(directory, "device.db"), key)
}
