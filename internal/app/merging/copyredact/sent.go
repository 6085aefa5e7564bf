package copyredact

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Sent is a text that is on its way, and has no link. It is stored on this device before its copy is written, and gives way to a link
// once that is there. One that went to another of this person's identities stays, since nothing may tie the two.
type Sent struct {
	resolve.Taken
	// To and Path say where its copy is expected. They are zero if that is in another identity's space.
	To      vault.Scope `json:"to,omitzero"`
	Path    string      `json:"path,omitempty"`
	Dragged bool        `json:"dragged,omitempty"`
	// Until, for one that went to another identity, is when its copy had been written.
	Until time.Time `json:"until,omitzero"`
	// Editions are the public versions that a publication wrote.
	Public   bool      `json:"public,omitempty"`
	Editions []item.ID `json:"editions,omitempty"`
	// Cut, Mended and Withdrawn are its [copylink.Outcome].
	Cut       time.Time `json:"cut,omitzero"`
	Mended    bool      `json:"mended,omitempty"`
	Withdrawn bool      `json:"withdrawn,omitempty"`
	// Lead is how far the clock of At was ahead of this device's.
	Lead time.Duration `json:"lead,omitempty"`
	// Size and Copy are only in the rows of release 0.7.0, which had no links. Size is cleared once the copy has been searched for.
	Size int64     `json:"size,omitempty"`
	Copy vault.Doc `json:"copy,omitzero"`
}

// Table has the rows of each original.
type Table = home.Table[item.ResourceID, []Sent]

func (s Sent) key() copylink.Key {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %d %q", s.Version[:], s.At.UnixNano(), s.Path))
	return copylink.Key(sum[:len(copylink.Key{})])
}

// sentAt is At by this device's clock.
func (s Sent) sentAt() time.Time { return s.At.Add(-s.Lead) }

func (s Sent) kind() copylink.Kind {
	switch {
	case s.Public:
		return copylink.Published
	case s.Dragged:
		return copylink.Dragged
	}
	return copylink.Copied
}

func (s Sent) outcome() copylink.Outcome {
	o := copylink.Outcome{Mended: s.Mended, Withdrawn: s.Withdrawn}
	if !s.Cut.IsZero() {
		o.Crossed = s.Cut.Unix()
	}
	return o
}

func (s Sent) with(news copylink.Outcome) Sent {
	o := s.outcome().With(news)
	if s.Mended, s.Withdrawn = o.Mended, o.Withdrawn; o.Crossed != 0 {
		s.Cut = time.Unix(o.Crossed, 0)
	}
	return s
}

func (s Sent) linkTo(copied vault.Doc) copylink.Link {
	return copylink.Link{
		Kind: s.kind(), Original: s.Original.Resource, Afar: copied.Scope.Space != s.Original.Scope.Space,
		Version: s.Version, Seen: s.Seen, At: s.At.UnixNano(), Unsure: s.Unsure, Copy: copied.Resource, Made: s.Editions,
	}
}

// Sending describes a version that goes now.
func (w *Watcher) Sending(version vault.Entry, seen []item.ID) Sent {
	now := w.Now(version.Scope.Space)
	return Sent{Taken: resolve.Taken{Original: vault.Doc{Scope: version.Scope, Resource: version.Resource}, Version: version.Version, Seen: seen, At: now.At, Unsure: now.Unsure}, Lead: now.Lead}
}

// Arrived notes anew some texts that went to another identity, whose copies have been written by now.
func (w *Watcher) Arrived(texts ...Sent) error {
	for i, text := range texts {
		now := w.Now(text.Original.Scope.Space)
		texts[i].Until = now.At.Add(-now.Lead)
	}
	return w.Expect(texts...)
}

// DragArrived is Arrived for a document's file, which a synced folder of another identity has just sent.
func (w *Watcher) DragArrived(original item.ResourceID) {
	rows, _ := w.Table.Lookup(original)
	open := slices.DeleteFunc(slices.Clone(rows), func(row Sent) bool { return !row.Dragged || row.To != vault.Scope{} || !row.Until.IsZero() })
	w.Life.LogFailure("noting a dragged file", w.Arrived(open...))
}

// Expect durably notes some texts before their copies are written, or notes them anew.
func (w *Watcher) Expect(texts ...Sent) error {
	w.linking.Lock()
	defer w.linking.Unlock()
	return w.store(texts...)
}

// Published notes the link of a publication whose editions have just been written.
func (w *Watcher) Published(text Sent) error {
	text.Public = true
	_, err := w.writeLinks(text.Original.Scope, text.linkTo(vault.Doc{Scope: text.Original.Scope}))
	return err
}

// Link gives the expected copies that are there their links. It returns the latest notes that hold those of a scope, for a request to wait for.
func (w *Watcher) Link(ctx context.Context, in vault.Scope) ([]item.ID, error) {
	err := w.link(ctx)
	w.linking.Lock()
	defer w.linking.Unlock()
	return w.lastNotes[in], err
}

// link turns rows into links, and drops those that are too old to matter.
func (w *Watcher) link(ctx context.Context) (failed error) {
	_ = w.refresh() // It is only for the rows.
	w.linking.Lock()
	defer w.linking.Unlock()
	ctx = vault.WatchReads(ctx, w.Catalog.Vault)
	rows, links, begun := map[vault.Scope][]Sent{}, map[vault.Scope][]copylink.Link{}, w.begunHere()
	var over, searched []Sent
	for _, row := range slices.Concat(slices.Collect(maps.Values(w.Table.Get()))...) {
		if time.Since(row.sentAt()) > watchFor && !row.outcome().CrossedWithin(tellFor) {
			over = append(over, row)
			continue
		}
		copies := w.copiesToLink(ctx, row, begun)
		for _, copied := range copies {
			rows[copied.Scope], links[copied.Scope] = append(rows[copied.Scope], row), append(links[copied.Scope], row.linkTo(copied))
		}
		if len(copies) == 0 && row.Size != 0 {
			row.Size = 0
			searched = append(searched, row)
		}
	}
	if err := errors.Join(ctx.Err(), vault.Overlooked(ctx)); err != nil {
		return err
	}
	for in, all := range links {
		if !w.mayWrite(in) { // Its rows stay, and are watched from here.
			continue
		}
		notes, err := w.writeLinks(in, all...)
		for i, link := range all {
			if outcome := rows[in][i].outcome(); err == nil && outcome != (copylink.Outcome{}) {
				err = copylink.Noted{Link: link, In: in, By: w.Settler.Device}.Record(w.Catalog.Vault, outcome)
			}
		}
		if failed = errors.Join(failed, err); err == nil {
			w.lastNotes[in], over = notes, append(over, rows[in]...)
		}
	}
	return errors.Join(failed, w.store(searched...), w.forget(ctx, over))
}

// copiesToLink returns the documents of this identity's that a row has become. A publication's has only the scope of its link.
func (w *Watcher) copiesToLink(ctx context.Context, row Sent, begun func() []vault.Entry) []vault.Doc {
	switch {
	case row.Public:
		return []vault.Doc{{Scope: row.Original.Scope}}
	case row.Copy != vault.Doc{}:
		return []vault.Doc{row.Copy}
	case row.Size != 0:
		return w.withBytesOf(ctx, w, row, begun())
	case row.Path == "":
		return nil
	}
	v := w.Catalog.Vault
	there, err := v.Lookup(row.To, row.Path)
	if err != nil {
		return nil
	}
	copied := vault.Doc{Scope: row.To, Resource: there.Resource}
	if !slices.ContainsFunc(w.Catalog.Node.Reader.History(row.To.Space, there.Resource), func(r replicate.Revision) bool {
		made, err := v.Stat(row.To, there.Resource, r.ID)
		if err != nil || r.Author != w.Settler.Device || made.Written.Before(row.sentAt()) {
			return false
		}
		return made.Written.Before(row.sentAt().Add(writtenWithin)) || len(w.withBytesOf(ctx, w, row, []vault.Entry{made})) > 0
	}) {
		return nil
	}
	return []vault.Doc{copied}
}

func (w *Watcher) writeLinks(in vault.Scope, links ...copylink.Link) ([]item.ID, error) {
	notes, err := copylink.Write(w.Catalog.Vault, in, links...)
	for _, link := range links {
		if noted := (copylink.Noted{Link: link, In: in, By: w.Settler.Device}); err == nil && w.index.put(noted.Key(), entry{link: noted}, link.Original, link.Copy) {
			w.review(arrival{}, noted.Key())
		}
	}
	return notes, err
}

// store needs the lock.
func (w *Watcher) store(rows ...Sent) error {
	if len(rows) == 0 {
		return nil
	}
	err := w.Table.Edit(func(all map[item.ResourceID][]Sent) error {
		for _, row := range rows {
			all[row.Original.Resource] = append(without(all[row.Original.Resource], row), row)
		}
		return nil
	})
	if err == nil {
		w.indexRows(rows...)
	}
	return err
}

// forget drops some rows, once the links that take their place are on the disk. It needs the lock.
func (w *Watcher) forget(ctx context.Context, rows []Sent) error {
	if len(rows) == 0 {
		return nil
	} else if err := w.Catalog.Node.Sync(ctx); err != nil {
		return err
	}
	err := w.Table.Edit(func(all map[item.ResourceID][]Sent) error {
		for _, row := range rows {
			if all[row.Original.Resource] = without(all[row.Original.Resource], row); len(all[row.Original.Resource]) == 0 {
				delete(all, row.Original.Resource)
			}
		}
		return nil
	})
	for i := 0; i < len(rows) && err == nil; i++ {
		w.index.drop(rows[i].key(), rows[i].Original.Resource)
	}
	return err
}

func without(rows []Sent, row Sent) []Sent {
	return slices.DeleteFunc(slices.Clone(rows), func(other Sent) bool { return other.key() == row.key() })
}
