package main

import (
	"harborline/internal/content/seal"
	"harborline/internal/identity"
)

// flat seals each new secret to every reader: in an item of its own, or, if
// inline is set, all inside the epoch. The product does both, by scope size.
type flat struct{ inline bool }

func (f *flat) rekey(out *outbox, readers, _ []*identity.Device, writable func()) *seal.Secret {
	secret := domain.NewSecret()
	inline := []identity.EncryptionKey{out.author.EncryptionKey()}
	if f.inline {
		inline = inline[:0]
		for _, reader := range readers {
			inline = append(inline, reader.EncryptionKey())
		}
	}
	out.sendEpoch(secret.Epoch(nil, inline))
	writable()
	for _, reader := range readers {
		if !f.inline && reader != out.author {
			out.sendEnvelope(reader.ID(), must(secret.Envelope(reader.EncryptionKey())))
		}
	}
	return secret
}

func (*flat) open(out *outbox, reader *identity.Device) *seal.Secret {
	epoch := must(seal.ParseEpoch(out.epoch.Sealed, 0))
	secret, _ := epoch.Open(domain, reader)
	for _, it := range out.envelopes[reader.ID()] {
		if secret == nil {
			secret, _ = domain.OpenEnvelope(epoch.Commitment, it.Sealed, reader)
		}
	}
	return secret
}
