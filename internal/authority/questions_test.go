package authority

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// notAsked lists the methods of a Graph that [TestNoAnswerDependsOnOrder] leaves out, and why.
var notAsked = map[string]string{
	"they change the graph, or only run a question":    "Add AddVoid Revised Suppose Disregarding On",
	"they tell of the order of arrival":                "At Position BeforeGrants MaySilence Missing Past Outcome EndedBy EndsOlder LateSince",
	"they build records, and have tests of their own":  "Follow Suspend EndPlace RemoveTeam Draft Group Grant GrantCard Admit Enrol Merge Revoke Remove Retire Exclude Propose Enact CarryOver GiveUp RelayNotices Expire Horizon AgreeToLateCuts Reissue Replace SetLease Raise SetPolicy MoveGrant MoveRevoke KnowsOfHosts Elect FoundRoster RecoverRoster",
	"they return a record by its ID, whoever holds it": "Record",
}

// unordered lists the questions whose answers are sets, in the order of arrival.
var unordered = strings.Fields("Scopes Opened LatestHorizons Charters Enactments Enders Void")

// arguments returns some values of each type that a question takes.
func (h history) arguments(t *rapid.T, g *Graph) map[reflect.Type][]any {
	var all []any
	scopes := codec.SortIDs(g.Scopes())
	name := rapid.SampledFrom(h.devices)
	for range 3 {
		scope, subject := rapid.SampledFrom(scopes).Draw(t, "scope"), name.Draw(t, "name")
		level, r := Level(rapid.IntRange(1, 4).Draw(t, "level")), rapid.SampledFrom(h.records).Draw(t, "record")
		all = append(all, scope, level, r, r.ID(), h.drawIDs(t), dev(subject).ID(), who(subject), dev(subject).Chain(),
			Offer{Seen: h.drawIDs(t)}, Audience{Person: who(subject)}, Audience{Scope: scope}, Terms{To: Audience{Person: who(subject)}, Scope: scope, Level: level})
	}
	var devices []identity.DeviceID
	for _, name := range h.devices {
		devices = append(devices, dev(name).ID())
	}
	all = append(all, g.Space().Root(), RosterID{}, g.Roster().Follows, maxEndDate, true, false, 3, devices, []*Record(nil))
	all = append(all, uint64(1), g.Space().Team(), seed("place"), []Place(nil))
	all = append(all, func(RecordID) bool { return false }, func(identity.DeviceID) bool { return true })
	draft, signer := (&author{t: t, history: h, g: g}).draft()
	if r, err := draft.Sign(signer); err == nil && h.n.wellFormed(r) {
		all = append(all, r, []*Record{r})
	}
	byType := map[reflect.Type][]any{}
	for _, v := range all {
		byType[reflect.TypeOf(v)] = append(byType[reflect.TypeOf(v)], v)
	}
	return byType
}

// eachCall calls ask with every choice of arguments for a method that begins with chosen.
func eachCall(t failer, m reflect.Method, values map[reflect.Type][]any, chosen []reflect.Value, ask func([]reflect.Value)) {
	if len(chosen)+1 == m.Type.NumIn() {
		ask(chosen)
		return
	}
	kind := m.Type.In(len(chosen) + 1)
	if len(values[kind]) == 0 {
		t.Fatalf("%s takes a %v: add some to arguments, or list the method in notAsked", m.Name, kind)
	}
	for _, v := range values[kind] {
		eachCall(t, m, values, append(slices.Clip(chosen), reflect.ValueOf(v)), ask)
	}
}

// answer puts a question to g, and returns the answer in a form that can be compared.
func answer(g *Graph, m reflect.Method, arguments []reflect.Value) (results []any) {
	for _, result := range reflect.ValueOf(g).Method(m.Index).Call(arguments) {
		if !slices.Contains(unordered, m.Name) {
			results = append(results, result.Interface())
			continue
		}
		set := map[string]bool{}
		for _, member := range result.Seq2() {
			set[fmt.Sprint(member)] = true
		}
		results = append(results, set)
	}
	return results
}

// The questions are found by reflection, so a new one is tested without being listed.
func TestNoAnswerDependsOnOrder(t *testing.T) {
	skipped := map[string]bool{}
	for _, names := range notAsked {
		for name := range strings.FieldsSeq(names) {
			skipped[name] = true
		}
	}
	property(t, func(t *rapid.T, h history, g *Graph) {
		other, values := h.replay(t, drawOrder(t), nil), h.arguments(t, g)
		for i := range reflect.TypeOf(g).NumMethod() {
			m := reflect.TypeOf(g).Method(i)
			if skipped[m.Name] {
				continue
			}
			eachCall(t, m, values, nil, func(arguments []reflect.Value) {
				if one, two := answer(g, m, arguments), answer(other, m, arguments); !reflect.DeepEqual(one, two) {
					t.Fatalf("%s%v: two peers with the same records answer\n%v\n%v", m.Name, arguments, one, two)
				}
			})
		}
	})
}

// mayOpen is the oracle's: the device reads the scope by the live grants that nothing bars.
func (n *naive) mayOpen(now snapshot, device identity.DeviceID, scope ScopeID, heads []RecordID, history bool) bool {
	known := n.closure(heads...)
	now.grants = slices.DeleteFunc(slices.Clone(now.grants), func(grant *Record) bool {
		return history && slices.ContainsFunc(append(n.ancestors(grant), grant), (*Record).NoHistory) ||
			n.past(grant).any(func(r *Record) bool { return r.Kind() == KindHorizon && r.Scope() == scope && known[r.ID()] == nil })
	})
	return now.deviceLevels(device)[scope] >= Read
}

func (h history) compareKeys(t *rapid.T, g *Graph) {
	now, heads := h.n.now(), h.drawIDs(t)
	known := h.n.closure(heads...)
	for _, scope := range h.n.scopes() {
		horizons := slices.DeleteFunc(h.n.records.ofKind(KindHorizon), func(r *Record) bool { return r.Scope() != scope })
		equal(t, "Behind", g.Behind(scope, heads), slices.ContainsFunc(horizons, func(r *Record) bool { return known[r.ID()] == nil }))
		for _, r := range horizons {
			followed := slices.ContainsFunc(horizons, func(later *Record) bool { return h.n.past(later)[r.ID()] != nil })
			equal(t, "among LatestHorizons", slices.Contains(g.LatestHorizons(scope), r), !followed)
		}
		for _, name := range h.devices {
			for _, history := range []bool{false, true} {
				id := dev(name).ID()
				equal(t, "MayOpen of "+name, g.MayOpen(id, scope, heads, history), h.n.mayOpen(now, id, scope, heads, history))
			}
		}
	}
}

func TestKeysGoToWhomTheOracleSays(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) { h.compareKeys(t, g) })
}

// Random histories seldom join two scopes by several grants, so these consist of little else.
func TestAnyOneOfSeveralRoutesOpensAKey(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		genesis := randomGenesis()
		a := author{t, history{[]*Record{genesis}, newNaive(genesis), []string{"cat"}}, must(New(genesis)), false}
		byOwner := func(d Draft) RecordID {
			d.Space, d.DeviceRecord, d.Seen = genesis.Space(), genesis.ID(), []RecordID{pick(&a, a.records).ID()}
			a.offer(d, unsigned(genesis.Signer()))
			return a.records[len(a.records)-1].ID()
		}
		scopes := []ScopeID{genesis.Space().Root()}
		for _, name := range []string{"desk", "interns"} {
			scopes = append(scopes, ScopeID(byOwner(Draft{Kind: KindGroup, Scope: scopes[0], Nonce: seed(name)})))
		}
		admitted := byOwner(Draft{Kind: KindGrant, Scope: scopes[2], Person: who("cat"), Level: Read})
		a.offer(Draft{Kind: KindDevice, Space: genesis.Space(), Chain: dev("cat").Chain(), Target: admitted}, nil)
		for range 12 {
			d := Draft{Kind: KindHorizon, Scope: pick(&a, scopes)}
			if !a.oneIn(4) {
				d.Kind, d.Target, d.Level, d.NoHistory = KindGrant, RecordID(pick(&a, scopes)), pick(&a, []Level{Read, Write}), a.oneIn(2)
			}
			byOwner(d)
		}
		a.compareKeys(t, a.replay(t, drawOrder(t), nil))
	})
}
