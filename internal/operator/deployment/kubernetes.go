package deployment

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"korvel.example/korvel/deploy"
)

// serviceHostPattern matches the name of a Kubernetes service, with or without its namespace and domain.
var serviceHostPattern = regexp.MustCompile(`^([a-z]([-a-z0-9]{0,40}[a-z0-9])?)(\.[-a-z0-9]+(\.svc(\..*)?)?)?$`)

type kubernetesNode struct {
	Name, Zone    string
	IsGatewayOnly bool
	Files         map[string][]byte
}

// BuildKubernetesManifests returns a Secret, a Service and a StatefulSet for each node.
func (d Directory) BuildKubernetesManifests(image, volumeSize string) ([]byte, error) {
	configs, err := d.loadConfigs()
	if err != nil {
		return nil, err
	}
	var nodes []kubernetesNode
	names := map[string]bool{}
	for _, config := range configs {
		host, port, _ := net.SplitHostPort(config.Cluster.AdvertiseAddress)
		match := serviceHostPattern.FindStringSubmatch(host)
		if match == nil || names[match[1]] || port != strconv.Itoa(DefaultPort+1) {
			return nil, fmt.Errorf("node %d has the address %q, expected a service of its own with the default ports, such as korvel-%[1]d.NAMESPACE.svc",
				config.NodeID, config.Cluster.AdvertiseAddress)
		} else if config.Archive.Directory != "" {
			return nil, fmt.Errorf("node %d has archive.directory, which the manifests do not mount; use an S3-compatible store", config.NodeID)
		}
		names[match[1]] = true
		files, err := d.readNodeFiles(config.NodeID)
		if err != nil {
			return nil, err
		}
		for name, path := range map[string]*string{
			"archive-ca.pem": &config.Archive.CAFile, "tls.crt": &config.TLS.CertificateFile, "tls.key": &config.TLS.KeyFile,
		} {
			if *path == "" {
				continue
			} else if !filepath.IsAbs(*path) {
				*path = filepath.Join(filepath.Dir(d.GetConfigPath(config.NodeID)), *path)
			}
			if files[name], err = os.ReadFile(*path); err != nil {
				return nil, err
			}
			*path = name
		}
		// The kubelet probes the pod's address, and replaces the files of a changed Secret without a signal.
		config.Listen.Operations, config.WatchSecrets = fmt.Sprint(":", DefaultPort+3), true
		if files[configFileName], err = toml.Marshal(config); err != nil {
			return nil, err
		}
		nodes = append(nodes, kubernetesNode{match[1], config.Zone, config.GatewayOnly, files})
	}
	return executeTemplate(deploy.KubernetesTemplate, map[string]any{"Image": image, "VolumeSize": volumeSize, "Nodes": nodes})
}
