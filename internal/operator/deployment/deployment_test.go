package deployment

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
)

var (
	testHosts    = []Host{{"a.example.com", DefaultPort, "1"}, {"::1", 8000, "2"}}
	testTemplate = node.Config{DataDirectory: "/data", RuntimeDirectory: "/run", Archive: node.ArchiveConfig{Directory: "/archive"}, SignIn: node.SignInConfig{IssuerURL: "https://id.example.com", ClientID: "korvel", RequiredACR: []string{"any"}}}
)

func createDirectory(t *testing.T) Directory {
	directory := Directory(filepath.Join(t.TempDir(), "cluster"))
	if err := directory.Create(testHosts, testTemplate); err != nil {
		t.Fatal(err)
	}
	return directory
}

type nodeSecrets struct {
	identity *pki.Identity
	keys     *pki.ServiceKeys
}

func loadNodeSecrets(t *testing.T, directory Directory, id shard.NodeID) nodeSecrets {
	path := filepath.Dir(directory.GetConfigPath(id))
	identity, identityErr := pki.LoadIdentity(path)
	keys, keysErr := pki.LoadServiceKeys(filepath.Join(path, pki.ServiceKeysFile))
	if err := errors.Join(identityErr, keysErr); err != nil {
		t.Fatal(err)
	}
	return nodeSecrets{identity, keys}
}

func (s nodeSecrets) acceptsCertificate(other nodeSecrets) bool {
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{other.identity.Certificate.Leaf}}
	return pki.NewPeerTLSConfig(func() *pki.Identity { return s.identity }).VerifyConnection(state) == nil
}

func (s nodeSecrets) acceptsIssuer(other nodeSecrets) bool {
	return slices.ContainsFunc(s.keys.List.ListVerifyingKeys(), func(key ed25519.PublicKey) bool {
		return key.Equal(other.keys.Issuer.Public())
	})
}

func TestAdjacentRotationsAreCompatible(t *testing.T) {
	directory := createDirectory(t)
	versions := []nodeSecrets{loadNodeSecrets(t, directory, 1)}
	for index := range 2 {
		if err := errors.Join(directory.RenewSecrets(pki.Directory.RotateAuthority), directory.RenewSecrets(pki.Directory.RotateIssuer)); err != nil {
			t.Fatal(err)
		}
		before, after := versions[index], loadNodeSecrets(t, directory, 1)
		versions = append(versions, after)
		if !before.acceptsCertificate(after) || !after.acceptsCertificate(before) || !before.acceptsIssuer(after) ||
			!after.acceptsIssuer(versions[0]) {
			t.Errorf("nodes from before and after rotation %d refuse each other", index+1)
		}
		if after.keys.Issuer.Equal(before.keys.Issuer) || after.identity.Certificate.Leaf.VerifyHostname(testHosts[0].Name) != nil {
			t.Errorf("rotation %d kept the issuer key or lost the host name", index+1)
		}
	}
	if versions[2].acceptsCertificate(versions[0]) {
		t.Error("the first authority is still trusted after two rotations")
	}
	if versions[2].acceptsCertificate(loadNodeSecrets(t, createDirectory(t), 1)) {
		t.Error("a node of another cluster is accepted")
	}
}

func TestRepeatOfAFailedRotationDoesNotRotateAgain(t *testing.T) {
	for name, rotate := range map[string]func(pki.Directory) error{"authority": pki.Directory.RotateAuthority, "issuer": pki.Directory.RotateIssuer} {
		directory := createDirectory(t)
		before, path := loadNodeSecrets(t, directory, 1), directory.joinPath("node-2", pki.NodeFile)
		err := errors.Join(os.Rename(path, path+".moved"), os.Remove(directory.joinPath("node-2", pki.ServiceKeysFile)))
		if err != nil || directory.RenewSecrets(rotate) == nil || directory.RenewSecrets(rotate) == nil {
			t.Fatalf("%s: moving the files returned %v, and both rotations had to fail", name, err)
		}
		// This rotation is interrupted before its first export.
		if err := errors.Join(os.Rename(path+".moved", path), rotate(directory.GetSecrets())); err != nil || directory.RenewSecrets(rotate) == nil {
			t.Errorf("%s: the interrupted rotation returned %v, and its repeat had to be refused", name, err)
		}
		if err := directory.RenewSecrets(nil); err != nil {
			t.Fatal(err)
		}
		if after := loadNodeSecrets(t, directory, 2); !before.acceptsCertificate(after) || !before.acceptsIssuer(after) {
			t.Errorf("%s: a node from before the rotation refuses the new secrets", name)
		}
		if err := directory.RenewSecrets(rotate); err != nil {
			t.Errorf("%s: the next rotation returned %v", name, err)
		}
		// This one is interrupted between the exports of two nodes.
		err = errors.Join(rotate(directory.GetSecrets()), directory.GetSecrets().ExportNodeSecrets(directory.joinPath("node-1"), pki.NewNodePrincipal(1, false), nil))
		if err != nil || directory.RenewSecrets(rotate) == nil {
			t.Errorf("%s: the partly exported rotation returned %v, and its repeat had to be refused", name, err)
		}
	}
}

func TestCreateKeepsExistingClusterAndLeavesNoPartialOne(t *testing.T) {
	directory := createDirectory(t)
	if err := directory.Create(testHosts, testTemplate); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second Create returned %v, expected fs.ErrExist", err)
	}
	if id, err := directory.AddNode(Host{"c.example.com", DefaultPort, "3"}, false); id != 3 || err != nil {
		t.Fatalf("AddNode returned %d, %v, expected 3", id, err)
	}
	if !loadNodeSecrets(t, directory, 2).acceptsCertificate(loadNodeSecrets(t, directory, 3)) {
		t.Error("the added node is refused")
	}
	path := filepath.Join(t.TempDir(), "invalid")
	createErr := Directory(path).Create(testHosts, node.Config{})
	if _, err := os.Stat(path); createErr == nil || !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with an invalid template, Create returned %v and Stat returned %v", createErr, err)
	}
}

func TestParseHost(t *testing.T) {
	for text, expected := range map[string]Host{
		"a.example.com@1": testHosts[0], "[::1]:8000@2": testHosts[1],
		"": {}, ":7400": {}, "a:x": {}, "a:65535": {}, "https://a": {}, "a b": {},
	} {
		if host, err := ParseHost(text); host != expected || (err == nil) != (expected != Host{}) {
			t.Errorf("ParseHost(%q) returned %v, %v, expected %v", text, host, err, expected)
		}
	}
}

func TestAddNodeKeepsRelativePaths(t *testing.T) {
	directory, template := Directory(filepath.Join(t.TempDir(), "cluster")), testTemplate
	template.DataDirectory = "data"
	if err := directory.Create(testHosts, template); err != nil {
		t.Fatal(err)
	}
	id, err := directory.AddNode(Host{"c.example.com", DefaultPort, "3"}, false)
	if err != nil {
		t.Fatal(err)
	}
	if config, err := node.ReadConfig(directory.GetConfigPath(id)); err != nil || config.DataDirectory != "data" {
		t.Errorf("the new configuration is %+v with error %v, expected data_directory %q", config, err, "data")
	}
}

func TestAddNodeCopiesNoClientAddress(t *testing.T) {
	directory := createDirectory(t)
	newest, err := node.ReadConfig(directory.GetConfigPath(2))
	if err != nil {
		t.Fatal(err)
	}
	newest.Cluster.ClientAddress = "public-2.example.com:7400"
	if err := newest.Save(directory.GetConfigPath(2)); err != nil {
		t.Fatal(err)
	}
	id, err := directory.AddNode(Host{"c.example.com", DefaultPort, "3"}, false)
	if err != nil {
		t.Fatal(err)
	}
	if config, err := node.ReadConfig(directory.GetConfigPath(id)); err != nil || config.Cluster.ClientAddress != "" {
		t.Errorf("the new configuration is %+v with error %v, expected no client_address", config, err)
	}
}
