package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/sync/item"
	"harborline/load/check/history"
	"harborline/load/check/model"
)

// news is what an answer about a space may have to include.
type news struct {
	*trial
	writes map[model.ID][]newsWrite // by scope
	cuts   []newsCut
}

// newsWrite is a version, and when a majority of the hosts had it.
type newsWrite struct {
	*content
	onMajority int64
	// disputed is set if its author lost the right to it, so that a reader may set it aside.
	disputed bool
}

type newsCut struct {
	*model.Node
	onMajority int64
}

// hearing follows one life of a peer from answer to answer.
type hearing struct {
	*news
	life    *life
	view    *model.View
	applied []history.Event
	held    map[*content]int64 // since when
	bare    map[*content]bool  // held without its blobs
	orders  orders
}

// judgeAnswers checks every answer that a peer gave as current.
func (t *trial) judgeAnswers() {
	n := &news{trial: t, writes: map[model.ID][]newsWrite{}}
	for _, c := range t.items {
		if c.Kind == item.Version {
			disputed := !t.all.Member(c.Author) || slices.ContainsFunc(plainIDs(c.Grants), func(id model.ID) bool { return !t.all.Live(t.rules.Node(id)) })
			n.writes[c.Scope] = append(n.writes[c.Scope], newsWrite{c, onMajority(t.hostCopies(t.holdings[c])), disputed})
		}
	}
	for r, holdings := range t.cutHoldings {
		n.cuts = append(n.cuts, newsCut{r.node, onMajority(t.hostCopies(holdings))})
	}
	for l, trail := range t.trails {
		if !slices.ContainsFunc(trail, func(i int32) bool { return isAnswer(l.events[i].Kind) }) {
			continue
		}
		h := &hearing{news: n, life: l, view: t.rules.NewView(), held: map[*content]int64{}, bare: map[*content]bool{}, orders: newOrders()}
		for _, i := range trail {
			h.step(l.events[i])
		}
	}
}

func (h *hearing) step(e history.Event) {
	switch {
	case e.Kind == evApplied:
		h.view.Add(h.machine.records[e.A].node)
		h.applied = append(h.applied, e)
	case e.Kind == evStored, e.Kind == evListed:
		c := h.machine.items[e.A]
		h.orders.add(c)
		if h.bare[c] = e.Kind == evListed; h.held[c] == 0 || !h.life.light {
			h.held[c] = e.At
		}
	case e.Kind == evForgotten:
		delete(h.held, h.machine.items[e.A])
	case e.Kind == evErased:
		erase(h.held, e.B)
	case isAnswer(e.Kind) && h.view.Member(h.life.peer.device):
		said := h.life.list(e)
		a := answer{hearing: h, kind: e.Kind, asked: int64(e.A), replied: e.At, scope: h.machine.scopes[said[0]].id, said: said[1:]}
		if lacked := a.lacks(); lacked != "" {
			h.found.fail(HonestAnswers, "%s, peer %v %s in space %v, but %s", h.run.moment(a.asked), short(h.life.peer.device), claims[e.Kind], short(h.id), lacked)
		} else {
			h.found.pass(HonestAnswers)
		}
	}
}

var claims = map[history.Kind]string{
	evSaidInSync: `said "in sync"`, evSaidList: "gave a listing as current", evSaidText: "gave a text as current",
	evSaidAbsent: "denied a document", evSaidAccess: "gave access rights as current",
}

func isAnswer(kind history.Kind) bool { return kind >= evSaidInSync }

// answer is one claim to be current. What the peer must know is judged as of the
// question, and what it holds as of the reply, so that nothing in between counts against it.
type answer struct {
	*hearing
	kind           history.Kind
	asked, replied int64
	scope          model.ID
	said           []key
}

// lacks describes something that the answer should have included, or is empty.
func (a answer) lacks() string {
	device := a.life.peer.device
	if slices.ContainsFunc(a.cutsAgainst(device), a.unheard) {
		// It may be getting no news because it was cut, so all that it owes is to know of that.
		return a.lacksCut(a.view, func(cut *model.Node) bool { return slices.Contains(a.cutsAgainst(device), cut) })
	}
	anyCut := func(*model.Node) bool { return true }
	switch a.kind {
	case evSaidAccess:
		return a.lacksCut(a.pastOf(a.said), anyCut)
	case evSaidInSync:
		lacked := a.lacksCut(a.view, anyCut)
		for _, scope := range a.view.Scopes() {
			if lacked == "" && a.permitted(scope, model.Hold) {
				lacked = a.lacksWrite(scope, func(w newsWrite) bool { return a.held[w.content] == 0 || a.bare[w.content] && !a.life.light })
			}
		}
		return lacked
	}
	if !a.permitted(a.scope, model.Read) {
		return ""
	}
	missing := a.missing()
	return a.lacksWrite(a.scope, func(w newsWrite) bool { return !w.disputed && missing(w.content) })
}

// unheard reports whether the peer lacked a cut that another had already applied.
func (a answer) unheard(cut *model.Node) bool {
	return !a.view.Has(cut) && (!a.run.alone() || slices.ContainsFunc(a.arrivals[a.machine.records[keyOf(cut.ID)]], func(other arrival) bool { return other.at <= a.replied }))
}

// missing returns a test of whether a read leaves a version out.
func (a answer) missing() func(*content) bool {
	switch a.kind {
	case evSaidAbsent:
		return func(c *content) bool {
			w := a.machine.writes[keyOf(c.ID)]
			return w != nil && xxhash.Sum64String(w.Path) == a.said[0]
		}
	case evSaidText: // any of several concurrent versions may be the current one, but none that was built on
		return func(c *content) bool {
			given := a.machine.items[a.said[0]]
			return given == nil || c.Resource == given.Resource && c.Rank > given.Rank && a.machine.ancestry(keyOf(c.ID))[given]
		}
	}
	listed := a.machine.ancestry(a.said...)
	return func(c *content) bool { return !listed[c] && !slices.Contains(a.said, keyOf(c.Resource)) }
}

// due reports whether something had been on a majority of the hosts for long enough when the peer was asked.
func (a answer) due(onMajority int64) bool { return onMajority <= a.asked-int64(staleAfter) }

func (a answer) ago(at int64) time.Duration {
	return time.Duration(a.asked - at).Round(time.Millisecond)
}

func (a answer) lacksCut(view *model.View, owed func(*model.Node) bool) string {
	for _, cut := range a.cuts {
		if a.due(cut.onMajority) && !view.Has(cut.Node) && owed(cut.Node) {
			return fmt.Sprintf("lacks cut %v, which a majority of the hosts had %v before", short(cut.ID), a.ago(cut.onMajority))
		}
	}
	return ""
}

func (a answer) lacksWrite(scope model.ID, missing func(newsWrite) bool) string {
	for _, w := range a.writes[scope] {
		stored, known := a.held[w.content]
		switch due := a.due(w.onMajority); {
		case a.machine.excused(w.content, a.orders, a.replied):
		case known && stored < a.asked && missing(w):
			return fmt.Sprintf("left out version %v, which it had stored %v before", short(w.ID), a.ago(stored))
		case due && missing(w):
			return fmt.Sprintf("lacks version %v, which a majority of the hosts had %v before", short(w.ID), a.ago(w.onMajority))
		}
	}
	return ""
}

// permitted reports whether the peer's own records gave it a level from the question to the reply.
func (a answer) permitted(scope model.ID, level model.Level) bool {
	before := a.view
	if a.applied[len(a.applied)-1].At >= a.asked {
		before = a.rules.NewView()
		for _, e := range a.applied {
			if e.At < a.asked {
				before.Add(a.machine.records[e.A].node)
			}
		}
	}
	device := a.life.peer.device
	return before.Member(device) && before.Holds(device, scope) && a.view.Holds(device, scope) &&
		min(before.DeviceLevel(device, scope), a.view.DeviceLevel(device, scope)) >= level
}

// pastOf returns the records that some heads stand for, or none if one of them is unknown.
func (t *trial) pastOf(heads []key) *model.View {
	ids := make([]model.ID, len(heads))
	for i, head := range heads {
		if r := t.machine.records[head]; r != nil {
			ids[i] = r.ID
		}
	}
	if past := t.rules.Past(ids); past != nil {
		return past
	}
	return t.rules.NewView()
}

// ancestry returns some versions and all that they were built on.
func (m *machine) ancestry(versions ...key) map[*content]bool {
	all, seen := map[*content]bool{}, map[key]bool{}
	for todo := slices.Clone(versions); len(todo) > 0; {
		k := todo[len(todo)-1]
		if todo = todo[:len(todo)-1]; seen[k] {
			continue
		}
		seen[k] = true
		parents := m.givenUp.parents[k]
		if c := m.items[k]; c != nil {
			all[c], parents = true, c.Parents
		}
		for _, parent := range parents {
			todo = append(todo, keyOf(parent))
		}
	}
	return all
}
