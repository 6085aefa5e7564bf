package copyredact

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
)

// errTooEarly is work that is put off until a scope is current, or a copy has been written.
var errTooEarly = errors.New("it is too early to tell")

// mendLateWork takes a removed writer's late work out of all that has been made of a text, or withdraws it, and reports whether there was any.
func (w *Watcher) mendLateWork(ctx context.Context, text Sent) (bool, error) {
	late := w.Settler.LateWork(ctx, text.Original, text.Version)
	if late == resolve.NoLateWork || text.Public && late != resolve.RuledLate {
		delete(w.disputed, text.key())
		return false, nil
	} else if _, known := w.disputed[text.key()]; !known || !w.isCurrent(text.Original.Scope) {
		w.disputed[text.key()] = time.Now()
	}
	if late == resolve.Doubted && time.Since(w.disputed[text.key()]) < vouchWithin {
		return false, errTooEarly
	} else if text.Public {
		return true, w.withdraw(ctx, resolve.MissedAll, text)
	} else if _, err := w.Catalog.Vault.Stat(text.Original.Scope, text.Original.Resource, text.Version); err != nil {
		return false, err
	}
	copies, _, err := w.offspring(ctx, text, time.Time{})
	for _, copied := range copies {
		err = errors.Join(err, w.Settler.MendCopy(ctx, text.Original, text.Version, copied))
	}
	return err == nil, err
}

// carryCuts keeps all that has been made of a text from undoing the cuts that it missed, and reports whether there were any.
func (w *Watcher) carryCuts(ctx context.Context, text Sent) (bool, error) {
	current := w.isCurrent(w.Catalog.Vault.Trail(text.Original).Last().Scope) // Otherwise they may have been put back.
	learned, err := publication.NewRegister(w.Catalog).Learned(text.Original, text.Editions)
	if text.Learned = learned; err != nil {
		return false, err
	}
	missed, err := w.Settler.Missed(ctx, text.Taken)
	if err != nil || !missed.Any() {
		return false, err
	} else if !current {
		return false, errTooEarly
	}
	copies, published, err := w.offspring(ctx, text, text.Carried)
	for _, copied := range copies {
		err = errors.Join(err, w.Settler.CutCopy(ctx, missed, copied))
	}
	for _, public := range published {
		err = errors.Join(err, w.withdraw(ctx, missed, public))
	}
	return err == nil, err
}

// withdraw takes down a publication that undoes a cut, unless a later one has taken its place. The notice is stored first.
func (w *Watcher) withdraw(ctx context.Context, missed resolve.Missed, text Sent) error {
	story := w.Catalog.Vault.Trail(text.Original).Last()
	copies, err := publication.NewRegister(w.Catalog).AllCopies(story)
	for _, c := range copies {
		if !slices.Contains(text.Editions, c.Public.Version) {
			continue
		}
		switch undoes, err := w.Settler.Undoes(ctx, missed, c.Public); {
		case err != nil || !undoes:
			return err
		case !w.isCurrent(c.Public.Scope):
			return errTooEarly
		}
		if err := w.store(change{text, func(s *Sent) { s.Cut, s.Withdrawn = time.Now(), true }}); err != nil {
			return err
		}
		return w.TakeDown(ctx, story)
	}
	return err
}

func (w *Watcher) isCurrent(in vault.Scope) bool {
	return w.Catalog.Node.Freshness(in.Space, in.ID).State.Current()
}

// offspring returns the copies and publications that this device has made of a text, and of those copies in turn, up to a time if that is set.
func (w *Watcher) offspring(ctx context.Context, text Sent, until time.Time) (copies []vault.Doc, published []Sent, _ error) {
	for texts := []Sent{text}; len(texts) > 0; texts = texts[1:] {
		if !until.IsZero() && texts[0].At.After(until) {
			continue
		} else if texts[0].Public {
			published = append(published, texts[0])
			continue
		}
		found, err := w.copiesOf(ctx, texts[0], until)
		if err != nil {
			return copies, published, err
		}
		for _, copied := range found {
			if slices.Contains(copies, copied) {
				continue
			}
			copies = append(copies, copied)
			for _, place := range w.Catalog.Vault.Trail(copied).Docs {
				texts = append(texts, w.Table.Get()[place.Resource]...)
			}
		}
	}
	if len(copies)+len(published) == 0 && time.Since(text.At) < writtenWithin {
		return nil, nil, errTooEarly
	}
	return copies, published, nil
}

// copiesOf searches this identity's spaces for the documents that this device has begun with a text.
func (w *Watcher) copiesOf(ctx context.Context, text Sent, until time.Time) (copies []vault.Doc, _ error) {
	if text.Copy != (vault.Doc{}) {
		return []vault.Doc{text.Copy}, nil
	} else if found, known := w.copies[text.key()]; known {
		return found, nil
	}
	ctx = vault.WatchReads(ctx, w.Catalog.Vault)
	for _, in := range w.scopes() {
		for _, doc := range w.Catalog.Node.Reader.Documents(in.Space, in.ID) {
			if copied := (vault.Doc{Scope: in, Resource: doc.Resource}); w.isCopy(ctx, copied, text, until) {
				copies = append(copies, copied)
			}
		}
	}
	err := errors.Join(ctx.Err(), vault.Overlooked(ctx))
	if err == nil && !until.IsZero() {
		w.copies[text.key()] = copies
	}
	return copies, err
}

// scopes returns those of all this identity's spaces.
func (w *Watcher) scopes() (all []vault.Scope) {
	for _, space := range w.Catalog.Node.Spaces() {
		_ = w.Catalog.Node.Graph(space, func(g *authority.Graph) { // One that has just gone has no copy.
			for _, id := range g.Scopes() {
				all = append(all, vault.Scope{Space: space, ID: id})
			}
		})
	}
	return all
}
