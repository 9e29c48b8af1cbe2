package deployment

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/service/node"
)

func TestShardCountsFollowTheUsers(t *testing.T) {
	for userCount, expected := range map[int][2]int{1: {8, 16}, 333_000: {8, 16}, 2_000_000: {48, 96}, 0: {}, maxUserCount + 1: {}} {
		accountCount, groupCount, err := ComputeShardCounts(userCount)
		if [2]int{accountCount, groupCount} != expected || (err != nil) != (expected == [2]int{}) {
			t.Errorf("%d users get %d + %d shards and error %v, expected %v", userCount, accountCount, groupCount, err, expected)
		}
	}
}

func TestKeycloakRealmMatchesTheNodes(t *testing.T) {
	if err := ApplyKeycloakDefaults(&node.SignInConfig{IssuerURL: "https://id.example.com"}); err == nil {
		t.Error("an issuer without a realm was accepted")
	}
	config := node.SignInConfig{IssuerURL: "https://id.example.com/realms/chat", AdministratorValue: `the "desk"`}
	directory := Directory(t.TempDir())
	if err := ApplyKeycloakDefaults(&config); err != nil {
		t.Fatal(err)
	} else if _, err := directory.WriteKeycloakRealm([]Host{{Name: "a.example.com", Port: DefaultPort}}, config); err != nil {
		t.Fatal(err)
	}
	var realm struct {
		Realm   string
		Groups  []struct{ Name string }
		Clients []struct {
			ClientID     string
			RedirectURIs []string
			Attributes   map[string]string
		}
	}
	text, err := os.ReadFile(directory.joinPath("chat-realm.json")) // --import-realm needs this name
	if err := errors.Join(err, json.Unmarshal(text, &realm)); err != nil {
		t.Fatal(err)
	}
	if client := realm.Clients[0]; realm.Realm != "chat" || realm.Groups[0].Name != config.AdministratorValue || client.ClientID != config.ClientID ||
		client.Attributes["acr.loa.map"] != `{"mfa":2}` || !slices.Contains(client.RedirectURIs, "https://a.example.com:7402/") {
		t.Errorf("the realm of %+v is %+v", config, realm)
	}
}

func TestKubernetesManifestsNeedAServiceForEachNode(t *testing.T) {
	template := node.Config{
		DataDirectory: "/var/lib/korvel", RuntimeDirectory: "/run/korvel",
		SignIn:  node.SignInConfig{IssuerURL: "https://id.example.com", ClientID: "korvel", RequiredACR: []string{"any"}},
		Archive: node.ArchiveConfig{Endpoint: "https://s3.example.com", Bucket: "korvel", AccessKeyID: "key", SecretAccessKey: "secret"},
	}
	for name, isAccepted := range map[string]bool{"b.chat.svc": true, "a.other.svc": false, "b.example.com": false, "10.0.0.1": false} {
		directory := Directory(filepath.Join(t.TempDir(), "prod"))
		if err := directory.Create([]Host{{"a.chat.svc", DefaultPort, "1"}, {name, DefaultPort, "2"}}, template); err != nil {
			t.Fatal(err)
		}
		manifests, err := directory.BuildKubernetesManifests("image", "1Gi")
		if (err == nil) != isAccepted || isAccepted && strings.Count(string(manifests), "kind: StatefulSet") != 2 {
			t.Errorf("host %s: the error is %v, and the manifests are:\n%s", name, err, manifests)
		}
	}
}
