package node

import (
	"cmp"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/operator/pki"
)

// ArchiveConfig names either a directory that all data nodes share, or an S3-compatible bucket.
type ArchiveConfig struct {
	Directory string `toml:"directory,omitempty"`

	Endpoint        string `toml:"endpoint,omitempty"`
	Region          string `toml:"region,omitempty"`
	Bucket          string `toml:"bucket,omitempty"`
	Prefix          string `toml:"prefix,omitempty"`
	AccessKeyID     string `toml:"access_key_id,omitempty"`
	SecretAccessKey string `toml:"secret_access_key,omitempty"`
	CAFile          string `toml:"ca_file,omitempty"`
}

// GetObjectDirectory returns the subdirectory that has the objects. No node creates it, so the empty mount point of an
// absent volume is not taken for an empty archive.
func (c ArchiveConfig) GetObjectDirectory() string { return filepath.Join(c.Directory, "objects") }

var errNoArchive = errors.New("a data node needs an [archive] section, with either directory, which all data nodes share, " +
	"or the endpoint, bucket, access_key_id and secret_access_key of an S3-compatible store; " +
	"korvel cluster upgrade --archive writes it")

func (c ArchiveConfig) buildS3Config() objectstore.S3Config {
	return objectstore.S3Config{
		Endpoint: c.Endpoint, Region: c.Region, Bucket: c.Bucket, Prefix: c.Prefix,
		AccessKeyID: c.AccessKeyID, SecretAccessKey: c.SecretAccessKey,
	}
}

// findProblems accepts an empty section, which only a starting data node refuses.
func (c ArchiveConfig) findProblems() []error {
	if c == (ArchiveConfig{Directory: c.Directory}) {
		return nil
	} else if c.Directory != "" {
		return []error{errors.New("archive.directory excludes the other keys of [archive]")}
	} else if _, err := objectstore.NewS3(c.buildS3Config()); err != nil {
		return []error{err}
	}
	return nil
}

// openArchive does not contact the archive, so a node starts during its outage.
func (c *Config) openArchive(environment *env.Environment, keys *pki.ServiceKeys) (*archive.Archive, error) {
	backend, err := c.openArchiveBackend(environment)
	if err != nil {
		return nil, err
	}
	store, err := objectstore.New(backend, keys.DeriveStorageKey("archive"))
	if err != nil {
		return nil, err
	}
	return archive.New(store, binary.BigEndian.Uint64(keys.DeriveStorageKey("archive prefix"))), nil
}

func (c *Config) openArchiveBackend(environment *env.Environment) (objectstore.Backend, error) {
	if c.Archive == (ArchiveConfig{}) {
		return nil, errNoArchive
	}
	if directory := c.Archive.Directory; directory != "" {
		for _, volume := range []string{c.DataDirectory, c.GetLedgerDirectory(), c.RuntimeDirectory} {
			if relative, err := filepath.Rel(volume, directory); err == nil && filepath.IsLocal(relative) {
				return nil, fmt.Errorf("archive.directory %s is inside %s, and would be lost or rolled back with it", directory, volume)
			}
		}
		return objectstore.NewDirectory(cmp.Or(environment.ArchiveFS, environment.FS), c.Archive.GetObjectDirectory()), nil
	}
	config := c.Archive.buildS3Config()
	config.DialContext = environment.DialContext
	if c.Archive.CAFile != "" {
		certificates, err := os.ReadFile(c.Archive.CAFile)
		if err != nil {
			return nil, fmt.Errorf("archive.ca_file: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("archive.ca_file: %s has no PEM certificate", c.Archive.CAFile)
		}
	}
	return objectstore.NewS3(config)
}
