package node

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/operator/pki"
)

// CheckServiceKeys returns an error unless keys have the root key of a running data node. The storage key is generated
// with the root key, so the nodes can then decrypt what keys encrypt.
func CheckServiceKeys(ctx context.Context, client *cluster.Node, keys *pki.ServiceKeys) error {
	failure := errors.New("no data node has sent its issuer list")
	for _, id := range client.ListDataNodes() {
		callContext, cancel := context.WithTimeout(ctx, issuerListPollTimeout)
		signedList, err := client.Router().CallNode(callContext, id, nodeMethodGetIssuerList, nil)
		cancel()
		if err != nil {
			failure = errors.Join(failure, err)
			continue
		}
		if _, err := credential.VerifyIssuerList(signedList, keys.List.RootKey); err != nil {
			return fmt.Errorf("%s does not match the keys of node %d: %w", pki.ServiceKeysFile, id, err)
		}
		return nil
	}
	return failure
}
