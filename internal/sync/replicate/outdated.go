package replicate

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/protocol"
)

// ErrParked reports a space that has started a rule set which this release does not know.
var ErrParked = errors.New("the space has started rules that this version of Harborline does not know, so it is paused here until you upgrade")

// outdated parks a space that has left this release behind. A parked space keeps what it has, and takes in the records that it can read.
// It sends none, but a removal that this node has signed, with its past: a stolen device must not wait for an upgrade.
//
// The raise that parks it is kept beside the graph. So what this node signs meanwhile has not seen the raise,
// and a removal of its signer still comes in, and ends the parking.
type outdated struct {
	parked bool
	raises []*authority.Record
	// ownCuts is set while it is parked.
	ownCuts []authority.RecordID
	// sentBy has the last such record from each host.
	sentBy map[identity.DeviceID]authority.RecordID
}

// keepsOut reports whether a record would start rules that this node lacks. It came on a channel, or with nil did not.
func (o *outdated) keepsOut(s *space, r *authority.Record, from *channel) bool {
	if s.graph == nil || !r.Raises() || s.n.opening || s.graph.WouldRaise(r) <= s.n.rules() {
		return false
	}
	if from != nil {
		if from.host {
			collect.Put(&o.sentBy, from.link.peer, r.ID())
		}
		from.records.onUnreadable([]authority.RecordID{r.ID()})
	}
	if !o.parked && s.believesRaise(r) {
		o.raises = append(o.raises, r)
		s.n.disk.storeMark(flat.AppendBytes(layout.Meta(layout.TagRaise, s.id, 0), r.Bytes()))
		s.n.disk.wantSync()
		o.follow(s)
	}
	return true
}

// believesRaise reports whether to park. An owner signs a raise only once most hosts can read it. Hosts and owners wait to see that
// they have, since one that nobody reads would otherwise stop the very peers that could remove its signer.
func (s *space) believesRaise(r *authority.Record) bool {
	hosts := s.graph.Hosts()
	if len(hosts) == 0 || !s.host && !s.graph.IsOwner(s.n.self) {
		return true
	}
	senders := slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool { return s.outdated.sentBy[host] != r.ID() })
	return freshness.Voters{Steady: hosts}.Majority(senders)
}

func (o *outdated) restore(r *flat.Reader) error {
	raise, err := authority.ParseTrusted(r.Bytes())
	o.raises = append(o.raises, raise)
	return err
}

// follow parks the space or ends that, after a change of its records.
func (o *outdated) follow(s *space) {
	known, was := s.n.rules(), o.parked
	o.parked = s.graph.Raised() > known || slices.ContainsFunc(o.raises, func(r *authority.Record) bool { return s.graph.WouldRaise(r) > known })
	if o.followOwnCuts(s); o.parked == was {
		return
	}
	if o.parked {
		s.n.cfg.Log.Warn("a space has started later rules, and is paused here until harborline is upgraded")
		for _, l := range s.n.links { // A write outlives its channel.
			l.port.Recall()
		}
		for _, c := range s.channels { // Nobody is to wait for the records that it has announced.
			c.records.announce = c.records.announce || c.records.heard && c.membership != authority.Stranger
		}
	} else {
		for _, c := range s.channels { // What they brought meanwhile was dropped, and comes again only on a new connection.
			c.link.port.Close()
		}
	}
	s.n.audit(observe.Audit{Kind: observe.AuditParked, Space: s.id, Void: !o.parked})
	s.reroute()
	s.restep()
	s.wakeChannels()
	s.n.emit(observe.Event{Kind: observe.FreshnessChanged, Space: s.id})
}

// followOwnCuts plans afresh what to send when a parked node has signed a removal, since that needs records which were passed over.
func (o *outdated) followOwnCuts(s *space) {
	had := len(o.ownCuts)
	o.ownCuts = nil
	for i := 0; o.parked && i < s.graph.Len(); i++ {
		if r := s.graph.At(i); r.IsCut() && (r.Signer() == s.n.self || r.Signer() == nobody && !s.n.cfg.Community) { // A relayed retirement has no signer.
			o.ownCuts = append(o.ownCuts, r.ID())
		}
	}
	for _, c := range s.channels {
		if len(o.ownCuts) > had && c.records.heard {
			c.records.replan(0)
			c.wake()
		}
	}
}

// withholds reports whether a record stays here for as long as the space is parked.
func (o *outdated) withholds(s *space, r *authority.Record) bool {
	return o.parked && !s.graph.Covers(o.ownCuts, r.ID())
}

// listen keeps a parked space in reach of those from whom a removal could come.
func (o *outdated) listen(rt *routes) {
	peers := rt.space.graph.Hosts()
	if len(peers) == 0 {
		peers = rt.ranked(rt.space.graph.Members())
		peers = peers[:min(len(peers), directReach)]
	}
	rt.primary = nil
	for _, peer := range peers {
		rt.join(peer, protocol.Quiet, otherBackoff)
	}
}

// limit keeps a report on a parked space from saying that it is current, or soon will be.
func (o *outdated) limit(report freshness.Report) freshness.Report {
	if o.parked {
		return freshness.Report{State: freshness.CutOff, AsOf: report.AsOf, Unproven: report.Unproven}
	}
	return report
}

// parked reports whether the channel's space is.
func (c *channel) parked() bool { return c.space != nil && c.space.outdated.parked }

// mayBeTooNew reports whether a channel's frames may have forms that this release does not know.
func (l *Link) mayBeTooNew(number protocol.Channel) bool {
	l.n.lock()
	defer l.n.unlock()
	c := l.channels[number]
	return c != nil && !c.admission.strange() && (c.parked() || c.records.unreadable)
}

// rules returns the latest rule set that this node knows.
func (n *Node) rules() uint64 { return max(n.cfg.Rules, authority.LatestRules) }

// Parked reports whether a space has started a rule set that this release does not know.
func (n *Node) Parked(id authority.SpaceID) bool {
	n.lock()
	defer n.unlock()
	return n.spaces[id] != nil && n.spaces[id].outdated.parked
}
