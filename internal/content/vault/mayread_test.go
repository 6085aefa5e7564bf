package vault

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed of TestCanReadEqualsMayRead")
	seedCount = flag.Uint64("seeds", 24, "how many seeds it plays")
)

// Random mixes of writes, grants, removals, changes of owners, recoveries and restarts are played on real nodes. After each
// step, every device must open exactly the versions that a plain model of the manual gives it. The model knows no key.
func TestCanReadEqualsMayRead(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				m := newManual(t, r, *firstSeed+seed)
				defer func() {
					if t.Failed() {
						t.Log("the steps were:\n" + strings.Join(m.steps, "\n"))
					}
				}()
				for range 40 {
					m.step()
					r.settle()
					r.settle()
					if m.check(); t.Failed() {
						return
					}
				}
			})
		})
	}
}

// access is what someone may read of a scope.
type access uint8

const (
	noAccess access = iota
	currentOnly
	withHistory
)

// reader is a person in the model.
type reader struct {
	*member
	name  string
	level authority.Level
	// direct is what their own grants give.
	direct map[Scope]access
	// due are the versions that they must open, and tolerated those that they may or may not: the
	// manual promises nothing about what they could open under an earlier grant, or on a lost device.
	due, tolerated map[item.ID]bool
}

// manual is the model.
type manual struct {
	t      *testing.T
	room   *newsroom
	random *rand.Rand
	steps  []string
	desk   Scope
	// deskForAll is what the desk gives to everyone in the space.
	deskForAll access
	owner      *reader
	people     []*reader
	versions   []Entry
	// away is a writer who is offline, and unsent what they have written meanwhile.
	away   *reader
	unsent []Entry
}

func newManual(t *testing.T, r *newsroom, seed uint64) *manual {
	m := &manual{t: t, room: r, random: rand.New(rand.NewPCG(seed, 0)), desk: r.owner.group()}
	m.owner = m.add(r.owner)
	m.owner.level, m.owner.direct[r.root] = authority.Admin, withHistory
	for range 4 {
		m.add(r.person())
	}
	r.settle()
	return m
}

func (m *manual) add(device *member) *reader {
	p := &reader{member: device, name: fmt.Sprint("person ", len(m.people)), direct: map[Scope]access{}, due: map[item.ID]bool{}, tolerated: map[item.ID]bool{}}
	m.people = append(m.people, p)
	return p
}

func (m *manual) access(p *reader, in Scope) access {
	root := p.direct[m.room.root]
	switch {
	case in != m.desk:
		return root
	case p.level == authority.Admin:
		return max(root, p.direct[in])
	}
	return max(min(root, m.deskForAll), p.direct[in])
}

func (m *manual) note(format string, args ...any) {
	m.steps = append(m.steps, fmt.Sprintf(format, args...))
}

func choose[T any](m *manual, from []T, fit func(T) bool) (chosen T, found bool) {
	if from = slices.DeleteFunc(slices.Clone(from), func(x T) bool { return !fit(x) }); len(from) == 0 {
		return chosen, false
	}
	return from[m.random.IntN(len(from))], true
}

func (m *manual) someone(fit func(*reader) bool) (*reader, bool) {
	return choose(m, m.people, func(p *reader) bool { return p != m.away && fit(p) })
}

func (m *manual) step() {
	steps := []func(){
		m.write, m.write, m.write, m.write, m.write, m.remove, m.remove, m.restore, m.move, m.erase,
		m.grant, m.grant, m.grant, m.narrow, m.openDesk, m.breakOff, m.revoke, m.travel, m.travel, m.handOver, m.recover, m.restart,
	}
	for before := len(m.steps); len(m.steps) == before; {
		steps[m.random.IntN(len(steps))]()
	}
}

func (m *manual) scope() Scope { return []Scope{m.room.root, m.room.root, m.desk}[m.random.IntN(3)] }

// wrote notes a version. Everyone who reads the scope as it is written gets it.
func (m *manual) wrote(by *reader, what string, e Entry) {
	m.note("%s %s %.6s, desk: %v, as %.6s", by.name, what, e.Resource, e.Scope == m.desk, e.Version)
	if by == m.away {
		m.unsent = append(m.unsent, e)
		return
	}
	m.versions = append(m.versions, e)
	for _, p := range m.people {
		p.due[e.Version] = m.access(p, e.Scope) != noAccess
	}
}

func (m *manual) write() {
	in := m.scope()
	by, _ := choose(m, m.people, func(p *reader) bool { return p.level == authority.Admin || p.level == authority.Write && in != m.desk })
	if m.away != nil && m.random.IntN(2) == 0 {
		by, in = m.away, m.room.root
	}
	m.wrote(by, "writes", by.put(in, fmt.Sprint(m.random.IntN(3)), fmt.Sprint(len(m.steps))))
}

// current returns the version that the owner is shown of some document, which has every key.
func (m *manual) current(deleted bool) (Entry, bool) {
	e, found := choose(m, m.versions, func(e Entry) bool {
		now, err := m.owner.Stat(e.Scope, e.Resource, item.ID{})
		return err == nil && now.Deleted == deleted && now.Successor == item.ResourceID{}
	})
	return e, found
}

func (m *manual) remove() {
	if e, found := m.current(false); found {
		m.wrote(m.owner, "deletes", ok(m.owner.Remove(m.t.Context(), e.Scope, e.Resource)))
	}
}

func (m *manual) restore() {
	if e, found := m.current(true); found && !e.Deleted {
		m.wrote(m.owner, "restores", ok(m.owner.Restore(m.t.Context(), e.Scope, e.Resource, e.Version)))
	}
}

func (m *manual) move() {
	if e, found := m.current(false); found && e.Scope != m.desk {
		m.wrote(m.owner, "moves in", ok(m.owner.Move(m.t.Context(), e.Scope, e.Resource, m.desk, fmt.Sprint("moved ", len(m.steps)))))
		m.wrote(m.owner, "moves away", ok(m.owner.Stat(e.Scope, e.Resource, item.ID{})))
	}
}

func (m *manual) erase() {
	e, found := m.current(m.random.IntN(2) == 0)
	if !found || m.away != nil {
		return
	}
	if now := ok(m.owner.Stat(e.Scope, e.Resource, item.ID{})); now.Deleted || m.owner.versionsOf(e) == 1 {
		m.note("all of %.6s is erased", e.Resource)
		ok(m.owner.EraseDocument(m.t.Context(), e.Scope, e.Resource))
		m.versions = slices.DeleteFunc(m.versions, func(other Entry) bool { return other.Resource == e.Resource })
	} else {
		m.note("version %.6s is erased", now.Version)
		ok(m.owner.EraseVersions(m.t.Context(), e.Scope, e.Resource, []item.ID{now.Version}))
		m.versions = slices.DeleteFunc(m.versions, func(other Entry) bool { return other.Version == now.Version })
	}
}

func (m *manual) terms(in Scope, granter *reader) (authority.Terms, access) {
	terms := authority.Terms{Scope: in.ID, Level: authority.Read, NoHistory: m.random.IntN(2) == 0}
	if terms.NoHistory || granter.direct[m.room.root] != withHistory {
		return terms, currentOnly
	}
	return terms, withHistory
}

// grant lets someone in, or gives them the history. Only the owner and the admins grant.
func (m *manual) grant() {
	in := m.scope()
	by, _ := m.someone(func(p *reader) bool { return p.level == authority.Admin })
	terms, gives := m.terms(in, by)
	to, found := m.someone(func(p *reader) bool { return p.direct[in] < gives && (in != m.desk || p.level != authority.Admin) })
	if !found {
		return
	}
	if in != m.desk {
		if to.level == authority.None {
			to.level = []authority.Level{authority.Read, authority.Write, authority.Admin}[m.random.IntN(3)]
		}
		terms.Level = to.level
	}
	m.note("%s lets %s in at %v, desk: %v, history: %v", by.name, to.name, terms.Level, in == m.desk, gives == withHistory)
	terms.To.Person, to.direct[in] = to.device.Person(), gives
	by.closePast(terms)
	by.record(func(g *authority.Graph) ([]*authority.Record, error) {
		_, all, err := g.GrantCard(by.device, to.device.Card(), terms)
		return all, err
	})
	m.room.check(by.Supply(in.Space, []identity.DeviceID{to.me}))
	to.join()
}

// narrow takes the history from a reader or a writer, who may keep what they have opened.
func (m *manual) narrow() {
	root := m.room.root
	p, found := m.someone(func(p *reader) bool { return p.level != authority.Admin && p.direct[root] == withHistory })
	if !found {
		return
	}
	m.note("%s loses the history", p.name)
	m.owner.replace(authority.Terms{To: authority.Audience{Person: p.device.Person()}, Scope: root.ID, Level: p.level, NoHistory: true})
	p.direct[root] = currentOnly
	p.forget()
}

// replace gives someone narrower terms.
func (m *member) replace(terms authority.Terms) {
	m.closePast(terms)
	m.record(func(g *authority.Graph) ([]*authority.Record, error) {
		grant := ok(g.Grant(m.device, terms))
		cuts, err := g.Replace(m.device, grant, grant)
		return append([]*authority.Record{grant}, cuts...), err
	})
	m.room.check(m.Rekey(m.room.root.Space))
}

// closePast does what the peer does before a grant.
func (m *member) closePast(terms authority.Terms) {
	var opened []authority.Opening
	m.room.check(m.node.Graph(m.room.root.Space, func(g *authority.Graph) {
		terms.Via = ok(g.Grant(m.device, terms)).Via()
		opened = g.Opened(terms)
	}))
	for _, opening := range opened {
		in, horizon := Scope{m.room.root.Space, opening.Scope}, authority.RecordID{}
		if opening.Same && !m.LacksInventory(in) {
			continue
		}
		if m.NeedsHorizon(in, !opening.Limited) {
			horizon = m.drawHorizon(in)
		}
		m.room.check(m.TakeInventory(m.room.t.Context(), in, horizon, opening.History))
	}
}

func (m *manual) openDesk() {
	terms, gives := m.terms(m.desk, m.owner)
	if gives <= m.deskForAll {
		return
	}
	m.note("the desk is opened to all, history: %v", gives == withHistory)
	terms.To.Scope, m.deskForAll = m.room.root.ID, gives
	m.owner.closePast(terms)
	m.owner.record(func(g *authority.Graph) ([]*authority.Record, error) {
		grant, err := g.Grant(m.owner.device, terms)
		return []*authority.Record{grant}, err
	})
	m.room.check(m.owner.Supply(m.desk.Space, nil))
}

func (m *manual) breakOff() {
	by, _ := m.someone(func(p *reader) bool { return p.level == authority.Admin })
	m.note("%s breaks a grant off", by.name)
	by.drawHorizon(m.scope())
}

func (m *manual) revoke() {
	p, found := m.someone(func(p *reader) bool { return p != m.owner && p.level != authority.None })
	if !found {
		return
	}
	m.note("%s is removed", p.name)
	m.owner.record(func(g *authority.Graph) ([]*authority.Record, error) {
		return g.Remove(m.owner.device, authority.Audience{Person: p.device.Person()}, m.room.root.ID, true)
	})
	m.room.check(m.owner.Rekey(m.desk.Space))
	p.level = authority.None
	clear(p.direct)
	p.forget()
}

// forget makes what was due merely tolerated.
func (p *reader) forget() {
	for id, due := range p.due {
		p.tolerated[id] = p.tolerated[id] || due
	}
	clear(p.due)
}

// travel takes a writer offline, or brings them back. What they wrote meanwhile crossed every grant made meanwhile.
func (m *manual) travel() {
	if p := m.away; p != nil {
		m.note("%s is back", p.name)
		p.setOffline(false)
		for _, e := range m.unsent {
			for _, other := range m.people {
				other.tolerated[e.Version] = true
			}
			p.due[e.Version], m.owner.due[e.Version] = true, true
		}
		m.away, m.versions, m.unsent = nil, append(m.versions, m.unsent...), nil
	} else if p, found := m.someone(func(p *reader) bool { return p != m.owner && p.level >= authority.Write }); found {
		m.note("%s goes offline", p.name)
		m.away = p
		p.setOffline(true)
	}
}

func (m *manual) handOver() {
	heir, found := m.someone(func(p *reader) bool { return p != m.owner && p.level == authority.Admin })
	if !found || m.away != nil {
		return
	}
	m.note("%s takes over from %s", heir.name, m.owner.name)
	ok(m.owner.Bequeath(m.desk.Space, []identity.PersonID{heir.device.Person()}, authority.Enactment{}))
	m.room.settle()
	heir.succeed(m.owner.member)
	m.room.check(heir.Rekey(m.desk.Space))
	former := m.owner
	m.owner, heir.direct[m.room.root], former.level = heir, withHistory, authority.None
	clear(former.direct)
	former.forget()
}

func (m *manual) recover() {
	if p, found := m.someone(func(p *reader) bool { return p.level != authority.None }); found {
		m.note("%s recovers", p.name)
		p.member = p.recovered()
		p.forget()
	}
}

func (m *manual) restart() {
	p, _ := m.someone(func(*reader) bool { return true })
	m.note("%s restarts", p.name)
	p.restart()
}

// check first gives each reader the current version of every document that is there, and with history the rest of it.
func (m *manual) check() {
	for _, p := range m.people {
		listed := map[Scope]map[item.ResourceID]item.ID{m.room.root: {}, m.desk: {}}
		for _, e := range m.versions {
			now, err := m.owner.Stat(e.Scope, e.Resource, item.ID{})
			if err != nil {
				m.t.Fatalf("the owner, document %.6s: %v", e.Resource, err)
			}
			has := m.access(p, e.Scope)
			gets := p == m.owner || !now.Deleted && (has == withHistory || has == currentOnly && now.Version == e.Version)
			if p == m.away { // It may be gone again before they are back.
				p.tolerated[e.Version] = p.tolerated[e.Version] || gets
				continue
			}
			p.due[e.Version] = p.due[e.Version] || gets
			if !now.Deleted {
				listed[e.Scope][e.Resource] = now.Version
			}
			_, err = p.Stat(e.Scope, e.Resource, e.Version)
			if p.due[e.Version] && err != nil || !p.due[e.Version] && !p.tolerated[e.Version] && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrForbidden) {
				m.t.Errorf("%s, version %.6s: due is %v, and reading it gives %v", p.name, e.Version, p.due[e.Version], err)
			}
		}
		for in, want := range listed {
			if p == m.away || m.access(p, in) == noAccess {
				continue
			}
			listing, got := ok(p.List(in)), map[item.ResourceID]item.ID{}
			for _, e := range listing.Entries {
				got[e.Resource] = e.Version
			}
			if !maps.Equal(got, want) || listing.Locked > 0 {
				m.t.Errorf("%s lists %.6s with %d locked; want %.6s", p.name, got, listing.Locked, want)
			}
		}
	}
}
