package folder

import (
	"path"
	"slices"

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
	var candidates []*upload
	for _, u := range batch {
		if u.err != nil || !u.needsContent() || f.allowed.has(u.key) {
			continue
		} else if r := f.index.records[held][u.key]; r != nil {
			f.hold(u, r.From)
		} else if u.stamp.Size > 0 {
			candidates = append(candidates, u)
		}
	}
	if len(candidates) == 0 {
		return
	}
	wider := map[vault.Scope]bool{}
	for u, scopes := range f.origins(candidates) {
		for from := range scopes {
			if _, known := wider[from]; !known {
				wider[from] = f.widens(from)
			}
			if wider[from] {
				f.hold(u, from)
				f.OnHold(f.scope)
				break
			}
		}
	}
}

func (f *folder) hold(u *upload, from vault.Scope) {
	u.err = heldError{from}
	f.index.put(record{Kind: held, Name: u.name, Sum: u.sum, Stamp: u.stamp, From: from})
}

// origins finds the other scopes whose folders have, or had, the uploads' files.
func (f *folder) origins(uploads []*upload) map[*upload]set[vault.Scope] {
	bySum, byTrace := map[sum][]*upload{}, map[trace][]*upload{}
	for _, u := range uploads {
		bySum[u.sum] = append(bySum[u.sum], u)
		if t := (trace{u.stamp.Inode, path.Base(u.name)}); t.inode != 0 && u.was == nil {
			byTrace[t] = append(byTrace[t], u)
		}
	}
	found := map[*upload]set[vault.Scope]{}
	for _, other := range f.siblings() {
		other.eachForeign(f.scope, func(r *record, from vault.Scope) {
			for _, u := range slices.Concat(bySum[r.Sum], byTrace[trace{r.Stamp.Inode, path.Base(r.Name)}]) {
				if found[u] == nil {
					found[u] = set[vault.Scope]{}
				}
				found[u].add(from)
			}
		})
	}
	if len(found) > 0 {
		// What this scope has already is no news to its readers.
		for _, r := range f.index.records[tracked] {
			for _, u := range bySum[r.Sum] {
				delete(found, u)
			}
		}
	}
	return found
}

// eachForeign visits the records of files that belong to a scope other than to.
// Any goroutine may call it.
func (f *folder) eachForeign(to vault.Scope, visit func(r *record, from vault.Scope)) {
	f.index.mu.RLock()
	defer f.index.mu.RUnlock()
	for _, r := range f.index.records[held] {
		visit(r, r.From)
	}
	if f.scope != to {
		for _, k := range []kind{tracked, departed} {
			for _, r := range f.index.records[k] {
				visit(r, f.scope)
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
	_ = f.Holder(scope.Space).Node.Graph(scope.Space, func(g *authority.Graph) { // an unknown space has no known readers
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
