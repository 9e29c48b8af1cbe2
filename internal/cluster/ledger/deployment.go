package ledger

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/cluster/shard"
)

// ErrOtherDeployment means that a Store was written by a cluster with other service keys.
var ErrOtherDeployment = errors.New("the ledgers belong to another deployment")

// deploymentKey lies between the keys of all shards and summaryKey.
var deploymentKey = []byte{0xFF, 0xFF, 0xFF, 0xFE}

// BindDeployment records deploymentID in a store that has none. It returns ErrOtherDeployment if the store has another.
func (s *Store) BindDeployment(deploymentID string) error {
	var stored []byte
	err := s.executeOperation(true, func(d *database) (err error) {
		if stored, err = d.getRow(deploymentKey); err != nil || stored != nil {
			return err
		}
		return d.setValue(deploymentKey, []byte(deploymentID))
	})
	if stored != nil && string(stored) != deploymentID {
		return newDeploymentError(s, string(stored), deploymentID)
	}
	return err
}

func newDeploymentError(source Source, actual, expected string) error {
	return fmt.Errorf("%w: %s has deployment ID %s, expected %s", ErrOtherDeployment, source, actual, expected)
}

// FindDeployment returns the deployment ID of the first of nodes that answers with one.
func FindDeployment(ctx context.Context, nodes []Source) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan string, len(nodes))
	for _, node := range nodes {
		go func() {
			response, _ := node.ReadLedger(ctx, newHeadRequest(0))
			answers <- response.GetDeploymentId()
		}()
	}
	for range nodes {
		if deploymentID := <-answers; deploymentID != "" {
			return deploymentID, nil
		}
	}
	return "", fmt.Errorf("%w: no node's ledgers are reachable", shard.ErrNotApplied)
}

// CheckDeployment returns ErrOtherDeployment if source has another ID than deploymentID.
func CheckDeployment(ctx context.Context, source Source, deploymentID string) error {
	response, err := source.ReadLedger(ctx, newHeadRequest(0))
	if actual := response.GetDeploymentId(); actual != "" && actual != deploymentID {
		return newDeploymentError(source, actual, deploymentID)
	}
	return err
}
