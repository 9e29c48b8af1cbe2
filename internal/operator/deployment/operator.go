package deployment

import (
	"errors"
	"path/filepath"

	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
)

// GetOperatorConfigPath returns the --config file of the operator's commands. Its directory holds the operator's certificate.
func (d Directory) GetOperatorConfigPath() string { return d.joinPath("operator", "operator.toml") }

func (d Directory) writeOperator() error {
	err := d.GetSecrets().ExportNodeSecrets(filepath.Dir(d.GetOperatorConfigPath()), pki.Principal{Role: pki.RoleOperator}, nil)
	return errors.Join(err, d.writeOperatorConfig())
}

// writeOperatorConfig lists the initial members of the newest node, and every data node as a seed.
func (d Directory) writeOperatorConfig() error {
	configs, err := d.loadConfigs()
	if err != nil {
		return err
	}
	var seeds []node.Member
	for _, config := range configs {
		if !config.GatewayOnly && config.Cluster.AdvertiseAddress != "" {
			seeds = append(seeds, node.Member{ID: config.NodeID, Address: config.Cluster.AdvertiseAddress})
		}
	}
	return node.SaveOperatorConfig(d.GetOperatorConfigPath(), configs[len(configs)-1].Cluster.InitialMembers, seeds)
}
