package vault

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// blobsOf returns the hashes of all that a public version uses.
func (m *member) blobsOf(e Entry) (hashes []item.BlobID) {
	s := ok(m.scope(e.Scope))
	m.room.check(ok(s.version(e.Resource, e.Version)).EachBlob(blobs{s, e.Resource}, func(ref *document.Ref) bool {
		hashes = append(hashes, ref.Hash)
		return true
	}))
	return hashes
}

// storesAny reports whether any item of a document lists or names one of some blobs.
func (m *member) storesAny(doc Entry, hashes []item.BlobID) bool {
	space := doc.Scope.Space
	return slices.ContainsFunc(append(revisionIDs(m.node.Reader.History(space, doc.Resource)), m.node.Eraser.Carriers(space, doc.Resource)...), func(id item.ID) bool {
		raw := ok(m.node.Reader.Item(space, id)).Raw
		return slices.ContainsFunc(hashes, func(hash item.BlobID) bool { return bytes.Contains(raw, hash[:]) })
	})
}

func (m *member) expectSynced() {
	m.room.t.Helper()
	if status, _ := m.node.SpaceStatus(m.room.root.Space); status.State != replicate.Synced {
		m.room.t.Errorf("it is not in sync: %+v", status)
	}
}

// amid puts words in the middle of bytes that do not compress, and are the same each time.
func amid(size int, words string) string {
	text := make([]byte, size)
	ok(rand.NewChaCha8([32]byte{}).Read(text))
	copy(text[size/2:], words)
	return string(text)
}

func TestAnAdminWithoutHistoryGetsOnlyWhatAPublicVersionKeepsOfTheLast(t *testing.T) {
	for name, size := range map[string]int{"in one item": 100 << 10, "in parts": 3 * item.MaxPayload} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				o, dan := r.owner, r.person()
				first := o.put(r.public, "story", amid(size, "the clerk"))
				kept := o.blobsOf(o.put(r.public, "story", amid(size, "a source")))
				cut := slices.DeleteFunc(o.blobsOf(first), func(hash item.BlobID) bool { return slices.Contains(kept, hash) })
				r.settle()
				o.letIn(dan, r.withoutHistory(authority.Admin))
				r.settle()
				dan.expect(r.public, "story", amid(size, "a source"))
				dan.put(r.public, "story", amid(size, "two sources"))
				r.settle()
				dan.restart()
				r.settle()
				dan.expectSynced()
				if report := ok(dan.node.Verify(t.Context())); report.Damaged > 0 {
					t.Errorf("stubs pass for damage: %+v", report)
				}
				for _, device := range []*member{dan, dan.recovered()} {
					if device.expect(r.public, "story", amid(size, "two sources")); device.storesAny(first, cut) {
						t.Error("Dan has the replaced words")
					}
				}
				if !o.storesAny(first, cut) {
					t.Error("the owner has lost them")
				}
			})
		})
	}
}

func TestAPublicVersionIsSentOnceItIsDue(t *testing.T) {
	for name, makeDue := range map[string]func(r *newsroom, dan *member, second Entry){
		"it becomes current": func(r *newsroom, _ *member, second Entry) {
			ok(r.owner.EraseVersions(r.t.Context(), r.public, second.Resource, []item.ID{second.Version}))
		},
		"the history is granted": func(r *newsroom, dan *member, _ Entry) { r.owner.letIn(dan, r.toWrite()) },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(_ *testing.T, r *newsroom) {
				dan, first := r.person(), r.owner.put(r.public, "story", amid(item.MaxPayload, "one"))
				second := r.owner.put(r.public, "story", "two")
				r.settle()
				r.owner.letIn(dan, r.withoutHistory(authority.Admin))
				r.settle()
				if dan.storesAny(first, first.Blobs) {
					r.t.Error("it has come too soon")
				}
				makeDue(r, dan, second)
				r.settle()
				dan.canOpen(first)
				dan.restart()
				if string(ok(io.ReadAll(ok(dan.Open(r.public, first.Resource, first.Version))))) != amid(item.MaxPayload, "one") {
					t.Error("its parts have not come")
				}
			})
		})
	}
}

func TestAWithdrawnTextReachesNoLaterReader(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, early, late := r.owner, r.hire(authority.Read), r.person()
		early.setOffline(true)
		text := o.put(r.public, "story", "the clerk")
		ok(o.Remove(t.Context(), r.public, text.Resource))
		r.settle()
		o.letIn(late, r.toWrite())
		early.setOffline(false)
		r.settle()
		if late.expectSynced(); late.storesAny(text, text.Blobs) || !early.storesAny(text, text.Blobs) {
			t.Error("the later reader has the text, or the earlier one has not")
		}
		if _, err := late.node.Fetch(t.Context(), r.host.me, text.Resource, text.Blobs[0]); err == nil {
			t.Error("it can be fetched by its hash")
		}
	})
}

func TestALaterAdminCanReviewAPublicationThatWasSetAside(t *testing.T) {
	story(t, func(_ *testing.T, r *newsroom) {
		leaver := r.hire(authority.Admin)
		leaver.setOffline(true)
		r.owner.revoke(leaver, r.root)
		r.settle()
		late := leaver.put(r.public, "story", "too late")
		leaver.setOffline(false)
		r.settle()
		r.hire(authority.Admin).canOpen(late)
	})
}

func TestAFormerOwnerWhoReturnsWithoutHistoryIsSentNoKeyOfHerTime(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, heir := r.owner, r.hire(authority.Admin)
		first, notes := o.put(r.root, "story", "the clerk"), o.scrap("notes")
		o.put(r.root, "story", "a source")
		r.settle()
		heir.succeed(o)
		r.check(heir.Rekey(r.root.Space))
		r.settle()
		r.settle()
		heir.letIn(o, r.withoutHistory(authority.Write))
		r.settle()
		o.expect(r.root, "story", "a source")
		o.cannotOpen(first, notes)
		for _, id := range o.node.Reader.Items(r.root.Space, r.root.ID, item.Epoch) {
			if epoch := ok(o.node.Reader.Item(r.root.Space, id)); epoch.SealedTo(o.device.EncryptionKey()) {
				t.Error("she has an epoch that is sealed to her")
			}
		}
		o.put(r.root, "story", "two sources")
		r.settle()
		heir.expect(r.root, "story", "two sources")
		o.expectSynced()

		again := o.recovered()
		again.cannotOpen(first, notes)
		heir.setOffline(true)
		again.succeed(heir)
		o.setOffline(false)
		r.settle()
		o.canOpen(first, notes)
	})
}
