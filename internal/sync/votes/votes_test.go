package votes

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
)

// race is a space with three hosts, in which an owner removes an admin while the admin removes a writer.
type race struct {
	g             *authority.Graph
	owner         *identity.Device
	hosts         []*identity.Device
	electorate    Electorate
	removal, late *authority.Record
	// crossing is a third cut, which has seen neither.
	crossing *authority.Record
	book     Book
	serial   uint64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRace() *race {
	owner := identity.NewDevice(identity.NewRecovery())
	g := must(authority.New(must(authority.Genesis(owner, nil, identity.NewSeed()))))
	admit := func(level authority.Level) *identity.Device {
		d := identity.NewDevice(identity.NewRecovery())
		_, records, err := g.GrantCard(owner, identity.Card{Person: d.Person(), Devices: []identity.Chain{d.Chain()}}, authority.Terms{Scope: g.Space().Root(), Level: level})
		for _, r := range must(records, err) {
			must(r, g.Add(r))
		}
		return d
	}
	remove := func(by, whom *identity.Device) *authority.Record {
		return must(g.Remove(by, authority.Audience{Person: whom.Person()}, g.Space().Root(), false))[0]
	}
	r := &race{g: g, owner: owner, hosts: []*identity.Device{admit(authority.Hold), admit(authority.Hold), admit(authority.Hold)}}
	admin, writer := admit(authority.Admin), admit(authority.Write)
	r.removal, r.late, r.electorate = remove(owner, admin), remove(admin, writer), Electorate{Hosts: g.Hosts()}
	r.crossing = remove(owner, writer)
	must(r, g.Add(r.removal))
	must(r, g.Add(r.late))
	return r
}

func (r *race) cast(host int, v Vote) *Vote {
	r.serial++
	v.Serial, v.At = r.serial, time.Unix(int64(r.serial), 0)
	if v.Among == (HostsDigest{}) {
		v.Among = DigestOf(r.electorate.Hosts)
	}
	signed := Sign(r.hosts[host], r.g.Space(), v)
	r.book.Add(signed, true)
	return signed
}

func TestVerdicts(t *testing.T) {
	r := newRace()
	removal, late := []authority.RecordID{r.removal.ID()}, []authority.RecordID{r.late.ID()}
	both := slices.Concat(removal, late)
	first, withheld, hadBoth := Vote{Heads: removal}, Vote{Heads: both, Withheld: late}, Vote{Heads: both}
	unknown := Vote{Heads: []authority.RecordID{r.removal.ID(), {1}}}
	elsewhere := Vote{Heads: removal, Among: DigestOf(r.electorate.Hosts[:1])}
	for name, c := range map[string]struct {
		votes []Vote
		want  Verdict
	}{
		"no votes":                       {nil, Open},
		"one host had the removal first": {[]Vote{first}, Open},
		"most had":                       {[]Vote{first, withheld, hadBoth}, Void},
		"a tie, with one host silent":    {[]Vote{withheld, hadBoth}, Open},
		"most had the cut first":         {[]Vote{withheld, hadBoth, {Heads: late}}, Upheld},
		"most withhold the removal too":  {[]Vote{first, {Heads: both, Withheld: both}}, Open},
		"a voter has unknown records":    {[]Vote{first, unknown}, Open},
		"but knows it to be void":        {[]Vote{first, {Heads: unknown.Heads, Void: late}}, Void},
		"one host alone says it is void": {[]Vote{{Heads: both, Void: late}}, Open},
		"a vote was cast among others":   {[]Vote{first, elsewhere}, Open},
		"a voter's lists were cut short": {[]Vote{hadBoth, {Heads: both, Partial: true}}, Open},
	} {
		r.book = Book{}
		for host, v := range c.votes {
			r.cast(host, v)
		}
		if got := r.book.Judge(r.g, r.late, r.electorate); got != c.want {
			t.Errorf("%s: verdict %d, want %d", name, got, c.want)
		}
	}
}

func TestWhatEarlierHostsOpposedStaysVoid(t *testing.T) {
	r := newRace()
	r.cast(0, Vote{Heads: []authority.RecordID{r.removal.ID()}})
	r.cast(1, Vote{Heads: []authority.RecordID{r.removal.ID()}})
	old := r.electorate.Hosts
	r.electorate.Hosts = []identity.DeviceID{r.hosts[2].ID()}
	r.cast(2, Vote{Heads: r.g.Heads()})
	for endedBy, want := range map[authority.RecordID]Verdict{{1}: Void, r.removal.Seen()[0]: Upheld} {
		r.electorate.Earlier = []Term{{Hosts: old, EndedBy: endedBy}}
		if got := r.book.Judge(r.g, r.late, r.electorate); got != want {
			t.Errorf("verdict %d, want %d", got, want)
		}
	}
}

func TestOneHostThatWasOnceAloneCannotVoidWhatLaterHostsConfirmed(t *testing.T) {
	r := newRace()
	r.cast(0, Vote{Heads: []authority.RecordID{r.removal.ID()}})
	r.cast(1, Vote{Heads: r.g.Heads()})
	r.cast(2, Vote{Heads: r.g.Heads()})
	for endedBy, want := range map[authority.RecordID]Verdict{r.late.ID(): Upheld, r.removal.ID(): Void} {
		r.electorate.Earlier = []Term{{Hosts: []identity.DeviceID{r.hosts[0].ID()}, EndedBy: endedBy}}
		if got := r.book.Judge(r.g, r.late, r.electorate); got != want {
			t.Errorf("verdict %d, want %d", got, want)
		}
	}
}

// The owner's side of a partition goes down to one host, unconfirmed, and later appoints the other two again.
func TestAVoteDoesNotCountForALaterTermOfTheSameHosts(t *testing.T) {
	r := newRace()
	again := must(r.g.Group(r.owner, r.g.Space().Root(), identity.NewSeed()))
	must(r, r.g.Add(again))
	r.cast(0, Vote{Heads: []authority.RecordID{r.removal.ID()}})
	r.cast(1, Vote{Heads: r.g.Heads()})
	r.cast(2, Vote{Heads: r.g.Heads()})
	r.electorate.Earlier = []Term{{Hosts: r.electorate.Hosts, EndedBy: r.removal.ID()}, {Hosts: []identity.DeviceID{r.hosts[0].ID()}, EndedBy: again.ID()}}
	if got := r.book.Judge(r.g, r.late, r.electorate); got != Upheld {
		t.Errorf("verdict %d, want %d", got, Upheld)
	}
}

func TestAHostThatLeftByACrossingChangeOpposesNothing(t *testing.T) {
	r := newRace()
	must(r, r.g.Add(r.crossing))
	removal := []authority.RecordID{r.removal.ID()}
	r.electorate = Electorate{Hosts: []identity.DeviceID{r.hosts[0].ID(), r.hosts[2].ID()}, Earlier: []Term{{Hosts: r.electorate.Hosts, EndedBy: r.removal.ID()}}}
	for want, heads := range map[Verdict][]authority.RecordID{Void: removal, Open: {r.removal.ID(), r.crossing.ID()}} {
		r.book = Book{}
		r.cast(0, Vote{Heads: removal})
		r.cast(1, Vote{Heads: heads})
		if got := r.book.Judge(r.g, r.late, r.electorate); got != want {
			t.Errorf("verdict %d, want %d", got, want)
		}
	}
}

func TestACutIsDatedByTheVoteThatMadeAMajority(t *testing.T) {
	r := newRace()
	removal := []authority.RecordID{r.removal.ID()}
	r.cast(0, Vote{Heads: r.removal.Seen()})
	r.cast(0, Vote{Heads: removal})
	r.cast(0, Vote{Heads: r.g.Heads()})
	if _, ok := r.book.ConfirmedAt(r.g, r.removal.ID(), 3); ok {
		t.Error("one host of three confirmed it")
	}
	second := r.cast(1, Vote{Heads: removal})
	r.cast(2, Vote{Heads: removal})
	if at, ok := r.book.ConfirmedAt(r.g, r.removal.ID(), 3); !ok || !at.Equal(second.At) {
		t.Errorf("confirmed at %v, want %v", at, second.At)
	}
}

func TestAVoteIsSurelyTheFirstOnlyAfterAnotherWithTheSameStore(t *testing.T) {
	r := newRace()
	before, removal := r.removal.Seen(), []authority.RecordID{r.removal.ID()}
	sure := r.cast(0, Vote{Heads: removal, Follows: r.cast(0, Vote{Heads: before}).Serial})
	r.cast(1, Vote{Heads: removal, Follows: r.cast(1, Vote{Heads: before}).Serial, Disk: 1})
	known := r.cast(2, Vote{Heads: before})
	r.serial++
	r.cast(2, Vote{Heads: removal, Follows: r.serial})
	if got := r.book.SurelyFirstWith(r.g, r.removal.ID()); !slices.Equal(got, []*Vote{sure}) {
		t.Errorf("got %d votes", len(got))
	}
	if got := r.book.Through(known.Voter); got != known.Serial {
		t.Errorf("no vote is missing through %d, want %d", got, known.Serial)
	}
}

func TestNoChangedVoteVerifies(t *testing.T) {
	r := newRace()
	v := r.cast(0, Vote{Heads: r.g.Heads(), Withheld: r.removal.Seen(), Void: []authority.RecordID{r.late.ID()}})
	raw := v.AppendTo(nil)
	read := func(b []byte) (*Vote, bool) {
		reader := flat.NewReader(b)
		v := Read(&reader)
		return v, reader.Done() && v.Verify(r.g.Space())
	}
	if again, ok := read(raw); !ok || !bytes.Equal(again.AppendTo(nil), raw) || v.Size() != len(raw) {
		t.Fatal("a vote does not survive its encoding")
	}
	if v.Verify(authority.SpaceID{1}) {
		t.Error("it verifies in another space")
	}
	for i := range raw {
		changed := slices.Clone(raw)
		changed[i] ^= 1
		if _, ok := read(changed); ok {
			t.Errorf("it verifies with byte %d changed", i)
		}
	}
}

func TestAVoteThatWithholdsACutStillDatesIt(t *testing.T) {
	r := newRace()
	removal, late := []authority.RecordID{r.removal.ID()}, []authority.RecordID{r.late.ID()}
	withheld := r.cast(0, Vote{Heads: slices.Concat(removal, late), Withheld: late, Follows: r.cast(0, Vote{Heads: removal}).Serial})
	if dates, supports := r.book.SurelyFirstWith(r.g, r.late.ID()), r.book.FirstFor(r.g, r.late.ID()); !slices.Equal(dates, []*Vote{withheld}) || len(supports) > 0 {
		t.Errorf("%d votes date it, and %d are for it", len(dates), len(supports))
	}
}
