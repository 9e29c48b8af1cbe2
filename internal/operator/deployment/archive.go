package deployment

import (
	"cmp"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"

	"korvel.example/korvel/internal/service/node"
)

// GetArchivePath returns the archive of a cluster that runs on one machine.
func (d Directory) GetArchivePath() string { return d.joinPath("archive") }

// createDefaultArchive leaves a configured archive unchanged.
func (d Directory) createDefaultArchive(hosts []Host, config *node.ArchiveConfig) (err error) {
	if *config != (node.ArchiveConfig{}) {
		return nil
	} else if slices.ContainsFunc(hosts, func(host Host) bool { return !host.isLoopback() }) {
		return errors.New("--archive is required: https://HOST/BUCKET[/PREFIX] of an S3-compatible store, " +
			"or a directory that all data nodes share; see docs/archive.md")
	}
	if config.Directory, err = filepath.Abs(d.GetArchivePath()); err != nil {
		return err
	}
	return os.MkdirAll(config.GetObjectDirectory(), 0o700)
}

// setMissingArchive gives each data node without an archive that of another node, or else archive or the default.
// It returns the configurations that it has edited.
func (d Directory) setMissingArchive(configs []*node.Config, archive node.ArchiveConfig) (edited []*node.Config, _ error) {
	var hosts []Host
	for _, config := range configs {
		name, _, _ := net.SplitHostPort(config.Listen.Peer)
		hosts, archive = append(hosts, Host{Name: name}), cmp.Or(config.Archive, archive)
	}
	if err := d.createDefaultArchive(hosts, &archive); err != nil {
		return nil, err
	}
	for _, config := range configs {
		if !config.GatewayOnly && config.Archive == (node.ArchiveConfig{}) {
			config.Archive, edited = archive, append(edited, config)
		}
	}
	return edited, nil
}
