package replicate

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/expiry"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
)

// expiries has a space's end dates, and is the [expiry.Space] that they go by.
type expiries struct {
	space *space
	dates expiry.Dates
}

func (x *expiries) note(r *authority.Record)         { x.dates.Note(x, r) }
func (x *expiries) overdue() bool                    { return x.dates.Overdue(x) }
func (x *expiries) bars(peer identity.DeviceID) bool { return x.dates.Bars(x, peer) }
func (x *expiries) allege()                          { x.dates.Allege(x) }
func (x *expiries) tick()                            { x.dates.Tick(x) }

// refuses reports whether a peer brings work of its own after its last day.
func (x *expiries) refuses(it *item.Item, peer identity.DeviceID) bool {
	s := x.space
	return x.dates.Any() && it.Author == peer && (it.Kind == item.Version || it.Kind == item.Vouch) &&
		s.graph.Outlasted(peer, it.Scope, s.LevelFor(it), it.Grants, x.dates.TakesUntil(x, peer))
}

func (x *expiries) Graph() *authority.Graph { return x.space.graph }
func (x *expiries) Host() bool              { return x.space.host }
func (x *expiries) Witnessed() bool         { return x.space.witnessed }
func (x *expiries) Now() time.Time          { return x.space.n.now }
func (x *expiries) WakeAt(t time.Time)      { x.space.wakeAt(t) }
func (x *expiries) Peers() int              { return len(x.space.channels) }
func (x *expiries) AskAgain(i int)          { x.space.channels[i].link.renewal.askWithin(0) }
func (x *expiries) Reconsider()             { x.space.wakeChannels() }

func (x *expiries) CaughtUp() bool {
	s := x.space
	heard := map[identity.DeviceID]bool{s.n.self: true}
	for _, c := range s.channels {
		if c.membership != authority.Member || !c.link.well() {
			continue
		} else if !c.answered() && !c.clock.heardAt.IsZero() {
			return false
		}
		heard[c.link.peer] = heard[c.link.peer] || c.answered()
	}
	hosts := s.graph.Hosts()
	return len(hosts) == 0 || 2*len(slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool { return !heard[host] })) > len(hosts)
}

func (x *expiries) Peer(i int) expiry.Peer {
	c := x.space.channels[i]
	return expiry.Peer{ID: c.link.peer, Host: c.host, Member: c.membership == authority.Member, Ended: c.clock.theirs.Ended, Clock: c.clock.told()}
}

func (x *expiries) Answering(i int) (bool, time.Time) {
	l := x.space.channels[i].link
	return l.well(), l.renewal.answeredAt
}

func (x *expiries) Tell(ended authority.EndDate) {
	for _, c := range x.space.channels {
		c.tellClock(ended)
		c.askWhen()
	}
}

func (x *expiries) StoreAlleged(date authority.EndDate) {
	x.space.n.disk.remember(binary.BigEndian.AppendUint64(layout.Meta(layout.TagAlleged, x.space.id, 8), uint64(date)))
}

func (x *expiries) Expire(grant authority.RecordID) (*authority.Record, error) {
	return x.space.graph.Expire(x.space.n.cfg.Device, grant)
}

func (x *expiries) Apply(r *authority.Record) error {
	return x.space.apply([]*authority.Record{r}, nil)
}

func (x *expiries) Failed(err error) {
	x.space.n.cfg.Log.Debug("a grant's end is left to other peers", "error", err)
}
