package mls

import "korvel.example/korvel/mls/wire"

// GetCredential returns the credential of the leaf at index, which must not be blank, without decoding the rest of it.
func (t *Tree) GetCredential(index LeafIndex) (Credential, error) {
	w := t.newWalker()
	d := wire.Decoder{Input: t.findNode(w, index.ancestor(0)).content}
	if w.err != nil {
		return Credential{}, w.err
	}
	d.ReadVector() // encryption_key
	d.ReadVector() // signature_key
	credential := readCredential(&d)
	d.Input = nil
	return credential, d.Finish("LeafNode")
}
