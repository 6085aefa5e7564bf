package vault

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/content/standing"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A document's margin is a second resource in its scope, for what people say about it. Each version
// there is one remark and has no parents, or else is the decision on one. So remarks that were made apart never conflict. To the
// Node a margin is a document like any other. Here it never opens as one: nothing that lists,
// copies, publishes or moves documents can come across a remark.

var (
	errMargin       = fmt.Errorf("%w: it holds another document's comments", ErrNotFound)
	errPublicMargin = fmt.Errorf("%w: a public document has no comments", document.ErrInvalid)
)

// MarginOf returns the resource that has a document's remarks, or would have.
func MarginOf(in Scope, subject item.ResourceID) item.ResourceID {
	return item.AnchorOf(in.Space, in.ID).Resource(item.MarginNonce(subject))
}

// Remark is one entry in a document's margin.
type Remark struct {
	ID      item.ID
	Scope   Scope
	Subject item.ResourceID
	Author  identity.DeviceID
	// Written is what the author claims.
	Written time.Time
	// Data means nothing here.
	Data []byte
	// Withheld is set if it is from before this device was let in. Only its ID is then known.
	Withheld bool
	// Standing is set by [Vault.Margin].
	Standing standing.Standing
}

// Remark adds to a document's margin. The data goes in the manifest, so even a device that keeps no blobs has it.
func (v *Vault) Remark(in Scope, subject item.ResourceID, data []byte) (item.ID, error) {
	return v.writeInMargin(in, subject, authority.Comment, document.Meta{Provenance: document.Provenance{Edits: data}})
}

// ErrNotWaiting is a decision on a remark that needs none.
var ErrNotWaiting = fmt.Errorf("%w: that comment does not wait for review", document.ErrInvalid)

// ReviewRemark accepts or declines a remark that is set aside. The decision is a version of the margin that follows it.
func (v *Vault) ReviewRemark(r Remark, accept bool) (item.ID, error) {
	decision := document.Meta{Deleted: true, Provenance: document.Provenance{Action: document.Declined}}
	if !v.Standings(r.Scope, MarginOf(r.Scope, r.Subject)).Of(r.ID).Waits() {
		return item.ID{}, ErrNotWaiting
	} else if accept {
		decision = document.Meta{Provenance: document.Provenance{Action: document.Accepted}}
	}
	return v.writeInMargin(r.Scope, r.Subject, authority.Write, decision, r.ID)
}

func (v *Vault) writeInMargin(in Scope, subject item.ResourceID, level authority.Level, meta document.Meta, parents ...item.ID) (item.ID, error) {
	s, err := v.scope(in)
	if err != nil {
		return item.ID{}, err
	} else if s.public {
		return item.ID{}, errPublicMargin
	}
	now := v.config.Now()
	meta.Path, meta.Time, meta.Written = subject.String(), now, now
	manifest := document.Manifest{Meta: meta}
	if err := manifest.Check(); err != nil {
		return item.ID{}, err
	}
	it, err := s.publishWith(level, item.Version, nil, false, func(body *item.Body) error {
		key, err := s.writeKey(body.Heads)
		if err == nil {
			body.Nonce, body.Parents = item.MarginNonce(subject), parents
			body.Epoch, body.Sealed = key.id, manifest.Seal(key.secret, body.Nonce)
		}
		return err
	})
	if err != nil {
		return item.ID{}, err
	}
	return it.ID, nil
}

func (s *scope) openRemark(id item.ID) (Remark, error) {
	it, err := s.item(item.Version, id)
	if err != nil {
		return Remark{}, err
	} else if !it.InMargin() {
		return Remark{}, ErrNotFound
	}
	var manifest *document.Manifest
	if err := s.unseal(it, func(key seal.Opener) (err error) {
		manifest, err = document.Open(it, key)
		return err
	}); err != nil {
		return Remark{}, err
	}
	subject, err := item.ParseResourceID(manifest.Path)
	if err != nil || item.MarginNonce(subject) != it.Nonce {
		return Remark{}, fmt.Errorf("%w: the remark is in another document's margin", document.ErrInvalid)
	}
	return Remark{ID: id, Scope: s.Scope, Subject: subject, Author: it.Author, Written: manifest.Written, Data: manifest.Edits}, nil
}

// Margin returns the remarks on a document, and counts those that wait for their key.
// It leaves out those that are malformed, and the decisions of reviews.
func (v *Vault) Margin(ctx context.Context, in Scope, subject item.ResourceID) (remarks []Remark, locked int, _ error) {
	s, err := v.scope(in)
	if err != nil {
		return nil, 0, err
	}
	margin := MarginOf(in, subject)
	if err := v.node.Latest.AwaitHistory(ctx, in.Space, margin); err != nil {
		return nil, 0, err
	}
	history := v.node.Reader.History(in.Space, margin)
	standings := s.standings(margin).startingWith(history)
	for _, r := range history {
		is := standings.Of(r.ID)
		if len(r.Parents) > 0 {
			continue
		}
		switch remark, err := s.openRemark(r.ID); {
		case err == nil && is != standing.Unknown:
			remark.Standing = is
			remarks = append(remarks, remark)
		case errors.Is(err, ErrWithheld):
			remarks = append(remarks, Remark{ID: r.ID, Withheld: true, Standing: is})
		case isPassing(err):
			return nil, 0, err
		case is == standing.Unknown, is.Admitted() && (errors.Is(err, ErrNoKey) || isUnread(err)):
			locked++
		}
	}
	return remarks, locked, nil
}

// IsMargin reports whether a resource is a margin.
func (v *Vault) IsMargin(in Scope, doc replicate.Document) bool {
	s, err := v.scope(in)
	if err != nil || len(doc.Heads) == 0 {
		return false
	}
	it, err := s.anyItem(doc.Heads[0])
	return err == nil && it.InMargin()
}

// OpenRemark returns one remark.
func (v *Vault) OpenRemark(in Scope, id item.ID) (Remark, error) {
	s, err := v.scope(in)
	if err != nil {
		return Remark{}, err
	}
	return s.openRemark(id)
}

// SubjectOf returns the document that a resource is the margin of, if it is one and any of its remarks opens.
func (v *Vault) SubjectOf(in Scope, margin item.ResourceID) (item.ResourceID, bool) {
	s, err := v.scope(in)
	if err != nil {
		return item.ResourceID{}, false
	}
	return s.subjectOf(margin)
}

// subjectOf returns the document that a margin belongs to, if any of its remarks opens.
func (s *scope) subjectOf(margin item.ResourceID) (item.ResourceID, bool) {
	for _, r := range s.v.node.Reader.History(s.Space, margin) {
		if remark, err := s.openRemark(r.ID); err == nil {
			return remark.Subject, true
		}
	}
	return item.ResourceID{}, false
}

// EraseOrphanedMargin destroys a margin if its document has been erased, as when someone commented while they were offline.
func (v *Vault) EraseOrphanedMargin(ctx context.Context, in Scope, margin item.ResourceID) error {
	s, err := v.scope(in)
	if err != nil {
		return err
	}
	if subject, known := s.subjectOf(margin); known && v.node.Eraser.WasErased(in.Space, in.ID, subject) {
		_, err = v.EraseDocument(ctx, in, margin)
	}
	return err
}

// announceRemark reports whether a version is a remark, and announces it if it opens.
func (s *scope) announceRemark(a arrival, it *item.Item) bool {
	if it == nil {
		it, _ = s.anyItem(a.id) // one that is gone is no remark
	}
	if it == nil || !it.InMargin() {
		return false
	}
	if remark, err := s.openRemark(a.id); err == nil {
		s.v.config.Observe(Event{Kind: Remarked, Scope: s.Scope, Resource: remark.Subject, Author: a.author})
	}
	return true
}
