package pki

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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
	return GenerateServiceKeys().Save(d.joinPath(ServiceKeysFile))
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
func (d Directory) RotateIssuer() error {
	keys, err := LoadServiceKeys(d.joinPath(ServiceKeysFile))
	if err != nil {
		return err
	}
	keys.RotateIssuer()
	return keys.Save(d.joinPath(ServiceKeysFile))
}

// ExportNodeSecrets writes to outputDirectory the current TrustFile and ServiceKeysFile, and a new
// NodeFile for hosts. With no hosts, it keeps those of the existing NodeFile.
func (d Directory) ExportNodeSecrets(outputDirectory string, hosts []string) error {
	authority, err := LoadAuthority(d.joinPath(AuthorityFile))
	if err != nil {
		return err
	}
	nodePath := filepath.Join(outputDirectory, NodeFile)
	if len(hosts) == 0 {
		existing, err := LoadKeyPair(nodePath, nodePath)
		if err != nil {
			return err
		}
		hosts = existing.Leaf.DNSNames
		for _, address := range existing.Leaf.IPAddresses {
			hosts = append(hosts, address.String())
		}
	}
	if err := errors.Join(d.ExportTrust(outputDirectory), d.exportFile(ServiceKeysFile, outputDirectory)); err != nil {
		return err
	}
	return authority.IssueNodeCertificate(nodePath, hosts)
}

// HasOutdatedExport reports that outputDirectory has a TrustFile or ServiceKeysFile other than the current one.
func (d Directory) HasOutdatedExport(outputDirectory string) bool {
	return slices.ContainsFunc([]string{TrustFile, ServiceKeysFile}, func(name string) bool {
		current, currentErr := os.ReadFile(d.joinPath(name))
		exported, exportedErr := os.ReadFile(filepath.Join(outputDirectory, name))
		return currentErr == nil && exportedErr == nil && !bytes.Equal(current, exported)
	})
}

// ExportTrust writes the current TrustFile to outputDirectory.
func (d Directory) ExportTrust(outputDirectory string) error {
	return d.exportFile(TrustFile, outputDirectory)
}

func (d Directory) exportFile(name, outputDirectory string) error {
	data, err := os.ReadFile(d.joinPath(name))
	if err != nil {
		return err
	}
	return WriteSecretFile(filepath.Join(outputDirectory, name), data)
}
