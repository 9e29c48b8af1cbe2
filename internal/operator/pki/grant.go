package pki

import (
	"crypto/x509"
	"encoding/base64"
	"errors"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// SignGrant returns a JWT for subject under the node's certificate, which every node can verify until expiry.
func (i *Identity) SignGrant(subject string, expiry time.Time) (string, error) {
	chain := []string{base64.StdEncoding.EncodeToString(i.Certificate.Leaf.Raw)}
	key := jose.SigningKey{Algorithm: jose.ES256, Key: i.Certificate.PrivateKey}
	signer, err := jose.NewSigner(key, new(jose.SignerOptions).WithHeader("x5c", chain))
	if err != nil {
		return "", err
	}
	return jwt.Signed(signer).Claims(jwt.Claims{Subject: subject, Expiry: jwt.NewNumericDate(expiry)}).Serialize()
}

// VerifyGrant checks that a data node has signed grant for subject, and that it is valid at now.
func (i *Identity) VerifyGrant(grant, subject string, now time.Time) error {
	token, err := jwt.ParseSigned(grant, []jose.SignatureAlgorithm{jose.ES256})
	if err != nil {
		return err
	}
	chains, err := token.Headers[0].Certificates(x509.VerifyOptions{Roots: i.roots, DNSName: peerName})
	if err != nil {
		return err
	}
	certificate := chains[0][0]
	if signer, err := ReadPrincipal(certificate); err != nil || signer.Role != RoleDataNode {
		return errors.Join(errors.New("the grant is not signed by a data node"), err)
	}
	var claims jwt.Claims
	if err := token.Claims(certificate.PublicKey, &claims); err != nil {
		return err
	}
	return claims.Validate(jwt.Expected{Subject: subject, Time: now})
}
