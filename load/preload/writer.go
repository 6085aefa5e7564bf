package preload

import (
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/load/plan"
)

// seeded runs do with crypto/rand replaced by a stream that follows from a seed.
// The product has, on purpose, no way to choose a key or a nonce.
func seeded(seed [32]byte, do func()) {
	system := crand.Reader
	defer func() { crand.Reader = system }()
	crand.Reader = rand.NewChaCha8(seed)
	do()
}

// writer makes one scope's items as its owner would have.
type writer struct {
	*space
	holders []*target
	stamp   item.Stamp
	signed  []protocol.Item
	// The public scope has no epoch.
	epoch  item.ID
	secret *seal.Secret
}

// sign makes the scope's next item.
func (w *writer) sign(body item.Body, payload []byte) (*item.Item, error) {
	body.Stamp = w.stamp
	w.stamp.Rank++
	it, err := item.Sign(w.plan.Device(w.owner), body)
	if err == nil {
		w.signed = append(w.signed, protocol.Item{Item: it, Payload: payload})
	}
	return it, err
}

// give stores what was signed. A store draws random numbers too, so this must stay outside seeded.
func (w *writer) give() error {
	for _, t := range w.holders {
		for _, m := range w.signed {
			if err := t.node.Import(m.Item, m.Payload); err != nil {
				return err
			}
		}
		if err := t.store.Flush(); err != nil {
			return err
		}
	}
	w.signed = nil
	return nil
}

// makeEpoch adds an epoch with no inline envelopes, because those are never the
// same twice. Each local reader seals the key to itself instead.
func (w *writer) makeEpoch(scope plan.ScopeID) error {
	seeded(w.plan.Seed("epoch", int(scope)), func() {
		w.secret = seal.Domain{Purpose: seal.ForEpoch, Space: w.stamp.Space, Scope: w.stamp.Scope}.NewSecret()
	})
	epoch, err := w.sign(item.Body{Kind: item.Epoch, Sealed: w.secret.Epoch(nil, nil)}, nil)
	if err = errors.Join(err, w.give()); err != nil {
		return err
	}
	w.epoch = epoch.ID
	for _, t := range w.holders {
		if !w.plan.Community(t.id) {
			err = errors.Join(err, w.giveKey(t))
		}
	}
	return err
}

func (w *writer) giveKey(t *target) (err error) {
	body := item.Body{Kind: item.Envelope, Epoch: w.epoch, To: t.device.ID()}
	if body.Stamp, err = t.node.Stamp(w.stamp.Space, w.stamp.Scope, authority.Read); err != nil {
		return err
	}
	if body.Sealed, err = w.secret.Envelope(t.device.EncryptionKey()); err != nil {
		return err
	}
	envelope, err := item.Sign(t.device, body)
	if err != nil {
		return err
	}
	return t.node.Publish(envelope, nil, true)
}

func (w *writer) write(id plan.WriteID) (err error) {
	seeded(w.plan.Seed("document", int(id)), func() { w.versions[id], err = w.seal(id) })
	return errors.Join(err, w.give())
}

func (w *writer) seal(id plan.WriteID) (*item.Item, error) {
	write, public := w.plan.Writes[id], w.secret == nil
	chunks := make([]document.Chunk, write.Blobs)
	for i := range chunks {
		chunks[i].Data = w.content.AppendBlob(nil, id, i)
	}
	body := item.Body{Kind: item.Part, Nonce: seal.NewKey()}
	var key *document.PublicKey
	if public {
		key = document.DerivePublicKey(w.publishing, identity.NewSeed())
		body.Nonce = key.Nonce()
	}
	written, err := document.Draft{Public: public, Sink: func(batch document.Batch) (item.ID, error) {
		body.Blobs = batch.Blobs
		part, err := w.sign(body, batch.Payload)
		if err != nil {
			return item.ID{}, err
		}
		body.Needs = []item.ID{part.ID}
		return part.ID, nil
	}}.Commit(chunks)
	if err != nil {
		return nil, err
	}
	manifest := &document.Manifest{Meta: document.Meta{Path: w.content.Path(write.Doc), Mode: 0o644, Time: time.Unix(0, 0)}, Content: written.Content}
	body.Kind, body.Epoch, body.Blobs = item.Version, w.epoch, written.Last.Blobs
	if public {
		body.Sealed = key.Sign(item.AnchorOf(w.stamp.Space, w.stamp.Scope), document.Publication{Manifest: manifest})
	} else {
		body.Sealed = manifest.Seal(w.secret, body.Nonce)
	}
	return w.sign(body, written.Last.Payload)
}
