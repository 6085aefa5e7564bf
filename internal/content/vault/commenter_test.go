package vault

import (
	"errors"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

func (m *member) wantRemarks(t *testing.T, doc Entry, want ...string) {
	t.Helper()
	remarks, _, err := m.Margin(t.Context(), doc.Scope, doc.Resource)
	var got []string
	for _, r := range remarks {
		if r.Standing.Admitted() {
			got = append(got, string(r.Data))
		}
	}
	if slices.Sort(got); err != nil || !slices.Equal(got, want) {
		t.Errorf("the remarks are %q (%v), want %q", got, err, want)
	}
}

func TestAHostTakesNothingButRemarksFromACommenter(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		lawyer, reader := r.hire(authority.Comment), r.hire(authority.Read)
		doc := r.owner.put(r.root, "story.md", "text")
		r.settle()
		id := ok(lawyer.Remark(r.root, doc.Resource, []byte("libel")))
		r.settle()
		reader.wantRemarks(t, doc, "libel")

		s := ok(lawyer.scope(r.root))
		text, remark := ok(s.item(item.Version, doc.Version)), ok(s.item(item.Version, id))
		blob := []byte("blob")
		offer := func(author *member, change func(*item.Body)) error {
			body := item.Body{Stamp: ok(author.node.Stamp(r.root.Space, r.root.ID, authority.Read)), Kind: item.Version, Nonce: remark.Nonce, Epoch: remark.Epoch, Sealed: []byte("x")}
			change(&body)
			return r.host.node.Import(ok(item.Sign(author.config.Device, body)), blob[:body.PayloadSize()])
		}
		r.check(offer(lawyer, func(*item.Body) {}))
		if err := offer(reader, func(*item.Body) {}); !errors.Is(err, replicate.ErrForbidden) {
			t.Errorf("a reader's remark: %v", err)
		}
		for name, change := range map[string]func(*item.Body){
			"an edit":                  func(b *item.Body) { b.Nonce, b.Parents = text.Nonce, []item.ID{text.ID} },
			"a rival first version":    func(b *item.Body) { b.Nonce = text.Nonce },
			"a new document":           func(b *item.Body) { b.Nonce = [32]byte{1} },
			"a remark with a parent":   func(b *item.Body) { b.Parents = []item.ID{id} },
			"a remark that needs more": func(b *item.Body) { b.Needs = []item.ID{id} },
			"a remark with a blob":     func(b *item.Body) { b.Blobs = []item.Blob{{ID: item.HashBlob(blob), Size: 4}} },
			"an erasure": func(b *item.Body) {
				*b = item.Body{Stamp: b.Stamp, Kind: item.Erasure, Sealed: (&item.Order{Extent: item.WholeDocument, Nonce: text.Nonce}).Encode()}
			},
		} {
			if err := offer(lawyer, change); !errors.Is(err, replicate.ErrForbidden) {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestACommentersRemarksStayAfterARemovalUnlessTheyAreLate(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		lawyer, other := r.hire(authority.Comment), r.hire(authority.Comment)
		doc := r.owner.put(r.root, "story.md", "text")
		r.settle()
		ok(lawyer.Remark(r.root, doc.Resource, []byte("in time")))
		r.settle()
		lawyer.setOffline(true)
		r.owner.revoke(lawyer, r.root)
		r.settle()
		late := ok(lawyer.Remark(r.root, doc.Resource, []byte("late")))
		lawyer.setOffline(false)
		r.settle()
		r.settle()
		other.forge(r.root, item.Vouch, func(b *item.Body) { b.Needs = []item.ID{late} })
		ok(other.Remark(r.root, doc.Resource, []byte("under the next key")))
		newcomer := r.hire(authority.Read)
		r.owner.restart()
		r.settle()
		for _, m := range []*member{r.owner, other, newcomer} {
			m.wantRemarks(t, doc, "in time", "under the next key")
		}
	})
}
