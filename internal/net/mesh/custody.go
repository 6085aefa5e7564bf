package mesh

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
)

// No community peer speaks for a space that has no host in the network, and its devices may be out of reach when a keeper asks.
// So each member's device says in advance whom it serves in such spaces, in a statement that its person's home peers keep.
// A suspension is pending for as long as a statement names the person and is from before it.

const (
	// maxStated bounds the people in all the statements of one member's devices, and statementCost is what each statement adds.
	maxStated     = 1 << 15
	statementCost = 1 << 7
)

// Served is a person whom a device serves where no community peer speaks for it.
type Served struct {
	Person identity.PersonID
	Key    memberlist.ServedKey
	// Suspension is the number of the person's last one that the device knows of, and Left what they have in spite of that.
	Suspension uint64
	Left       Exposure
}

// statement is a device's latest word. It names no space, and no two devices have the same tag for a person.
type statement struct {
	_      struct{} `cbor:",toarray"`
	Chain  []byte
	Serial uint64
	People []stated
}

type stated struct {
	_          struct{} `cbor:",toarray"`
	Tag        digest
	Suspension uint64
	Left       Exposure
}

// custodyQuery has a statement, from its device or from another of its home peers. Or else it has the key that finds a poll's person in statements.
type custodyQuery struct {
	State *statement           `cbor:"1,keyasint,omitempty"`
	Key   memberlist.ServedKey `cbor:"2,keyasint,omitzero"`
}

// custodyAnswer says that a statement is kept, unless it has a later one. An earlier release sends none.
type custodyAnswer struct {
	Later *statement `cbor:"1,keyasint,omitempty"`
}

// servedTag goes by the person's own key on a confined device, which lacks the members' secret.
func servedTag(person identity.PersonID, key memberlist.ServedKey, by identity.Chain) digest {
	if by.IsConfined() {
		key = memberlist.ServedKey(person)
	}
	device := by.Device()
	return digestOf(slices.Concat(key[:], device[:]))
}

// declarant keeps a device's statement up to date at its home peer. A device that has never served anyone so says nothing.
type declarant struct {
	mesh *Mesh
	work job
	// owed is set while the home peer may lack the statement.
	owed atomic.Bool

	// Only work uses these.
	last statement
	told *link
}

func openDeclarant(m *Mesh) *declarant {
	d := &declarant{mesh: m}
	d.last, d.work = readCache[statement](m, m.members.pathOf("statement")), job{tasks: &m.tasks, work: d.restate, rest: m.timing.settle}
	return d
}

func (d *declarant) restate(ctx context.Context) {
	m, l := d.mesh, d.mesh.resident.current()
	if l == nil || m.members.digestFor(outline) == 0 || m.members.isBorrowed() && !m.config.Device.Chain().IsConfined() {
		return
	}
	v, people := m.directory.view(), []stated{}
	if len(v.listings) == 0 { // Every space would seem to have no host here.
		return
	}
	for _, s := range m.config.Serves(func(host identity.DeviceID) bool { l := v.find(host); return l != nil && !l.Gone }) {
		people = append(people, stated{Tag: servedTag(s.Person, s.Key, m.config.Device.Chain()), Suspension: s.Suspension, Left: s.Left})
	}
	slices.SortFunc(people, func(a, b stated) int { return cmp.Compare(a.Tag, b.Tag) })
	if slices.Equal(people, d.last.People) && (d.last.Serial == 0 || d.told == l) {
		return
	}
	err := d.tell(ctx, people)
	if d.owed.Store(err != nil); err != nil {
		d.told = nil
		m.log.Debug("a home peer was not told of the spaces without hosts", "error", osfile.Cause(err))
	} else {
		d.told = l
	}
}

// tell goes round again if the home peer has a later statement, which is from before this device's home was restored.
func (d *declarant) tell(ctx context.Context, people []stated) error {
	m, later := d.mesh, uint64(0)
	for range 2 {
		if later > 0 || !slices.Equal(people, d.last.People) {
			next := statement{Serial: max(d.last.Serial+1, later+1, uint64(max(time.Now().UnixMilli(), 0))), People: people}
			if err := m.writeState(m.members.pathOf("statement"), next, osfile.Durable); err != nil {
				return err
			}
			d.last = next
		}
		q := &membersQuery{custody: &custodyQuery{State: &statement{Chain: m.config.Device.Chain().Marshal(), Serial: d.last.Serial, People: people}}}
		if shown := m.credentialsFor(ctx, [32]byte{}); shown != nil && shown.Listing != nil { // The gossip may not have brought it.
			q.Put = [][]byte{shown.Listing}
		}
		a, err := m.askHome(ctx, q)
		if err != nil || a.custody == nil {
			return cmp.Or(err, errProtocol)
		} else if a.custody.Later == nil {
			return nil
		}
		later = a.custody.Later.Serial
	}
	return errProtocol
}

// Restate follows a change in what [Config.Serves] returns. It does not wait.
func (m *Mesh) Restate() {
	if m.config.Serves != nil && m.config.Role == RoleDevice {
		m.declarant.work.kick()
	}
}

// custody has the statements that a community peer keeps.
type custody struct {
	mesh *Mesh
	// saving keeps an older state from being written over a newer.
	saving    await.Mutex
	handingOn job

	mu      sync.Mutex
	kept    map[identity.DeviceID]keptStatement
	unsaved bool
	// handed has the serial that each run of another peer is known to keep.
	handed map[handing]uint64
}

type handing struct {
	device identity.DeviceID
	to     holder
}

type keptStatement struct {
	statement
	by identity.Chain
}

func openCustody(m *Mesh) *custody {
	c := &custody{mesh: m, kept: map[identity.DeviceID]keptStatement{}, handed: map[handing]uint64{}}
	c.handingOn = job{tasks: &m.tasks, work: func(context.Context) { c.handOn() }, rest: m.timing.retry}
	for _, s := range readCache[[]statement](m, m.members.pathOf("statements")) {
		if by, err := identity.ParseChain(s.Chain); err == nil {
			c.kept[by.Device()] = keptStatement{s, by}
		}
	}
	return c
}

// answer takes a statement from its device, or with nil from another community peer, and returns any later one.
func (c *custody) answer(from *identity.Chain, s statement) *reply {
	by, err := identity.ParseChain(s.Chain)
	var listed bool
	if err == nil && (from == nil || *from == by) {
		c.mesh.members.with(func(l *memberlist.List) { listed = l.Latest(by.Person()) != nil })
	}
	if !listed {
		return &reply{Refusal: errPolicy}
	}
	latest, refused := c.keep(keptStatement{s, by})
	if refused != 0 {
		return &reply{Refusal: refused}
	} else if from != nil {
		c.share(latest, false)
	}
	a := new(custodyAnswer)
	if latest.Serial > s.Serial || !slices.Equal(latest.People, s.People) {
		a.Later = &latest.statement
	}
	return &reply{Members: new(membersAnswer), Custody: a}
}

// keep stores a statement unless it has a later one, and returns the one that stands. A retired device's last word is that it serves nobody.
func (c *custody) keep(s keptStatement) (latest keptStatement, _ refusal) {
	if c.mesh.office.isRetired(s.by) {
		s.Serial, s.People = math.MaxUint64, nil
	}
	c.mu.Lock()
	cost := statementCost + len(s.People)
	for device, other := range c.kept {
		if device != s.by.Device() && other.by.Person() == s.by.Person() {
			cost += statementCost + len(other.People)
		}
	}
	old, has := c.kept[s.by.Device()]
	isLater := !has || s.Serial > old.Serial
	if isLater && cost <= maxStated {
		c.kept[s.by.Device()], c.unsaved = s, true
	}
	latest = c.kept[s.by.Device()]
	c.mu.Unlock()
	if isLater && cost > maxStated {
		return latest, errFull
	} else if err := c.save(); err != nil {
		c.mesh.log.Warn("cannot save the list of members: check the disk", "error", osfile.Cause(err))
		return latest, errStorage
	}
	return latest, 0
}

func (c *custody) save() error {
	c.saving.Lock()
	defer c.saving.Unlock()
	var all []statement
	c.mu.Lock()
	if c.unsaved {
		for _, s := range c.kept {
			all = append(all, s.statement)
		}
	}
	c.unsaved = false
	c.mu.Unlock()
	if all == nil {
		return nil
	}
	err := c.mesh.writeState(c.mesh.members.pathOf("statements"), all, osfile.Durable)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsaved = c.unsaved || err != nil
	return err
}

// handOn follows a change of the directory, which may have given a person other home peers.
func (c *custody) handOn() {
	c.mu.Lock()
	all := slices.Collect(maps.Values(c.kept))
	c.mu.Unlock()
	for _, s := range all {
		if len(s.People) > 0 {
			c.share(s, false)
		}
	}
}

// share leaves a statement with its person's other home peers, and takes any later one that they have. With again it also asks those that keep it.
func (c *custody) share(s keptStatement, again bool) {
	m, q := c.mesh, &membersQuery{custody: &custodyQuery{State: &s.statement}}
	m.members.with(func(l *memberlist.List) { q.List = l.ID() })
	for _, home := range m.directory.view().homes(s.by.Person()) {
		h := handing{s.by.Device(), home.holder()}
		c.mu.Lock()
		keeps := c.handed[h] == s.Serial
		c.mu.Unlock()
		if home.key() == m.config.Device.ID() || home.down() || keeps && !again {
			continue
		}
		m.tasks.start(func(ctx context.Context) {
			a, err := askAboutMembers(ctx, m.pool.to(home.seed()), q)
			if err != nil || a.custody == nil {
				return
			}
			c.mu.Lock()
			c.handed[h] = s.Serial
			c.mu.Unlock()
			if a.custody.Later != nil {
				_, _ = c.keep(keptStatement{statement{Chain: s.Chain, Serial: a.custody.Later.Serial, People: a.custody.Later.People}, s.by}) // The next poll asks again.
			}
		})
	}
}

// exposure says what the statements leave to a suspended person. Those that name them are compared with
// the other home peers' meanwhile, since a device may have said more to one of those.
func (c *custody) exposure(q pollQuery) (left Exposure) {
	c.mu.Lock()
	all := slices.Collect(maps.Values(c.kept))
	c.mu.Unlock()
	for _, s := range all {
		tag := servedTag(q.Person, q.key, s.by)
		at := slices.IndexFunc(s.People, func(p stated) bool { return p.Tag == tag })
		if at < 0 || c.mesh.office.isRetired(s.by) {
			continue
		}
		var counts bool
		if c.mesh.members.with(func(l *memberlist.List) { counts = !isSuspended(l, s.by.Person()) }); !counts {
			continue
		}
		p := s.People[at]
		if p.Left&Unconfirmed != 0 || p.Suspension < q.Number && p.Left&Regranted != 0 {
			p.Left = p.Left&^(Unconfirmed|Regranted) | Unheard
		}
		left |= p.Left
		c.share(s, true)
	}
	return left
}

func isSuspended(l *memberlist.List, person identity.PersonID) bool {
	return l.Suspensions(person) > 0 && !l.IsMember(person)
}

// isRetired goes by the card in the person's mailbox, if that is here.
func (o *postOffice) isRetired(device identity.Chain) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	b := o.boxes[device.Person()]
	return b != nil && b.retired(device)
}
