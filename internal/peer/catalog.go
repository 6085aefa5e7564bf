package peer

import (
	"cmp"
	"slices"
	"sync"

	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// catalog caches what the notes and graphs of the spaces say about names and
// addresses. Entries are built on first use, and dropped when a space changes.
type catalog struct {
	mu sync.RWMutex
	// spaceOf never goes stale: a scope's ID commits to its space.
	spaceOf map[authority.ScopeID]authority.SpaceID
	spaces  map[authority.SpaceID]*catalogEntry
	// lastNames lets a device that has lost a space say which, until it stops.
	lastNames map[authority.SpaceID]string
}

// catalogEntry holds maps that are never changed once built.
type catalogEntry struct {
	names   func() map[authority.ScopeID]string
	members func() map[identity.DeviceID]note.Member
}

func (c *catalog) forget(space authority.SpaceID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.spaces, space)
}

func (p *Peer) catalogEntry(space authority.SpaceID) *catalogEntry {
	c := &p.catalog
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.spaces[space] == nil {
		if c.spaces == nil {
			c.spaces, c.lastNames = map[authority.SpaceID]*catalogEntry{}, map[authority.SpaceID]string{}
		}
		c.spaces[space] = &catalogEntry{
			names:   sync.OnceValue(func() map[authority.ScopeID]string { return p.readNames(space) }),
			members: sync.OnceValue(func() map[identity.DeviceID]note.Member { return p.readMembers(space) }),
		}
	}
	return c.spaces[space]
}

// scopeNames returns the names that this device can read in a space.
func (p *Peer) scopeNames(space authority.SpaceID) map[authority.ScopeID]string {
	return p.catalogEntry(space).names()
}

// membersOf returns what the devices of a space have said of themselves.
func (p *Peer) membersOf(space authority.SpaceID) map[identity.DeviceID]note.Member {
	return p.catalogEntry(space).members()
}

// spaceOf finds the space of a scope.
func (p *Peer) spaceOf(scope authority.ScopeID) (authority.SpaceID, bool) {
	c := &p.catalog
	c.mu.RLock()
	space, ok := c.spaceOf[scope]
	c.mu.RUnlock()
	if ok {
		return space, true
	}
	found := map[authority.ScopeID]authority.SpaceID{}
	for _, space := range p.node.Spaces() {
		for _, scope := range p.scopesOf(space) {
			found[scope] = space
		}
	}
	c.mu.Lock()
	c.spaceOf = found
	c.mu.Unlock()
	space, ok = found[scope]
	return space, ok
}

// scopesOf returns a space's scopes, parents first; none if its records have not arrived.
func (p *Peer) scopesOf(space authority.SpaceID) (scopes []authority.ScopeID) {
	_ = p.node.Graph(space, func(g *authority.Graph) { scopes = slices.Clone(g.Scopes()) })
	return scopes
}

// readableScopes returns the private scopes of a space that this device may read, parents first.
func (p *Peer) readableScopes(space authority.SpaceID) (scopes []authority.ScopeID) {
	_ = p.node.Graph(space, func(g *authority.Graph) {
		for _, scope := range g.Scopes() {
			if scope != space.Public() && g.DeviceLevel(p.device.ID(), scope) >= authority.Read {
				scopes = append(scopes, scope)
			}
		}
	})
	return scopes
}

// lineage returns the scopes from the space down to scope.
func lineage(g *authority.Graph, scope authority.ScopeID) []authority.ScopeID {
	root := g.Space().Root()
	line := []authority.ScopeID{scope}
	for scope != root {
		parent, ok := g.Parent(scope)
		if !ok {
			parent = root
		}
		scope = parent
		line = append(line, scope)
	}
	slices.Reverse(line)
	return line
}

func (p *Peer) lineage(scope vault.Scope) (line []authority.ScopeID) {
	_ = p.node.Graph(scope.Space, func(g *authority.Graph) { line = lineage(g, scope.ID) })
	return line
}

// authored is a note with the device that wrote it.
type authored[N note.Note] struct {
	author identity.DeviceID
	note   N
}

// readNotes returns the well-formed notes of one topic in a scope, the newest first.
func readNotes[N note.Note](p *Peer, scope vault.Scope) ([]authored[N], error) {
	var topic N
	stored, err := p.vault.Notes(scope, topic.Topic())
	notes := make([]authored[N], 0, len(stored))
	for _, s := range stored {
		if n, err := note.Unmarshal[N](s.Value); err == nil {
			notes = append(notes, authored[N]{s.Author, n})
		}
	}
	return notes, err
}

func (p *Peer) writeNote(scope vault.Scope, n note.Note) error {
	_, err := p.vault.SetNote(scope, n.Topic(), note.Marshal(n))
	p.catalog.forget(scope.Space)
	return err
}

// adminsNames returns the name notes of a scope by present admins, on devices live and retired.
func (p *Peer) adminsNames(scope vault.Scope, notes []authored[note.Name]) (live, retired []note.Name) {
	_ = p.node.Graph(scope.Space, func(g *authority.Graph) {
		for _, n := range notes {
			if person, known := g.PersonOf(n.author); g.DeviceLevel(n.author, scope.ID) == authority.Admin {
				live = append(live, n.note)
			} else if known && g.Level(person, scope.ID) == authority.Admin {
				retired = append(retired, n.note)
			}
		}
	})
	return live, retired
}

// nameNote picks the note that names a scope: the latest revision by a present
// admin, from a live device if there is one. If the admins who named it are
// gone, the oldest note stands.
func (p *Peer) nameNote(scope vault.Scope) note.Name {
	notes, _ := readNotes[note.Name](p, scope) // without a key there is no name
	if len(notes) == 0 {
		return note.Name{}
	}
	believed, retired := p.adminsNames(scope, notes)
	if len(believed) == 0 {
		believed = retired
	}
	if len(believed) == 0 {
		return notes[len(notes)-1].note
	}
	return slices.MaxFunc(believed, func(a, b note.Name) int { return cmp.Compare(a.Revision, b.Revision) })
}

// forSource reports whether a space is shared with a source, and whether any
// admin's note that would say so has been read. The source could write one that
// denies it, so one admin's word is enough.
func (p *Peer) forSource(space authority.SpaceID) (is, known bool) {
	notes, _ := readNotes[note.Name](p, rootOf(space)) // a group's reader may have none
	believed := slices.Concat(p.adminsNames(rootOf(space), notes))
	return slices.ContainsFunc(believed, func(n note.Name) bool { return n.Discreet }), len(believed) > 0
}

// isDiscreet reports whether no address is to be announced in a scope, or taken
// from it. A source is let into the space itself, so there doubt is enough.
func (p *Peer) isDiscreet(scope vault.Scope) bool {
	is, known := p.forSource(scope.Space)
	return is || !known && scope == rootOf(scope.Space)
}

// readNames takes each scope's name from its own note, and the space's from a group's if it must.
func (p *Peer) readNames(space authority.SpaceID) map[authority.ScopeID]string {
	names := map[authority.ScopeID]string{}
	for _, id := range p.readableScopes(space) {
		scope := vault.Scope{Space: space, ID: id}
		path, line := p.nameNote(scope).Path, p.lineage(scope)
		if len(path) != len(line) {
			continue
		}
		names[space.Root()] = cmp.Or(names[space.Root()], nameOrNothing(path[0]))
		names[id] = cmp.Or(names[id], nameOrNothing(path[len(path)-1]))
	}
	if name := names[space.Root()]; name != "" {
		p.catalog.mu.Lock()
		p.catalog.lastNames[space] = name
		p.catalog.mu.Unlock()
	}
	return names
}

// lastName returns a space's name, or the one that it had when this device could last read it.
func (p *Peer) lastName(space authority.SpaceID) string {
	p.scopeNames(space)
	p.catalog.mu.RLock()
	defer p.catalog.mu.RUnlock()
	return p.catalog.lastNames[space]
}

func (p *Peer) readMembers(space authority.SpaceID) map[identity.DeviceID]note.Member {
	members := map[identity.DeviceID]note.Member{}
	for _, scope := range p.readableScopes(space) {
		in := vault.Scope{Space: space, ID: scope}
		discreet := p.isDiscreet(in)              // dialling an address that a source gave would show it this device's
		notes, _ := readNotes[note.Member](p, in) // those that can be read will do
		for _, n := range notes {
			member := members[n.author]
			if member.Name == "" {
				member.Name = nameOrNothing(n.note.Name)
			}
			if !discreet && len(member.Addresses) == 0 && len(n.note.Addresses) <= maxAddresses && allDialable(n.note.Addresses) {
				member.Addresses = n.note.Addresses
			}
			members[n.author] = member
		}
	}
	return members
}
