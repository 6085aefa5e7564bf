package history

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// A version whose author has been revoked is one of three things, and items say which, so peers agree and a restart changes nothing.
//
//  1. In time, if it has support, as support.go says.
//  2. Disputed, if some peer held it as part of its document, and that cannot be ordered against the revocation. The document then
//     has no current text until a person has accepted or declined the version.
//  3. Late otherwise. It is set aside, and the document goes on without it.
//
// A peer that has shown a version takes it for disputed until the first verdict on it comes, and so never goes back to an older text by itself.
// If none comes, it signs the dispute, which stands until a judge has heard its word.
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
func (sc *Scope) noteVerdict(it *item.Item) {
	s := sc.Space
	findings, _ := item.ParseFindings(it.Sealed) // Parse has checked it.
	heads := slices.Clone(it.Heads)
	for _, id := range it.Needs {
		for _, finding := range findings {
			collect.Put(&sc.verdicts.on, id, append(sc.verdicts.on[id], verdict{finding, it.Author, heads, s.n.process.Opening()}))
		}
		if e := s.Items[id]; e != nil && e.Kind == item.Version && !e.Supported && !s.n.process.Opening() {
			e.Doc.AnnounceChange()
		} else if !s.n.process.Opening() {
			sc.verdicts.fresh, s.Recounts.ruled = append(sc.verdicts.fresh, id), true
			s.effects.WakeIn(0)
		}
	}
}

// RuledDisputed reports whether a verdict that disputes the version stands.
func (e *Entry) RuledDisputed() bool {
	all := e.disputes()
	return slices.ContainsFunc(all, func(v verdict) bool { return !e.disputedByAuthor(v) }) || len(all) > 0 && !e.authorWasHeard()
}

// disputes returns those that stand. One that was signed for want of a verdict ends
// when a judge finds its holder's word late, or if it has no holder, anyone's.
func (e *Entry) disputes() (standing []verdict) {
	all := e.Scope.verdicts.on[e.ID]
	for _, v := range all {
		answers := func(late verdict) bool {
			return !late.Disputed && (late.Holder == v.Holder || v.Holder == identity.DeviceID{}) && e.Scope.byJudge(late)
		}
		if v.Disputed && (!v.Provisional() || !slices.ContainsFunc(all, answers)) {
			standing = append(standing, v)
		}
	}
	return standing
}

// byJudge reports whether a verdict's signer was a host or an admin then, so that no later change of those changes a document.
func (sc *Scope) byJudge(v verdict) bool {
	return sc.Space.auth.Graph().HadSeat(v.judge, v.heads) || sc.Space.auth.Graph().HadLevel(v.judge, sc.ID, authority.Admin, v.heads)
}

// disputedByAuthor reports whether a verdict is a dispute that rests on the word of this version's author.
func (e *Entry) disputedByAuthor(v verdict) bool {
	g := e.Scope.Space.auth.Graph()
	author, _ := g.PersonOf(e.Signer.Device) // An item's author is always known.
	return v.Disputed && slices.ContainsFunc([]identity.DeviceID{v.Holder, v.judge}, func(device identity.DeviceID) bool {
		person, known := g.PersonOf(device)
		return known && person == author
	})
}

// authorWasHeard reports whether a person has already decided on a version of the document that was disputed on this author's word.
func (e *Entry) authorWasHeard() bool {
	sc := e.Scope
	if !e.Doc.wentOnWithout(e.Signer) {
		return false
	}
	for id, all := range sc.verdicts.on {
		if !slices.ContainsFunc(all, e.disputedByAuthor) {
			continue
		} else if other := sc.Space.Item(id); other != nil && other.Doc == e.Doc && other.Supported && !other.namedInVouch() {
			return true
		}
	}
	return false
}

func (e *Entry) namedInVouch() bool {
	return slices.ContainsFunc(e.Scope.Entries, func(vouch *Entry) bool {
		return vouch.Kind == item.Vouch && vouch.Speaks() && slices.Contains(IDs(vouch.Links), e.ID)
	})
}

func (e *Entry) awaitsVerdict() bool {
	return !e.Supported && e.Scope.verdicts.shown[e.ID] && len(e.Scope.verdicts.on[e.ID]) == 0
}

func (e *Entry) disputed() bool {
	return !e.Supported && !e.Dormant && (e.RuledDisputed() || e.awaitsVerdict())
}

// Disputed returns the versions that are, the latest first.
func (d *Document) Disputed() (list []item.ID) {
	if d.SetAside == 0 {
		return nil
	}
	versions := slices.DeleteFunc(slices.Clone(d.Versions), func(e *Entry) bool { return !e.disputed() && !e.hidesOthersWork() })
	for _, e := range slices.SortedFunc(slices.Values(versions), byCurrency) {
		list = append(list, e.ID)
	}
	return list
}

// noteShown follows a recount. This device's own versions count only if they were saved, and no host will see the receipt.
func (sc *Scope) noteShown() {
	sc.verdicts.shown = nil
	deadlinesOf := Deadlines()
	for _, e := range sc.Entries {
		if e.Signer.Live || len(e.unsupported()) == 0 {
			continue
		}
		for _, d := range deadlinesOf(e) {
			sc.Space.Arrivals.storeRevocation(d.Revocation)
		}
		if e.Kind == item.Version && (!e.Own() || e.Saved() && sc.Space.Hostless()) && len(deadlinesOf(e)) > 0 && (e.Counted || CameBefore(e, deadlinesOf(e))) {
			collect.Put(&sc.verdicts.shown, e.ID, true)
		}
	}
}

// disputeUndated follows the vouching after a recount. It disputes what no host will be shown a date for: the versions that this node
// showed, or lacked when it made the revocation, and that the hosts, if any, have not ruled on in good time, and those that have only the vouch of someone who has gone.
func (sc *Scope) disputeUndated() bool {
	s, deadlinesOf := sc.Space, Deadlines()
	var versions, vouches, shown, missed []*Entry
	overdue, waits := s.n.process.Reached(sc.verdicts.dueBy), false
	for _, e := range sc.Entries {
		if e.Signer.Live {
			continue
		}
		switch awaits := e.awaitsVerdict() || e.MissedByRemover(deadlinesOf); {
		case len(e.unproven()) == 0:
		case e.Kind == item.Vouch && s.judges() && len(deadlinesOf(e)) > 0:
			vouches = append(vouches, e)
		case awaits && (s.Hostless() || slices.ContainsFunc(deadlinesOf(e), func(d Deadline) bool { return d.hostless })):
			versions = append(versions, e.unproven()...)
		case awaits && overdue && e.awaitsVerdict():
			shown = append(shown, e.unproven()...)
		case awaits && overdue:
			missed = append(missed, e.unproven()...)
		case awaits:
			waits = true
		}
	}
	if !waits {
		sc.verdicts.dueBy = time.Time{}
	} else if sc.verdicts.dueBy.IsZero() {
		sc.verdicts.dueBy = s.n.process.Now().Add(verdictWithin)
	}
	if sc.owesVouches = waits; waits && s.Recounts.At.IsZero() {
		s.Recounts.At = s.effects.WakeIn(sc.verdicts.dueBy.Sub(s.n.process.Now()))
	}
	return !slices.ContainsFunc(vouches, func(e *Entry) bool { return !sc.Dispute(item.Finding{Holder: e.Signer.Device}, e.unproven()) }) &&
		sc.Dispute(item.Finding{Holder: s.n.self}, versions) && sc.Dispute(item.Finding{Holder: s.n.self, Date: item.Unheard}, shown) && sc.Dispute(item.Finding{Date: item.Unheard}, missed)
}

// Dispute does so on one peer's word, for the versions that need it, and reports whether it could.
func (sc *Scope) Dispute(word item.Finding, versions []*Entry) bool {
	s := sc.Space
	word.Disputed = true
	return sc.Rule(word, slices.DeleteFunc(versions, func(e *Entry) bool {
		return slices.ContainsFunc(e.disputes(), func(v verdict) bool {
			return (!e.Supported || v.judge == s.n.self) && (!v.Provisional() || word.Date == item.Unheard || word.Date == v.Date) // Such a one may end.
		})
	}))
}

// Rule signs a verdict on some versions, and reports whether it could. A dispute covers their ancestors too, as a receipt does.
func (sc *Scope) Rule(finding item.Finding, versions []*Entry) bool {
	var named []*Entry
	for seen := map[*Entry]bool{}; len(versions) > 0; versions = versions[1:] {
		if e := versions[0]; !seen[e] && (!e.Supported || e.Unapproved()) {
			seen[e], named = true, append(named, e)
			if finding.Disputed {
				versions = append(versions, e.Links...)
			}
		}
	}
	return sc.signFor(named, authority.Hold, item.Body{Kind: item.Verdict, Sealed: finding.Encode()})
}
