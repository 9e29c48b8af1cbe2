package groupservice

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxIssuedCredentials bounds a node's issuedCredentialCache to about 40 MB. It is empty until a key is distrusted.
const maxIssuedCredentials = 1 << 18

// issuedCredentialCache holds the digests of credentials that their accounts have confirmed, which is final.
type issuedCredentialCache = lru.Cache[[sha256.Size]byte, struct{}]

func newIssuedCredentialCache() *issuedCredentialCache {
	cache, _ := lru.New[[sha256.Size]byte, struct{}](maxIssuedCredentials) // It fails only for a size below 1.
	return cache
}

// verdictMap is indexed by credential. It omits those that are ISSUED.
type verdictMap map[string]servicepb.CredentialVerdicts_Verdict

// judgeCredentials asks the accounts about those of credentials that have a distrusted key.
func (s *service) judgeCredentials(ctx context.Context, credentials [][]byte) (verdictMap, error) {
	batches, verdicts := map[shard.ID][][]byte{}, verdictMap{}
	for _, encoded := range credentials {
		if _, isListed := verdicts[string(encoded)]; !isListed && s.config.IssuerKeys.IsDistrusted(encoded) &&
			!s.issuedCredentials.Contains(sha256.Sum256(encoded)) {
			id := servicepb.LocateAccount(s.router.Layout(), group.ReadUser(encoded))
			batches[id], verdicts[string(encoded)] = append(batches[id], encoded), servicepb.CredentialVerdicts_FORGED
		}
	}
	answers := map[shard.ID]*[]servicepb.CredentialVerdicts_Verdict{}
	var calls errgroup.Group
	for id, batch := range batches {
		answer := new([]servicepb.CredentialVerdicts_Verdict)
		answers[id] = answer
		calls.Go(func() error {
			for part := range slices.Chunk(batch, servicepb.MaxCredentialsPerQuery) {
				response, err := servicepb.JudgeCredentials.Call(ctx, s.router, id, &servicepb.CredentialQuery{Credentials: part})
				if err == nil && len(response.Verdicts) != len(part) {
					err = fmt.Errorf("the reply has %d verdicts, expected %d", len(response.Verdicts), len(part))
				}
				if err != nil {
					return newAccountUnavailableError(id, err)
				}
				*answer = append(*answer, response.Verdicts...)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	for id, batch := range batches {
		for index, verdict := range *answers[id] {
			if verdicts[string(batch[index])] = verdict; verdict == servicepb.CredentialVerdicts_ISSUED {
				delete(verdicts, string(batch[index]))
				s.issuedCredentials.Add(sha256.Sum256(batch[index]), struct{}{})
			}
		}
	}
	return verdicts, nil
}

// checkNewCredentials reads the number of distrusted keys first, so that the command understates it at worst.
func (c *call) checkNewCredentials(admission *group.Admission, removals []*grouppb.Removal) error {
	admission.Command.DistrustedKeyCount = uint32(c.config.IssuerKeys.CountDistrustedKeys())
	if admission.Command.DistrustedKeyCount == 0 {
		return nil
	}
	return c.checkCredentials(admission.ListNewCredentials(removals)...)
}

func (c *call) checkCredentials(credentials ...group.NewCredential) error {
	var distrusted [][]byte
	for _, candidate := range credentials {
		if c.config.IssuerKeys.IsDistrusted(candidate.Encoded) {
			distrusted = append(distrusted, candidate.Encoded)
		}
	}
	if len(distrusted) == 0 {
		return nil
	}
	verdicts, err := c.judgeCredentials(traffic.WithClass(c.ctx, traffic.Revocation), distrusted)
	for _, candidate := range credentials {
		if verdict, isRefused := verdicts[string(candidate.Encoded)]; isRefused {
			return candidate.BuildRefusal(verdict)
		}
	}
	return err
}

func (c *call) getVoucher(request *korvelv1.GetVoucherRequest) (*korvelv1.GetVoucherResponse, error) {
	if c.config.IssuerKeys.CountDistrustedKeys() == 0 {
		return nil, korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the shard's leader has no issuer list with a distrusted key")
	}
	var statement credential.TreeStatement
	err := c.readSnapshot(func(view *group.View) (err error) {
		statement, err = view.BuildTreeStatement(c.id, c.caller.User, request.Epoch)
		return err
	})
	if err != nil {
		return nil, err
	}
	voucher, err := c.config.SignVoucher(statement)
	return &korvelv1.GetVoucherResponse{TreeHash: statement.TreeHash, Voucher: voucher}, err
}
