package foldersync

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/content/vault"
	"harborline/schema"
)

// What a folder holds has two answers. To allow it is to take the disk's word, and to discard it is to take the scope's.

const (
	goneWithCopy      = "it went missing while older files were put back, so its document has not been deleted"
	goneWithDirectory = "its directory is missing, and may be on a drive that is not mounted, so its document has not been deleted"
	sentBeforeMarker  = "it went back to an earlier version, which has been sent, and may have been part of a backup"
)

// Allow sends the held files at or under a path, and returns how many there were. answers is [schema.AllowRequest.Answers].
func (m *Manager) Allow(ctx context.Context, path, answers string) (int, error) {
	location, err := locate(path)
	if err != nil {
		return 0, err
	}
	sent := map[*folder]passages{}
	for _, f := range m.siblings() {
		if name, inside := nameIn(f.location, location); inside {
			if sent[f], err = f.passDoor(ctx, set[key]{f.Naming.key(name): {}}); err != nil {
				return 0, err
			}
		}
	}
	return m.answer(ctx, path, func(f *folder, roots set[key]) (int, error) {
		f.endLatePassages(sent[f])
		if err := f.checkShown(roots, answers); err != nil {
			return 0, err
		}
		return f.allow(roots), nil
	})
}

// Discard drops the held changes at or under a path, so that the files are again what the scope has. It returns how many there were.
func (m *Manager) Discard(ctx context.Context, path string) (int, error) {
	return m.answer(ctx, path, (*folder).discard)
}

func (m *Manager) answer(ctx context.Context, path string, give func(*folder, set[key]) (int, error)) (n int, err error) {
	location, err := locate(path)
	if err != nil {
		return 0, err
	}
	for _, f := range m.siblings() {
		name, inside := nameIn(f.location, location)
		if !inside {
			continue
		}
		type outcome struct {
			n   int
			err error
		}
		result := make(chan outcome, 1)
		f.call(func() {
			var o outcome
			if f.view != nil {
				o.n, o.err = give(f, set[key]{f.Naming.key(name): {}})
			}
			result <- o
		})
		select {
		case o := <-result:
			if o.n > 0 || o.err != nil {
				return o.n, o.err
			}
		case <-f.done:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return 0, schema.Errorf(schema.CodeNotFound, "no file is held back at %s", location).WithHint("`harborline folder list` shows those that are")
}

// call runs a function on the folder's goroutine, between two passes.
func (f *folder) call(do func()) { f.inbox.post(func(m *mail) { m.calls = append(m.calls, do) }) }

// askAbout notes a question about a synced file that has no unsent text, or with "" drops it.
func (f *folder) askAbout(r *record, why string) *record {
	asked := *r
	asked.Asked = why
	f.index.put(asked)
	return f.index.byResource[r.Resource]
}

func (f *folder) askedUnder(roots set[key]) []*record {
	return slices.DeleteFunc(keys(f.index.asked), func(r *record) bool { return r.Asked == "" || !within(roots, f.Naming.key(r.Name)) })
}

func (f *folder) allow(roots set[key]) (n int) {
	for _, r := range keys(f.index.asked) {
		if f.asksOfDropped(r) && within(roots, f.Naming.key(r.Name)) {
			f.settleDropped(r)
			n++
		}
	}
	for _, r := range f.askedUnder(roots) {
		answered := *r
		answered.Undid = nil
		f.askAbout(&answered, "")
		n++
	}
	for k, c := range f.changes {
		if (f.isHeld(k, c) || errors.Is(c.err, errCutShort)) && within(roots, k) {
			f.allowed.add(k)
			c.err = nil
			n++
		}
	}
	return n
}

func (f *folder) discard(roots set[key]) (n int, err error) {
	if f.disk, err = f.openDisk(f.ctx); err != nil {
		return 0, err
	}
	defer f.disk.close()
	for k := range roots { // That save may have been a redaction, so no answer for a whole directory takes it back.
		if r := f.index.at(k); r != nil && f.asksOfDropped(r) {
			return 1, f.takeBackDropped(r)
		}
	}
	for _, r := range f.askedUnder(roots) {
		answered := *r
		if answered.Undid, answered.Doubted = nil, true; r.Asked == sentBeforeMarker {
			if err := f.putBack(r); err != nil && !errors.Is(err, vault.ErrNotFound) {
				return n, err
			}
		}
		f.askAbout(&answered, "")
		n++
	}
	var files []*task
	for k, c := range f.changes {
		if f.isHeld(k, c) && within(roots, k) {
			if files = append(files, &task{name: c.name}); f.index.at(k) != nil {
				f.index.doubt(f.index.at(k)) // so that its absence deletes nothing
			}
		}
	}
	if err := f.flush(nil); err != nil {
		return n, err
	}
	each(f.disk, files, false, func(t *task, in dir, base string) error {
		if in.inUse(base) {
			return errInUse
		}
		return in.remove(base, f.changes[f.Naming.key(t.name)].stamp, false)
	})
	for _, t := range files {
		if f.hint(t.name); t.err != nil {
			err = cmp.Or(err, error(schema.Errorf(schema.CodeConflict, "%s was not discarded: %v", t.name, t.err)))
			continue
		} else if hold := f.index.records[held][f.Naming.key(t.name)]; hold != nil {
			f.callOffDrag(hold)
		}
		f.disk.prune(t.name)
		n++
	}
	return n, err
}
