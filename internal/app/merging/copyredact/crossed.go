package copyredact

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Whatever may have crossed a text is told of, and makes the door ask. That casts a wider net than a repair does, since it changes nothing.

// Crossed reports whether any of some documents is the copy of a text that a colleague had redacted, or of such a copy. In doubt it is.
func (w *Watcher) Crossed(ctx context.Context, docs []vault.Doc) bool {
	_ = w.refresh() // A scope that could not be read stays outdated.
	for i := 0; i < len(docs); i++ {
		if w.index.isOutdated(docs[i].Scope) {
			return true
		}
		for key, e := range w.leadingTo(ctx, docs[i]) {
			outcome, err := w.outcome(e)
			t, known := w.text(key)
			switch {
			case err != nil || outcome.CrossedWithin(tellFor):
				return true
			case !known || outcome.Crossed != 0 || w.isOld(t) || slices.Contains(w.Catalog.Vault.Trail(t.Original).Docs, docs[i]):
			case w.wasCrossed(ctx, t):
				return true
			case !slices.Contains(docs, t.Original):
				docs = append(docs, t.Original)
			}
		}
	}
	return false
}

// leadingTo returns the entries of which a document is the copy.
func (w *Watcher) leadingTo(ctx context.Context, doc vault.Doc) map[copylink.Key]entry {
	entries := map[copylink.Key]entry{}
	for _, key := range w.index.concerning(doc.Resource) {
		if e, _ := w.index.get(key); e.link.Copy == doc.Resource && e.link.In == doc.Scope && e.link.Kind != copylink.Moved {
			entries[key] = e
		}
	}
	first, err := w.Catalog.Vault.Stat(doc.Scope, doc.Resource, ancestry.Of(&w.Catalog.Node.Reader, doc.Scope.Space, doc.Resource).Oldest())
	for _, rows := range w.Table.Get() {
		for _, row := range rows {
			if row.Copy == doc || err == nil && row.To == doc.Scope && len(w.withBytesOf(ctx, w, row, []vault.Entry{first})) > 0 {
				entries[row.key()] = entry{row: &row}
			}
		}
	}
	return entries
}

// noteCrossing notes that beside a text's link, unless some device has.
func (w *Watcher) noteCrossing(ctx context.Context, t text) error {
	if outcome, err := w.outcome(t.entry); outcome.Crossed != 0 || err != nil || !w.wasCrossed(ctx, t) {
		return err
	} else if t.By != w.Settler.Device {
		if err := w.awaitTurn(t); err != nil {
			return err
		}
	}
	return w.record(t, copylink.Outcome{Crossed: time.Now().Unix()})
}

// wasCrossed reports whether a version that was made before a text went, and had not been seen, takes something out of it,
// or a colleague has erased the text.
func (w *Watcher) wasCrossed(ctx context.Context, t text) bool {
	trail := w.follow(t, t.Original)
	erased := trail.Fate == vault.FateErased || w.Catalog.Vault.ErasedAlong(trail, t.Version)
	return slices.ContainsFunc(trail.Docs, func(doc vault.Doc) bool {
		return erased && w.Catalog.Node.Eraser.ErasedByOtherThan(t.By, doc.Scope.Space, doc.Resource) ||
			slices.ContainsFunc(w.Settler.Unseen(t.Taken, doc), func(r replicate.Revision) bool { return w.takesOut(ctx, t, doc, r) })
	})
}

// isLater reports whether a version was plainly made after a text went. An edit that has waited is dated when it was taken in, so it may be of any age.
func isLater(version vault.Entry, t text) bool {
	return version.Action != document.Accepted && await.Earliest(version.Time, version.Written).Add(version.Lead).After(t.At.Add(clockSlack))
}

func (w *Watcher) takesOut(ctx context.Context, t text, doc vault.Doc, r replicate.Revision) bool {
	version, err := w.Catalog.Vault.Stat(doc.Scope, doc.Resource, r.ID) // Its key's arrival is an event.
	passedOn := version.Action == document.Mirrored || version.Action == document.Accepted
	switch {
	case err != nil, r.Author == t.By && !passedOn, isLater(version, t):
		return false
	case version.Action == document.MovedAway: // Out of sight, anything may have been taken out.
		_, inSight := w.Catalog.Vault.Successor(version)
		return !inSight && version.Written.Add(version.Lead).Before(t.At)
	}
	in := revival.Scope{In: doc.Scope, Vault: w.Catalog.Vault, Node: w.Catalog.Node}
	return r.AfterGap || in.TakesOut(ctx, version, vault.Entry{Scope: t.Original.Scope, Resource: t.Original.Resource, Version: t.Version})
}

// Problems has a line for each copy or publication that may have what was redacted. It is for its maker, for whoever found that,
// and for the admins where it is, who can erase it. It is listed with the original's space, if this device reads the original.
func (w *Watcher) Problems(space authority.SpaceID) (lines []string) {
	_ = w.refresh() // They are named once they can be read.
	for key, e := range w.index.withOutcome() {
		if e.row == nil && e.link.In.Space != space && !e.link.Afar {
			continue
		}
		outcome, concerned := w.concerns(e)
		if !concerned {
			continue
		}
		t, known := w.text(key)
		if !known {
			t = text{entry: e, key: key}
			t.Original.Scope, t.At, t.By = e.link.In, time.Unix(0, e.link.At), e.link.By
		}
		if line := w.describe(t, outcome); line != "" && t.Original.Scope.Space == space {
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

// concerns reports whether an entry's outcome is news for this device's user.
func (w *Watcher) concerns(e entry) (copylink.Outcome, bool) {
	if e.row != nil {
		return e.row.outcome(), e.row.outcome().CrossedWithin(tellFor)
	}
	outcome, by, _ := e.link.Outcome(w.Catalog.Vault) // What can be read is returned all the same.
	if !outcome.CrossedWithin(tellFor) {
		return outcome, false
	}
	level, _ := w.Catalog.LevelIn(e.link.In) // on failure it is none
	return outcome, level == authority.Admin || slices.Contains(append(by, e.link.By), w.Settler.Device)
}

func (w *Watcher) describe(t text, outcome copylink.Outcome) string {
	const news = "may still have what a colleague has taken out: their redaction arrived only afterwards"
	v, story, who := w.Catalog.Vault, "a document", "a colleague"
	trail, day := v.Trail(t.Original), t.At.Local().Format(time.DateOnly)
	if trail.Current.Path != "" {
		story = fmt.Sprintf("%q", input.Clip(trail.Current.Path))
	}
	if t.By == w.Settler.Device {
		who = "you"
	}
	if t.kind() == copylink.Moved {
		return w.describeLostMove(t, day)
	} else if t.kind() != copylink.Published {
		there := v.Trail(t.copied())
		if t.row != nil {
			return fmt.Sprintf("the copy of %s that you made on %s %s; compare the two, and erase the copy if need be", story, day, news)
		} else if there.Current.Path == "" { // It has been erased, or has moved out of sight.
			return ""
		}
		if v.ErasedAlong(trail, t.Version) && v.FirstErased(t.copied()) { // The erased text has gone from both, as after a redaction.
			return ""
		}
		name := input.Clip(w.Catalog.ScopePath(there.Last().Scope) + ":" + there.Current.Path)
		return fmt.Sprintf("the copy of %s that %s made on %s %s; compare the two, and erase %q or its earlier versions if need be", story, who, day, news, name)
	}
	copies := publication.NewRegister(w.Catalog).Copies(trail.Last())
	switch {
	case slices.ContainsFunc(copies, func(c publication.Copy) bool { return c.Up() && slices.Contains(t.editions(), c.Public.Version) }):
		return fmt.Sprintf("%s, as %s published it on %s, %s; look at it, and publish it again or withdraw it", story, who, day, news)
	case outcome.Withdrawn && !slices.ContainsFunc(copies, publication.Copy.Up):
		return fmt.Sprintf("%s is no longer public: as %s published it on %s, it had what a colleague has taken out, or a removed writer's late edit, and that arrived only afterwards; look at it, and publish it again", story, who, day)
	}
	return ""
}

func (w *Watcher) describeLostMove(t text, day string) string {
	end, err := w.Catalog.Vault.Stat(t.Original.Scope, t.Original.Resource, item.ID{})
	if err != nil || t.By != w.Settler.Device {
		return ""
	}
	place := "where you cannot read it"
	if there, found := w.Catalog.Vault.Successor(end); found {
		place = fmt.Sprintf("to %q", input.Clip(w.Catalog.ScopePath(there.Scope)+":"+there.Path))
	}
	return fmt.Sprintf("your move of %q on %s was called off, since a colleague had moved it %s; your changes have followed it, or wait for review", input.Clip(end.Path), day, place)
}
