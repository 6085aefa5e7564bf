package check

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/load/check/model"
)

// graphsPerSpace is how many members of a space with cuts, besides one host, are asked for the
// state of every grant. All of them are asked who has access.
const graphsPerSpace = 3

func scopeName(s *space, scope model.ID) string {
	if scope == s.id.Public() {
		return s.id.String() + "/" + client.PublicScope
	}
	return authority.ScopeID(scope).String()
}

// exam is what one peer is asked about one space, with the model's answers for the records that the peer
// holds. Two peers that both pass agree with each other. It needs the model no more, so many can be put at once.
type exam struct {
	Peer
	space *space
	// A removed peer need not answer at all.
	member, withGrants bool

	*opinion
	scopes []scopeExam
	// live has every grant outside closed groups. It is nil if they are not asked for.
	live  map[model.ID]bool
	found tally
}

// scopeExam asks who has access to a scope, and whether one person may do one thing.
type scopeExam struct {
	scope, person model.ID
	closed        bool
	action, level model.Level
}

// opinion is what the model says to every peer with the same records.
type opinion struct {
	records int
	heads   []string
	people  []model.ID
	who     map[model.ID]map[model.ID]model.Level // scope, person
}

func newOpinion(s *space, view *model.View) *opinion {
	o := &opinion{view.Len(), headNames(view), s.rules.People(), map[model.ID]map[model.ID]model.Level{}}
	for _, scope := range view.Scopes() {
		if scope != s.id.Public() {
			o.who[scope] = view.Who(scope)
		}
	}
	return o
}

// setExams prepares one for each peer that has records of a space.
func setExams(s *space, members, former []standing) (exams []*exam) {
	var shared *model.View // most members hold the same records, and so share a view's caches
	var o *opinion
	// A host goes first, because no group is closed to it.
	members = slices.SortedStableFunc(slices.Values(members), func(a, b standing) int { return cmp.Compare(flagIf(b.Community, 1), flagIf(a.Community, 1)) })
	for i, st := range slices.Concat(members, former) {
		if st.view.Len() == 0 {
			continue
		}
		if shared == nil || shared.Len() != st.view.Len() || !shared.Contains(st.view) {
			shared, o = st.view, newOpinion(s, st.view)
		}
		x := &exam{Peer: st.Peer, space: s, member: i < len(members), withGrants: i == 0 || i >= len(members)-graphsPerSpace}
		x.set(shared, o)
		exams = append(exams, x)
	}
	return exams
}

func (x *exam) set(view *model.View, o *opinion) {
	x.opinion, x.scopes, x.live = o, nil, nil
	for _, scope := range view.Scopes() {
		person := o.people[rand.IntN(len(o.people))]
		x.scopes = append(x.scopes, scopeExam{scope, person, closedTo(x.Peer, x.space, view, scope), model.Hold + model.Level(rand.IntN(4)), view.Level(person, scope)})
	}
	if x.member && x.withGrants && view.HasCuts() {
		x.setGrants(view)
	}
}

func (x *exam) setGrants(view *model.View) {
	x.live = map[model.ID]bool{}
	for n := range view.All() {
		if n.Kind == model.Grant && n.Flaw == "" && !closedTo(x.Peer, x.space, view, n.Scope) {
			x.live[n.ID] = view.Live(n)
		}
	}
}

func (x *exam) put(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	x.found = tally{}
	err := x.compareAnswers(ctx)
	if _, refused := errors.AsType[*client.Error](err); !refused || x.member {
		x.found.expect(err == nil, SameAnswers, "peer %v in space %v: %v", short(x.Device), short(x.space.id), err)
	}
	if x.live != nil {
		err := x.compareGrants(ctx)
		x.found.expect(err == nil, FullCascade, "peer %v in space %v: %v", short(x.Device), short(x.space.id), err)
	}
}

// examine puts the exams. It asks again those peers that fail and whose histories show that they took a record in the meantime, as a relay does
// whenever it is called. A difference stands if the peer's records were the same before and after the question, or if they do not come to rest.
func (m *machine) examine(exams []*exam, put func(*exam)) (tally, error) {
	found := tally{}
	putAll := func() { inParallel(exams, askers(), func(x *exam, _ tally) { put(x) }) }
	putAll()
	for deadline, last := time.Now().Add(stall), false; len(exams) > 0; putAll() {
		if err := m.read(); err != nil {
			return found, err
		}
		exams = slices.DeleteFunc(exams, func(x *exam) bool {
			settled := x.found.clean() || last || !m.revise(x)
			if settled {
				found.add(x.found)
			}
			return settled
		})
		last = time.Now().After(deadline)
	}
	return found, nil
}

// revise sets an exam anew if its peer's records have changed, and reports whether they have.
func (m *machine) revise(x *exam) bool {
	x.space.build()
	st, _ := m.stand(x.space, m.peers[keyOf(x.Device)])
	if st.view.Len() == x.records {
		return false
	}
	x.set(st.view, newOpinion(x.space, st.view))
	return true
}

func headNames(v *model.View) []string {
	var names []string
	for _, id := range v.Heads() {
		names = append(names, hex.EncodeToString(id[:]))
	}
	slices.Sort(names)
	return names
}

// closedTo reports whether a scope is a group of which a peer must tell its user nothing.
// A host, or a stranger who was handed the records, is shown everything.
func closedTo(p Peer, s *space, view *model.View, scope model.ID) bool {
	return !p.Community && view.Known(p.Device) && scope != s.id.Root() && view.DeviceLevel(p.Device, scope) < model.Read
}

func (x *exam) compareAnswers(ctx context.Context) error {
	c, s := x.Client, x.space
	for _, q := range x.scopes {
		scope, person, action := q.scope, q.person, q.action
		if q.closed {
			if _, err := c.Who(ctx, scopeName(s, scope)); err == nil {
				return fmt.Errorf("it lists the members of %v, which is closed to it", short(scope))
			} else if client.CodeOf(err) != client.CodeForbidden {
				return err
			}
			continue
		}
		answer, err := c.Can(ctx, hex.EncodeToString(person[:]), client.Level(action.String()), scopeName(s, scope))
		if err != nil {
			return err
		}
		if slices.Sort(answer.Heads); !slices.Equal(answer.Heads, x.heads) {
			return errors.New("it answers from other records than its history shows")
		}
		if want := q.level; answer.Allowed != (want >= action) || string(answer.Level) != want.String() {
			return fmt.Errorf("it gives %v level %s on %v and says %t to %v, where the model gives %v", short(person), answer.Level, short(scope), answer.Allowed, action, want)
		}
		if scope != s.id.Public() {
			if err := x.compareWho(ctx, scope); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *exam) compareWho(ctx context.Context, scope model.ID) error {
	list, err := x.Client.Who(ctx, scopeName(x.space, scope))
	if err != nil {
		return err
	}
	want := maps.Clone(x.who[scope])
	for _, access := range list {
		person, err := identity.ParsePersonID(access.Person)
		if err != nil {
			return err
		}
		if string(access.Level) != want[person].String() {
			return fmt.Errorf("it lists %v with %s on %v, where the model gives %v", short(person), access.Level, short(scope), want[person])
		}
		delete(want, person)
	}
	if len(want) > 0 {
		return fmt.Errorf("it leaves out %d people who have access to %v", len(want), short(scope))
	}
	return nil
}

// compareGrants checks of every grant outside closed groups whether it is live.
func (x *exam) compareGrants(ctx context.Context) error {
	graph, err := x.Client.Graph(ctx, x.space.id.String())
	if err != nil {
		return err
	}
	live := make(map[string]bool, len(graph.Grants))
	for _, g := range graph.Grants {
		live[g.Grant] = g.Live
	}
	for id, want := range x.live {
		if got, ok := live[hex.EncodeToString(id[:])]; !ok || got != want {
			return fmt.Errorf("it says live=%t of grant %v, where the model says %t", got, short(id), want)
		}
	}
	return nil
}
