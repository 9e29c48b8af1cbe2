package gateway

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
)

const (
	nodeMethodListDevices shard.Method = 320
	presenceTimeout                    = time.Second
)

// ServePresence makes the gateway answer Publisher.ListConnectedDevices.
func (g *Gateway) ServePresence() {
	g.router.RegisterNodeHandler(nodeMethodListDevices, func(request shard.Request) { request.ServeInGoroutine(g.listDevices) })
}

func (g *Gateway) listDevices(_ context.Context, payload []byte) ([]byte, error) {
	var users []string
	if err := json.Unmarshal(payload, &users); err != nil {
		return nil, err
	}
	deviceKeys := map[string][][]byte{}
	for _, user := range users {
		table := g.accountTables[servicepb.LocateAccount(g.layout, user).Index()]
		table.mutex.Lock()
		for _, s := range table.topics[user] {
			deviceKeys[user] = append(deviceKeys[user], s.deviceKey)
		}
		table.mutex.Unlock()
	}
	return json.Marshal(deviceKeys)
}

// ListConnectedDevices returns, for the users of the account shard id, the keys of the devices that
// have a session. It omits those of a gateway that does not answer within presenceTimeout.
func (p *Publisher) ListConnectedDevices(ctx context.Context, id shard.ID, users []string) map[string][][]byte {
	service, usersByNode := p.lockService(id), map[shard.NodeID][]string{}
	for _, user := range users {
		for stream := range service.topics.findStreams(hashUser([]byte(user))) {
			usersByNode[stream.node] = append(usersByNode[stream.node], user)
		}
	}
	service.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	deviceKeys := map[string][][]byte{}
	for node, nodeUsers := range usersByNode {
		calls.Go(func() {
			nodeKeys := fetchConnectedDevices(ctx, service.router, node, nodeUsers)
			mutex.Lock()
			defer mutex.Unlock()
			for user, keys := range nodeKeys {
				deviceKeys[user] = append(deviceKeys[user], keys...)
			}
		})
	}
	calls.Wait()
	return deviceKeys
}

// fetchConnectedDevices returns nil on failure.
func fetchConnectedDevices(ctx context.Context, router shard.Router, node shard.NodeID, users []string) (deviceKeys map[string][][]byte) {
	payload, _ := json.Marshal(users)
	if reply, err := router.CallNode(ctx, node, nodeMethodListDevices, payload); err == nil {
		_ = json.Unmarshal(reply, &deviceKeys)
	}
	return deviceKeys
}

// GetPresence returns the keys of the devices of user that have a session. isKnown is false if a gateway
// is subscribed to the account, but none reports a device.
func (p *Publisher) GetPresence(ctx context.Context, id shard.ID, user string) (deviceKeys [][]byte, isKnown bool) {
	deviceKeys = p.ListConnectedDevices(ctx, id, []string{user})[user]
	return deviceKeys, len(deviceKeys) > 0 || !p.IsOnline(id, user)
}
