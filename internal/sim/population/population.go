// Package population derives a workload's accounts and groups from its seed and the cluster's service keys.
// Each data node computes its own shards and each worker its own devices, with no communication.
// See journal/derived-population.md.
//
// Trees, leaves, KeyPackages and membership indexes have the same shapes and sizes as after set-up through the API. The
// history differs:
//
//   - Each group starts in epoch 0 with all its members and no retained record.
//   - All devices of a user are in the inner group from its creation. The ledger is empty.
//   - The nodes' caches of groups are cold.
//
// With one device for each connection and more than three gateways, each device starts at one of its home gateways.
// Set-up first opens 1.25 times each organization's sessions, so that the homes are as stable as in a cluster that has
// seen its peak.
//
// Before the run, up to 32 devices of each worker download one tree and GroupInfo each, validate them, and compare them
// with their own state. Afterwards the checker gets every group that has an operation or a revoked member, and a
// sixteenth of the others.
package population

import (
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxClusterAge keeps the KeyPackages, which date from the cluster's creation, from needing renewal.
const maxClusterAge = 50 * 24 * time.Hour

var suite = ciphersuite.Default()

// Population is safe for concurrent use.
type Population struct {
	plan *plan.Plan
	// rootSecret depends on the service keys, so the seed alone reveals no device's key.
	rootSecret []byte
	// creationTime is that of the cluster's certificate authority, on which all machines agree.
	creationTime time.Time
	issuer       *credential.Issuer
	keySet       *credential.KeySet
	hello        *korvelv1.Hello
	// groupExtensions is shared by the contexts of all outer groups.
	groupExtensions mls.Extensions

	// getClients[i] returns the virtual client of user i.
	getClients []func() (*virtualClient, error)
	// generationCounts holds, by user, the number of groups whose tree the user fills.
	generationCounts []uint32
	// getGenerations returns, by group ID, the operation generation of each filler. It sets generationCounts.
	getGenerations map[*plan.Organization]func() map[int][]uint32
}

// New returns the population of p. secretsDirectory is that of the cluster or of one of its data nodes. The
// caller builds the groups of each organization before it derives anything of it.
func New(p *plan.Plan, secretsDirectory string) (*Population, error) {
	keys, err := pki.LoadServiceKeys(filepath.Join(secretsDirectory, pki.ServiceKeysFile))
	if err != nil {
		return nil, err
	}
	if keys.Issuer == nil {
		return nil, fmt.Errorf("%s has no issuer key: use the secrets of the cluster or of a data node", secretsDirectory)
	}
	derived := &Population{
		plan: p, rootSecret: suite.Extract(keys.Issuer.Seed(), encodeParameters(p)),
		hello: &korvelv1.Hello{
			ExternalSenders: group.EncodeExternalSenders(keys.List.SenderKey), IssuerList: keys.SignedList,
		},
		generationCounts: make([]uint32, len(p.Users)), getGenerations: map[*plan.Organization]func() map[int][]uint32{},
	}
	derived.groupExtensions = mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: derived.hello.ExternalSenders}}
	if derived.creationTime, err = readCreationTime(filepath.Join(secretsDirectory, pki.TrustFile)); err != nil {
		return nil, err
	}
	if derived.issuer, err = credential.NewIssuer(keys.Issuer); err != nil {
		return nil, err
	}
	for user := range p.Users {
		derived.getClients = append(derived.getClients, sync.OnceValues(func() (*virtualClient, error) {
			return derived.deriveClient(user)
		}))
	}
	for _, organization := range p.Organizations {
		derived.getGenerations[organization] = sync.OnceValue(func() map[int][]uint32 {
			return derived.assignGenerations(organization)
		})
	}
	derived.keySet, err = credential.NewKeySet(derived.issuer.PublicKey())
	return derived, err
}

// encodeParameters returns the part of the workload that decides its users and groups.
func encodeParameters(p *plan.Plan) []byte {
	parameters := []any{p.Workload.Name, p.Workload.Seed}
	settings := p.Workload.Population
	settings.DevicesPerConnection = 0
	for _, hot := range p.Workload.HotGroups {
		parameters = append(parameters, hot.Count, hot.Size)
	}
	parameters = append(parameters, settings)
	for _, revocation := range p.Workload.Revocations {
		parameters = append(parameters, revocation.UserCount, revocation.GroupCount, revocation.DeviceCount)
	}
	if incident := p.Workload.Incident; incident != nil {
		parameters = append(parameters, incident.UserCount, incident.LockedOutUserCount, incident.DeviceCount)
	}
	text, _ := json.Marshal(parameters) // These types have no value that JSON cannot encode.
	return text
}

func readCreationTime(trustPath string) (time.Time, error) {
	text, err := os.ReadFile(trustPath)
	if err != nil {
		return time.Time{}, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return time.Time{}, fmt.Errorf("%s has no PEM block", trustPath)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return time.Time{}, fmt.Errorf("%s: %w", trustPath, err)
	}
	if age := time.Since(certificate.NotBefore); age > maxClusterAge {
		return time.Time{}, fmt.Errorf("%s is %v old, expected at most %v: create a new cluster",
			trustPath, age.Round(time.Hour), maxClusterAge)
	}
	return certificate.NotBefore, nil
}

// FormatID returns a text that is equal on two machines if they derive the same population.
func (p *Population) FormatID() string {
	return fmt.Sprintf("%.8x", p.deriveSecret("ID", int(p.creationTime.Unix())))
}

func (p *Population) deriveSecret(label string, index int) []byte {
	return suite.ExpandWithLabel(p.rootSecret, label, binary.BigEndian.AppendUint64(nil, uint64(index)), suite.HashSize())
}

// assignGenerations gives each filler's leaf a generation of its own (I7).
func (p *Population) assignGenerations(organization *plan.Organization) map[int][]uint32 {
	generations := map[int][]uint32{}
	for _, planned := range organization.Groups {
		for _, index := range planned.FillerIndexes {
			count := &p.generationCounts[planned.Members[index]]
			generations[planned.ID] = append(generations[planned.ID], *count)
			*count++
		}
	}
	return generations
}

func (p *Population) countGenerations(user int) uint32 {
	p.getGenerations[p.plan.GetOrganization(user)]()
	return p.generationCounts[user]
}
