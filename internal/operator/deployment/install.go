package deployment

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"korvel.example/korvel/deploy"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
)

const (
	// certificateTimeout is how long a node has to show its new certificate.
	certificateTimeout      = time.Minute
	certificatePollInterval = 200 * time.Millisecond
)

func (d Directory) readNodeFiles(id shard.NodeID) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, name := range []string{configFileName, pki.NodeFile, pki.TrustFile, pki.ServiceKeysFile} {
		content, err := os.ReadFile(filepath.Join(filepath.Dir(d.GetConfigPath(id)), name))
		if err != nil {
			return nil, err
		}
		files[name] = content
	}
	return files, nil
}

// InstallOptions are the settings of InstallNodes.
type InstallOptions struct {
	SSHCommand []string
	// ReplacesConfig overwrites a host's node.toml, which the operator may have edited there.
	ReplacesConfig bool
}

// InstallNodes copies the files of the nodes ids, or of all, to their hosts, and starts or reloads each
// node. It continues after a failure, and can be repeated. progress gets a line for each node that uses its files.
func (d Directory) InstallNodes(ctx context.Context, options InstallOptions, ids []shard.NodeID, progress io.Writer) error {
	configs, err := d.loadConfigs()
	if err != nil {
		return err
	}
	for _, id := range ids {
		if _, err := d.findConfig(configs, id); err != nil {
			return err
		}
	}
	var failures []error
	for _, config := range configs {
		if len(ids) > 0 && !slices.Contains(ids, config.NodeID) {
			continue
		}
		err := d.copyNodeFiles(ctx, options, config)
		if err == nil {
			err = d.waitForCertificate(ctx, config)
		}
		if err != nil {
			arguments := fmt.Sprintf("%s %d", d, config.NodeID)
			if options.ReplacesConfig {
				arguments += " --replace-config"
			}
			failures = append(failures, fmt.Errorf("node %d: %w; repeat with \"korvel cluster install %s\"", config.NodeID, err, arguments))
			continue
		}
		fmt.Fprintf(progress, "Node %d runs with its current certificate and keys\n", config.NodeID)
	}
	return errors.Join(failures...)
}

func (d Directory) copyNodeFiles(ctx context.Context, options InstallOptions, config *node.Config) error {
	host, _, err := net.SplitHostPort(config.Cluster.AdvertiseAddress)
	if err != nil {
		return fmt.Errorf("cluster.advertise_address: %w", err)
	}
	files, err := d.readNodeFiles(config.NodeID)
	if err != nil {
		return err
	}
	files["korvel.service"] = deploy.ServiceUnit
	var input bytes.Buffer
	archive := tar.NewWriter(&input)
	for name, content := range files {
		headerErr := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(content))})
		_, contentErr := archive.Write(content)
		err = errors.Join(err, headerErr, contentErr)
	}
	if err := errors.Join(err, archive.Close()); err != nil {
		return err
	}
	script := "'" + strings.ReplaceAll(deploy.InstallScript, "'", `'\''`) + "'"
	remoteCommand := fmt.Sprintf(`$([ "$(id -u)" = 0 ] || echo sudo -n) sh -c %s sh %d %t`, script, config.NodeID, options.ReplacesConfig)
	sshCommand := options.SSHCommand
	command := exec.CommandContext(ctx, sshCommand[0], slices.Concat(sshCommand[1:], []string{"--", host, remoteCommand})...)
	command.Stdin = &input
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s %s: %w: %q", sshCommand[0], host, err, bytes.TrimSpace(output))
	}
	return nil
}

// waitForCertificate shows that the node has accepted its files, since it loads all of them or none.
func (d Directory) waitForCertificate(ctx context.Context, config *node.Config) error {
	expected, nodeErr := pki.LoadIdentity(filepath.Dir(d.GetConfigPath(config.NodeID)))
	operator, operatorErr := pki.LoadIdentity(filepath.Dir(d.GetOperatorConfigPath()))
	if err := errors.Join(nodeErr, operatorErr); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, certificateTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: pki.NewPeerTLSConfig(func() *pki.Identity { return operator })}
	for {
		connection, err := dialer.DialContext(ctx, "tcp", config.Cluster.AdvertiseAddress)
		if err == nil {
			actual := connection.(*tls.Conn).ConnectionState().PeerCertificates[0]
			_ = connection.Close()
			if actual.Equal(expected.Certificate.Leaf) {
				return nil
			}
			err = errors.New("it shows another certificate")
		}
		if !shard.SleepContext(ctx, certificatePollInterval) {
			return fmt.Errorf("the files are installed, but the node does not use them; see \"journalctl -u korvel\": %w", err)
		}
	}
}
