package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/terms"
	"harborline/internal/sync/votes"
)

// voting signs this node's votes on a space's records, and keeps other peers'.
type voting struct {
	space *space
	book  votes.Book
	// subject is the latest record that calls for a vote. One that covers it covers those before it.
	subject authority.RecordID
	// due is set while this node's latest vote may be out of date.
	due  bool
	past hostHistory
	// carried is the latest cut by which this device ended someone's right to cut. It takes the hosts' votes on that
	// from each to the others, since it may be all that joins them, and they need the votes to find that person's later cuts void.
	// With a lone host any cut of its own will do, since nobody else would keep that host's vote.
	carried authority.RecordID
}

// hostHistory has the sets of hosts that a graph has had, in the order of its records.
type hostHistory struct {
	terms []votes.Term
	hosts []identity.DeviceID
}

// note follows the addition of a record to a graph, and returns what it did to the hosts.
func (h *hostHistory) note(g *authority.Graph, r *authority.Record) (change freshness.Change) {
	if !r.IsCut() && r.Kind() != authority.KindRoster && r.Level() != authority.Hold && (r.Kind() != authority.KindDevice || !g.IsHost(r.Chain().Device())) {
		return change
	}
	if change = freshness.Changed(h.hosts, g.Hosts()); !change.IsZero() {
		h.terms, h.hosts = append(h.terms, votes.Term{Hosts: h.hosts, EndedBy: r.ID(), Maker: g.Maker(r)}), g.Hosts()
	}
	return change
}

// dismissalsSince returns the records that dismissed a host, and that another record had not seen.
func (h *hostHistory) dismissalsSince(g *authority.Graph, host identity.DeviceID, id authority.RecordID) (ids []authority.RecordID) {
	after := h.hosts
	for _, t := range slices.Backward(h.terms) {
		if slices.Contains(t.Hosts, host) && !slices.Contains(after, host) && !g.Covers([]authority.RecordID{id}, t.EndedBy) {
			ids = append(ids, t.EndedBy)
		}
		after = t.Hosts
	}
	return ids
}

// dismissedBy returns the hosts that a person dismissed by one of some records, and that are no hosts now.
func (h *hostHistory) dismissedBy(g *authority.Graph, ids []authority.RecordID) (hosts []identity.DeviceID) {
	after := h.hosts
	for _, t := range slices.Backward(h.terms) {
		if slices.Contains(ids, t.EndedBy) && !g.Record(t.EndedBy).ByHosts() {
			hosts = append(hosts, freshness.Changed(t.Hosts, after).Removed...)
		}
		after = t.Hosts
	}
	return slices.DeleteFunc(hosts, g.IsHost)
}

// note follows the addition of a record, and returns what it did to the hosts.
func (vo *voting) note(r *authority.Record) freshness.Change {
	change := vo.past.note(vo.space.graph, r)
	if r.NeedsConfirming() || r.Kind() == authority.KindPolicy || r.Kind() == authority.KindRoster || !change.IsZero() {
		vo.subject = r.ID()
		n, g := vo.space.n, vo.space.graph
		own := r.Signer() == n.self || r.Signer() == (identity.DeviceID{}) && g.IsOwner(n.self) // Nobody signs a relayed retire.
		if own && (!n.opening && endsRightToCut(g, r) || r.IsCut() && len(g.Hosts()) == 1) {
			vo.carried = r.ID()
		}
		vo.recheck()
	}
	return change
}

func endsRightToCut(g *authority.Graph, r *authority.Record) bool {
	switch r.Kind() {
	case authority.KindRevoke:
		return g.Record(r.Target()).Level() == authority.Admin || g.Record(r.Target()).CanShare()
	case authority.KindRemove:
		return slices.ContainsFunc(g.GrantsTo(authority.Audience{Person: r.Person()}), func(x authority.Grant) bool { return x.Level == authority.Admin || x.CanShare })
	default:
		return r.IsCut()
	}
}

// awaitsVoteOf reports whether this device has yet to get a host's vote on the cut that it carries votes for.
func (vo *voting) awaitsVoteOf(host identity.DeviceID) bool {
	v := vo.book.Latest(host)
	return vo.carried != (authority.RecordID{}) && (v == nil || !v.Covers(vo.space.graph, vo.carried))
}

// recheck follows a change that may call for a new vote.
func (vo *voting) recheck() {
	vo.due = true
	vo.space.wakeIn(0)
}

// confirmedHosts returns the hosts as they are without the changes that are pending.
func (vo *voting) confirmedHosts() []identity.DeviceID {
	s := vo.space
	hosts := s.graph.Hosts()
	for _, p := range slices.Backward(s.pending.list) {
		if !p.change.IsZero() {
			hosts = p.change.Undo(hosts)
		}
	}
	return hosts
}

// electorate returns whose votes decide about a late record.
func (vo *voting) electorate() votes.Electorate {
	s := vo.space
	if s.pending.voters().Len() > 0 {
		e := votes.Electorate{Hosts: vo.confirmedHosts()}
		for _, t := range vo.past.terms {
			if s.pending.find(t.EndedBy) != nil {
				break
			}
			e.Earlier = append(e.Earlier, t)
		}
		for _, p := range s.pending.list {
			if !p.change.IsZero() {
				e.Unconfirmed = append(e.Unconfirmed, p.id)
			}
		}
		return e
	}
	owners := slices.DeleteFunc(slices.Clone(vo.book.Voters()), func(d identity.DeviceID) bool { return !s.graph.IsOwner(d) })
	return votes.Electorate{Owners: owners, Earlier: vo.past.terms}
}

// decides reports whether a device's votes are of use to every member. Anyone else's only shows what it has heard of.
func (vo *voting) decides(device identity.DeviceID) bool {
	g := vo.space.graph
	return g.IsHost(device) || slices.Contains(g.FormerHosts(), device) || len(g.Hosts()) == 0 && g.IsOwner(device)
}

// cast signs a vote, if one is due. It waits for the records to be on the disk.
func (vo *voting) cast() {
	s := vo.space
	n := s.n
	if !vo.due || s.graph == nil {
		return
	}
	own := vo.book.Latest(n.self)
	decides := vo.decides(n.self)
	if vo.subject == (authority.RecordID{}) || !decides && !s.terms().OwesWord(own) {
		vo.due = false
		return
	}
	if decides && (!s.pending.mayVote() || s.putOff.any() || own == nil && slices.ContainsFunc(s.channels, func(c *channel) bool { return c.votes.mayHaveOwn() })) {
		return
	}
	v := votes.Vote{Disk: n.diskID(), Among: votes.DigestOf(vo.confirmedHosts()), Withheld: s.late.withheld, Adopts: true}
	v.Void = slices.Concat(s.graph.Void(), s.late.canvass.voided(s, own))
	if s.membership == authority.Former && (own == nil || own.Disk != v.Disk || own.Among == votes.UnknownHosts) {
		v.Among = votes.UnknownHosts // It may have confirmed more than it is given back, which is only the past of its dismissal.
	}
	same := func(signed, now []authority.RecordID) bool {
		return slices.Equal(signed, codec.SortIDs(slices.Clone(now[:min(len(now), votes.MaxListed)])))
	}
	if decides && own != nil && own.Adopts && own.Disk == v.Disk && own.Among == v.Among && own.Covers(s.graph, vo.subject) && same(own.Withheld, v.Withheld) && same(own.Void, v.Void) &&
		len(s.absent(slices.Clone(own.Heads))) == 0 {
		vo.due = false
		return
	}
	if s.mergeHeads() != nil || !s.pending.recordsDurable() {
		return
	}
	// The serial follows the clock, so that it still grows after the store has been lost.
	v.Heads, v.At, v.Run, v.Serial = s.graph.Heads(), n.clock(), n.clockRun(), uint64(max(n.now.UnixMilli(), 1))
	if !vo.keepsHistory() { // The error of a device's clock would tell a host who it is. Within a day, the records grow.
		v.At, v.Run, v.Serial = time.Unix(0, 0), 0, uint64(max(n.now.Truncate(24*time.Hour).UnixMilli(), 0))+uint64(s.graph.Len())
	}
	if own != nil {
		v.Serial, v.Follows = max(v.Serial, own.Serial+1), own.Serial
	}
	vo.due = false
	vo.take([]*votes.Vote{votes.Sign(n.cfg.Device, s.id, v)})
	if s.host && (own == nil || own.Disk != v.Disk) { // If a crash took this one, its next would look like that of a host that had lost its disk.
		n.disk.wantSync()
	}
}

// keepsHistory reports whether this node keeps earlier votes too. Hosts do, to date cuts and to judge by earlier hosts' votes.
func (vo *voting) keepsHistory() bool {
	s := vo.space
	return s.host || slices.Contains(s.graph.FormerHosts(), s.n.self)
}

// wants reports whether a vote, which need not be verified, would be kept.
func (vo *voting) wants(v *votes.Vote) bool {
	s := vo.space
	return vo.book.Lacks(v, vo.keepsHistory()) && s.graph.Membership(v.Voter) != authority.Stranger &&
		(vo.decides(v.Voter) || vo.book.Lacks(v, false) && (s.host || v.Voter == s.n.self))
}

// take keeps verified votes, and acts on what they show.
func (vo *voting) take(list []*votes.Vote) {
	s := vo.space
	news := false
	for _, v := range list {
		if vo.wants(v) && vo.book.Add(v, vo.keepsHistory() && vo.decides(v.Voter)) {
			news = true
			// This node's word that it has a record waits for its own vote. One that a crash took would be cast again, with a later time.
			if ref, err := s.n.disk.append(v.AppendTo(layout.Meta(layout.TagVote, s.id, v.Size()))); err == nil && v.Voter == s.n.self {
				s.pending.lastRecord = ref
			}
			vo.due = vo.due || v.Voter == s.n.self // It may be from before the store was lost.
		}
	}
	if !news {
		return
	}
	s.late.judge()
	if s.pending.doubtsHosts() && !s.knowsAHost() {
		s.pending.recheck()
	}
	s.pending.countVotes()
	s.Evidence.Reconsider()
	for _, c := range s.channels {
		if c.votes.awaited() || c.host && !s.host {
			c.wake()
		}
	}
}

// prove reports whether the votes of the hosts before a record show that they confirmed it.
func (vo *voting) prove(id authority.RecordID, voters freshness.Voters) bool {
	return voters.Majority(vo.book.Supporters(vo.space.graph, id))
}

// lacksVotes reports whether this node waits for something that only votes can settle.
func (vo *voting) lacksVotes() bool {
	s := vo.space
	return s.late.undecided || s.pending.doubtsHosts() && !s.knowsAHost()
}

// knownHost reports whether the other end is a host whose appointment is not in doubt.
func (c *channel) knownHost() bool { return c.host && !c.space.pending.doubts(c.link.peer) }

// knowsAHost reports whether such a host is in reach. While routes are being chosen, only those chosen so far count.
func (s *space) knowsAHost() bool {
	return slices.ContainsFunc(s.channels, func(c *channel) bool { return (c.wanted || !c.opener) && c.knownHost() && c.link.well() })
}

func (s *space) terms() terms.View {
	return terms.View{Tightenings: &s.tightenings, Graph: s.graph, Votes: &s.voting.book, Self: s.n.self, Membership: s.membership, Now: s.n.now}
}
