package vault

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// A public document's signing key is derived from a publishing secret, which
// only the space's admins have. Its envelopes travel as notes in the root scope,
// under topics that start with publishingTopic. The note that introduces a
// secret has a topic that ends with madeSuffix.
const (
	publishingTopic = "publishing/"
	madeSuffix      = "/made"
	// envelopesPerNote leaves room for the bundle's commitment and count.
	envelopesPerNote = (seal.MaxNoteValue - 64) / seal.InlineSize
)

// publishing is the publishing secrets that a root scope has opened.
type publishing struct {
	mu      sync.Mutex
	secrets map[seal.Commitment]*seal.Secret
	// fresh is for new documents, as long as the authority heads are freshAt.
	fresh   *seal.Secret
	freshAt []authority.RecordID
}

// sharing is what the notes say about one secret.
type sharing struct {
	commitment seal.Commitment
	bundles    []seal.Bundle
	authors    []identity.DeviceID
	mine       bool
}

func (s *scope) sharings() []*sharing {
	all := map[seal.Commitment]*sharing{}
	s.withNotes(func(x *noteIndex) {
		for topic, notes := range x.topics {
			if !strings.HasPrefix(topic, publishingTopic) {
				continue
			}
			for author, note := range notes {
				bundle, err := seal.ParseBundle(note.value)
				if err != nil {
					continue
				}
				if all[bundle.Commitment] == nil {
					all[bundle.Commitment] = &sharing{commitment: bundle.Commitment}
				}
				h := all[bundle.Commitment]
				h.bundles, h.authors = append(h.bundles, bundle), append(h.authors, author)
				h.mine = h.mine || (author == s.v.me && strings.HasSuffix(topic, madeSuffix))
			}
		}
	})
	return slices.SortedFunc(maps.Values(all), func(a, b *sharing) int { return bytes.Compare(a.commitment[:], b.commitment[:]) })
}

// openSharing returns nil if no envelope opens. The publishing lock is held.
func (s *scope) openSharing(h *sharing) *seal.Secret {
	p := &s.publishing
	if p.secrets == nil {
		p.secrets = map[seal.Commitment]*seal.Secret{}
	}
	for i := 0; i < len(h.bundles) && p.secrets[h.commitment] == nil; i++ {
		if secret, err := s.v.openBundle(s.domain(seal.ForPublishing), h.bundles[i]); err == nil {
			p.secrets[h.commitment] = secret
		}
	}
	return p.secrets[h.commitment]
}

// admins returns the device and recovery keys of the space's admins, and the
// authority heads that say so.
func (s *scope) admins() (keys keySet, heads []authority.RecordID, err error) {
	err = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		heads = slices.Clone(g.Heads())
		keys.addBoth(s.v.config.Device.Chain())
		for _, reader := range g.Readers(s.ID) {
			if g.DeviceLevel(reader.Device(), s.ID) == authority.Admin {
				keys.addBoth(reader)
			}
		}
	})
	return keys, heads, err
}

func (s *scope) sendPublishing(secret *seal.Secret, to []identity.EncryptionKey, made bool) error {
	commitment := secret.Commitment()
	for keys := range slices.Chunk(to, envelopesPerNote) {
		unique := seal.NewKey()
		topic := publishingTopic + hex.EncodeToString(commitment[:8]) + "/" + hex.EncodeToString(unique[:8])
		if made {
			topic += madeSuffix
		}
		if _, err := s.setNote(topic, secret.Bundle(keys).Append(nil)); err != nil {
			return err
		}
	}
	return nil
}

// AdoptPublishing gives the space's admins a publishing secret that was made
// elsewhere, so that they can edit the public documents that it signed.
func (v *Vault) AdoptPublishing(space authority.SpaceID, secret *seal.Secret) error {
	root, err := v.scope(Scope{space, space.Root()})
	if err != nil {
		return err
	}
	admins, _, err := root.admins()
	if err != nil {
		return err
	}
	return root.sendPublishing(secret, admins.keys, true)
}

// sharePublishing seals each secret that this device has to the admins who lack it.
func (s *scope) sharePublishing() error {
	if !s.isRoot() || !s.isAdmin(s.v.me) {
		return nil
	}
	s.publishing.mu.Lock()
	defer s.publishing.mu.Unlock()
	for _, h := range s.sharings() {
		secret := s.openSharing(h)
		if secret == nil {
			continue
		}
		served := map[seal.Address]bool{}
		for i, bundle := range h.bundles {
			if s.isAdmin(h.authors[i]) {
				for _, address := range bundle.Addresses() {
					served[address] = true
				}
			}
		}
		admins, _, err := s.admins()
		if err != nil {
			return err
		}
		due := slices.DeleteFunc(admins.keys, func(key identity.EncryptionKey) bool { return served[seal.AddressOf(key)] })
		if err := s.sendPublishing(secret, due, false); err != nil {
			return err
		}
	}
	return nil
}

// freshPublishing returns a secret that this device made and that no former
// admin was given, so that none of them can sign a new document.
func (s *scope) freshPublishing(heads []authority.RecordID) (*seal.Secret, error) {
	p := &s.publishing
	if p.fresh != nil && slices.Equal(p.freshAt, heads) {
		return p.fresh, nil
	}
	admins, heads, err := s.admins()
	if err != nil {
		return nil, err
	}
	leaks := func(bundle seal.Bundle) bool {
		return slices.ContainsFunc(bundle.Addresses(), func(a seal.Address) bool { return !admins.seen[a] })
	}
	for _, h := range s.sharings() {
		if h.mine && !slices.ContainsFunc(h.bundles, leaks) {
			if secret := s.openSharing(h); secret != nil {
				p.fresh, p.freshAt = secret, heads
				return secret, nil
			}
		}
	}
	secret := s.domain(seal.ForPublishing).NewSecret()
	if err := s.sendPublishing(secret, admins.keys, true); err != nil {
		return nil, err
	}
	p.fresh, p.freshAt = secret, heads
	return secret, nil
}

// publicKey returns the signing key of a public document, or of a new one if
// parent is nil. That one is derived from seed.
func (s *scope) publicKey(parent *version, seed [32]byte, heads []authority.RecordID) (*document.PublicKey, error) {
	root, err := s.v.scope(Scope{s.Space, s.Space.Root()})
	if err != nil {
		return nil, err
	}
	root.publishing.mu.Lock()
	defer root.publishing.mu.Unlock()
	if parent == nil {
		secret, err := root.freshPublishing(heads)
		if err != nil {
			return nil, err
		}
		return document.DerivePublicKey(secret, seed), nil
	}
	secret := root.publishing.secrets[parent.keyName.Secret]
	if secret == nil {
		for _, h := range root.sharings() {
			if h.commitment == parent.keyName.Secret {
				secret = root.openSharing(h)
			}
		}
	}
	if secret != nil {
		if key := document.DerivePublicKey(secret, parent.keyName.Salt); key.Nonce() == parent.item.Nonce {
			return key, nil
		}
	}
	return nil, errCannotSign
}

var errCannotSign = fmt.Errorf("%w: an admin who can already sign this public document must come online to pass on its key; or withdraw it, and publish it again at a new link", ErrNoKey)

// LacksKeyOf reports whether this device can only withdraw a public document.
func (v *Vault) LacksKeyOf(public Entry) bool {
	s, err := v.scope(public.Scope)
	if err != nil {
		return false
	}
	ver, err := s.version(public.Resource, public.Version)
	if err == nil {
		_, err = s.publicKey(ver, [32]byte{}, nil)
	}
	return errors.Is(err, errCannotSign)
}

func (e *edit) sign(ver *version) []byte {
	p := document.Publication{Manifest: ver.Manifest, Serial: ver.serial, Provisional: e.isProvisional()}
	if e.publicKey == nil {
		return e.base.keyName.Unsigned(p)
	}
	return e.publicKey.Sign(item.AnchorOf(e.s.Space, e.s.ID), p)
}

// WithdrawName withdraws a public document, even once more, by a version that does not have its name.
func (v *Vault) WithdrawName(ctx context.Context, public Doc) (Entry, error) {
	return v.overAllHeads(ctx, public.Scope, public.Resource, func(e *edit) (document.Written, error) {
		e.followAll()
		e.meta.Deleted, e.meta.Path = true, document.NoName
		return document.Written{Content: e.base.Emptied()}, nil
	})
}

// PublicID returns the ID that a new public document would get from a [Write.Seed], while the space keeps its publishing secret.
func (v *Vault) PublicID(public Scope, seed [32]byte) (item.ResourceID, error) {
	var heads []authority.RecordID
	s, err := v.scope(public)
	if err == nil {
		err = v.node.Graph(public.Space, func(g *authority.Graph) { heads = g.Heads() })
	}
	if err != nil {
		return item.ResourceID{}, err
	}
	key, err := s.publicKey(nil, seed, heads)
	if err != nil {
		return item.ResourceID{}, err
	}
	return item.AnchorOf(public.Space, public.ID).Resource(key.Nonce()), nil
}

// Signing says for whom a public version is signed.
type Signing uint8

const (
	// AsBefore follows the version that it builds on. A withdrawal is always for everyone.
	AsBefore Signing = iota
	// Provisional is for members only: see [document.Publication].
	Provisional
	// Final is for everyone.
	Final
	// Released is Final for a version that only repeats a provisional one. It keeps the serial, so any update of that one prevails.
	Released
	// Repeated is Final for a version that puts back a withdrawn one. It has the least serial that it can, for the same reason.
	Repeated
)

func (e *edit) isProvisional() bool {
	return e.signing == Provisional || e.signing == AsBefore && !e.meta.Deleted && e.base != nil && isProvisional(e.base.item)
}

func isProvisional(version *item.Item) bool {
	p, _, err := document.OpenPublic(version)
	return err == nil && p.Provisional
}

// IsProvisional reports whether a public version is signed for members only.
func (v *Vault) IsProvisional(public Entry) bool {
	it, err := v.node.Latest.Item(public.Scope.Space, public.Version)
	return err == nil && isProvisional(it)
}
