package stolen

import (
	"bytes"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// searchGenerations reports whether an operation secret of the device's newest
// derivation epochs yields the leaf key or the first path secret of commit,
// whichever epoch the leaf names. The search is long and such a defect would
// affect every group, so it runs for one commit of each device.
func (d *Device) searchGenerations(commit *mls.Message, context *mls.GroupContext) bool {
	path := commit.Public.Commit.Path
	if path == nil || d.hasSearchedGenerations.Swap(true) {
		return false
	}
	// This covers one refresh and one retry in each group.
	generationCount := uint32(2*len(d.config.Secrets.Groups) + 64)
	for _, keyring := range d.keyrings {
		for leaf := range mls.LeafIndex(d.inner.Group().Tree().LeafCount()) {
			for generation := range generationCount {
				secrets, err := keyring.DeriveLeafSecrets(&virtualclient.Operation{
					EpochID: keyring.Current().ID(), Type: virtualclient.OperationLeafNode, Leaf: leaf, Generation: generation,
				}, context)
				if err == nil && matchesPath(secrets, path, context) {
					return true
				}
			}
		}
	}
	return false
}

func matchesPath(secrets *mls.LeafSecrets, path *mls.UpdatePath, context *mls.GroupContext) bool {
	parentKey := context.Suite.DeriveKeyPair(context.Suite.DeriveSecret(secrets.PathSecret, "node"))
	return bytes.Equal(secrets.EncryptionKey.Public, path.Leaf.EncryptionKey) ||
		len(path.Nodes) > 0 && bytes.Equal(parentKey.Public, path.Nodes[0].EncryptionKey)
}
