package folder

import (
	"path"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/vault"
)

// heldError keeps a file back until the user allows it.
type heldError struct{ from vault.Scope }

func (heldError) Error() string { return "it comes from a scope with fewer readers" }

// trace recognises a file that was edited and moved before the edit was seen.
type trace struct {
	inode uint64
	base  string
}

// holdBack stops the uploads that would show a file from another folder to
// people who could not read it there. A hold lasts through edits and renames.
func (f *folder) holdBack(batch []*upload) {
	bySum, byTrace := map[sum][]*upload{}, map[trace][]*upload{}
	hold := func(uploads []*upload, from vault.Scope) {
		for _, u := range uploads {
			u.err = heldError{from}
		}
	}
	for _, u := range batch {
		if u.err != nil || u.isVersion() || f.level < authority.Write || f.allowed.has(u.key) || u.was != nil && u.was.Sum == u.sum {
			continue
		}
		if r := f.index.records[held][u.key]; r != nil {
			hold([]*upload{u}, r.From)
		} else if u.stamp.Size > 0 {
			bySum[u.sum] = append(bySum[u.sum], u)
			if t := (trace{u.stamp.Inode, path.Base(u.name)}); t.inode != 0 && u.was == nil {
				byTrace[t] = append(byTrace[t], u)
			}
		}
	}
	suspects := map[*upload][]vault.Scope{}
	for _, other := range f.siblings() {
		other.index.mu.RLock()
		for k, records := range other.index.records {
			if other.scope == f.scope && kind(k) != held {
				continue
			}
			for _, r := range records {
				from := other.scope
				if r.Kind == held {
					from = r.From
				}
				for _, uploads := range [][]*upload{bySum[r.Sum], byTrace[trace{r.Stamp.Inode, path.Base(r.Name)}]} {
					for _, u := range uploads {
						if list := suspects[u]; len(list) == 0 || list[len(list)-1] != from {
							suspects[u] = append(list, from)
						}
					}
				}
			}
		}
		other.index.mu.RUnlock()
	}
	if len(suspects) > 0 {
		// What this scope has already is no news to its readers.
		for _, r := range f.index.records[tracked] {
			for _, u := range bySum[r.Sum] {
				delete(suspects, u)
			}
		}
	}
	wider := map[vault.Scope]bool{}
	for u, scopes := range suspects {
		for _, from := range scopes {
			if _, known := wider[from]; !known {
				wider[from] = f.widens(from)
			}
			if wider[from] {
				hold([]*upload{u}, from)
			}
		}
	}
	for _, u := range batch {
		if h, ok := u.err.(heldError); ok { //nolint:errorlint // it is set just above, and never wrapped
			known := f.index.records[held][u.key] != nil
			f.index.put(record{Kind: held, Name: u.name, Sum: u.sum, Stamp: u.stamp, From: h.from})
			if !known && f.OnHold != nil {
				f.OnHold(f.scope)
			}
		}
	}
}

// widens reports whether someone may read this folder's scope and not from.
func (f *folder) widens(from vault.Scope) bool {
	before := f.readers(from)
	for person := range f.readers(f.scope) {
		if !before.has(person) {
			return true
		}
	}
	return false
}

func (f *folder) readers(scope vault.Scope) set[identity.PersonID] {
	people := set[identity.PersonID]{}
	_ = f.Node.Graph(scope.Space, func(g *authority.Graph) { // an unknown space has no known readers
		for _, device := range g.Readers(scope.ID) {
			people.add(device.Person())
		}
	})
	return people
}

// allow releases the held files at or under a name, and returns how many there were.
func (f *folder) allow(name string) (n int) {
	if f.view == nil {
		return 0
	}
	roots := set[key]{f.Naming.key(name): {}}
	for k := range f.index.records[held] {
		if c := f.changes[k]; c != nil && within(roots, k) {
			f.allowed.add(k)
			c.err = nil
			n++
		}
	}
	return n
}
