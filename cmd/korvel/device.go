package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/operator/profile"
)

const (
	storeVariable   = "KORVEL_STORE"
	keyFileVariable = "KORVEL_KEY_FILE"
)

var enrollingCommands = []string{"enrol", "link", "recover"}

// deviceSession is the state of one korvel device command.
type deviceSession struct {
	clientSession
	storePath, keyPath string
	timeout            time.Duration

	cluster profile.Profile
	config  device.Config
	device  *device.Device
}

type deviceAction func(ctx context.Context, arguments []string) error

func newDeviceCommand() *cobra.Command {
	s := &deviceSession{}
	command := &cobra.Command{
		Use: "device", Short: "Act as one device of a user", Args: cobra.NoArgs,
		RunE: printHelp,
	}
	s.addClientFlags(command)
	flags := command.PersistentFlags()
	flags.StringVar(&s.storePath, "store", os.Getenv(storeVariable), "the device's SQLite file (default: $"+storeVariable+")")
	flags.StringVar(&s.keyPath, "key-file", os.Getenv(keyFileVariable),
		"file with the store's key, created if absent (default: $"+keyFileVariable+
			", or korvel/store.key in the user's configuration directory)")
	flags.DurationVar(&s.timeout, "timeout", 5*time.Minute, "time limit of every command except listen")
	command.AddCommand(s.newAccountCommands()...)
	command.AddCommand(s.newGroupCommands()...)
	command.AddCommand(s.newSummariesCommand())
	command.AddCommand(s.newChangeCommands()...)
	return command
}

// newCommand returns a command that fills s.config before it calls run.
func (s *deviceSession) newCommand(use, short string, check cobra.PositionalArgs, run deviceAction) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: check, RunE: func(command *cobra.Command, arguments []string) (err error) {
		if s.cluster, err = s.loadProfile(command); err != nil {
			return err
		}
		tlsConfig, err := s.cluster.LoadTLSConfig()
		if err != nil {
			return err
		}
		if s.config.Store, err = s.openStore(slices.Contains(enrollingCommands, command.Name())); err != nil {
			return err
		}
		s.config.Client = transport.Dial(transport.Config{Addresses: s.cluster.Addresses, TLS: tlsConfig})
		defer s.config.Client.Close()
		s.config.RootKey = s.cluster.RootKey
		s.config.SignIn = func(ctx context.Context, nonce string) (string, error) {
			return newProfileSignIn(s.cluster, s.config.User, s.errorOutput)(ctx, nonce)
		}
		ctx, cancel := context.WithTimeout(command.Context(), s.timeout)
		defer cancel()
		if command.Name() == "listen" {
			ctx = command.Context()
		}
		if err = run(ctx, arguments); s.device != nil {
			err = errors.Join(err, s.device.Close())
		}
		return errors.Join(err, s.config.Store.Close())
	}}
}

// withDevice opens the enrolled device before it calls run.
func (s *deviceSession) withDevice(run deviceAction) deviceAction {
	return func(ctx context.Context, arguments []string) (err error) {
		if s.device, err = device.Open(s.config); err != nil {
			return fmt.Errorf("%s: %w", s.storePath, err)
		}
		s.config.User = s.device.User()
		return run(ctx, arguments)
	}
}

func (s *deviceSession) openStore(mayCreate bool) (store.Store, error) {
	if s.storePath == "" {
		return nil, errors.New("set --store or " + storeVariable + " to the device's file")
	}
	if s.keyPath == "" {
		directory, err := os.UserConfigDir()
		if err != nil {
			return nil, err
		}
		s.keyPath = filepath.Join(directory, "korvel", "store.key")
	}
	// An existing store must not get a new key.
	if _, err := os.Stat(s.storePath); errors.Is(err, fs.ErrNotExist) {
		if !mayCreate {
			return nil, fmt.Errorf("--store %s does not exist; the commands %v create it", s.storePath, enrollingCommands)
		}
		if err := createKeyFile(s.keyPath); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	key, err := os.ReadFile(s.keyPath)
	if err != nil {
		return nil, fmt.Errorf("read --key-file: %w", err)
	}
	return store.OpenSQLite(s.storePath, key)
}

func createKeyFile(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	key := make([]byte, store.KeyBytes)
	rand.Read(key)
	_, err = file.Write(key)
	return errors.Join(err, file.Sync(), file.Close())
}

// printRecord prints alternating names and values as one JSON object, or the values as one line.
func (s *deviceSession) printRecord(fields ...any) error {
	object, values := map[string]any{}, []any{}
	for index := 0; index < len(fields); index += 2 {
		object[fmt.Sprint(fields[index])] = fields[index+1]
		values = append(values, fields[index+1])
	}
	if s.useJSON {
		return s.printJSON(object)
	}
	return s.printTable([][]any{values})
}
