package vault

import (
	"cmp"
	"slices"
	"strings"

	"github.com/google/btree"
)

// named is a document under the name that it is listed by.
type named struct {
	name string
	slot *slot
}

func compareNamed(a, b named) int { return cmp.Compare(a.name, b.name) }

// ordering keeps a path index's names in order, but for those that clashes give. It is made when a page is first asked for.
type ordering struct{ live, deleted *btree.BTreeG[named] }

func (x *pathIndex) ordered() *ordering {
	if x.order == nil {
		const degree = 32
		less := func(a, b named) bool { return a.name < b.name }
		x.order = &ordering{btree.NewG(degree, less), btree.NewG(degree, less)}
		for path := range x.byPath {
			x.eachName(path, (*btree.BTreeG[named]).ReplaceOrInsert)
		}
	}
	return x.order
}

// eachName applies a change to the ordering, if there is one, for each name of the documents that have a path.
func (x *pathIndex) eachName(path string, change func(*btree.BTreeG[named], named) (named, bool)) {
	for i, sl := range x.byPath[path] {
		switch {
		case x.order == nil:
			return
		case !sl.live:
			change(x.order.deleted, named{x.formerName(sl), sl})
		case i == 0:
			change(x.order.live, named{path, sl})
		}
	}
}

// Page says which entries of a listing are wanted: the first Limit whose names start with Prefix and come after After.
type Page struct {
	Prefix, After string
	Limit         int
	// Deleted includes deleted documents, each under the name that LookupAny knows it by.
	Deleted bool
	// SetAside includes, likewise, those that have no version but those which are set aside.
	SetAside bool
}

func (p Page) wants(shown *view) bool {
	if shown.setAside {
		return p.SetAside
	}
	return p.Deleted || !shown.Deleted
}

func (x *pathIndex) page(p Page) (found []named) {
	wanted := func(name string) bool { return name > p.After && strings.HasPrefix(name, p.Prefix) }
	trees := []*btree.BTreeG[named]{x.ordered().live}
	if p.Deleted || p.SetAside {
		trees = append(trees, x.order.deleted)
	}
	for _, tree := range trees {
		full := len(found) + p.Limit
		tree.AscendGreaterOrEqual(named{name: max(p.Prefix, p.After)}, func(n named) bool {
			if wanted(n.name) {
				found = append(found, n)
			}
			return len(found) < full && strings.HasPrefix(n.name, p.Prefix)
		})
	}
	for name, sl := range x.renames() {
		if wanted(name) {
			found = append(found, named{name, sl})
		}
	}
	slices.SortFunc(found, compareNamed)
	return found[:min(len(found), p.Limit)]
}

// ListPage returns a page of a scope's documents, in order of name. A page that is short is the last.
// Once the path index has been made, the cost follows the page and not the scope.
func (v *Vault) ListPage(in Scope, p Page) (entries []Entry, _ error) {
	s, err := v.scope(in)
	if err != nil {
		return nil, err
	}
	for p.Limit > 0 {
		var found []named
		s.withPaths(func(x *pathIndex) { found, err = x.page(p), x.failure() })
		if err != nil {
			return nil, err
		} else if len(found) == 0 {
			break
		}
		views, errs := make([]view, len(found)), make([]error, len(found))
		inParallel(len(found), 64, func(i int) { views[i], errs[i] = s.view(found[i].slot.resource) })
		for i, n := range found {
			if isPassing(errs[i]) {
				return nil, errs[i]
			} else if errs[i] == nil && s.overtaken(n.slot, views[i]) {
				break
			}
			if p.After = n.name; errs[i] == nil && p.wants(&views[i]) {
				entry := views[i].entry()
				entry.Path = n.name
				entries, p.Limit = append(entries, entry), p.Limit-1
			}
		}
	}
	return entries, nil
}
