package model

import (
	"iter"
	"slices"
)

// View is a set of records of one space: what one peer holds, or the past of
// some heads.
type View struct {
	space  *Space
	held   bitset
	cuts   bitset
	count  int
	access map[ID]map[ID]Level // person, scope
}

// NewView returns an empty view.
func (s *Space) NewView() *View { return &View{space: s, access: map[ID]map[ID]Level{}} }

// Past returns the view made of heads and everything before them, or nil if
// one of them is unknown. The result is shared and must not be added to.
func (s *Space) Past(heads []ID) *View {
	key := make([]byte, 0, 32*len(heads))
	for _, id := range heads {
		key = append(key, id[:]...)
	}
	if v, ok := s.pasts[string(key)]; ok {
		return v
	}
	var todo []*Node
	for _, id := range heads {
		n := s.byID[id]
		if n == nil {
			return nil
		}
		todo = append(todo, n)
	}
	v := s.NewView()
	for len(todo) > 0 {
		n := todo[len(todo)-1]
		if todo = todo[:len(todo)-1]; !v.Has(n) {
			v.Add(n)
			todo = append(todo, n.past...)
		}
	}
	s.pasts[string(key)] = v
	return v
}

// Add puts a record in the view.
func (v *View) Add(n *Node) {
	if v.Has(n) {
		return
	}
	v.held.add(n.index)
	v.cuts = v.cuts.union(n.self)
	v.count++
	switch {
	case len(v.access) == 0 || n.Kind == Device:
	case n.Kind == Grant && !n.isToScope():
		delete(v.access, n.Person)
	default:
		clear(v.access)
	}
}

// AddAll puts every record of another view in this one.
func (v *View) AddAll(other *View) {
	if !v.Contains(other) {
		for n := range other.All() {
			v.Add(n)
		}
	}
}

// Clone returns a copy that later additions do not change.
func (v *View) Clone() *View {
	c := v.space.NewView()
	c.held, c.cuts, c.count = slices.Clone(v.held), v.cuts, v.count
	return c
}

// Len returns the number of records in the view.
func (v *View) Len() int { return v.count }

// Has reports whether the view holds a record.
func (v *View) Has(n *Node) bool { return n != nil && v.held.has(n.index) }

// HasPastOf reports whether the view holds everything that a record names.
func (v *View) HasPastOf(n *Node) bool {
	return len(n.past) == len(n.Past) && !slices.ContainsFunc(n.past, func(p *Node) bool { return !v.Has(p) })
}

// HasAll reports whether the view holds every one of the records.
func (v *View) HasAll(ids []ID) bool {
	return !slices.ContainsFunc(ids, func(id ID) bool { return !v.Has(v.space.byID[id]) })
}

// Contains reports whether the view holds all that other does.
func (v *View) Contains(other *View) bool { return v.held.contains(other.held) }

// HasCutsOf reports whether the view holds every cut that other does.
func (v *View) HasCutsOf(other *View) bool { return v.cuts.contains(other.cuts) }

// All yields the records of the view, each after its past.
func (v *View) All() iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for i := range v.held.all() {
			if !yield(v.space.nodes[i]) {
				return
			}
		}
	}
}

// Heads returns the records that no other in the view names.
func (v *View) Heads() []ID {
	var named bitset
	for n := range v.All() {
		for _, p := range n.past {
			named.add(p.index)
		}
	}
	var heads []ID
	for n := range v.All() {
		if !named.has(n.index) {
			heads = append(heads, n.ID)
		}
	}
	return heads
}

// Live reports whether the view holds a grant or a device record, and nothing
// that kills it.
func (v *View) Live(n *Node) bool {
	return v.Has(n) && v.space.founded(n) && !slices.ContainsFunc(v.space.killersOf(n), func(cut *Node) bool { return v.Has(cut) && !v.shelters(n, cut) })
}

// Scopes lists the root, the public scope and the groups in the view.
func (v *View) Scopes() []ID {
	scopes := []ID{v.space.id, v.space.public}
	for _, g := range v.space.groups {
		if v.Has(g) {
			scopes = append(scopes, g.ID)
		}
	}
	return scopes
}

// HasCuts reports whether the view holds any cut.
func (v *View) HasCuts() bool { return len(v.cuts) > 0 }
