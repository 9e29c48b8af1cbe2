package node

import "time"

// jobSigner is an admin.JobSigner with the node's certificate. It needs no shard, and no secret that a gateway lacks.
type jobSigner struct{ node *node }

func (s jobSigner) SignJob(subject string, lifetime time.Duration) (string, error) {
	return s.node.secrets.Load().identity.SignGrant(subject, s.node.member.ReadMajorityTime().Add(lifetime))
}

func (s jobSigner) VerifyJob(grant, subject string) error {
	return s.node.secrets.Load().identity.VerifyGrant(grant, subject, s.node.member.ReadMajorityTime())
}
