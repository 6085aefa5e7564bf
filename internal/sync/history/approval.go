package history

import (
	"iter"
	"maps"
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
)

// Building on a removed writer's version approves it only if the builder knew of the removal, and made no reservation, as reserves.go says.
//
//  1. A version that has only the support of people who did not know is judged like one that has none.
//  2. It keeps that support until a judge has ruled it late or disputed. Most such work is in time, and the oldest has no evidence left.
//  3. Then what was built on it unawares is dormant, until the version gets a vouch or a writer decides on it.
//  4. The earlier text may have words that the builder took out. So the document has none until a writer who knows has gone on with it.
//
// The public scope is left out. There a version is a whole text or a withdrawal, and the one before it must never be served again.

// approvals are what has been worked out for one document since its support last changed.
type approvals struct {
	// of has, for a signer who was revoked, the versions up to which their work is approved.
	of map[*Signer]map[*Entry]bool
	// by has the answers of [Entry.knowledgeOf].
	by map[approval]knowledge
}

type approval struct {
	version *Entry
	of      *Signer
}

// approves reports whether to speak for a version is to speak for the earlier work of a signer who has been revoked.
func (e *Entry) approves(sg *Signer) bool {
	if e.merged || e.Signer == sg {
		return !e.merged
	}
	return e.knowledgeOf(sg) >= excused
}

// knowledge is what a version shows of the revocations that ended a signer's right.
type knowledge uint8

const (
	unaware knowledge = iota
	// reserved knows, and leaves that work to its judges.
	reserved
	// excused approves without knowing: it is public, must itself be older than those revocations to count, or is damaged.
	excused
	aware
)

func (e *Entry) knowledgeOf(sg *Signer) knowledge {
	has, known := e.Doc.approvals.by[approval{e, sg}]
	if !known {
		has = e.readKnowledge(sg)
		collect.Put(&e.Doc.approvals.by, approval{e, sg}, has)
	}
	return has
}

func (e *Entry) readKnowledge(sg *Signer) knowledge {
	sc, s, revocations := e.Scope, e.Scope.Space, e.Scope.firstRevocations(sg)
	if len(revocations) == 0 || sc.ID == s.id.Public() || !e.Signer.Live && slices.Equal(sc.firstRevocations(e.Signer), revocations) {
		return excused
	}
	it, err := s.n.ReadStoredItem(e.ID, e.Ref, e.RawSize)
	switch {
	case err != nil: // Damage must not bring an earlier text back.
		return excused
	case !slices.ContainsFunc(revocations, func(revocation authority.RecordID) bool { return s.auth.Graph().Covers(it.Heads, revocation) }):
		return unaware
	case slices.Contains(it.Reserves, sg.Device):
		return reserved
	}
	return aware
}

// Unapproved reports whether a version has support only from those who did not know that its author was revoked.
// Of an archived one, it reports whether that may be so.
func (e *Entry) Unapproved() bool {
	d, sg := e.Doc, e.Signer
	if e.Kind != item.Version || sg.Live || !e.Supported || e.spoken && !e.Archived || e.Erased {
		return false
	} else if e.Archived {
		return slices.ContainsFunc(d.Heads, func(head *Entry) bool { return !head.approves(sg) })
	}
	approved, known := d.approvals.of[sg]
	if !known {
		for _, version := range slices.Backward(d.Versions) {
			if approved[version] || version.Supported && version.spoken && version.approves(sg) {
				for _, parent := range version.Links {
					collect.Put(&approved, parent, true)
				}
			}
		}
		collect.Put(&d.approvals.of, sg, approved)
	}
	return !approved[e]
}

// unproven is unsupported, with a version that is unapproved (rule 1).
func (e *Entry) unproven() []*Entry {
	if e.Unapproved() {
		return []*Entry{e}
	}
	return e.unsupported()
}

// RuledOut reports whether a judge has found a version late or disputed. A mere member's word sets no colleague's work aside,
// but on its own device, for what a bundle brought. A vouch or a judge's verdict ends that difference.
func (e *Entry) RuledOut() bool {
	return !e.Signer.Live && slices.ContainsFunc(e.Scope.verdicts.on[e.ID], func(v verdict) bool {
		return v.judge == e.Scope.Space.n.self && v.Date == item.InBundle || e.Scope.byJudge(v)
	})
}

// restsOnLateWork reports whether a version is dormant by rule 3.
func (e *Entry) restsOnLateWork() bool {
	if len(e.Scope.verdicts.on) == 0 {
		return false
	}
	for earlier := range e.UnsupportedPast() {
		if !earlier.spoken && earlier.RuledOut() && !e.approves(earlier.Signer) {
			return true
		}
	}
	return false
}

// UnsupportedPast yields a version's ancestors that have no support.
func (e *Entry) UnsupportedPast() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		seen := map[*Entry]bool{}
		for todo := []*Entry{e}; len(todo) > 0; todo = todo[1:] {
			for _, parent := range todo[0].Links {
				if parent.Supported || seen[parent] {
					continue
				} else if !yield(parent) {
					return
				}
				seen[parent], todo = true, append(todo, parent)
			}
		}
	}
}

// hidesOthersWork reports whether a late version leaves its document without a text, by rule 4.
func (e *Entry) hidesOthersWork() bool {
	d := e.Doc
	return !e.Supported && !e.Dormant && e.RuledOut() && slices.ContainsFunc(d.dormant, func(version *Entry) bool { return !version.merged }) &&
		!d.wentOnWithout(e.Signer)
}

// wentOnWithout reports whether a head is by someone who knew that a signer was revoked.
func (d *Document) wentOnWithout(sg *Signer) bool {
	return slices.ContainsFunc(d.Heads, func(head *Entry) bool { return head.knowledgeOf(sg) == aware || head.knowledgeOf(sg) == reserved })
}

// judged returns the versions that have a verdict.
func (sc *Scope) judged() []*Entry {
	return sc.Space.Entries(codec.SortIDs(slices.Collect(maps.Keys(sc.verdicts.on))))
}

// recallRuledOut follows a recount of some documents. It brings back from the archive the versions
// that may have lost their support by rule 3, and reports whether there were any.
func (sc *Scope) recallRuledOut(docs []*Document) (some bool) {
	for _, e := range sc.judged() {
		if e.Archived && e.Unapproved() && slices.Contains(docs, e.Doc) && e.RuledOut() {
			count, _ := e.Doc.Past.recall(e.Doc.extentOf(e.ID).content, math.MaxInt)
			some = some || count > 0
		}
	}
	return some
}

// heedVerdicts applies rule 3 to the verdicts that have just come. A device that keeps its view does so when that ends.
func (sc *Scope) heedVerdicts() {
	if !sc.Held || sc.StaleSupport {
		return
	}
	if sc.Rule(item.Finding{}, sc.Space.Entries(sc.verdicts.owed)) {
		sc.verdicts.owed = nil
	}
	fresh := sc.Space.Entries(sc.verdicts.fresh)
	if sc.verdicts.fresh = nil; slices.ContainsFunc(fresh, func(e *Entry) bool { return e.Supported && e.RuledOut() }) {
		sc.RecountAndTell(sc.InTime())
	}
}

// MissedByRemover reports whether this device revoked an unapproved version's author, and did not have the version then.
func (e *Entry) MissedByRemover(deadlinesOf func(*Entry) []Deadline) bool {
	return e.Unapproved() && !e.RuledOut() && slices.ContainsFunc(deadlinesOf(e), func(d Deadline) bool { return d.own.had != 0 && e.Ref > d.own.had })
}

// Unapproved reports whether a version by a removed writer counts only until the hosts have ruled on it.
func (rd *Reader) Unapproved(space authority.SpaceID, version item.ID) bool {
	n := rd.node
	n.process.Lock()
	defer n.process.Unlock()
	s := n.spaces[space]
	return s != nil && s.Items[version] != nil && s.Items[version].Unapproved()
}

// RuledOut returns a document's versions that a judge has found late or disputed, and for which nobody has vouched, whatever a writer has made of them since.
func (rd *Reader) RuledOut(space authority.SpaceID, resource item.ResourceID) []item.ID {
	n := rd.node
	n.process.Lock()
	defer n.process.Unlock()
	d := n.OpenDocument(space, resource)
	if d == nil {
		return nil
	}
	return IDs(slices.DeleteFunc(d.Scope.judged(), func(e *Entry) bool { return e.Doc != d || !e.RuledOut() || e.namedInVouch() }))
}

// ErasedSinceRevocation reports whether someone who knew that a version's author was revoked has erased a version of its document.
func (rd *Reader) ErasedSinceRevocation(space authority.SpaceID, version item.ID) bool {
	n := rd.node
	n.process.Lock()
	defer n.process.Unlock()
	e, err := n.Readable(space, version)
	return err == nil && e.Kind == item.Version && slices.ContainsFunc(e.Scope.firstRevocations(e.Signer), func(revocation authority.RecordID) bool {
		return slices.ContainsFunc(e.Doc.Orders, func(o *Order) bool {
			return o.Extent == item.Listed && e.Scope.Space.auth.Graph().Covers(o.heads, revocation)
		})
	})
}
