// Package deploy has the files that install a node, for the commands that use them.
package deploy

import _ "embed"

var (
	// ServiceUnit is the systemd unit of a node.
	//go:embed korvel.service
	ServiceUnit []byte

	// InstallScript runs as root on a node's host, with the node's ID as $1 and a tar archive of its files as its input.
	//go:embed install-node.sh
	InstallScript string

	// KubernetesTemplate is the text/template of a cluster's manifests.
	//go:embed kubernetes.yaml.tmpl
	KubernetesTemplate string

	// KeycloakTemplate is the text/template of a realm.
	//go:embed keycloak-realm.json.tmpl
	KeycloakTemplate string
)
