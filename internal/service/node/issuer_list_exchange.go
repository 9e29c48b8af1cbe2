package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
	"korvel.example/korvel/internal/operator/pki"
)

const (
	// nodeMethodGetIssuerList is answered with the node's signed issuer list.
	nodeMethodGetIssuerList shard.Method = 500
	// nodeMethodGetIssuerUpdate is answered with private keys, so only data nodes may call it.
	nodeMethodGetIssuerUpdate shard.Method = 502
	// nodeMethodInstallIssuerUpdate takes an issuer update, and is answered with the node's list afterwards.
	nodeMethodInstallIssuerUpdate shard.Method = 503

	// issuerUpdateFile is in the data directory, because the service cannot write its configuration. Its own
	// subdirectory keeps other users out.
	issuerUpdateFile = "keys/issuer.pem"

	issuerListPollInterval = 10 * time.Second
	// firstIssuerListPollInterval grows to issuerListPollInterval, so that a node with an old file catches up as it joins.
	firstIssuerListPollInterval = 20 * time.Millisecond
	issuerListPollTimeout       = 2 * time.Second
)

func (n *node) getIssuerUpdatePath() string {
	return filepath.Join(n.config.DataDirectory, issuerUpdateFile)
}

// loadIssuerUpdate only logs a damaged or foreign file, which the next poll replaces.
func (n *node) loadIssuerUpdate() {
	if n.config.GatewayOnly {
		return
	}
	_, err := n.secrets.updateKeys(func(keys *pki.ServiceKeys) (*pki.ServiceKeys, error) {
		file, err := n.environment.FS.Open(n.getIssuerUpdatePath())
		if err != nil {
			return nil, err
		}
		defer file.Close()
		encoded, err := io.ReadAll(file)
		if err != nil {
			return nil, err
		}
		return keys.ApplyIssuerUpdate(encoded)
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Error("the stored issuer keys are ignored", "path", n.getIssuerUpdatePath(), "error", err)
	}
}

// installIssuerUpdate stores a newer update before the node uses it.
func (n *node) installIssuerUpdate(encoded []byte) error {
	return n.adoptKeys(func(keys *pki.ServiceKeys) (*pki.ServiceKeys, error) {
		if n.config.GatewayOnly {
			return nil, fmt.Errorf("node %d is a gateway, and holds no private key", n.config.NodeID)
		}
		next, err := keys.ApplyIssuerUpdate(encoded)
		if err != nil || next == keys {
			return next, err
		}
		if err := durable.CreateDirectory(n.environment.FS, filepath.Dir(n.getIssuerUpdatePath())); err != nil {
			return nil, err
		}
		_, err = durable.WriteFile(n.environment.FS, n.getIssuerUpdatePath(), func(file io.Writer) error {
			_, err := file.Write(next.EncodeIssuerUpdate())
			return err
		})
		return next, err
	})
}

func (n *node) adoptKeys(update func(*pki.ServiceKeys) (*pki.ServiceKeys, error)) error {
	isChanged, err := n.secrets.updateKeys(update)
	if isChanged {
		n.logger.Info("adopted a newer issuer list", "version", n.secrets.Load().keys.List.Version)
		n.announceIssuerList()
	}
	return err
}

// announceIssuerList follows a change of the list. Devices learn of it from the Hello of a new connection.
func (n *node) announceIssuerList() {
	n.guards.SetReceiptSecret(n.secrets.Load().keys.GetReceiptSecret())
	n.gateway.ExpireConnections()
}

// requestIssuerPoll does not block.
func (n *node) requestIssuerPoll() {
	select {
	case n.issuerPollRequests <- struct{}{}:
	default:
	}
}

// startIssuerListExchange makes the node adopt a newer issuer list from the data nodes, and a data node its key too. The
// root key has signed the list, so no node is trusted for it.
func (n *node) startIssuerListExchange(ctx context.Context) {
	router := n.member.Router()
	router.RegisterNodeHandler(nodeMethodGetIssuerList, func(request shard.Request) {
		request.Reply(n.secrets.Load().keys.SignedList, nil)
	})
	router.RegisterNodeHandler(nodeMethodGetIssuerUpdate, func(request shard.Request) {
		request.Reply(n.secrets.Load().keys.EncodeIssuerUpdate(), nil)
	})
	router.RegisterNodeHandler(nodeMethodInstallIssuerUpdate, func(request shard.Request) {
		encoded := bytes.Clone(request.Payload)
		go func() {
			err := n.installIssuerUpdate(encoded)
			request.Reply(n.secrets.Load().keys.SignedList, err)
		}()
	})
	go func() {
		// The polls start at the next ID, so that the nodes of a large cluster do not all dial the same one.
		for source, interval := n.config.NodeID, firstIssuerListPollInterval; ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(interval):
			case <-n.issuerPollRequests:
				interval = firstIssuerListPollInterval
			}
			if ids := n.member.ListDataNodes(); len(ids) > 0 {
				index, _ := slices.BinarySearch(ids, source+1)
				source, interval = ids[index%len(ids)], min(4*interval, issuerListPollInterval)
				n.pollIssuerList(ctx, source)
			}
		}
	}()
}

func (n *node) pollIssuerList(ctx context.Context, source shard.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, issuerListPollTimeout)
	defer cancel()
	reply, err := n.member.Router().CallNode(ctx, source, nodeMethodGetIssuerList, nil)
	if err != nil || bytes.Equal(reply, n.secrets.Load().keys.SignedList) {
		return
	}
	if n.config.GatewayOnly {
		err = n.adoptKeys(func(keys *pki.ServiceKeys) (*pki.ServiceKeys, error) { return keys.ApplyList(reply) })
	} else if reply, err = n.member.Router().CallNode(ctx, source, nodeMethodGetIssuerUpdate, nil); err == nil {
		err = n.installIssuerUpdate(reply)
	}
	if err != nil {
		n.logger.Error("adopting the issuer list of a node failed", "node", source, "error", err)
	}
}
