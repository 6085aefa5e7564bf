package main

import (
	"encoding/binary"
	"math"
	"slices"

	"harborline/internal/content/seal"
	"harborline/internal/identity"
)

// buckets spreads the readers over about √n key pairs, and seals each new secret
// to those. A bucket is replaced if a removed device held its secret or made it.
type buckets struct{ all []bucket }

type bucket struct {
	key   identity.EncryptionKey
	maker identity.DeviceID
}

var bucketInfo = []byte("bucket")

func (b *buckets) of(d *identity.Device) int {
	id := d.ID()
	return int(binary.BigEndian.Uint32(id[:]) % uint32(len(b.all)))
}

func (b *buckets) rekey(out *outbox, readers, removed []*identity.Device, writable func()) *seal.Secret {
	if b.all == nil {
		b.all = make([]bucket, int(math.Sqrt(float64(len(readers)))))
	}
	seeds := map[int][32]byte{}
	inline := []identity.EncryptionKey{out.author.EncryptionKey()}
	for i := range b.all {
		exposed := func(d *identity.Device) bool { return b.of(d) == i || d.ID() == b.all[i].maker }
		if b.all[i] == (bucket{}) || slices.ContainsFunc(removed, exposed) {
			seeds[i] = identity.NewSeed()
			b.all[i] = bucket{identity.RecoveryFromSeed(seeds[i]).EncryptionKey(), out.author.ID()}
		}
		inline = append(inline, b.all[i].key)
	}
	secret := domain.NewSecret()
	out.sendEpoch(secret.Epoch(nil, inline))
	writable()
	for _, reader := range readers {
		if seed, fresh := seeds[b.of(reader)]; fresh {
			out.sendEnvelope(reader.ID(), must(identity.Seal(reader.EncryptionKey(), bucketInfo, seed[:])))
		}
	}
	return secret
}

func (*buckets) open(out *outbox, reader *identity.Device) *seal.Secret {
	epoch := must(seal.ParseEpoch(out.epoch.Sealed, 0))
	for _, it := range out.envelopes[reader.ID()] {
		seed := must(reader.Open(bucketInfo, it.Sealed))
		if secret, err := epoch.Open(domain, identity.RecoveryFromSeed([32]byte(seed))); err == nil {
			return secret
		}
	}
	return nil
}
