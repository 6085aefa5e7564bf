package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// A version whose author has been cut is one of three things, and items say which, so peers agree and a restart changes nothing.
//
//  1. In time, if it has support, as support.go says.
//  2. Disputed, if some peer held it as part of its document, and that cannot be ordered against the cut. The document then
//     has no current text until a person has accepted or declined the version.
//  3. Late otherwise. It is set aside, and the document goes on without it.
//
// A peer that has shown a version takes it for disputed until the first verdict on it comes, and so never goes back to an older text by itself.
// If none comes, it signs the dispute.
// A dispute makes nothing current. So any member's counts, also once that member has gone.
// But its author could sign such versions without end, so the author's own word takes a document's text away only until its first review.

// verdict is what a Verdict item says of a version.
type verdict struct {
	item.Finding
	judge identity.DeviceID
	// heads are those of the judge's records.
	heads []authority.RecordID
	// restored is set if it was in the store at the start.
	restored bool
}

// verdicts are those of one scope.
type verdicts struct {
	on map[item.ID][]verdict
	// fresh are the versions that may have had support when a verdict came, and have yet to be looked at.
	fresh []item.ID
	// owed are the versions that this judge has yet to call late.
	owed []item.ID
	// shown has the versions that were part of their documents here, and have no support now.
	shown map[item.ID]bool
	// dueBy is when the hosts will have ruled on those, if they are going to.
	dueBy time.Time
}

// noteVerdict takes in a new Verdict item, which may come ahead of its versions.
func (sc *scope) noteVerdict(it *item.Item) {
	s := sc.s
	finding, _ := item.ParseFinding(it.Sealed) // Parse has checked it.
	for _, id := range it.Needs {
		put(&sc.verdicts.on, id, append(sc.verdicts.on[id], verdict{finding, it.Author, slices.Clone(it.Heads), s.n.opening}))
		if e := s.items[id]; e != nil && e.kind == item.Version && !e.supported && !s.n.opening {
			e.doc.announceChange()
		} else if !s.n.opening {
			sc.verdicts.fresh, s.recounts.ruled = append(sc.verdicts.fresh, id), true
			s.wakeIn(0)
		}
	}
}

func (e *entry) ruledDisputed() bool {
	all := e.scope.verdicts.on[e.id]
	return slices.ContainsFunc(all, func(v verdict) bool { return v.Disputed && !e.disputedByAuthor(v) }) ||
		slices.ContainsFunc(all, e.disputedByAuthor) && !e.authorWasHeard()
}

// disputedByAuthor reports whether a verdict is a dispute that rests on the word of this version's author.
func (e *entry) disputedByAuthor(v verdict) bool {
	g := e.scope.s.graph
	author, _ := g.PersonOf(e.signer.device) // An item's author is always known.
	return v.Disputed && slices.ContainsFunc([]identity.DeviceID{v.Holder, v.judge}, func(device identity.DeviceID) bool {
		person, known := g.PersonOf(device)
		return known && person == author
	})
}

// authorWasHeard reports whether a person has already decided on a version of the document that was disputed on this author's word.
func (e *entry) authorWasHeard() bool {
	sc := e.scope
	if !e.doc.wentOnWithout(e.signer) {
		return false
	}
	for id, all := range sc.verdicts.on {
		if !slices.ContainsFunc(all, e.disputedByAuthor) {
			continue
		} else if other := sc.s.item(id); other != nil && other.doc == e.doc && other.supported && !other.namedInVouch() {
			return true
		}
	}
	return false
}

func (e *entry) namedInVouch() bool {
	return slices.ContainsFunc(e.scope.entries, func(vouch *entry) bool {
		return vouch.kind == item.Vouch && vouch.speaks() && slices.Contains(ids(vouch.links), e.id)
	})
}

func (e *entry) awaitsVerdict() bool {
	return !e.supported && e.scope.verdicts.shown[e.id] && len(e.scope.verdicts.on[e.id]) == 0
}

func (e *entry) disputed() bool {
	return !e.supported && !e.dormant && (e.ruledDisputed() || e.awaitsVerdict())
}

// disputed returns the versions that are, the latest first.
func (d *document) disputed() (list []item.ID) {
	if d.setAside == 0 {
		return nil
	}
	versions := slices.DeleteFunc(slices.Clone(d.versions), func(e *entry) bool { return !e.disputed() && !e.hidesOthersWork() })
	for _, e := range slices.SortedFunc(slices.Values(versions), byCurrency) {
		list = append(list, e.id)
	}
	return list
}

// noteShown follows a recount. This device's own versions count only if they were saved, and no host will see the receipt.
func (sc *scope) noteShown() {
	sc.verdicts.shown = nil
	deadlinesOf := deadlines()
	for _, e := range sc.entries {
		if e.signer.live || len(e.unsupported()) == 0 {
			continue
		}
		for _, d := range deadlinesOf(e) {
			sc.s.arrivals.storeCut(d.cut)
		}
		if e.kind == item.Version && (!e.own() || e.saved() && sc.s.hostless()) && len(deadlinesOf(e)) > 0 && (e.counted || cameBefore(e, deadlinesOf(e))) {
			put(&sc.verdicts.shown, e.id, true)
		}
	}
}

// disputeUndated follows the vouching after a recount. It disputes what no host will be shown a date for: the versions that this node
// showed, or lacked when it made the cut, and that the hosts, if any, have not ruled on in good time, and those that have only the vouch of someone who has gone.
func (sc *scope) disputeUndated() bool {
	s, deadlinesOf := sc.s, deadlines()
	var versions, vouches []*entry
	overdue, waits := s.n.reached(sc.verdicts.dueBy), false
	for _, e := range sc.entries {
		if e.signer.live {
			continue
		}
		switch awaits := e.awaitsVerdict() || e.missedByRemover(deadlinesOf); {
		case len(e.unproven()) == 0:
		case e.kind == item.Vouch && s.judges() && len(deadlinesOf(e)) > 0:
			vouches = append(vouches, e)
		case awaits && (overdue || s.hostless() || slices.ContainsFunc(deadlinesOf(e), func(d deadline) bool { return d.hostless })):
			versions = append(versions, e.unproven()...)
		case awaits:
			waits = true
		}
	}
	if !waits {
		sc.verdicts.dueBy = time.Time{}
	} else if sc.verdicts.dueBy.IsZero() {
		sc.verdicts.dueBy = s.n.now.Add(verdictWithin)
	}
	if sc.owesVouches = waits; waits && s.recounts.at.IsZero() {
		s.recounts.at = s.wakeIn(sc.verdicts.dueBy.Sub(s.n.now))
	}
	return !slices.ContainsFunc(vouches, func(e *entry) bool { return !sc.dispute(e.signer.device, e.unproven()) }) && sc.dispute(s.n.self, versions)
}

// dispute does so on one peer's word, for the versions that need it, and reports whether it could.
func (sc *scope) dispute(holder identity.DeviceID, versions []*entry) bool {
	s := sc.s
	return sc.rule(item.Finding{Disputed: true, Holder: holder}, slices.DeleteFunc(versions, func(e *entry) bool {
		return slices.ContainsFunc(sc.verdicts.on[e.id], func(v verdict) bool { return v.Disputed && (!e.supported || v.judge == s.n.self) })
	}))
}

// rule signs a verdict on some versions, and reports whether it could. A dispute covers their ancestors too, as a receipt does.
func (sc *scope) rule(finding item.Finding, versions []*entry) bool {
	var named []*entry
	for seen := map[*entry]bool{}; len(versions) > 0; versions = versions[1:] {
		if e := versions[0]; !seen[e] && (!e.supported || e.unapproved()) {
			seen[e], named = true, append(named, e)
			if finding.Disputed {
				versions = append(versions, e.links...)
			}
		}
	}
	return sc.signFor(named, authority.Hold, item.Body{Kind: item.Verdict, Sealed: finding.Encode()})
}
