package history

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/store"
)

// firstRevocations returns the revocations that ended a signer's right. One that follows another is left out, since it was confirmed no sooner.
func (sc *Scope) firstRevocations(sg *Signer) []authority.RecordID {
	return firstOf(sc.Space.auth.Graph(), sc.Space.auth.Graph().CutsEnding(sg.Device, sc.ID, sg.level(), sg.Grants))
}

// lastingRevocations is firstRevocations for the route that lasted longer here. An heir can have ended first, by a revocation
// that the one which left it had not seen. Work is in time if it is older than the end of either.
func (sc *Scope) lastingRevocations(sg *Signer) []authority.RecordID {
	g, came := sc.Space.auth.Graph(), sc.Space.Arrivals.AtRevocation
	heirs := sc.firstRevocations(sg)
	own := firstOf(g, g.CutsEndingRoute(sg.Device, sc.ID, sg.level(), sg.Grants))
	cameFirst := func(ofHeirs authority.RecordID) bool {
		return !slices.ContainsFunc(own, func(revocation authority.RecordID) bool { return came[revocation].Had <= came[ofHeirs].Had })
	}
	if len(own) > 0 && slices.ContainsFunc(heirs, cameFirst) {
		return own
	}
	return heirs
}

func firstOf(g *authority.Graph, all []authority.RecordID) []authority.RecordID {
	return slices.DeleteFunc(slices.Clone(all), func(revocation authority.RecordID) bool {
		return slices.ContainsFunc(all, func(other authority.RecordID) bool {
			return other != revocation && g.Covers([]authority.RecordID{revocation}, other)
		})
	})
}

// Deadline is a revocation that an item must be older than, and what this node's own store shows about that.
type Deadline struct {
	Revocation authority.RecordID
	// inTime is the last entry that is known to be from before the revocation was confirmed.
	inTime store.Ref
	// Had is the last entry from before the revocation first came here.
	Had store.Ref
	own ownRemoval
	// hostless is set if the space had no hosts to date the revocation.
	hostless bool
}

// Deadlines returns a function that gives an item's, and works them out once for each signer.
func Deadlines() func(*Entry) []Deadline {
	known := map[*Signer][]Deadline{}
	return func(e *Entry) []Deadline {
		sc, sg := e.Scope, e.Signer
		list, ok := known[sg]
		if !ok {
			for _, revocation := range sc.lastingRevocations(sg) {
				list = append(list, sc.deadline(revocation, sg))
			}
			known[sg] = list
		}
		return list
	}
}

// metBy reports whether an item is known to be from before the revocation was confirmed.
func (d Deadline) metBy(e *Entry) bool {
	ev := &e.Scope.Space.Evidence
	stored := e.Ref <= d.inTime && (!e.Own() || d.hostless) // An author who is let back in is no witness for itself.
	return stored || d.own.vouchesFor(e) || ev.before[precedence{e.ID, d.Revocation}] || d.heldBefore(e)
}

// InTime returns a test of whether an item whose signer has been revoked is known to be from before that was confirmed.
// Where revocations crossed, it must be older than each, and the proof may differ from one to the next.
func (sc *Scope) InTime() func(*Entry) bool {
	deadlinesOf := Deadlines()
	return func(e *Entry) bool {
		all := deadlinesOf(e)
		return len(all) > 0 && !slices.ContainsFunc(all, func(d Deadline) bool { return !d.metBy(e) })
	}
}

// deadline works out a revocation's. Without hosts no lease orders the store against it, so having had an item first is enough only if its signer left by choice.
func (sc *Scope) deadline(revocation authority.RecordID, of *Signer) Deadline {
	s := sc.Space
	came := s.Arrivals.AtRevocation[revocation]
	d := Deadline{Revocation: revocation, Had: came.Had, own: s.ownRemoval(revocation), hostless: len(s.auth.Graph().HostingAt(revocation).Hosts) == 0}
	if !d.hostless {
		d.inTime = came.leased
	} else if sc.isLeaving(revocation, of) {
		d.inTime = came.Had
	}
	return d
}

// isLeaving reports whether a revocation ended its own signer's right to write or to comment. An owner who leaves speaks only for their own work:
// a change of owners can also put out others, who did not choose that.
func (sc *Scope) isLeaving(revocation authority.RecordID, of *Signer) bool {
	g := sc.Space.auth.Graph()
	signer := g.Record(revocation).Signer()
	person, known := g.PersonOf(signer)
	author, _ := g.PersonOf(of.Device) // An item's author is always known.
	if !known || author != person && g.Record(revocation).Kind() == authority.KindSuccession {
		return false
	}
	var rights [][]authority.RecordID
	if author == person {
		rights = g.Seats(person)
	}
	for _, grant := range g.GrantsTo(authority.Audience{Person: person}) {
		rights = append(rights, []authority.RecordID{grant.ID})
	}
	return slices.ContainsFunc(rights, func(right []authority.RecordID) bool {
		return slices.ContainsFunc([]authority.Level{authority.Write, authority.Comment}, func(level authority.Level) bool {
			return slices.Contains(g.CutsEnding(signer, sc.ID, level, right), revocation)
		})
	})
}

// CameBefore reports whether an item was here before any of some revocations.
func CameBefore(e *Entry, all []Deadline) bool {
	return !slices.ContainsFunc(all, func(d Deadline) bool { return e.Ref > d.Had })
}
