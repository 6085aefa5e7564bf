package history

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/store"
)

// cast is a space with an owner, a writer, a reader and one host.
type cast struct {
	t                           *testing.T
	owner, writer, reader, host *identity.Device
	graph                       *authority.Graph
	writersGrant                authority.RecordID
	epoch                       *item.Item
	made                        byte
}

func add(t *testing.T, g *authority.Graph, records ...*authority.Record) {
	t.Helper()
	for _, r := range records {
		if err := g.Add(r); err != nil {
			t.Fatal(err)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newCast(t *testing.T) *cast {
	device := func() *identity.Device { return identity.NewDevice(identity.NewRecovery()) }
	c := &cast{t: t, owner: device(), writer: device(), reader: device(), host: device()}
	c.graph = must(authority.New(must(authority.Genesis(c.owner, nil, identity.NewSeed()))))
	grant := func(to *identity.Device, level authority.Level) authority.RecordID {
		r, all, err := c.graph.GrantCard(c.owner, to.Card(), authority.Terms{Scope: c.graph.Space().Root(), Level: level})
		add(t, c.graph, must(all, err)...)
		return r.ID()
	}
	grant(c.host, authority.Hold)
	grant(c.reader, authority.Read)
	c.writersGrant = grant(c.writer, authority.Write)
	c.epoch = c.sign(c.owner, authority.Admin, item.Body{Kind: item.Epoch})
	return c
}

func (c *cast) sign(by *identity.Device, level authority.Level, body item.Body) *item.Item {
	c.t.Helper()
	space := c.graph.Space()
	grants, ok := c.graph.Proof(by.ID(), space.Root(), level)
	if !ok {
		c.t.Fatalf("the signer lacks the level %v", level)
	}
	body.Stamp = item.Stamp{Space: space, Scope: space.Root(), Heads: slices.Clone(c.graph.Heads()), Grants: grants}
	return must(item.Sign(by, body))
}

// version signs one of the cast's only document.
func (c *cast) version(by *identity.Device, parents ...*item.Item) *item.Item {
	c.made++
	return c.sign(by, authority.Write, item.Body{Kind: item.Version, Epoch: c.epoch.ID, Parents: codec.SortIDs(idsOf(parents...)), Sealed: []byte{c.made}})
}

func idsOf(items ...*item.Item) (list []item.ID) {
	for _, it := range items {
		list = append(list, it.ID)
	}
	return list
}

// peer stands in for all that is outside one device's history. It is in reach of nobody, and a call that it does not expect panics.
type peer struct {
	Process
	Disk
	Authority
	Effects
	Store

	cast    *cast
	self    *identity.Device
	node    Node
	space   Space
	scope   *Scope
	now     time.Time
	trust   freshness.Copy
	entries [][]byte
	events  []observe.Event
	removed []store.Ref
	// published are the items that the history has signed.
	published      []*item.Item
	lastRevocation authority.RecordID
}

func (c *cast) peer(self *identity.Device) *peer {
	p := &peer{cast: c, self: self, now: time.Unix(1e9, 0)}
	p.node.Init(Config{Device: self, Store: p, Log: slog.New(slog.DiscardHandler), Born: p.now}, p, p)
	p.node.Add(&p.space, c.graph.Space(), p, p)
	p.scope = p.space.Scope(c.graph.Space().Root())
	p.scope.Held = true
	p.take(c.epoch)
	return p
}

// take stores and indexes items, as a node does with those that it has verified.
func (p *peer) take(items ...*item.Item) {
	p.cast.t.Helper()
	for _, it := range items {
		if missing, err := p.space.Lacking(it); len(missing) > 0 || err != nil {
			p.cast.t.Fatalf("an item lacks %d others: %v", len(missing), err)
		}
		size := uint32(len(it.Raw))
		e := p.space.Insert(layout.Stored{Item: it, Ref: must(p.Append(nil, it.Raw)), RawSize: size, Size: size})
		e.GiveSupport()
		p.scope.NoteForErasures(e)
	}
}

// dispatch has the observer return from all the events so far.
func (p *peer) dispatch() {
	for _, e := range p.events {
		if e.Handled != nil {
			e.Handled()
		}
	}
	p.events = nil
}

func (p *peer) expectHeads(when string, want ...*item.Item) {
	p.cast.t.Helper()
	if got := IDs(p.scope.Documents[0].Heads); !slices.Equal(got, idsOf(want...)) {
		p.cast.t.Errorf("%s the heads are %x, and should be %x", when, got, idsOf(want...))
	}
}

func (p *peer) Now() time.Time           { return p.now }
func (p *peer) Clock() time.Time         { return p.now }
func (p *peer) Reached(t time.Time) bool { return !t.IsZero() && !p.now.Before(t) }
func (p *peer) Emit(e observe.Event)     { p.events = append(p.events, e) }
func (*peer) Opening() bool              { return false }
func (*peer) Audit(observe.Audit)        {}
func (*peer) ErasureAdvanced()           {}
func (*peer) ItemsRemoved()              {}
func (*peer) StateChanged(*Entry)        {}

func (p *peer) Append(_ []byte, body ...[]byte) (store.Ref, error) {
	p.entries = append(p.entries, slices.Concat(body...))
	return p.Last(), nil
}

func (p *peer) ReadAt(ref store.Ref, off, n int) ([]byte, error) {
	return p.entries[ref-1][off : off+n], nil
}

func (p *peer) StoreMark(mark []byte) { must(p.Append(mark)) }
func (p *peer) Last() store.Ref       { return store.Ref(len(p.entries)) }
func (p *peer) Remove(job Removal)    { p.removed = append(p.removed, job.Refs...) }
func (*peer) Failing() bool           { return false }

func (p *peer) Graph() *authority.Graph            { return p.cast.graph }
func (p *peer) Host() bool                         { return p.self == p.cast.host }
func (p *peer) Voters() freshness.Voters           { return freshness.VotersOf(p.cast.graph.Hosts(), nil) }
func (p *peer) Trust() *freshness.Copy             { return &p.trust }
func (p *peer) LastRevocation() authority.RecordID { return p.lastRevocation }
func (*peer) MergeHeads() error                    { return nil }
func (*peer) Doubts(identity.DeviceID) bool        { return false }
func (*peer) AwaitsOwnRevocation() bool            { return false }
func (*peer) Relays(*authority.Record) bool        { return false }

func (p *peer) Publish(it *item.Item, _ []byte, _ bool) error {
	p.published = append(p.published, it)
	p.take(it)
	return nil
}

func (p *peer) WakeIn(d time.Duration) time.Time { return p.now.Add(d) }
func (p *peer) Due(t time.Time) bool             { return p.Reached(t) }
func (*peer) ScopeAdded()                        {}
func (*peer) Changed(*Document)                  {}
func (*peer) ReplanBlobs()                       {}
func (*peer) PlaceStranded()                     {}
func (*peer) WithdrawCondemned(*Scope)           {}
func (*peer) WithdrawDestroyed()                 {}
func (*peer) WithdrawPreviews(*Order)            {}
func (*peer) RenewWithHosts()                    {}
func (*peer) WakeChannels()                      {}
func (*peer) UsesRelays() bool                   { return false }
func (*peer) IsParked(item.ID) bool              { return false }
func (*peer) WaitsLongFor(item.ID) bool          { return false }
