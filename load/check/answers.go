package check

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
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

// question compares what each peer answers with the model's answer for the
// records that the peer holds. Two peers that both pass agree with each other.
func (e *ending) question(ctx context.Context, s *space, members, former []standing, found tally) {
	var shared *model.View // most members hold the same records, and so share a view's caches
	var heads []string
	// A host goes first, because no group is closed to it.
	members = slices.SortedStableFunc(slices.Values(members), func(a, b standing) int { return cmp.Compare(flagIf(b.Community, 1), flagIf(a.Community, 1)) })
	for i, st := range slices.Concat(members, former) {
		if st.view.Len() == 0 {
			continue
		}
		if shared == nil || shared.Len() != st.view.Len() || !shared.Contains(st.view) {
			shared, heads = st.view, headNames(st.view)
		}
		member, withGrants := i < len(members), i == 0 || i >= len(members)-graphsPerSpace
		ask := func(view *model.View, heads []string) tally {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			found, err := tally{}, compareAnswers(ctx, st.Peer, s, view, heads)
			if _, refused := errors.AsType[*client.Error](err); !refused || member { // A removed peer need not answer at all.
				found.expect(err == nil, SameAnswers, "peer %v in space %v: %v", short(st.Device), short(s.id), err)
			}
			if member && withGrants && view.HasCuts() {
				err := compareGrants(ctx, st.Peer, s, view)
				found.expect(err == nil, FullCascade, "peer %v in space %v: %v", short(st.Device), short(s.id), err)
			}
			return found
		}
		if answered := ask(shared, heads); !answered.clean() {
			e.mu.Lock()
			e.disputes = append(e.disputes, dispute{s, st.Device, shared.Len(), answered, ask})
			e.mu.Unlock()
		} else {
			found.add(answered)
		}
	}
}

// dispute is a peer's answers that differ from the model's for so many records of its history.
type dispute struct {
	space   *space
	device  identity.DeviceID
	records int
	found   tally
	ask     func(view *model.View, heads []string) tally
}

// settleDisputes asks again those peers whose histories show that they took a record in the meantime, as a relay does whenever it is called.
// A difference stands if the peer's records were the same before and after the question, or if they do not come to rest.
func (m *machine) settleDisputes(disputes []dispute, found tally) error {
	for deadline := time.Now().Add(stall); len(disputes) > 0; {
		if err := m.read(); err != nil {
			return err
		}
		last := time.Now().After(deadline)
		var open []dispute
		for _, d := range disputes {
			d.space.build()
			st, _ := m.stand(d.space, m.peers[keyOf(d.device)])
			grew := st.view.Len() != d.records
			if grew {
				d.records, d.found = st.view.Len(), d.ask(st.view, headNames(st.view))
			}
			if grew && !d.found.clean() && !last {
				open = append(open, d)
			} else {
				found.add(d.found)
			}
		}
		disputes = open
	}
	return nil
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

// compareAnswers asks, for each scope, who has access, and whether one person
// may do one thing.
func compareAnswers(ctx context.Context, p Peer, s *space, view *model.View, heads []string) error {
	c, people := p.Client, s.rules.People()
	for _, scope := range view.Scopes() {
		if closedTo(p, s, view, scope) {
			if _, err := c.Who(ctx, scopeName(s, scope)); err == nil {
				return fmt.Errorf("it lists the members of %v, which is closed to it", short(scope))
			} else if client.CodeOf(err) != client.CodeForbidden {
				return err
			}
			continue
		}
		person, action := people[rand.IntN(len(people))], model.Hold+model.Level(rand.IntN(4))
		answer, err := c.Can(ctx, hex.EncodeToString(person[:]), client.Level(action.String()), scopeName(s, scope))
		if err != nil {
			return err
		}
		if slices.Sort(answer.Heads); !slices.Equal(answer.Heads, heads) {
			return errors.New("it answers from other records than its history shows")
		}
		if want := view.Level(person, scope); answer.Allowed != (want >= action) || string(answer.Level) != want.String() {
			return fmt.Errorf("it gives %v level %s on %v and says %t to %v, where the model gives %v", short(person), answer.Level, short(scope), answer.Allowed, action, want)
		}
		if scope != s.id.Public() {
			if err := compareWho(ctx, c, s, view, scope); err != nil {
				return err
			}
		}
	}
	return nil
}

func compareWho(ctx context.Context, c *client.Client, s *space, view *model.View, scope model.ID) error {
	list, err := c.Who(ctx, scopeName(s, scope))
	if err != nil {
		return err
	}
	want := view.Who(scope)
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
func compareGrants(ctx context.Context, p Peer, s *space, view *model.View) error {
	graph, err := p.Client.Graph(ctx, s.id.String())
	if err != nil {
		return err
	}
	live := make(map[string]bool, len(graph.Grants))
	for _, g := range graph.Grants {
		live[g.Grant] = g.Live
	}
	for n := range view.All() {
		if n.Kind != model.Grant || n.Flaw != "" || closedTo(p, s, view, n.Scope) {
			continue
		}
		if got, ok := live[hex.EncodeToString(n.ID[:])]; !ok || got != view.Live(n) {
			return fmt.Errorf("it says live=%t of grant %v, where the model says %t", got, short(n.ID), view.Live(n))
		}
	}
	return nil
}
