// Package catalog answers, at once and from what is here, what a space's records and notes say: its scopes, their
// names, and who is in them.
package catalog

import (
	"cmp"
	"slices"
	"sync"

	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
)

// Catalog answers questions about the spaces that this peer holds. It never waits for the network.
type Catalog struct {
	Device *identity.Device
	Node   *replicate.Node
	Role   mesh.Role
	Vault  *vault.Vault

	cache cache
}

// cache caches what the notes and graphs of the spaces say about names and
// addresses. Entries are built on first use, and dropped when a space changes.
type cache struct {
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
	// paths has, by scope, the names that have been read. It outlives the entry if only another scope's notes changed.
	paths *sync.Map
	// guestGroups has, by scope, what [Catalog.GuestGroup] has answered.
	guestGroups sync.Map
	forSource   func() bool
}

// ForgetNotes is Forget for a change in one scope's notes, which leaves the other scopes' names as they were.
func (c *Catalog) ForgetNotes(scope vault.Scope) {
	c.cache.mu.Lock()
	defer c.cache.mu.Unlock()
	if old := c.cache.spaces[scope.Space]; old != nil {
		old.paths.Delete(scope.ID)
		c.cache.spaces[scope.Space] = c.newEntry(scope.Space, old.paths)
	}
}

func (c *Catalog) newEntry(space authority.SpaceID, paths *sync.Map) *catalogEntry {
	return &catalogEntry{
		names:   sync.OnceValue(func() map[authority.ScopeID]string { return c.readNames(space, paths) }),
		members: sync.OnceValue(func() map[identity.DeviceID]note.Member { return c.readMembers(space) }),
		paths:   paths,

		forSource: sync.OnceValue(func() bool { is, _ := c.ForSource(space); return is }),
	}
}

// pathOf returns a scope's name and its space's, or neither if its note is missing or misshapen.
func (c *Catalog) pathOf(scope vault.Scope) (names [2]string) {
	if path := c.NameNote(scope).Path; len(path) > 0 && len(path) == len(c.Lineage(scope)) {
		names = [2]string{input.NameOrNothing(path[len(path)-1]), input.NameOrNothing(path[0])}
	}
	return names
}

func (c *Catalog) cachedPath(paths *sync.Map, scope vault.Scope) [2]string {
	read, known := paths.Load(scope.ID)
	if !known { // It is stored before it is read, so that a change meanwhile drops it.
		read, _ = paths.LoadOrStore(scope.ID, sync.OnceValue(func() [2]string { return c.pathOf(scope) }))
	}
	return read.(func() [2]string)()
}

// Forget drops what is cached of a space that has changed.
func (c *Catalog) Forget(space authority.SpaceID) {
	c.cache.mu.Lock()
	defer c.cache.mu.Unlock()
	delete(c.cache.spaces, space)
}

func (c *Catalog) catalogEntry(space authority.SpaceID) *catalogEntry {
	c.cache.mu.Lock()
	defer c.cache.mu.Unlock()
	if c.cache.spaces[space] == nil {
		if c.cache.spaces == nil {
			c.cache.spaces, c.cache.lastNames = map[authority.SpaceID]*catalogEntry{}, map[authority.SpaceID]string{}
		}
		c.cache.spaces[space] = c.newEntry(space, new(sync.Map))
	}
	return c.cache.spaces[space]
}

// ScopeNames returns the names that this device can read in a space.
func (c *Catalog) ScopeNames(space authority.SpaceID) map[authority.ScopeID]string {
	return c.catalogEntry(space).names()
}

// HasCome reports whether any device of a person is among those that [Catalog.MembersOf] returned.
func HasCome(g *authority.Graph, introduced map[identity.DeviceID]note.Member, person identity.PersonID) bool {
	return slices.ContainsFunc(g.Devices(person), func(chain identity.Chain) bool {
		_, spoke := introduced[chain.Device()]
		return spoke
	})
}

// MembersOf returns what the devices of a space have said of themselves.
func (c *Catalog) MembersOf(space authority.SpaceID) map[identity.DeviceID]note.Member {
	return c.catalogEntry(space).members()
}

// SpaceOf finds the space of a scope.
func (c *Catalog) SpaceOf(scope authority.ScopeID) (authority.SpaceID, bool) {
	c.cache.mu.RLock()
	space, ok := c.cache.spaceOf[scope]
	c.cache.mu.RUnlock()
	if ok {
		return space, true
	}
	found := map[authority.ScopeID]authority.SpaceID{}
	for _, space := range c.Node.Spaces() {
		for _, scope := range c.ScopesOf(space) {
			found[scope] = space
		}
	}
	c.cache.mu.Lock()
	c.cache.spaceOf = found
	c.cache.mu.Unlock()
	space, ok = found[scope]
	return space, ok
}

// ScopesOf returns a space's scopes, parents first; none if its records have not arrived.
func (c *Catalog) ScopesOf(space authority.SpaceID) (scopes []authority.ScopeID) {
	_ = c.Node.Graph(space, func(g *authority.Graph) { scopes = slices.Clone(g.Scopes()) })
	return scopes
}

// ReadableScopes returns the private scopes of a space that this device may read, parents first.
func (c *Catalog) ReadableScopes(space authority.SpaceID) (scopes []authority.ScopeID) {
	_ = c.Node.Graph(space, func(g *authority.Graph) {
		public := space.Public()
		for _, scope := range g.Scopes() {
			if scope != public && g.DeviceLevel(c.Device.ID(), scope) >= authority.Read {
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

// Lineage returns the scopes from the space down to scope.
func (c *Catalog) Lineage(scope vault.Scope) (line []authority.ScopeID) {
	_ = c.Node.Graph(scope.Space, func(g *authority.Graph) { line = lineage(g, scope.ID) })
	return line
}

// Authored is a note with the device that wrote it.
type Authored[N note.Note] struct {
	Author identity.DeviceID
	Topic  string
	Note   N
	// Heads are the authority heads that the device held.
	Heads []authority.RecordID
}

// ReadNotes returns the well-formed notes of one topic in a scope, the newest first.
func ReadNotes[N note.Note](v *vault.Vault, scope vault.Scope) ([]Authored[N], error) {
	var zero N
	return readTopic[N](v, scope, zero.Topic())
}

// ReadNotesUnder returns those too whose topic is that one, a slash and more.
func ReadNotesUnder[N note.Note](v *vault.Vault, scope vault.Scope) ([]Authored[N], error) {
	var zero N
	topics := v.Topics(scope, zero.Topic()+"/")
	all, failed := ReadNotes[N](v, scope)
	for _, topic := range topics {
		notes, err := readTopic[N](v, scope, topic)
		all, failed = append(all, notes...), cmp.Or(failed, err)
	}
	return all, failed
}

func readTopic[N note.Note](v *vault.Vault, scope vault.Scope, topic string) ([]Authored[N], error) {
	stored, err := v.Notes(scope, topic)
	return decoded[N](stored, topic), err
}

// readLabels is ReadNotes for names that are only shown.
func readLabels[N note.Note](v *vault.Vault, scope vault.Scope) ([]Authored[N], error) {
	var zero N
	stored, err := v.Labels(scope, zero.Topic())
	return decoded[N](stored, zero.Topic()), err
}

// CheckNames fails if some space or group may have a name that cannot be read for now.
func (c *Catalog) CheckNames() error {
	for _, space := range c.Node.Spaces() {
		for _, scope := range c.ReadableScopes(space) {
			if _, err := readLabels[note.Name](c.Vault, vault.Scope{Space: space, ID: scope}); vault.Unknown(err) {
				return err
			}
		}
	}
	return nil
}

func decoded[N note.Note](stored []vault.Note, topic string) []Authored[N] {
	notes := make([]Authored[N], 0, len(stored))
	for _, s := range stored {
		if n, err := note.Unmarshal[N](s.Value); err == nil {
			notes = append(notes, Authored[N]{s.Author, topic, n, s.Heads})
		}
	}
	return notes
}

// WriteNote sets this device's note of a topic in a scope.
func (c *Catalog) WriteNote(scope vault.Scope, n note.Note) error {
	_, err := c.Vault.SetNote(scope, n.Topic(), note.Marshal(n))
	c.ForgetNotes(scope)
	return err
}

// adminsNames returns the name notes of a scope whose authors were its admins when they wrote them.
func (c *Catalog) adminsNames(scope vault.Scope, notes []Authored[note.Name]) (believed []Authored[note.Name]) {
	_ = c.Node.Graph(scope.Space, func(g *authority.Graph) {
		for _, n := range notes {
			if g.HadLevel(n.Author, scope.ID, authority.Admin, n.Heads) &&
				(n.Note.Revision < note.RevisionBound || g.DeviceLevel(n.Author, scope.ID) == authority.Admin) {
				believed = append(believed, n)
			}
		}
	})
	return believed
}

// NameNote picks the note that names a scope: the latest revision by someone who was an admin then. With none, the oldest note stands.
// One that an admin wrote knowing that another's author had gone is later than that, whatever their revisions.
func (c *Catalog) NameNote(scope vault.Scope) note.Name {
	notes, _ := readLabels[note.Name](c.Vault, scope) // without a key there is no name
	if len(notes) == 0 {
		return note.Name{}
	}
	believed := c.adminsNames(scope, notes)
	if len(believed) == 0 {
		return notes[len(notes)-1].Note
	}
	_ = c.Node.Graph(scope.Space, func(g *authority.Graph) {
		if kept := slices.DeleteFunc(slices.Clone(believed), func(n Authored[note.Name]) bool {
			return g.DeviceLevel(n.Author, scope.ID) != authority.Admin && slices.ContainsFunc(believed, func(later Authored[note.Name]) bool {
				return !g.HadLevel(n.Author, scope.ID, authority.Admin, slices.Concat(n.Heads, later.Heads))
			})
		}); len(kept) > 0 { // Admins can have removed each other.
			believed = kept
		}
	})
	return slices.MaxFunc(believed, func(a, b Authored[note.Name]) int { return cmp.Compare(a.Note.Revision, b.Note.Revision) }).Note
}

// ForSource reports whether a space is shared with a source, and whether any
// admin's note that would say so has been read. The source could write one that
// denies it, so one admin's word is enough.
func (c *Catalog) ForSource(space authority.SpaceID) (is, known bool) {
	notes, err := readLabels[note.Name](c.Vault, RootOf(space)) // a group's reader may have none
	if len(notes) == 0 && vault.Unknown(err) {
		notes, _ = ReadNotes[note.Name](c.Vault, RootOf(space)) // That stops whoever asks.
	}
	believed := c.adminsNames(RootOf(space), notes)
	return slices.ContainsFunc(believed, func(n Authored[note.Name]) bool { return n.Note.Discreet }), len(believed) > 0
}

// KnownForSource is the first answer of ForSource, from the cache.
func (c *Catalog) KnownForSource(space authority.SpaceID) bool {
	return c.catalogEntry(space).forSource()
}

// IsDiscreet reports whether no address is to be announced in a scope, or taken
// from it. A source is let into the space itself, so there doubt is enough.
func (c *Catalog) IsDiscreet(scope vault.Scope) bool {
	is, known := c.ForSource(scope.Space)
	return is || !known && scope == RootOf(scope.Space)
}

// readNames takes each scope's name from its own note, and the space's from a group's if it must.
func (c *Catalog) readNames(space authority.SpaceID, paths *sync.Map) map[authority.ScopeID]string {
	names := map[authority.ScopeID]string{}
	for _, id := range c.ReadableScopes(space) {
		if path := c.cachedPath(paths, vault.Scope{Space: space, ID: id}); path != [2]string{} {
			names[space.Root()] = cmp.Or(names[space.Root()], path[1])
			names[id] = cmp.Or(names[id], path[0])
		}
	}
	if name := names[space.Root()]; name != "" {
		c.cache.mu.Lock()
		c.cache.lastNames[space] = name
		c.cache.mu.Unlock()
	}
	return names
}

// LastName returns a space's name, or the one that it had when this device could last read it.
func (c *Catalog) LastName(space authority.SpaceID) string {
	if c.IsKeptOff(space, c.Device.Chain()) { // Whoever searches the device is not told.
		return ""
	}
	c.ScopeNames(space)
	c.cache.mu.RLock()
	defer c.cache.mu.RUnlock()
	return c.cache.lastNames[space]
}

// IsKeptOff reports whether a space is kept off a device, or off one that linked it.
func (c *Catalog) IsKeptOff(space authority.SpaceID, device identity.Chain) (off bool) {
	_ = c.Node.Graph(space, func(g *authority.Graph) { off = slices.ContainsFunc(device.Devices(), g.Excluded) })
	return off
}

func (c *Catalog) readMembers(space authority.SpaceID) map[identity.DeviceID]note.Member {
	members := map[identity.DeviceID]note.Member{}
	for _, scope := range c.ReadableScopes(space) {
		in := vault.Scope{Space: space, ID: scope}
		discreet := c.IsDiscreet(in)                     // dialling an address that a source gave would show it this device's
		notes, _ := readLabels[note.Member](c.Vault, in) // those that can be read will do
		for _, n := range notes {
			member := members[n.Author]
			if member.Name == "" {
				member.Name = input.NameOrNothing(n.Note.Name)
			}
			if !discreet && len(member.Addresses) == 0 && len(n.Note.Addresses) <= links.MaxAddresses && links.AllDialable(n.Note.Addresses) {
				member.Addresses = n.Note.Addresses
			}
			members[n.Author] = member
		}
	}
	return members
}
