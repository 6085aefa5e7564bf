// Package election has a space's hosts agree on their next roster. It has no clock and does no I/O.
//
// A host that signed only one list could be stuck for good when rival lists split the signers. So this is single-decree Paxos,
// in which a signature is the acceptance:
//
//  1. A host calls a round. Each of the others promises to sign in no earlier one, and says what it last signed.
//  2. With the promises of most, the caller asks them whether those still hold. One may have lost its disk before the others were bound.
//  3. It proposes the latest list that any of them has signed, or else the one that it wants now that it has their records.
//  4. Once all of those have signed, their signatures are the roster.
//
// From its promise until it has the roster, a host is choosing. It then counts in no majority, and proves no fellow that has restarted.
// So the old hosts confirm nothing that the new ones lack, and one that has lost its disk cannot go back on its word.
package election

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Host is what an [Election] needs of the peer that takes part.
type Host interface {
	// Proven reports whether its fellows have shown, since it started, that it has forgotten nothing.
	Proven() bool
	// Wanted returns the list that its records ask for. It leaves out any request that they show may be void.
	Wanted() []identity.DeviceID
	// AskedFor reports whether its records ask for each change that a list makes. That must
	// hold for good of a list that a fellow wanted when it had the records of most hosts.
	AskedFor(hosts []identity.DeviceID) bool
	// Keep stores a pledge, and reports whether it could.
	Keep(Pledge) bool
	// Sign returns its signature of the next roster.
	Sign(round uint64, hosts []identity.DeviceID) [64]byte
	// Send may lose a message, and otherwise sends it after all its records, once its last pledge is durable or a restart would leave it unproven.
	Send(to identity.DeviceID, m Message)
}

// Election is one host's part in choosing one roster.
type Election struct {
	self   identity.DeviceID
	voters []identity.DeviceID
	pledge Pledge
	// highest is the latest round that this host has heard of.
	highest uint64
	own     round
}

// round is the one that this host has called, or zero.
type round struct {
	number uint64
	// hosts is the list to propose, and signedIn the round in which a promiser signed it, or zero.
	hosts    []identity.DeviceID
	signedIn uint64
	// promisers are the other hosts that take part, of which so many are proven.
	promisers []identity.DeviceID
	proven    int
	// closed is set once they are enough. unchecked are those that have yet to say that their promise holds.
	closed    bool
	unchecked []identity.DeviceID
	// approvals is empty until the list is proposed.
	approvals []authority.HostApproval
}

// New starts the election that follows a roster, among its hosts. A stored pledge counts only if it is from the same one.
func New(self identity.DeviceID, after authority.RosterID, voters []identity.DeviceID, stored Pledge) Election {
	if stored.After != after {
		stored = Pledge{After: after}
	}
	return Election{self: self, voters: voters, pledge: stored, highest: stored.Promised}
}

// After returns the roster that it follows.
func (e *Election) After() authority.RosterID { return e.pledge.After }

// Choosing reports whether this host has given its word. The election must then be finished, even if it changes nothing.
func (e *Election) Choosing() bool { return e.pledge.Promised != 0 }

// Call starts a new round, and gives up any earlier one.
func (e *Election) Call(h Host) {
	n := uint64(len(e.voters))
	e.highest = (e.highest/n+1)*n + uint64(slices.Index(e.voters, e.self))
	e.own = round{number: e.highest}
	for _, voter := range e.voters {
		if voter != e.self {
			e.send(h, voter, Message{Step: Call, Round: e.own.number})
		}
	}
	e.close(h)
}

// Receive takes a message from a fellow host. The caller has verified any signature in it.
func (e *Election) Receive(h Host, from identity.DeviceID, m Message) {
	if m.After != e.After() || from == e.self || !slices.Contains(e.voters, from) {
		return
	}
	if e.highest = max(e.highest, min(m.Round, e.highest+maxLeap)); m.Round == 0 || m.Round > e.highest {
		return
	}
	switch theirs := e.voters[m.Round%uint64(len(e.voters))] == from; {
	case m.Step == Call && theirs:
		e.onCall(h, from, m)
	case m.Step == Check && theirs && m.Round == e.pledge.Promised:
		e.send(h, from, Message{Step: Holds, Round: m.Round})
	case m.Step == Propose && theirs:
		e.onPropose(h, from, m)
	case m.Step == Promise && m.Round == e.own.number:
		e.onPromise(h, from, m)
	case m.Step == Holds && m.Round == e.own.number && slices.Contains(e.own.unchecked, from):
		e.own.unchecked = slices.DeleteFunc(slices.Clone(e.own.unchecked), func(id identity.DeviceID) bool { return id == from })
		e.propose(h)
	case m.Step == Signed && m.Round == e.own.number:
		e.onSigned(from, m)
	}
}

func (e *Election) onCall(h Host, from identity.DeviceID, m Message) {
	switch was := e.pledge; {
	case m.Round <= was.Promised:
		e.send(h, from, Message{Step: Outbid, Round: was.Promised})
	case e.keep(h, Pledge{was.After, m.Round, was.SignedIn, was.Hosts}):
		e.send(h, from, Message{Step: Promise, Round: m.Round, Proven: h.Proven(), SignedIn: was.SignedIn, Hosts: was.Hosts})
	}
}

func (e *Election) onPromise(h Host, from identity.DeviceID, m Message) {
	r := &e.own
	if r.closed || slices.Contains(r.promisers, from) || m.SignedIn != 0 && !h.AskedFor(m.Hosts) {
		return
	}
	if r.promisers = append(slices.Clip(r.promisers), from); m.Proven {
		r.proven++
	}
	r.prefer(m.SignedIn, m.Hosts)
	e.close(h)
}

func (r *round) prefer(signedIn uint64, hosts []identity.DeviceID) {
	if signedIn > r.signedIn {
		r.signedIn, r.hosts = signedIn, hosts
	}
}

// Enough reports whether so many hosts can finish a round, with so many of them proven. An unproven host may have forgotten what
// it signed. So half of all the hosts must be proven ones, or else all must take part: either way, one that remembers is among them.
func (e *Election) Enough(taking, proven int) bool {
	n := len(e.voters)
	return 2*taking > n && (2*proven >= n || taking == n && n > 1)
}

// close gives the caller's own word last, so that one whom too few answer goes on counting.
func (e *Election) close(h Host) {
	r := &e.own
	taking, proven := len(r.promisers)+1, r.proven
	if h.Proven() {
		proven++
	}
	if !e.Enough(taking, proven) || r.number < e.pledge.Promised {
		return
	}
	if r.closed = e.keep(h, Pledge{e.After(), r.number, e.pledge.SignedIn, e.pledge.Hosts}); !r.closed {
		return
	}
	r.prefer(e.pledge.SignedIn, e.pledge.Hosts)
	r.unchecked = r.promisers
	for _, voter := range r.promisers {
		e.send(h, voter, Message{Step: Check, Round: r.number})
	}
	e.propose(h)
}

func (e *Election) propose(h Host) {
	r := &e.own
	if len(r.unchecked) > 0 || r.number != e.pledge.Promised {
		return
	}
	if r.signedIn == 0 {
		r.hosts = h.Wanted()
	}
	if !e.keep(h, Pledge{e.After(), r.number, r.number, r.hosts}) {
		return
	}
	r.approvals = []authority.HostApproval{{By: e.self, Signature: h.Sign(r.number, r.hosts)}}
	for _, voter := range r.promisers {
		e.send(h, voter, Message{Step: Propose, Round: r.number, Hosts: r.hosts})
	}
}

func (e *Election) onPropose(h Host, from identity.DeviceID, m Message) {
	if m.Round == e.pledge.Promised && h.AskedFor(m.Hosts) && e.keep(h, Pledge{e.After(), m.Round, m.Round, m.Hosts}) {
		e.send(h, from, Message{Step: Signed, Round: m.Round, Hosts: m.Hosts, Signature: h.Sign(m.Round, m.Hosts)})
	}
}

func (e *Election) onSigned(from identity.DeviceID, m Message) {
	r := &e.own
	again := slices.ContainsFunc(r.approvals, func(a authority.HostApproval) bool { return a.By == from })
	if len(r.approvals) > 0 && slices.Contains(r.promisers, from) && slices.Equal(m.Hosts, r.hosts) && !again {
		r.approvals = append(slices.Clip(r.approvals), authority.HostApproval{By: from, Signature: m.Signature})
	}
}

// Result is a list that most of the hosts have signed.
type Result struct {
	Round     uint64
	Hosts     []identity.DeviceID
	Approvals []authority.HostApproval
}

// Decided returns the result of this host's round, if it has one. That leaves the host only when a message could.
func (e *Election) Decided() (Result, bool) {
	r := e.own
	return Result{r.number, r.hosts, r.approvals}, len(r.approvals) > len(r.promisers)
}

func (e *Election) keep(h Host, p Pledge) bool {
	kept := h.Keep(p)
	if kept {
		e.pledge = p
	}
	return kept
}

func (e *Election) send(h Host, to identity.DeviceID, m Message) {
	m.After = e.After()
	h.Send(to, m)
}
