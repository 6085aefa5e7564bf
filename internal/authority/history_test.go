package authority

import (
	"errors"
	"slices"
	"sync"

	"pgregory.net/rapid"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// history is a set of well-formed records, with the oracle that holds them.
type history struct {
	records []*Record // each after its past
	n       *naive
	devices []string
}

// randomCast is small, so that records collide. It has devices below devices, and
// one key that acts for two people.
var randomCast = []string{"olga", "olga>phone", "omar", "ann", "ann>phone", "ann.2", "bob", "cat", "dan", "dan.2=cat"}

// randomOwners are those whom successions list.
var randomOwners = []string{"olga", "omar", "ann", "bob"}

var randomGenesis = sync.OnceValue(func() *Record {
	return must(Genesis(dev("olga"), []identity.PersonID{who("omar")}, seed("random")))
})

var notices = sync.OnceValue(func() map[string]*identity.Retirement {
	all := map[string]*identity.Retirement{}
	for _, name := range randomCast {
		all[name] = new(must(recovery(name).Retire(dev(name).Chain(), dev("ann.2").ID())))
	}
	return all
})

// author writes a random history. Nobody in it is honest: any device, live or
// not, signs anything that it once could, and claims to have seen what it likes.
type author struct {
	t *rapid.T
	history
	g           *Graph
	successions bool
}

func drawHistory(t *rapid.T) history {
	genesis := randomGenesis()
	a := author{t, history{[]*Record{genesis}, newNaive(genesis), randomCast}, must(New(genesis)), rapid.Bool().Draw(t, "successions")}
	for range 10 * rapid.IntRange(1, 8).Draw(t, "length") {
		a.offer(a.draft())
	}
	return a.history
}

// roll is uniform, where rapid's own integers favour the small.
func (a *author) roll(n int) int {
	return int(rapid.Uint64().Draw(a.t, "roll") * 0x9e3779b97f4a7c15 >> 33 % uint64(n))
}

func (a *author) oneIn(n int) bool { return a.roll(n) == n-1 }

func pick[T any](a *author, items []T) (item T) {
	if len(items) > 0 {
		item = items[a.roll(len(items))]
	}
	return item
}

// find returns the ID of a record that fits, and now and then of one that does not.
func (a *author) find(fits func(*Record) bool) RecordID {
	if a.oneIn(40) {
		return pick(a, a.records).ID()
	}
	return pick(a, a.where(fits))
}

func (a *author) where(fits func(*Record) bool) (ids []RecordID) {
	for _, r := range a.records {
		if fits(r) {
			ids = append(ids, r.ID())
		}
	}
	return ids
}

func (a *author) some(fits func(*Record) bool) []RecordID {
	if a.oneIn(2) {
		return nil
	}
	return slices.DeleteFunc(a.where(fits), func(RecordID) bool { return a.oneIn(4) })
}

func isGrant(r *Record) bool { return r.Kind() == KindGrant }

func isScope(r *Record) bool { return r.Kind() == KindGenesis || r.Kind() == KindGroup }

func grantsToPerson(p identity.PersonID) func(*Record) bool {
	return func(r *Record) bool { return isGrant(r) && r.Person() == p }
}

func (a *author) draft() (Draft, Signer) {
	d := Draft{Space: a.g.Space(), Seen: a.g.Heads()}
	if a.oneIn(3) {
		d.Seen = []RecordID{pick(a, a.records).ID()}
	}
	subject := pick(a, randomCast)
	d.Kind = pick(a, []Kind{
		KindGrant, KindGrant, KindGrant, KindGrant, KindGrant, KindGrant, KindGrant, KindGrant, KindGrant, KindGrant,
		KindDevice, KindDevice, KindDevice, KindDevice, KindDevice, KindGroup, KindRevoke, KindRevoke, KindRemove, KindRemove, KindRetire,
	})
	if a.successions && a.oneIn(8) {
		return a.succeed(d)
	}
	if a.oneIn(12) {
		d.Kind = pick(a, []Kind{KindHorizon, KindHorizon, KindSetting})
	}
	switch d.Kind {
	case KindDevice:
		d.Chain, d.Target = dev(subject).Chain(), a.find(grantsToPerson(who(subject)))
		if a.successions && a.oneIn(4) {
			d.Target = none
		}
		return d, nil
	case KindRetire:
		return a.retire(d, subject)
	}
	d.DeviceRecord = pick(a, a.where(func(r *Record) bool { return r.Kind() <= KindDevice }))
	chain := a.n.records[d.DeviceRecord].Chain()
	if a.g.EverOwned(chain.Person()) == a.oneIn(8) {
		d.Via = a.find(grantsToPerson(chain.Person()))
	}
	a.terms(&d, who(subject))
	return d, unsigned(chain.Device())
}

func (a *author) terms(d *Draft, subject identity.PersonID) {
	via := a.n.records[d.Via]
	if d.Scope = ScopeID(a.find(isScope)); via != nil && isGrant(via) && !a.oneIn(3) {
		d.Scope = via.Scope()
	}
	switch d.Kind {
	case KindGroup:
		d.Nonce = seed(string(rune(len(a.records))))
	case KindHorizon:
		d.Via = none
	case KindSetting:
		d.Via, d.Scope, d.Lease = none, ScopeID{}, pick(a, []LeaseSeconds{MinLease, MaxLease, NoLease})
	case KindGrant:
		d.Level = pick(a, []Level{Hold, Read, Read, Comment, Write, Write, Admin, Admin})
		d.NoHistory, d.Relay = d.Level != Hold && a.oneIn(4), d.Level == Hold && a.oneIn(4)
		if a.oneIn(6) {
			d.Target = a.find(isScope)
			return
		}
		d.Person, d.CanShare = subject, d.Level != Hold && !a.oneIn(4)
		d.Overrides = a.some(func(r *Record) bool { return r.Kind() == KindRemove && r.Person() == subject })
		d.OverridesPast = a.oneIn(5)
		if d.Level != Hold && len(a.records)%3 == 0 {
			d.Until = 1
		}
	case KindRevoke:
		d.Scope, d.Target = ScopeID{}, a.find(isGrant)
		d.Keep = a.some(func(r *Record) bool { return isGrant(r) && r.Via() == d.Target })
	default:
		d.Person, d.Keep = subject, a.some(isGrant)
	}
}

// succeed mostly follows the latest terms. Now and then it makes a rival, or an earlier succession again.
func (a *author) succeed(d Draft) (Draft, Signer) {
	isTerm := func(r *Record) bool { return r.Kind() == KindGenesis || r.Kind() == KindSuccession }
	some := func(oneIn int) (picked []identity.PersonID) {
		return slices.DeleteFunc(people(randomOwners...), func(identity.PersonID) bool { return a.oneIn(oneIn) })
	}
	d.Kind, d.Owners = KindSuccession, some(3)
	for _, t := range a.g.latestTerms() {
		d.Follows = append(d.Follows, a.g.At(int(t.records[0])).ID())
	}
	if a.oneIn(4) {
		d.Follows = []RecordID{a.find(isTerm)}
	}
	if a.oneIn(3) {
		d.Trustees = Quorum{some(2), 1 + a.roll(2)}
	}
	if again := a.n.records[pick(a, a.where(isTerm))]; again.Kind() == KindSuccession && a.oneIn(5) {
		d.Seen, d.Follows, d.Owners, d.Trustees = again.Seen(), again.Follows(), again.Owners(), again.Charter().Trustees
	}
	for _, p := range some(6) {
		d.Approvals = append(d.Approvals, Approval{By: p})
	}
	return d, unsigned(dev("ann").ID())
}

func (a *author) retire(d Draft, subject string) (Draft, Signer) {
	if a.oneIn(3) {
		d.Notice = notices()[subject]
		return d, nil
	}
	if d.Keep = a.some(isGrant); a.oneIn(3) {
		d.Notice = notices()[subject]
		return d, unsigned(dev("ann.2").ID())
	}
	d.Chain = dev(subject).Chain()
	return d, unsigned(pick(a, append(d.Chain.Devices(), identity.DeviceID(who(subject)))))
}

// offer adds a record if it is well formed, on which the two evaluators must agree.
func (a *author) offer(d Draft, signer Signer) {
	r, err := d.Sign(signer)
	if err != nil || a.g.Has(r.ID()) {
		return
	}
	err = a.g.Add(r)
	if want := a.n.wellFormed(r); want != (err == nil) || err != nil && !errors.Is(err, ErrMalformed) {
		a.t.Fatalf("%s record: Add = %v, but well formed = %v", r.Kind(), err, want)
	}
	if err == nil {
		a.records, a.n.records[r.ID()] = append(a.records, r), r
	}
}

// failer is a *testing.T or a *rapid.T.
type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// replay delivers the records to a new peer, shuffled and with repeats.
func (h history) replay(t failer, order uint64, each func(*Graph, *Record)) *Graph {
	t.Helper()
	g := must(New(h.records[0]))
	err := deliver(g, shuffled(slices.Concat(h.records, h.records[:len(h.records)/3]), order), func(r *Record) {
		if each != nil {
			each(g, r)
		}
	})
	if err != nil {
		t.Fatalf("deliver: %v", err)
	}
	return g
}

func equal[T comparable](t failer, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s = %v, want %v", what, got, want)
	}
}

func sameIDs[T ~[32]byte](t failer, what string, got, want []T) {
	t.Helper()
	if want = codec.SortIDs(slices.Clone(want)); !slices.Equal(got, want) {
		t.Fatalf("%s = %v, want %v", what, got, want)
	}
}

// compare checks g's answers against the oracle's.
func (h history) compare(t failer, g *Graph) {
	t.Helper()
	now, uncut := h.n.now(), h.n.under(nil)
	sameIDs(t, "Heads", g.Heads(), h.n.heads())
	sameIDs(t, "Owners", g.Owners(), now.owners)
	for _, r := range h.n.records.ofKind(KindGrant) {
		equal(t, "Live", g.Live(r.ID()), slices.Contains(now.grants, r))
	}
	var members, hosts []identity.DeviceID
	readers := map[ScopeID][]identity.DeviceID{}
	for _, name := range h.devices {
		id := dev(name).ID()
		personal, levels, ever := now.levels(who(name)), now.deviceLevels(id), uncut.deviceLevels(id)
		for _, scope := range g.Scopes() {
			equal(t, "Level of "+name, g.Level(who(name), scope), personal[scope])
			equal(t, "DeviceLevel of "+name, g.DeviceLevel(id, scope), levels[scope])
			equal(t, "EverHeld of "+name, g.EverHeld(id, scope), ever[scope] >= Hold)
			if levels[scope] >= Read && now.member(id) {
				readers[scope] = append(readers[scope], id)
			}
		}
		equal(t, "Membership of "+name, g.Membership(id), h.n.membership(id))
		equal(t, "IsOwner of "+name, g.IsOwner(id), now.isOwner(id))
		if now.member(id) {
			members = append(members, id)
		}
		if now.has(id, makesHost) {
			hosts = append(hosts, id)
		}
	}
	sameIDs(t, "Members", g.Members(), members)
	sameIDs(t, "Hosts", g.Hosts(), hosts)
	equal(t, "Policy", g.Policy().Hosts, h.n.policy().Hosts)
	for _, scope := range g.Scopes() {
		var got []identity.DeviceID
		for _, chain := range g.Readers(scope) {
			got = append(got, chain.Device())
		}
		sameIDs(t, "Readers", got, readers[scope])
	}
}
