package replicate

import (
	"iter"
	"maps"
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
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
	// of has, for a signer who was cut, the versions up to which their work is approved.
	of map[*signer]map[*entry]bool
	// by has the answers of [entry.knowledgeOf].
	by map[approval]knowledge
}

type approval struct {
	version *entry
	of      *signer
}

// approves reports whether to speak for a version is to speak for the earlier work of a signer who has been cut.
func (e *entry) approves(sg *signer) bool {
	if e.merged || e.signer == sg {
		return !e.merged
	}
	return e.knowledgeOf(sg) >= excused
}

// knowledge is what a version shows of the cuts that ended a signer's right.
type knowledge uint8

const (
	unaware knowledge = iota
	// reserved knows, and leaves that work to its judges.
	reserved
	// excused approves without knowing: it is public, must itself be older than those cuts to count, or is damaged.
	excused
	aware
)

func (e *entry) knowledgeOf(sg *signer) knowledge {
	has, known := e.doc.approvals.by[approval{e, sg}]
	if !known {
		has = e.readKnowledge(sg)
		put(&e.doc.approvals.by, approval{e, sg}, has)
	}
	return has
}

func (e *entry) readKnowledge(sg *signer) knowledge {
	sc, s, cuts := e.scope, e.scope.s, e.scope.firstCuts(sg)
	if len(cuts) == 0 || sc.id == s.id.Public() || !e.signer.live && slices.Equal(sc.firstCuts(e.signer), cuts) {
		return excused
	}
	it, err := s.n.readStoredItem(e.id, e.ref, e.rawSize)
	switch {
	case err != nil: // Damage must not bring an earlier text back.
		return excused
	case !slices.ContainsFunc(cuts, func(cut authority.RecordID) bool { return s.graph.Covers(it.Heads, cut) }):
		return unaware
	case slices.Contains(it.Reserves, sg.device):
		return reserved
	}
	return aware
}

// unapproved reports whether a version has support only from those who did not know that its author was cut.
// Of an archived one, it reports whether that may be so.
func (e *entry) unapproved() bool {
	d, sg := e.doc, e.signer
	if e.kind != item.Version || sg.live || !e.supported || e.spoken && !e.archived || e.erased {
		return false
	} else if e.archived {
		return slices.ContainsFunc(d.heads, func(head *entry) bool { return !head.approves(sg) })
	}
	approved, known := d.approvals.of[sg]
	if !known {
		for _, version := range slices.Backward(d.versions) {
			if approved[version] || version.supported && version.spoken && version.approves(sg) {
				for _, parent := range version.links {
					put(&approved, parent, true)
				}
			}
		}
		put(&d.approvals.of, sg, approved)
	}
	return !approved[e]
}

// unproven is unsupported, with a version that is unapproved (rule 1).
func (e *entry) unproven() []*entry {
	if e.unapproved() {
		return []*entry{e}
	}
	return e.unsupported()
}

// ruledOut reports whether a judge has found a version late or disputed. A mere member's word sets no colleague's work aside.
// What matters is who its signer was then, so that no later change of hosts or admins changes a document.
func (e *entry) ruledOut() bool {
	g := e.scope.s.graph
	return !e.signer.live && slices.ContainsFunc(e.scope.verdicts.on[e.id], func(v verdict) bool {
		return g.HadSeat(v.judge, v.heads) || g.HadLevel(v.judge, e.scope.id, authority.Admin, v.heads)
	})
}

// restsOnLateWork reports whether a version is dormant by rule 3.
func (e *entry) restsOnLateWork() bool {
	if len(e.scope.verdicts.on) == 0 {
		return false
	}
	for earlier := range e.unsupportedPast() {
		if !earlier.spoken && earlier.ruledOut() && !e.approves(earlier.signer) {
			return true
		}
	}
	return false
}

// unsupportedPast yields a version's ancestors that have no support.
func (e *entry) unsupportedPast() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		seen := map[*entry]bool{}
		for todo := []*entry{e}; len(todo) > 0; todo = todo[1:] {
			for _, parent := range todo[0].links {
				if parent.supported || seen[parent] {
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
func (e *entry) hidesOthersWork() bool {
	d := e.doc
	return !e.supported && !e.dormant && e.ruledOut() && slices.ContainsFunc(d.dormant, func(version *entry) bool { return !version.merged }) &&
		!d.wentOnWithout(e.signer)
}

// wentOnWithout reports whether a head is by someone who knew that a signer was cut.
func (d *document) wentOnWithout(sg *signer) bool {
	return slices.ContainsFunc(d.heads, func(head *entry) bool { return head.knowledgeOf(sg) == aware || head.knowledgeOf(sg) == reserved })
}

// DisputeLateWork disputes a document's late versions, so that it has no text until a person has chosen.
// That is for work which was built on them, and cannot be made again without them.
func (n *Node) DisputeLateWork(space authority.SpaceID, resource item.ResourceID) (done bool) {
	n.lock()
	defer n.unlock()
	d := n.openDocument(space, resource)
	return d == nil || d.scope.rule(item.Finding{Disputed: true, Holder: n.self}, slices.DeleteFunc(slices.Clone(d.versions), func(e *entry) bool {
		return e.supported || e.dormant || e.ruledDisputed()
	}))
}

// judged returns the versions that have a verdict.
func (sc *scope) judged() []*entry {
	return sc.s.entries(codec.SortIDs(slices.Collect(maps.Keys(sc.verdicts.on))))
}

// recallRuledOut follows a recount of some documents. It brings back from the archive the versions
// that may have lost their support by rule 3, and reports whether there were any.
func (sc *scope) recallRuledOut(docs []*document) (some bool) {
	for _, e := range sc.judged() {
		if e.archived && e.unapproved() && slices.Contains(docs, e.doc) && e.ruledOut() {
			count, _ := e.doc.past.recall(e.doc.extentOf(e.id).content, math.MaxInt)
			some = some || count > 0
		}
	}
	return some
}

// heedVerdicts applies rule 3 to the verdicts that have just come. A device that keeps its view does so when that ends.
func (sc *scope) heedVerdicts() {
	if !sc.held || sc.staleSupport {
		return
	}
	if sc.rule(item.Finding{}, sc.s.entries(sc.verdicts.owed)) {
		sc.verdicts.owed = nil
	}
	fresh := sc.s.entries(sc.verdicts.fresh)
	if sc.verdicts.fresh = nil; slices.ContainsFunc(fresh, func(e *entry) bool { return e.supported && e.ruledOut() }) {
		sc.recountAndTell(sc.inTime())
	}
}

// missedByRemover reports whether this device cut an unapproved version's author, and did not have the version then.
func (e *entry) missedByRemover(deadlinesOf func(*entry) []deadline) bool {
	return e.unapproved() && !e.ruledOut() && slices.ContainsFunc(deadlinesOf(e), func(d deadline) bool { return d.own.had != 0 && e.ref > d.own.had })
}

// Unapproved reports whether a version by a removed writer counts only until the hosts have ruled on it.
func (rd *Reader) Unapproved(space authority.SpaceID, version item.ID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	s := n.spaces[space]
	return s != nil && s.items[version] != nil && s.items[version].unapproved()
}

// RuledOut returns a document's versions that a judge has found late or disputed, and for which nobody has vouched, whatever a writer has made of them since.
func (rd *Reader) RuledOut(space authority.SpaceID, resource item.ResourceID) []item.ID {
	n := rd.node
	n.lock()
	defer n.unlock()
	d := n.openDocument(space, resource)
	if d == nil {
		return nil
	}
	return ids(slices.DeleteFunc(d.scope.judged(), func(e *entry) bool { return e.doc != d || !e.ruledOut() || e.namedInVouch() }))
}

// ErasedSinceCut reports whether someone who knew that a version's author was cut has erased a version of its document.
func (rd *Reader) ErasedSinceCut(space authority.SpaceID, version item.ID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, version)
	return err == nil && e.kind == item.Version && slices.ContainsFunc(e.scope.firstCuts(e.signer), func(cut authority.RecordID) bool {
		return slices.ContainsFunc(e.doc.orders, func(o *order) bool { return o.Extent == item.Listed && e.scope.s.graph.Covers(o.heads, cut) })
	})
}
