package replicate

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
)

var errForgedVote = errors.New("a vote is not signed by its voter")

// voteFlow is one channel's exchange of votes. Hosts pass on every vote. A device gets
// them only when something is in doubt, so an ordinary cut costs it nothing.
//
// The two ends may learn at different times that one has become a host, or has stopped being one. So a request is never
// forgotten: whoever has asked gets every vote while this end takes it for a host. A peer asks anew when it becomes one.
type voteFlow struct {
	channel *channel
	// asked is set while this end's WantVotes awaits its answer, and answered once one has had it.
	asked, answered bool
	// askedAsHost is set if this end has asked since it last became a host.
	askedAsHost bool
	// wanted is set once the other end has asked, and owed until it has been answered.
	wanted, owed bool
	// heardHeads is set if the other end has said what it holds, since this end last explained anything.
	heardHeads bool
	// has is the latest serial of each voter that the other end is known to have. Up to through, it lacks none.
	has, through map[identity.DeviceID]uint64
	// explained is how many records were void when the other end was last sent the votes that show it.
	explained int
	// marked are the records that the other end has said are void.
	marked []authority.RecordID
}

// mayHaveOwn reports whether the other end is a host that has yet to send its votes. Among them may be
// this node's own from before its store was lost, which show what it must not vote for.
func (f *voteFlow) mayHaveOwn() bool {
	c := f.channel
	return c.space.host && c.host && c.link.well() && c.theirs&protocol.Witness != 0 && !f.answered
}

// explain goes before the records, so that a void one never takes effect at the other end.
func (f *voteFlow) explain() {
	c := f.channel
	s := c.space
	if s == nil || s.graph == nil {
		return
	}
	s.voting.cast()
	f.giveBack()
	if void := len(s.graph.Void()); void != f.explained && c.membership == authority.Member {
		f.explained = void
		f.put(f.latest(nil), false)
		f.name(s.graph.Void())
		s.review.share(c)
	}
	// A former member gets no votes, and may hold void records already. With a void grant in force, it takes itself for a member, or another cut for its removal.
	if c.membership == authority.Former && (c.records.announce || f.heardHeads) {
		f.name(slices.DeleteFunc(slices.Clone(s.graph.Void()), func(id authority.RecordID) bool {
			return !s.graph.Covers(c.records.removal, id) && (!isGrant(s.graph.Record(id)) || !s.graph.Covers(c.records.known, id))
		}))
	}
	f.heardHeads = false
}

// giveBack returns its latest vote to a lone host that is no witness. It may have been rolled back,
// and would then date a cut by a second vote, after edits that came too late for the first.
func (f *voteFlow) giveBack() {
	c := f.channel
	s := c.space
	if !c.host || len(s.graph.Hosts()) != 1 || !c.records.heard || c.theirs&protocol.Witness != 0 {
		return
	}
	if v := s.voting.book.Latest(c.link.peer); v != nil && v.Serial > f.has[v.Voter] {
		f.noteHad(v)
		f.put([]*votes.Vote{v}, false)
	}
}

// collect goes after them, so that the other end knows the voters.
func (f *voteFlow) collect() {
	c := f.channel
	s := c.space
	if s == nil || s.graph == nil || !c.records.heard || c.membership == authority.Stranger {
		return
	}
	f.askedAsHost = f.askedAsHost && s.host
	if (s.host || !f.asked) && !f.askedAsHost && (c.answered() || c.records.keptOut != nil) && f.worthAsking() {
		f.ask()
	}
	if c.membership != authority.Member || !c.records.allSent() {
		return
	}
	if !s.host && c.host {
		f.bring()
	}
	if f.awaited() {
		f.answer()
	}
}

// awaited reports whether the other end is to be sent new votes.
func (f *voteFlow) awaited() bool { return f.owed || f.wanted && f.channel.host }

// noteHad follows a vote's passing in either direction.
func (f *voteFlow) noteHad(v *votes.Vote) {
	collect.Put(&f.has, v.Voter, max(f.has[v.Voter], v.Serial))
	if v.Follows <= f.through[v.Voter] {
		collect.Put(&f.through, v.Voter, max(f.through[v.Voter], v.Serial))
	}
}

// bring gives a host, unasked, this device's own vote and those that it carries.
func (f *voteFlow) bring() {
	s := f.channel.space
	var list []*votes.Vote
	for _, voter := range s.voting.book.Voters() {
		v := s.voting.book.Latest(voter)
		if v.Serial > f.has[voter] && (voter == s.n.self || s.voting.carried != (authority.RecordID{}) && v.Covers(s.graph, s.voting.carried)) {
			f.noteHad(v)
			list = append(list, v)
		}
	}
	f.put(list, false)
}

func (f *voteFlow) worthAsking() bool {
	c := f.channel
	s := c.space
	switch {
	case c.withRelay():
		return false
	case s.host:
		return c.host || s.pending.concerns(c.link.peer)
	case c.host && s.voting.awaitsVoteOf(c.link.peer), f.disputes():
		return true
	}
	// Once on every channel for a void record too, in case the hosts have since upheld it.
	return (s.voting.lacksVotes() || !f.answered && len(s.graph.Void()) > 0) && (c.membership == authority.Member || s.pending.concerns(c.link.peer))
}

// disputes reports whether the other end is a host that has called a record void which is in force here.
// The votes that came with its word may have been cast before the hosts had found that out.
func (f *voteFlow) disputes() bool {
	c := f.channel
	g := c.space.graph
	return c.host && c.membership == authority.Member && slices.ContainsFunc(f.marked, func(id authority.RecordID) bool { return g.Has(id) && !g.IsVoid(id) })
}

func (f *voteFlow) ask() {
	c := f.channel
	vo, m := &c.space.voting, &protocol.WantVotes{}
	for _, voter := range vo.book.Voters() {
		if (c.membership == authority.Member && vo.decides(voter) || voter == c.link.peer) && len(m.After) < protocol.MaxVotes {
			mark := votes.Mark{Voter: voter, Serial: vo.book.Latest(voter).Serial}
			if vo.keepsHistory() && vo.decides(voter) { // The latest may have come ahead of the others.
				mark.Serial = vo.book.Through(voter)
			}
			m.After = append(m.After, mark)
		}
	}
	f.asked, f.askedAsHost = true, c.space.host
	c.put(m)
}

func (f *voteFlow) onWantVotes(m *protocol.WantVotes) {
	if f.wanted { // It may have asked as a device then, with no use for earlier votes.
		clear(f.through)
	}
	f.wanted, f.owed = true, true
	for _, mark := range m.After {
		if f.channel.space.graph.Membership(mark.Voter) != authority.Stranger { // Made-up voters would take memory without end.
			collect.Put(&f.has, mark.Voter, max(f.has[mark.Voter], mark.Serial))
			collect.Put(&f.through, mark.Voter, max(f.through[mark.Voter], mark.Serial))
		}
	}
	f.channel.wake()
}

// latest returns the latest vote of each voter who decides, unless it is among those that are had.
func (f *voteFlow) latest(had map[identity.DeviceID]uint64) (list []*votes.Vote) {
	vo := &f.channel.space.voting
	for _, voter := range vo.book.Voters() {
		if v := vo.book.Latest(voter); v.Serial > had[voter] && vo.decides(voter) {
			list = append(list, v)
		}
	}
	return list
}

func (f *voteFlow) answer() {
	c := f.channel
	book := &c.space.voting.book
	var list []*votes.Vote
	if c.host {
		for _, voter := range book.Voters() {
			after := book.After(votes.Mark{Voter: voter, Serial: f.through[voter]})
			list = append(list, after[:min(len(after), protocol.MaxVotes)]...)
		}
	} else {
		list = f.latest(f.has)
	}
	if len(list) == 0 && (!c.host || !f.owed) {
		return
	}
	more := c.host && len(list) >= protocol.MaxVotes
	if more {
		list = list[:protocol.MaxVotes]
		c.wake()
	}
	for _, v := range list {
		f.noteHad(v)
		if c.host { // This end may lack the one before it too.
			collect.Put(&f.through, v.Voter, v.Serial)
		}
	}
	f.put(list, f.owed && !more)
	f.owed = f.owed && more
}

// put sends votes in frames of a bounded size.
func (f *voteFlow) put(list []*votes.Vote, answer bool) {
	for len(list) > 0 || answer {
		count := 0
		for size := 0; count < min(len(list), protocol.MaxVotes) && size < batchBytes; count++ {
			size += list[count].Size()
		}
		last := count == len(list)
		f.channel.put(&protocol.Votes{Answer: answer && last, List: list[:count]})
		list, answer = list[count:], answer && !last
	}
}

// prepareVotes verifies the votes that are new, outside the lock.
func (l *Link) prepareVotes(number protocol.Channel, m *protocol.Votes) (func() error, error) {
	var wanted []*votes.Vote
	var space authority.SpaceID
	sift := l.on(number, func(c *channel) error {
		if space = c.spaceID; c.membership != authority.Stranger {
			wanted = slices.DeleteFunc(slices.Clone(m.List), func(v *votes.Vote) bool { return !c.space.voting.wants(v) })
		}
		return nil
	})
	if err := l.finish(sift); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(wanted, func(v *votes.Vote) bool { return !v.Verify(space) }) {
		return nil, errForgedVote
	}
	return l.on(number, func(c *channel) error { return c.votes.onVotes(m, wanted) }), nil
}

func (f *voteFlow) onVotes(m *protocol.Votes, verified []*votes.Vote) error {
	c := f.channel
	s := c.space
	if c.membership == authority.Stranger {
		return nil
	}
	size := 0
	for _, v := range verified {
		size += v.Size()
		f.noteHad(v)
	}
	if person, _ := s.graph.PersonOf(c.link.peer); size > 0 && !c.host && !s.rations.spend(person, size) {
		return errOverBudget
	}
	if m.Answer {
		f.asked, f.answered = false, true
		c.wake()
	}
	s.voting.take(verified)
	return nil
}

func (f *voteFlow) onVoids(m *protocol.Voids) {
	c, most := f.channel, votes.MaxListed
	if c.admission.strange() {
		most = protocol.MaxRecords
	}
	for _, id := range m.IDs {
		if len(f.marked) < most && !slices.Contains(f.marked, id) {
			f.marked = append(f.marked, id)
		}
	}
	if c.membership != authority.Stranger {
		if c.space.late.takeWord(c, m.IDs); c.membership == authority.Former {
			c.space.late.judge()
		}
		if f.disputes() {
			c.wake()
		}
	}
}

// name tells the other end that some records are void.
func (f *voteFlow) name(void []authority.RecordID) {
	for batch := range slices.Chunk(void, protocol.MaxRecords) {
		f.channel.put(&protocol.Voids{IDs: batch})
	}
}

// mark names the void ones among some records that are about to be sent.
func (f *voteFlow) mark(records []*authority.Record) {
	var void []authority.RecordID
	for _, r := range records {
		if f.channel.space.graph.IsVoid(r.ID()) {
			void = append(void, r.ID())
		}
	}
	f.name(void)
}

// calledVoid reports whether the other end's word makes a record void on arrival. That is for a node that cannot
// yet check votes, and for a device, whose host could as well have kept the record from it. Votes can overrule it.
func (f *voteFlow) calledVoid(id authority.RecordID) bool {
	c := f.channel
	s := c.space
	if !slices.Contains(f.marked, id) {
		return false
	}
	if s.witnessed {
		return !s.host && c.knownHost()
	}
	return f.mayExplain()
}

// mayExplain reports whether a first copy may take the other end's word for what is void.
func (f *voteFlow) mayExplain() bool {
	c := f.channel
	s := c.space
	return c.opener || s.voting.decides(c.link.peer) || s.graph.IsOwner(c.link.peer)
}
