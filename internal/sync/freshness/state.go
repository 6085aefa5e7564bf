package freshness

import (
	"slices"
	"time"

	"harborline/internal/sync/protocol"
)

// State is what an answer from a copy is worth.
type State uint8

// The states, from the worst to the best.
const (
	// Full knows of something newer, and has no room for it. A question is refused.
	Full State = iota
	// FetchingRecords knows of records that are not here. A question waits, and is then refused.
	FetchingRecords
	// Fetching is getting content that it missed. A question about content waits, and is then refused.
	Fetching
	// Connecting is about to find out. A question waits.
	Connecting
	// Offline has no peer in reach. It answers from what it holds, as of when it was last current.
	Offline
	// CutOff answers likewise. It has peers in reach, but they cannot speak for the hosts.
	CutOff
	// Trailing answers likewise. New writes are arriving late, as during a large import.
	Trailing
	// Listed has the current version of every document, as Current does, but not yet all their history.
	Listed
	// New was made here a moment ago, so nobody can have anything newer.
	New
	// Current has every write that a majority of the hosts had a few seconds ago, and every write that it knows of.
	Current
)

func (st State) String() string {
	return [...]string{"full", "fetching records", "fetching", "connecting", "offline", "cut off", "trailing", "listed", "new", "current"}[st]
}

// Current reports whether the copy lacks nothing, history included.
func (st State) Current() bool { return st >= New }

// UpToDate reports whether an answer about what exists now needs no warning that it may be old.
func (st State) UpToDate() bool { return st >= Listed }

// InProgress reports whether the state will soon give way to another, so that a question should wait.
func (st State) InProgress() bool { return st >= FetchingRecords && st <= Connecting }

// Report is how a copy of a scope, or of a space's records, stands.
type Report struct {
	State State
	// AsOf is when the copy was last current. It is zero if it has not been since the start.
	AsOf time.Time
	// Opening is set during the first catch-up after a start, a sleep or a grant, for [Patience] at most.
	Opening bool
	// Unproven is set while the records may lack one that this peer has had before.
	Unproven bool
	// HistoryToCome is set while documents are known from a preview. What needs all their history must wait.
	HistoryToCome bool
	// RecordsLate is set in a report on the records while a host that has them all is late in sending them.
	RecordsLate bool
	// DateAlleged is set while a peer withholds content, since some clock is past this person's last day.
	DateAlleged bool
}

// Scope is what a copy remembers about one of its scopes.
type Scope struct {
	// Made is when this peer made it, and Granted when this peer was let in. Both are zero if that was before the start.
	Made, Granted time.Time
	// Refused is set from turning an item away for want of room until there is room again.
	Refused bool
	// Previewed is set while its documents are known from a host's preview.
	Previewed bool
}

// Report judges one scope. The situation has the peers' progress with that scope.
// With awaited set, this peer has heard of an item that has not come.
func (c *Copy) Report(s Situation, scope Scope, awaited bool) Report {
	state := c.judge(s, scope)
	if (state == Current || state == Listed) && awaited {
		state = Trailing
	}
	r := c.report(s, state)
	if r.HistoryToCome = scope.Previewed; r.AsOf.Before(scope.Granted) && !state.UpToDate() {
		r.AsOf, r.Opening = time.Time{}, state.InProgress() && s.Now.Before(later(c.awake, scope.Granted).Add(Patience))
	}
	return r
}

// RecordReport judges the records alone.
func (c *Copy) RecordReport(s Situation) Report {
	var state State
	switch {
	case c.lacksRecords(s):
		state = FetchingRecords
	case c.Witness() && c.hasRecords(s):
		state = Current
	case c.isNew(s, c.made):
		state = New
	default:
		state = c.unanswered(s)
	}
	r := c.report(s, state)
	r.RecordsLate = state == CutOff && s.anyHost(func(p Peer) bool {
		return p.Progress > Calling && p.says(protocol.RecordsLate) && p.says(protocol.Current|protocol.Lagging)
	})
	return r
}

func (c *Copy) report(s Situation, state State) Report {
	r := Report{State: state, AsOf: c.asOf, Unproven: !c.Witness()}
	if state.UpToDate() || c.state == Current || c.state == Listed {
		r.AsOf = s.Now
	}
	r.DateAlleged = !state.UpToDate() && s.any(func(p Peer) bool { return p.says(protocol.DateAlleged) })
	r.Opening = state.InProgress() && !r.AsOf.After(c.awake) && s.Now.Before(c.awake.Add(Patience))
	return r
}

func (c *Copy) judge(s Situation, scope Scope) State {
	state := c.judgeContent(s)
	switch {
	case c.lacksRecords(s):
		return FetchingRecords
	case scope.Refused, s.NoRoom && s.any(func(p Peer) bool { return p.says(protocol.Lagging) }):
		return Full
	case state != Current && c.isNew(s, scope.Made):
		return New
	}
	return state
}

func (c *Copy) isNew(s Situation, made time.Time) bool {
	return !made.Before(c.awake) && !c.past(s, made.Add(newFor))
}

func (c *Copy) lacksRecords(s Situation) bool {
	announced := s.any(func(p Peer) bool { return p.Progress == Announced })
	return (announced || c.pause.byHost) && !c.past(s, c.news.Add(Patience))
}

func (c *Copy) hasRecords(s Situation) bool {
	gaveAll := func(p Peer) bool { return p.testifies() && !p.says(protocol.RecordsLate) }
	switch {
	case s.Hosting:
		return s.Voters.Prevails(append(s.those(gaveAll), s.Self))
	case s.Voters.Len() == 0:
		return s.Others == 0 || s.any(gaveAll)
	}
	return s.anyHost(func(p Peer) bool {
		return gaveAll(p) && (p.says(protocol.Current|protocol.Lagging) || p.says(protocol.Ready) && p.says(protocol.CatchingUp))
	})
}

// judgeContent finds the best that any source in reach gives.
func (c *Copy) judgeContent(s Situation) State {
	listed := func(p Peer) bool {
		return p.Progress >= Previewed && p.says(protocol.Witness) && p.says(protocol.Ready)
	}
	promptlyListed := func(p Peer) bool { return listed(p) && !p.says(protocol.Lagging) }
	prompt := func(p Peer) bool { return promptlyListed(p) && p.Progress == Matched }
	var enough func(func(Peer) bool) bool
	switch {
	case s.Hosting:
		enough = func(test func(Peer) bool) bool {
			// A host that is still being filled has nothing that a current one lacks, unless it is late in
			// passing on the writes that it takes meanwhile. With a third host it may be a majority for those.
			empty := func(p Peer) bool {
				late := p.says(protocol.Lagging) && s.Voters.Len() > 2
				return c.state == Current && p.testifies() && p.says(protocol.CatchingUp) && !p.says(protocol.Ready) && !late
			}
			hosts := append(s.those(func(p Peer) bool { return test(p) || empty(p) }), s.Self)
			missed := func(old Voters) bool { return !old.among(s.Voters).Prevails(hosts) }
			vouches := func(p Peer) bool { return test(p) && p.says(protocol.Current) }
			return c.phase == Running && s.Voters.Prevails(hosts) && (!slices.ContainsFunc(c.outgrown, missed) || s.anyHost(vouches))
		}
	case s.Voters.Len() == 0:
		enough = func(test func(Peer) bool) bool {
			return s.Others == 0 || s.any(func(p Peer) bool { return test(p) && !p.says(protocol.CatchingUp) })
		}
	default:
		enough = func(test func(Peer) bool) bool {
			return s.anyHost(func(p Peer) bool { return test(p) && p.says(protocol.Current|protocol.Lagging) })
		}
	}
	switch {
	case c.Witness() && !s.Behind && enough(prompt):
		return Current
	case c.Witness() && enough(promptlyListed):
		return Listed
	case c.Witness() && enough(listed):
		return Trailing
	case (s.any(Peer.supplies) || c.phase == Gathering) && !c.past(s, c.news.Add(Patience)):
		return Fetching
	}
	return c.unanswered(s)
}

// unanswered names the state of a copy that has no peer's word that it is current.
func (c *Copy) unanswered(s Situation) State {
	starting := c.phase != Running
	soon := func(p Peer) bool {
		return p.says(protocol.CatchingUp) && p.Progress > Calling || starting && p.Progress == Calling
	}
	switch {
	case s.Seeking, (s.any(soon) || starting && s.Hosting) && !c.past(s, later(c.awake, c.news).Add(Patience)):
		return Connecting
	case s.Visited, s.any(func(p Peer) bool { return p.Progress > Calling }):
		return CutOff
	}
	return Offline
}
