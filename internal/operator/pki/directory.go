package pki

import (
	"bytes"
	"cmp"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// nextAuthorityFile holds the authority that is trusted already and signs after the next rotation.
const nextAuthorityFile = "next-authority.pem"

// Directory is the path of the operator's copy of a cluster's secrets.
type Directory string

func (d Directory) joinPath(name string) string { return filepath.Join(string(d), name) }

// Create generates the secrets of a new cluster. It never replaces existing service keys.
func (d Directory) Create() error {
	if _, err := os.Stat(d.joinPath(ServiceKeysFile)); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("create %s: %w", d.joinPath(ServiceKeysFile), cmp.Or(err, fs.ErrExist))
	}
	current, err := GenerateAuthority()
	if err != nil {
		return err
	}
	if err := d.installAuthority(current, nil); err != nil {
		return err
	}
	keys, err := GenerateServiceKeys()
	if err != nil {
		return err
	}
	return keys.Save(d.joinPath(ServiceKeysFile))
}

// Upgrade converts the service keys of a release before 0.4.0. It leaves converted ones as they are.
func (d Directory) Upgrade() error {
	_, err := d.LoadServiceKeys()
	if !errors.Is(err, ErrNeedsUpgrade) {
		return err
	}
	keys, err := convertLegacyKeys(d.joinPath(ServiceKeysFile))
	if err != nil {
		return err
	}
	return keys.Save(d.joinPath(ServiceKeysFile))
}

// LoadServiceKeys returns all keys of the cluster.
func (d Directory) LoadServiceKeys() (*ServiceKeys, error) {
	path := d.joinPath(ServiceKeysFile)
	keys, err := LoadServiceKeys(path)
	if err == nil && slices.ContainsFunc(keys.listSecretBlocks(), func(block *pem.Block) bool { return block.Bytes == nil }) {
		return nil, fmt.Errorf("%s lacks a private key, as the file of a node does: restore it from the copy of %s", path, d)
	}
	return keys, err
}

// installAuthority makes current the signer, generates its successor, and trusts both and previous.
func (d Directory) installAuthority(current *Authority, previous []byte) error {
	next, err := GenerateAuthority()
	if err != nil {
		return err
	}
	certificates := slices.Concat(previous, current.EncodeCertificate(), next.EncodeCertificate())
	if err := WriteSecretFile(d.joinPath(TrustFile), certificates); err != nil {
		return err
	}
	if err := current.Save(d.joinPath(AuthorityFile)); err != nil {
		return err
	}
	return next.Save(d.joinPath(nextAuthorityFile))
}

// RotateAuthority starts signing with the next authority. The replaced one stays trusted until the
// following rotation, so nodes from before and after one rotation accept each other.
func (d Directory) RotateAuthority() error {
	current, currentErr := LoadAuthority(d.joinPath(AuthorityFile))
	next, nextErr := LoadAuthority(d.joinPath(nextAuthorityFile))
	if err := errors.Join(currentErr, nextErr); err != nil {
		return err
	}
	return d.installAuthority(next, current.EncodeCertificate())
}

// RotateIssuer applies ServiceKeys.RotateIssuer to the stored keys.
func (d Directory) RotateIssuer() error { return d.changeKeys((*ServiceKeys).RotateIssuer) }

// DistrustIssuers applies ServiceKeys.DistrustIssuers to the stored keys.
func (d Directory) DistrustIssuers() error { return d.changeKeys((*ServiceKeys).DistrustIssuers) }

func (d Directory) changeKeys(change func(*ServiceKeys, time.Time) error) error {
	keys, err := d.LoadServiceKeys()
	if err == nil {
		err = change(keys, time.Now())
	}
	if err != nil {
		return err
	}
	return keys.Save(d.joinPath(ServiceKeysFile))
}

// ExportNodeSecrets writes to outputDirectory the current TrustFile, the service keys of holder's role, and a new
// NodeFile for holder and hosts. With no hosts, a node keeps those of the existing NodeFile.
func (d Directory) ExportNodeSecrets(outputDirectory string, holder Principal, hosts []string) error {
	authority, authorityErr := LoadAuthority(d.joinPath(AuthorityFile))
	keys, keysErr := d.LoadServiceKeys()
	if err := errors.Join(authorityErr, keysErr); err != nil {
		return err
	}
	nodePath := filepath.Join(outputDirectory, NodeFile)
	if len(hosts) == 0 && holder.Role != RoleOperator {
		existing, err := LoadKeyPair(nodePath, nodePath)
		if err != nil {
			return err
		}
		hosts = existing.Leaf.DNSNames
		for _, address := range existing.Leaf.IPAddresses {
			hosts = append(hosts, address.String())
		}
	}
	keysErr = keys.SelectForRole(holder.Role).Save(filepath.Join(outputDirectory, ServiceKeysFile))
	if err := errors.Join(d.ExportTrust(outputDirectory), keysErr); err != nil {
		return err
	}
	return authority.IssueNodeCertificate(nodePath, holder, hosts)
}

// HasOutdatedExport reports that outputDirectory has a TrustFile or an issuer list other than the current one.
func (d Directory) HasOutdatedExport(outputDirectory string) bool {
	trust, trustErr := os.ReadFile(d.joinPath(TrustFile))
	exportedTrust, exportedTrustErr := os.ReadFile(filepath.Join(outputDirectory, TrustFile))
	keys, keysErr := d.LoadServiceKeys()
	exportedKeys, exportedKeysErr := LoadServiceKeys(filepath.Join(outputDirectory, ServiceKeysFile))
	return trustErr == nil && exportedTrustErr == nil && !bytes.Equal(trust, exportedTrust) ||
		keysErr == nil && exportedKeysErr == nil && !bytes.Equal(keys.SignedList, exportedKeys.SignedList)
}

// ExportTrust writes the current TrustFile to outputDirectory.
func (d Directory) ExportTrust(outputDirectory string) error {
	data, err := os.ReadFile(d.joinPath(TrustFile))
	if err != nil {
		return err
	}
	return WriteSecretFile(filepath.Join(outputDirectory, TrustFile), data)
}
