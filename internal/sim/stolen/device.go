package stolen

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Caller makes one attempt at a request in a session of the stolen device. It
// returns a refusal as an error and must be safe for concurrent use.
type Caller interface {
	Call(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error)
}

// Config describes a stolen device.
type Config struct {
	// LeafPaddingBytes and InfoPaddingBytes enlarge the leaf and the GroupInfo of each commit that locks devices out.
	LeafPaddingBytes, InfoPaddingBytes int
	// GroupPercent, if not zero, replaces the percentage of the groups to which a per-group action applies.
	GroupPercent int
	// Secrets is the copy of the device's state. The Device takes ownership of it.
	Secrets *engine.Secrets
	// OlderSecrets, if set, is an earlier copy. Its keys count as held although the device has deleted them.
	OlderSecrets *engine.Secrets
	// SearchTrialCount is the number of trials after which no further search of all generations starts.
	// The search of deposits has the same limit.
	SearchTrialCount int64
	// Caller is needed only by Perform.
	Caller Caller
	// Seed selects the groups that an action applies to.
	Seed uint64
	// SiblingKeys lists the device keys that the revoke_owner action names.
	SiblingKeys [][]byte
	// ObserveCommit, if set, receives each outer commit before it is sent, with the
	// name of its action. It is called concurrently.
	ObserveCommit func(actionName string, commit []byte)
	// ObserveCreation, if set, receives each new group, before it is sent, with the revocation count
	// of its leaf. It is called concurrently.
	ObserveCreation func(id engine.GroupID, revocationCount uint64)
}

// Device holds every secret that the stolen device ever had. ReadGroupLog may
// run concurrently for different groups; all other calls must be sequential.
type Device struct {
	config Config
	random *rand.Rand
	// keyrings[0] is that of config.Secrets. AddState appends the others.
	keyrings     []*virtualclient.Keyring
	hintKeyrings []*virtualclient.Keyring

	inner           *virtualclient.InnerGroup
	accountSequence uint64
	// innerStates also holds the results of commits that may have been refused.
	innerStates []*virtualclient.Transition

	groupsMutex sync.Mutex
	groups      map[engine.GroupID]*heldGroup

	// replacementSearches maps the reference of a Replacement to a function that returns the result of its search.
	replacementSearches sync.Map

	unreservedGenerationCount atomic.Uint32
	depositTrialCount         atomic.Int64
	searchTrialCount          atomic.Int64
	exhaustiveTrialCount      atomic.Int64
}

// heldGroup is what the device holds of one outer group.
type heldGroup struct {
	id engine.GroupID
	// current is the state at log position sequence.
	current  *mls.Group
	sequence uint64
	// proposals holds the log's proposals since the last commit.
	proposals []*mls.Message
	// accepted holds states that are known to be in the log, and attempted holds
	// the results of the device's own commits.
	accepted, attempted []*mls.Group
	// older holds states whose keys are tried, but from which the log is not replayed.
	older []*mls.Group
	// depositedEpochs holds the epochs whose deposit the device key opens.
	depositedEpochs []uint64
	// signsAbridgedForm is set when the service has refused a commit that every member would download completely.
	signsAbridgedForm bool
}

// Load returns a device that holds config.Secrets.
func Load(config Config) (*Device, error) {
	d := &Device{config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), groups: map[engine.GroupID]*heldGroup{}}
	if err := d.AddState(config.Secrets); err != nil {
		return nil, err
	}
	if config.OlderSecrets != nil {
		d.addAccountState(config.OlderSecrets)
		for id, state := range config.OlderSecrets.Groups {
			d.getGroup(id).addOlderState(state)
		}
	}
	d.inner, d.accountSequence = config.Secrets.Inner, config.Secrets.AccountSequence
	return d, nil
}

// GetSecrets returns Config.Secrets.
func (d *Device) GetSecrets() *engine.Secrets { return d.config.Secrets }

// AddState adds another copy of the same device, whose keys then count as held.
func (d *Device) AddState(secrets *engine.Secrets) error {
	if secrets == nil || secrets.Inner == nil || secrets.Keyring == nil || secrets.Keyring.Current() == nil {
		return errors.New("stolen: secrets have no inner group or derivation epoch")
	}
	d.addAccountState(secrets)
	for id, state := range secrets.Groups {
		if state.Group != nil {
			d.getGroup(id).addAcceptedState(state.Group, state.Sequence)
		}
	}
	return nil
}

func (d *Device) addAccountState(secrets *engine.Secrets) {
	d.keyrings = append(d.keyrings, secrets.Keyring)
	d.innerStates = append(d.innerStates, &virtualclient.Transition{Inner: secrets.Inner})
}

func (d *Device) getGroup(id engine.GroupID) *heldGroup {
	d.groupsMutex.Lock()
	defer d.groupsMutex.Unlock()
	if d.groups[id] == nil {
		d.groups[id] = &heldGroup{id: id}
	}
	return d.groups[id]
}

func (g *heldGroup) addAcceptedState(state *mls.Group, sequence uint64) {
	g.accepted = append(g.accepted, state)
	if sequence >= g.sequence {
		g.current, g.sequence, g.proposals = state, sequence, nil
	}
}

// addOlderState falls back to state where a malformed commit has made the SDK drop the group's secrets.
func (g *heldGroup) addOlderState(state engine.GroupSecrets) {
	switch {
	case state.Group == nil:
	case g.current == nil:
		g.addAcceptedState(state.Group, state.Sequence)
	default:
		g.older = append(g.older, state.Group)
	}
}
