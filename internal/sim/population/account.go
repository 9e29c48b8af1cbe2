package population

import (
	"crypto/ed25519"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// SpareKeyPackageCount is each user's pool of single-use KeyPackages for the measured phase.
const SpareKeyPackageCount = 4

// The generations of the first device's two batches of KeyPackages. An enrolment reserves both.
const (
	lastResortGeneration = iota
	spareGeneration
)

var innerConfig = virtualclient.InnerConfig()

// innerGroup is epoch 0 of the group of all devices of one user.
type innerGroup struct {
	groupAssembly
	deviceKeys []ed25519.PrivateKey
	leafKeys   []mls.LeafSecrets
}

// DeriveDeviceSeed returns the Ed25519 seed of the key of the device at index.
func (p *Population) DeriveDeviceSeed(index int) []byte { return p.deriveSecret("device key", index) }

// deriveInnerGroup repeats the first leaf in place of those from deviceCount on. That leaves the derivation
// epoch unchanged, since it depends only on the epoch secret and the number of leaves.
func (p *Population) deriveInnerGroup(user, deviceCount int) (*innerGroup, error) {
	planned, inner := p.plan.Users[user], &innerGroup{}
	creation := mls.CreateOptions{
		Suite: suite, GroupID: p.deriveSecret("inner ID", user)[:len(engine.GroupID{})],
		EpochSecret: p.deriveSecret("inner epoch", user),
	}
	leaves := make([]*mls.LeafNode, deviceCount)
	for offset := range leaves {
		// BuildInnerLeaf reads only the seed, and derives the public half.
		key := make(ed25519.PrivateKey, ed25519.PrivateKeySize)
		copy(key, p.DeriveDeviceSeed(planned.FirstDevice+offset))
		options, err := clientAssembler.BuildInnerLeaf(key)
		if err != nil {
			return nil, err
		}
		copy(key[ed25519.SeedSize:], options.SignatureKey.Public)
		options.EncryptionKey = suite.DeriveKeyPair(p.deriveSecret("inner leaf", planned.FirstDevice+offset))
		options.Lifetime, creation.Extensions = mls.NewLifetime(p.creationTime, mls.DefaultLifetime), options.Extensions
		if leaves[offset], err = mlsAssembler.SignLeaf(suite, options); err != nil {
			return nil, err
		}
		inner.deviceKeys, inner.leafKeys = append(inner.deviceKeys, key), append(inner.leafKeys, getLeafKeys(options))
	}
	leaves = append(leaves, slices.Repeat(leaves[:1], planned.DeviceCount-deviceCount)...)
	getLeaf := func(index int) (*mls.LeafNode, []byte) { return leaves[index], leaves[index].Marshal() }
	inner.groupAssembly = mlsAssembler.StartGroup(innerConfig, creation, len(leaves), getLeaf)
	return inner, inner.Finish()
}

func getLeafKeys(options mls.LeafOptions) mls.LeafSecrets {
	return mls.LeafSecrets{EncryptionKey: options.EncryptionKey, SignatureKey: options.SignatureKey}
}

// enterEpoch returns the state of the user's device at offset.
func (g *innerGroup) enterEpoch(offset int) (*virtualclient.Transition, error) {
	return clientAssembler.EnterInnerGroup(g.BuildMember(innerConfig, mls.LeafIndex(offset), g.leafKeys[offset]))
}

// virtualClient is what the outer groups need of one user.
type virtualClient struct {
	name string
	// keyring and its only epoch are those of the first device.
	keyring    *virtualclient.Keyring
	epoch      *virtualclient.Epoch
	lastResort *virtualclient.KeyPackageBatch
	// encodedLeaf and leafKeys belong to lastResort.
	encodedLeaf []byte
	leafKeys    mls.LeafSecrets
	firstDevice ed25519.PublicKey
	escrowKey   []byte
	// escrowSeed is nil if escrowKey is the signing key of epoch.
	escrowSeed []byte
}

func (p *Population) deriveClient(user int) (*virtualClient, error) {
	inner, err := p.deriveInnerGroup(user, 1)
	if err != nil {
		return nil, err
	}
	creation, err := inner.enterEpoch(0)
	if err != nil {
		return nil, err
	}
	c := &virtualClient{
		name: p.plan.FormatUserName(user), keyring: virtualclient.NewKeyring(nil), epoch: creation.Epoch,
		firstDevice: inner.leafKeys[0].SignatureKey.Public, escrowKey: creation.Epoch.SigningPublicKey(),
	}
	claims := credential.Credential{User: c.name, Epoch: 1, EpochID: c.epoch.ID(), SigningKey: c.epoch.SigningPublicKey()}
	if p.plan.Users[user].DeviceCount > 1 { // After a link, the escrow key is that of an earlier epoch.
		c.escrowSeed = p.deriveSecret("escrow key", user)
		c.escrowKey = suite.DeriveSigningKey(c.escrowSeed).Public
		c.keyring.SetIdentitySeeds(c.escrowSeed)
		claims.EscrowKey = c.escrowKey
	}
	issued, err := p.issuer.Issue(claims)
	if err != nil {
		return nil, err
	}
	c.keyring.AddEpoch(c.epoch)
	if err := c.keyring.SetCredential(c.epoch.ID(), issued.Marshal()); err != nil {
		return nil, err
	}
	lifetime := mls.NewLifetime(p.creationTime, engine.LastResortLifetime)
	options := virtualclient.KeyPackageOptions{LastResort: true, Lifetime: lifetime}
	if c.lastResort, err = c.keyring.CreateKeyPackages(c.buildGeneration(lastResortGeneration), options); err != nil {
		return nil, err
	}
	keyPackage := c.lastResort.KeyPackages[0]
	c.encodedLeaf, c.leafKeys = keyPackage.Leaf.Marshal(), clientAssembler.DeriveKeyPackageSecrets(c.epoch, keyPackage)
	return c, nil
}

func (c *virtualClient) buildGeneration(number uint32) virtualclient.Generation {
	return virtualclient.Generation{EpochID: c.epoch.ID(), Number: number}
}

// Account holds the secrets of all devices of one user.
type Account struct {
	*virtualClient
	population *Population
	user       int
	inner      *innerGroup
	// batches is in the order of the account's log.
	batches []*virtualclient.KeyPackageBatch
}

// DeriveAccount returns the account of user.
func (p *Population) DeriveAccount(user int) (*Account, error) {
	client, err := p.getClients[user]()
	if err != nil {
		return nil, err
	}
	inner, err := p.deriveInnerGroup(user, p.plan.Users[user].DeviceCount)
	if err != nil {
		return nil, err
	}
	lifetime := mls.NewLifetime(p.creationTime, mls.DefaultLifetime)
	options := virtualclient.KeyPackageOptions{Count: SpareKeyPackageCount, Lifetime: lifetime}
	spares, err := client.keyring.Clone().CreateKeyPackages(client.buildGeneration(spareGeneration), options)
	return &Account{client, p, user, inner, []*virtualclient.KeyPackageBatch{client.lastResort, spares}}, err
}

// GetLastResort returns the user's last-resort KeyPackage as a claim would.
func (a *Account) GetLastResort() *engine.KeyPackage {
	keyPackage := a.lastResort.KeyPackages[0]
	return &engine.KeyPackage{User: a.name, Data: keyPackage.Marshal(), Reference: keyPackage.Ref(), LastResort: true}
}

// ImportDevice returns the user's device at offset, disconnected and without groups.
func (a *Account) ImportDevice(offset int, config engine.Config) (*engine.Device, error) {
	creation, err := a.inner.enterEpoch(offset)
	if err != nil {
		return nil, err
	}
	p := a.population
	source := engine.ImportedAccount{
		DeviceKey: a.inner.deviceKeys[offset], Hello: p.hello, Creation: creation, Credential: a.epoch.Credential(),
		MembershipVersion: uint64(p.plan.Users[a.user].GroupCount), EscrowSeed: a.escrowSeed,
	}
	for _, batch := range a.batches {
		source.Uploads = append(source.Uploads, batch.Upload)
	}
	for generation := range p.countGenerations(a.user) {
		operation := &virtualclient.Operation{
			EpochID: a.epoch.ID(), Type: virtualclient.OperationLeafNode, Generation: generation,
		}
		source.UsedOperations = append(source.UsedOperations, operation)
	}
	return engine.Import(config, source)
}

// HasDeviceKey reports whether publicKey belongs to a device of the account.
func (a *Account) HasDeviceKey(publicKey ed25519.PublicKey) bool {
	return slices.ContainsFunc(a.inner.deviceKeys, func(key ed25519.PrivateKey) bool { return publicKey.Equal(key.Public()) })
}
