package deployment

import (
	"errors"
	"io/fs"

	"korvel.example/korvel/internal/profile"
)

// Upgrade converts the directory of a release before 0.4.0: it adds a root key, gives each node a certificate with its
// role and only the keys of that role, and pins the root key in the profile. It may be repeated.
func (d Directory) Upgrade() error {
	configs, err := d.loadConfigs()
	if err != nil {
		return err
	}
	client, profileErr := profile.Read(d.GetProfilePath())
	if profileErr != nil && !errors.Is(profileErr, fs.ErrNotExist) {
		return profileErr
	}
	if err := d.GetSecrets().Upgrade(); err != nil {
		return err
	}
	if err := d.exportSecrets(configs); err != nil || profileErr != nil {
		return err
	}
	return d.saveProfile(client)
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
