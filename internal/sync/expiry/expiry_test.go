package expiry

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

const until authority.EndDate = 2e9

// host is the only one of a space with a guest, whose grant ends, and a colleague.
type host struct {
	t                      *testing.T
	self, guest, colleague *identity.Device
	graph                  *authority.Graph
	grant                  authority.RecordID
	dates                  Dates
	now                    time.Time
	peers                  []Peer
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newHost(t *testing.T, now time.Time) *host {
	device := func() *identity.Device { return identity.NewDevice(identity.NewRecovery()) }
	owner, h := device(), &host{t: t, self: device(), guest: device(), colleague: device(), now: now}
	h.graph = must(authority.New(must(authority.Genesis(owner, nil, identity.NewSeed()))))
	grant := func(to *identity.Device, level authority.Level, until authority.EndDate) authority.RecordID {
		r, all, err := h.graph.GrantCard(owner, to.Card(), authority.Terms{Scope: h.graph.Space().Root(), Level: level, Until: until})
		for _, added := range must(all, err) {
			if err := h.Apply(added); err != nil {
				t.Fatal(err)
			}
		}
		return r.ID()
	}
	grant(h.self, authority.Hold, 0)
	grant(h.colleague, authority.Read, 0)
	h.grant = grant(h.guest, authority.Read, until)
	return h
}

func (h *host) Graph() *authority.Graph         { return h.graph }
func (h *host) Now() time.Time                  { return h.now }
func (h *host) Peers() int                      { return len(h.peers) }
func (h *host) Peer(i int) Peer                 { return h.peers[i] }
func (h *host) Answering(int) (bool, time.Time) { return true, h.now }
func (h *host) Failed(err error)                { h.t.Error(err) }
func (*host) Host() bool                        { return true }
func (*host) Witnessed() bool                   { return true }
func (*host) CaughtUp() bool                    { return true }
func (*host) WakeAt(time.Time)                  {}
func (*host) AskAgain(int)                      {}
func (*host) Tell(authority.EndDate)            {}
func (*host) Reconsider()                       {}
func (*host) StoreAlleged(authority.EndDate)    {}

func (h *host) Apply(r *authority.Record) error {
	err := h.graph.Add(r)
	h.dates.Note(h, r)
	return err
}

func (h *host) Expire(grant authority.RecordID) (*authority.Record, error) {
	return h.graph.Expire(h.self, grant)
}

func TestNoGrantIsRevokedOnTheWordOfOneClock(t *testing.T) {
	type outcome struct{ revoked, servesNobody, barsGuest bool }
	before, after := timeOf(until).Add(-time.Hour), timeOf(until)
	guest, colleague := func(h *host) *identity.Device { return h.guest }, func(h *host) *identity.Device { return h.colleague }
	for name, c := range map[string]struct {
		now     time.Time
		witness func(*host) *identity.Device
		says    authority.EndDate
		want    outcome
	}{
		"nobody is in reach":           {now: after, want: outcome{servesNobody: true}},
		"a colleague agrees":           {after, colleague, until, outcome{revoked: true}},
		"a colleague denies it":        {after, colleague, 0, outcome{}},
		"only the guest denies it":     {after, guest, 0, outcome{servesNobody: true}},
		"only a colleague says it has": {before, colleague, until, outcome{barsGuest: true}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, c.now)
			if c.witness != nil {
				h.peers = []Peer{{ID: c.witness(h).ID(), Member: true, Ended: c.says, Clock: Clock{HeardAt: h.now}}}
			}
			h.dates.Tick(h)
			if got := (outcome{!h.graph.Live(h.grant), h.dates.Overdue(h), h.dates.Bars(h, h.guest.ID())}); got != c.want {
				t.Errorf("%+v, and it should be %+v", got, c.want)
			}
		})
	}
}
