package search

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/sync/store"
)

// Resume has a stored index kept up to date from the peer's start, since an erasure must reach it whether or not anyone searches.
func (s *Service) Resume() {
	for _, library := range s.Libraries() {
		if names, err := library.Index.Names(); len(names) > 0 || err != nil {
			s.begin()
		}
	}
}

func (s *Service) begin() {
	if s.changes.begin() {
		s.Life.Go(s.keep)
	}
}

// keep is the one goroutine that changes the index's files.
func (s *Service) keep(ctx context.Context) {
	defer s.tidy(ctx)
	catchUp, clean := time.NewTicker(catchUpEvery), time.NewTicker(cleanEvery)
	defer catchUp.Stop()
	defer clean.Stop()
	for {
		s.tidy(ctx)
		select {
		case <-ctx.Done():
			return
		case <-s.changes.wake:
		case <-catchUp.C:
			_ = s.update(nil) // Only listing a scope can fail.
		case <-clean.C:
			s.mu.Lock()
			for _, sh := range s.collection.shelves {
				sh.markStale()
			}
			s.mu.Unlock()
		}
	}
}

// tidy brings the files in line with the collection, a step at a time, so that an erasure waits for no backlog.
func (s *Service) tidy(ctx context.Context) {
	refused := map[*batch]bool{}
	for {
		s.mu.Lock()
		c, erased := &s.collection, s.changes.takeErased()
		s.refresh()
		for in := range erased {
			if sh := c.shelves[in]; sh != nil {
				c.purge(sh)
			}
		}
		sh, batches := c.nextChore(refused, ctx.Err() == nil)
		libraries, files := c.loaded, c.files()
		whole := len(batches) == 1 && batches[0].live == len(batches[0].Rows)
		s.mu.Unlock()
		// The files of merged batches are kept until the merger is stored, which is then the next chore.
		if whole {
			refused[batches[0]] = !s.store(sh, batches[0])
			continue
		}
		for _, library := range libraries {
			s.Life.LogFailure("deleting files of the search index", library.Index.KeepOnly(files))
		}
		if sh == nil {
			return
		}
		s.merge(sh, batches)
	}
}

func (c *collection) files() map[string]bool {
	files := map[string]bool{}
	for _, sh := range c.shelves {
		for _, b := range sh.batches {
			files[b.file] = true
		}
	}
	return files
}

// nextChore returns a batch to store, or else one to rid of its dropped rows, or else if there is time some to merge.
func (c *collection) nextChore(refused map[*batch]bool, atLeisure bool) (*shelf, []*batch) {
	for _, due := range []func(*batch) bool{
		func(b *batch) bool { return b.file == "" && b.live == len(b.Rows) && !refused[b] },
		func(b *batch) bool { return b.live < len(b.Rows) && (b.stale || b.file == "") },
	} {
		for _, sh := range c.shelves {
			sh.sweep()
			if i := slices.IndexFunc(sh.batches, func(b *batch) bool { return b.index != nil && due(b) }); i >= 0 {
				return sh, []*batch{sh.batches[i]}
			}
		}
	}
	for _, sh := range c.shelves {
		if batches := sh.toMerge(); atLeisure && batches != nil {
			return sh, batches
		}
	}
	return nil, nil
}

// toMerge returns mergeWidth batches of like size that fit in one, if there are any. So a word is written only a few times.
func (sh *shelf) toMerge() []*batch {
	size := func(b *batch) float64 { return max(b.index.Fullness(), leastFullness) }
	batches := slices.DeleteFunc(slices.Clone(sh.batches), func(b *batch) bool { return b.index == nil || size(b) > 1.0/mergeWidth })
	slices.SortFunc(batches, func(a, b *batch) int { return cmp.Compare(size(a), size(b)) })
	for ; len(batches) >= mergeWidth; batches = batches[1:] {
		if size(batches[mergeWidth-1]) < mergeWidth*size(batches[0]) {
			return batches[:mergeWidth]
		}
	}
	return nil
}

// store gives a batch its file. One that the disk refuses is searched in memory.
func (s *Service) store(sh *shelf, b *batch) (stored bool) {
	name, err := sh.library.Index.Write(b.encoded)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		b.file, b.encoded = name, nil
	} else if !errors.Is(err, store.ErrFull) && !errors.Is(err, store.ErrClosed) {
		s.Life.LogFailure("storing the search index", err)
	}
	return err == nil
}

// merge replaces some batches by one with their live rows. Searches go on meanwhile.
func (s *Service) merge(sh *shelf, batches []*batch) {
	d := newDraft(sh.scope)
	var from []place
	var failed *batch
	for _, b := range batches {
		var rows []document
		s.mu.Lock()
		for row, doc := range b.Rows {
			if doc.state != dropped {
				rows, from = append(rows, doc), append(from, place{b, row})
			}
		}
		s.mu.Unlock()
		if err := d.addFrom(sh.library.Index, b, rows); err != nil {
			s.Life.LogFailure("reading the search index", err)
			d, failed = newDraft(sh.scope), b
			break
		}
	}
	merged := d.finish()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.collection.shelves[sh.scope] != sh {
		return
	} else if failed != nil {
		s.collection.lose(sh, failed)
		return
	}
	for row, old := range from {
		if old.doc().state != dropped {
			sh.move(old, place{merged, row})
		}
	}
	sh.batches = append(sh.batches, merged)
	sh.sweep()
}
