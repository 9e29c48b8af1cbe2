package deployment

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
)

// Upgrade converts the directory of a release before 0.4.0: it adds a root key, gives each node a certificate with its
// role and only the keys of that role, and pins the root key in the profile. It sets requiredACR for each provider
// that has no required_acr, and archive if no node has one. It may be repeated.
func (d Directory) Upgrade(requiredACR []string, archive node.ArchiveConfig) error {
	configs, err := d.readConfigs(node.ParseConfig)
	if err != nil {
		return err
	}
	if err := d.checkRootKey(); err != nil {
		return err
	}
	editedConfigs, err := d.setMissingArchive(configs, archive)
	if err != nil {
		return err
	}
	for _, config := range configs {
		if setMissingACR(config, requiredACR) && !slices.Contains(editedConfigs, config) {
			editedConfigs = append(editedConfigs, config)
		}
		if err := config.Validate(); err != nil {
			return fmt.Errorf("%s: %w", d.GetConfigPath(config.NodeID), err)
		}
	}
	if err := checkOptionsApply(configs, requiredACR, archive); err != nil {
		return err
	}
	client, profileErr := profile.Read(d.GetProfilePath())
	if profileErr != nil && !errors.Is(profileErr, fs.ErrNotExist) {
		return profileErr
	}
	if err := d.GetSecrets().Upgrade(); err != nil {
		return err
	}
	for _, config := range editedConfigs {
		if err := d.replaceConfig(config); err != nil {
			return err
		}
	}
	if err := d.exportSecrets(configs); err != nil || profileErr != nil {
		return err
	}
	if len(client.RequiredACR) == 0 && client.IssuerURL == configs[0].SignIn.IssuerURL {
		client.RequiredACR = listRequestedLevels(configs[0].SignIn.RequiredACR)
	}
	return d.saveProfile(client)
}

// checkOptionsApply refuses a value that no configuration has received, because each already had another.
func checkOptionsApply(configs []*node.Config, requiredACR []string, archive node.ArchiveConfig) error {
	hasLevels, hasArchive := len(requiredACR) == 0, archive == node.ArchiveConfig{}
	for _, config := range configs {
		hasArchive = hasArchive || config.Archive == archive
		for _, provider := range config.ListProviders() {
			hasLevels = hasLevels || slices.Equal(provider.RequiredACR, requiredACR) || provider.AllowDevelopmentIssuer
		}
	}
	if !hasLevels {
		return fmt.Errorf("every provider has another required_acr than %q: omit --required-acr, or edit each %s", requiredACR, configFileName)
	} else if !hasArchive {
		return fmt.Errorf("the nodes have another [archive]: omit --archive, or edit each %s", configFileName)
	}
	return nil
}

// checkRootKey refuses secrets that lack the root key of the files which were exported from them. Exporting again would
// replace the only other copies of the storage key.
func (d Directory) checkRootKey() error {
	var rootKey ed25519.PublicKey
	keys, err := d.GetSecrets().LoadServiceKeys()
	if err == nil {
		rootKey = keys.List.RootKey
	} else if !errors.Is(err, pki.ErrNeedsUpgrade) {
		return err
	}
	exportedKeys := map[string]ed25519.PublicKey{}
	if client, err := profile.Read(d.GetProfilePath()); err == nil && len(client.RootKey) > 0 {
		exportedKeys[profile.FileName] = client.RootKey
	}
	paths, _ := fs.Glob(os.DirFS(string(d)), "*/"+pki.ServiceKeysFile) // The pattern is valid.
	for _, path := range paths {
		if exported, err := pki.LoadServiceKeys(d.joinPath(path)); err == nil {
			exportedKeys[path] = exported.List.RootKey
		}
	}
	for path, exportedKey := range exportedKeys {
		if !exportedKey.Equal(rootKey) {
			return fmt.Errorf("%s has a root key that %s lacks: replace that directory by the copy made after the upgrade to 0.4.0",
				d.joinPath(path), d.GetSecrets())
		}
	}
	return nil
}

func setMissingACR(config *node.Config, requiredACR []string) (isEdited bool) {
	for _, provider := range config.ListProviders() {
		if provider.NeedsACRChoice() {
			provider.RequiredACR, isEdited = requiredACR, true
		}
	}
	return isEdited
}

// replaceConfig keeps the previous file, because Save drops comments.
func (d Directory) replaceConfig(config *node.Config) error {
	path := d.GetConfigPath(config.NodeID)
	previous, err := os.ReadFile(path)
	if err == nil {
		err = pki.WriteSecretFile(path+".previous", previous)
	}
	if err != nil {
		return err
	}
	return config.Save(path)
}

// listRequestedLevels returns the profile's form of a node's requiredACR.
func listRequestedLevels(requiredACR []string) []string {
	if slices.Contains(requiredACR, signin.AnyACR) {
		return nil
	}
	return requiredACR
}

// saveProfile writes client with the cluster's root key.
func (d Directory) saveProfile(client profile.Profile) error {
	keys, err := d.GetSecrets().LoadServiceKeys()
	if err != nil {
		return err
	}
	client.RootKey = keys.List.RootKey
	return client.Save(d.GetProfilePath())
}
