package e2e

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"os"
	"sync"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestDebugLogsAreJSONWithoutTokens(t *testing.T) {
	s := newScenario(t, &localcluster.Options{Configure: func(config *node.Config) { config.LogLevel = slog.LevelDebug }})
	var tokens sync.Map
	recordTokens := func(nonceSuffix string) option {
		return func(config *engine.Config) {
			config.SignIn = func(ctx context.Context, nonce string) (string, error) {
				token, err := s.Cluster.SignIn(s.user)(ctx, nonce+nonceSuffix)
				tokens.Store(token, true)
				return token, err
			}
		}
	}
	phone := s.linkDevice("phone", recordTokens(""))
	s.createGroups(2)
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.verifyRevocation(phone)
	config := s.BuildConfig(s.user, "replacement")
	recordTokens("invalid")(&config)
	if _, err := engine.Recover(s.ctx, config); err == nil {
		t.Fatal("a token with an invalid nonce was accepted")
	}

	for _, n := range s.Cluster.Nodes() {
		s.requireNoError(n.Kill())
		log, err := os.ReadFile(n.LogPath)
		s.requireNoError(err)
		if len(log) == 0 {
			t.Errorf("the log of node %d is empty", n.ID)
		}
		for line := range bytes.Lines(log) {
			if !json.Valid(line) {
				t.Errorf("log line %q is not JSON", line)
			}
		}
		for key := range tokens.Range {
			token := []byte(key.(string))
			for _, encoded := range [][]byte{token, hex.AppendEncode(nil, token), base64.StdEncoding.AppendEncode(nil, token)} {
				if bytes.Contains(log, encoded) {
					t.Errorf("the log of node %d contains an ID token", n.ID)
				}
			}
		}
	}
}
