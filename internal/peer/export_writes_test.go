package peer

import (
	"crypto/rand"
	"strings"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// WriteLocked writes a version of a document, or of a new one if it has no Resource, under a key that nobody gets.
func (p *Peer) WriteLocked(doc client.Document) error {
	in, err := p.Names.Scope(doc.Scope)
	if err != nil {
		return err
	}
	publish := func(body item.Body) (it *item.Item, err error) {
		if body.Stamp, err = p.node.Stamp(in.Space, in.ID, authority.Write); err != nil {
			return nil, err
		}
		if it, err = item.Sign(p.device, body); err != nil {
			return nil, err
		}
		return it, p.node.Publish(it, nil, false)
	}
	secret := seal.Domain{Purpose: seal.ForEpoch, Space: in.Space, Scope: in.ID}.NewSecret()
	epoch, err := publish(item.Body{Kind: item.Epoch, Sealed: secret.Epoch(nil, nil)})
	if err != nil {
		return err
	}
	version := item.Body{Kind: item.Version, Epoch: epoch.ID, Sealed: secret.Seal(nil, nil)}
	rand.Read(version.Nonce[:])
	if id, err := item.ParseID(doc.Version); err == nil {
		parent, err := p.node.Reader.Item(in.Space, id)
		if err != nil {
			return err
		}
		version.Nonce, version.Parents = parent.Nonce, []item.ID{id}
	}
	_, err = publish(version)
	return err
}

// Type writes a version as the editor does, on top of the given ones.
func (p *Peer) Type(doc client.Document, text string, parents ...string) (string, error) {
	in, err := p.Names.Scope(doc.Scope)
	if err != nil {
		return "", err
	}
	w := vault.Write{Edits: []byte("typed")}
	for _, parent := range parents {
		id, err := item.ParseID(parent)
		if err != nil {
			return "", err
		}
		w.Parents = append(w.Parents, id)
	}
	entry, err := p.vault.Put(p.life.Ctx, in, w, strings.NewReader(text))
	return entry.Version.String(), err
}
