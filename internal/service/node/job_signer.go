package node

import (
	"context"
	"errors"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/admin"
)

const (
	// nodeMethodBeginJob takes an administrator's ID token, and is answered with the grant of a revocation job.
	nodeMethodBeginJob shard.Method = 501
	// beginJobHedgeDelay is the time after which a gateway asks the next data node too.
	beginJobHedgeDelay = 250 * time.Millisecond
	beginJobTimeout    = 5 * time.Second
)

// jobSigner is an admin.JobSigner with the node's certificate. It needs no shard.
type jobSigner struct{ node *node }

func (s jobSigner) SignJob(subject string, lifetime time.Duration) (string, error) {
	return s.node.secrets.Load().identity.SignGrant(subject, s.node.clock.readTime().Add(lifetime))
}

func (s jobSigner) VerifyJob(grant, subject string) error {
	return s.node.secrets.Load().identity.VerifyGrant(grant, subject, s.node.clock.readTime())
}

func (n *node) buildAuthenticator() admin.Authenticator {
	return admin.Authenticator{SignIn: n.signIn, Jobs: jobSigner{n}}
}

func (n *node) serveJobs() {
	n.member.Router().RegisterNodeHandler(nodeMethodBeginJob, func(request shard.Request) {
		idToken := string(request.Payload)
		go func() {
			grant, err := n.buildAuthenticator().BeginJob(request.Context, idToken)
			request.Reply([]byte(grant), err)
		}()
	})
}

// beginJob returns the first grant of any data node.
func (n *node) beginJob(ctx context.Context, idToken string) (string, error) {
	if !n.config.GatewayOnly {
		return n.buildAuthenticator().BeginJob(ctx, idToken)
	}
	ctx, cancel := context.WithTimeout(traffic.WithClass(ctx, traffic.Revocation), beginJobTimeout)
	defer cancel()
	ids := n.member.ListDataNodes()
	grants, errs := make([][]byte, len(ids)), make([]error, len(ids))
	finished := make(chan int, len(ids))
	for index, id := range ids {
		go func() {
			if shard.SleepContext(ctx, time.Duration(index)*min(beginJobHedgeDelay, beginJobTimeout/time.Duration(2*len(ids)))) {
				grants[index], errs[index] = n.member.Router().CallNode(ctx, id, nodeMethodBeginJob, []byte(idToken))
			}
			finished <- index
		}()
	}
	for range ids {
		if index := <-finished; errs[index] == nil && len(grants[index]) > 0 {
			return string(grants[index]), nil
		}
	}
	return "", errors.Join(append(errs, errors.New("every call has failed"))...)
}
