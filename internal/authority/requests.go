package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Once a space has a roster, granting hold and ending it only ask for the next one. This file says what has been asked for, and builds rosters.

// appointed reports whether e has a live grant that makes a host.
func (e *enrolment) appointed() bool {
	return !e.dead && e.person.hosting(liveOnly) && slices.ContainsFunc(e.person.grants, func(x *grant) bool { return x.live() && x.makesHost() })
}

// candidate returns the one device by which p is to host, or nil. A host can enrol as many as it likes.
func (g *Graph) candidate(p *person) (found *enrolment) {
	for _, e := range p.devices {
		switch {
		case e.dead:
		case lastOf(g.rosters.line).lists(e):
			return e
		case found == nil || compareEnrolments(e, found) < 0:
			found = e
		}
	}
	return found
}

// Appointed returns, in order, the hosts that there will be once every request has been met.
func (g *Graph) Appointed() []identity.DeviceID {
	return deviceIDs(g.holderDevices(), func(e *enrolment) bool { return e.appointed() && g.candidate(e.person) == e })
}

// NextHosts returns, in order, the list that honest hosts would choose now. It passes over the requests that are
// unsettled, and the newcomers that do not answer. The last hosts stay while a newcomer is awaited.
func (g *Graph) NextHosts(unsettled func(RecordID) bool, answers func(identity.DeviceID) bool) (hosts []identity.DeviceID) {
	settled := func(c *cut) bool { return !unsettled(c.record.id) }
	stays := func(_ *enrolment, x *grant) bool { return !slices.ContainsFunc(slices.Collect(g.killers(x)), settled) }
	joins := func(_ *enrolment, x *grant) bool { return x.live() && !unsettled(x.record.id) }
	for _, p := range g.holders {
		if e := g.candidate(p); e != nil {
			if id := e.chain.Device(); g.hosting(e) && g.hasHostGrant(id, stays) || !g.hosting(e) && g.hasHostGrant(id, joins) && answers(id) {
				hosts = append(hosts, id)
			}
		}
	}
	if len(hosts) == 0 && len(g.Appointed()) > 0 || len(hosts) > MaxHosts {
		return g.Hosts()
	}
	return codec.SortIDs(hosts)
}

// AskedFor reports whether each way in which a list differs from the roster in force has been asked for since that.
// A request that was overtaken still counts, because a list that some have signed may have to be finished.
func (g *Graph) AskedFor(hosts []identity.DeviceID) bool {
	last := lastOf(g.rosters.line)
	if last == nil {
		return slices.Equal(hosts, g.Appointed())
	}
	mayJoin := func(id identity.DeviceID) bool {
		return g.hasHostGrant(id, func(e *enrolment, x *grant) bool {
			second := func(other *enrolment) bool { return other != e && slices.Contains(hosts, other.chain.Device()) }
			return g.founded(x) && !g.deadIn(x, g.pastOf(x.at)) && !slices.ContainsFunc(e.person.devices, second) &&
				slices.ContainsFunc(last.records, func(rr *rosterRecord) bool { return !g.deadIn(x, g.pastOf(rr.at)) })
		})
	}
	mayLeave := func(id identity.DeviceID) bool {
		return slices.ContainsFunc(last.records, func(rr *rosterRecord) bool {
			return !g.hasHostGrant(id, func(e *enrolment, x *grant) bool { return !e.dead && x.live() && slices.Contains(rr.takes, x) })
		})
	}
	return len(hosts) <= MaxHosts && slices.Equal(hosts, codec.SortIDs(slices.Clone(hosts))) &&
		!slices.ContainsFunc(hosts, func(id identity.DeviceID) bool { return !slices.Contains(last.Hosts, id) && !mayJoin(id) }) &&
		!slices.ContainsFunc(last.Hosts, func(id identity.DeviceID) bool { return !slices.Contains(hosts, id) && !mayLeave(id) })
}

// AwaitsRoster reports whether a held record asks for a change of hosts that no roster has made yet.
func (g *Graph) AwaitsRoster(id RecordID) bool {
	if x := lookup[grant](g, id); x != nil {
		return x.makesHost() && x.live() && !slices.ContainsFunc(x.to.devices, g.hosting)
	}
	ended := func(e *enrolment, x *grant) bool {
		return !e.appointed() && slices.ContainsFunc(slices.Collect(g.killers(x)), func(c *cut) bool { return c.record.id == id })
	}
	return slices.ContainsFunc(g.Roster().Hosts, func(host identity.DeviceID) bool { return g.hasHostGrant(host, ended) })
}

// MetByRoster reports whether a held record is an appointment or the revoke of one, and the roster in force has seen it and done as it asks.
func (g *Graph) MetByRoster(id RecordID) bool {
	r, last := g.Record(id), lastOf(g.rosters.line)
	if r == nil || last == nil || !r.Appoints() && (r.kind != KindRevoke || !g.Record(r.Target()).Appoints()) {
		return false
	}
	return !g.AwaitsRoster(id) && slices.ContainsFunc(last.records, func(rr *rosterRecord) bool { return g.pastOf(rr.at).has(g.positions[id]) })
}

func (g *Graph) draftRoster(hosts []identity.DeviceID) Draft {
	return Draft{Kind: KindRoster, Space: g.space, Seen: g.seen(), Roster: g.Roster().Next(hosts)}
}

// Elect returns the next roster, which most of the hosts have signed in one round. The signer is one of those, and has all their records.
func (g *Graph) Elect(signer *identity.Device, hosts []identity.DeviceID, round uint64, approvals []HostApproval) (*Record, error) {
	d := g.draftRoster(hosts)
	d.Round, d.HostApprovals = round, approvals
	return d.Sign(signer)
}

// FoundRoster returns an owner's roster of the Appointed, for a space that had no hosts before them.
func (g *Graph) FoundRoster(signer *identity.Device) (*Record, error) {
	if !g.IsOwner(signer.ID()) || len(g.Roster().Hosts) > 0 {
		return nil, forbidden("an owner names a space's first hosts, and they sign the next roster")
	}
	d := g.draftRoster(g.Appointed())
	d.Chain = signer.Chain()
	return d.Sign(signer)
}

// RecoverRoster returns a roster of the Appointed that needs no host's signature.
func (g *Graph) RecoverRoster(key *identity.Recovery) (*Record, error) {
	if !slices.Contains(g.owners, key.Person()) {
		return nil, forbidden("it takes an owner's recovery key")
	}
	return g.draftRoster(g.Appointed()).Sign(key)
}
