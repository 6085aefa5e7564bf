package authority

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"harborline/internal/identity"
)

func TestEveryoneWhomARecordSilencesIsSuspected(t *testing.T) {
	type speaker struct {
		device identity.DeviceID
		scope  ScopeID
		level  Level
		grants []RecordID
	}
	property(t, func(t *rapid.T, h history, _ *Graph) {
		var speakers []speaker
		h.replay(t, drawOrder(t), func(g *Graph, r *Record) {
			suspect := g.MaySilence(g.Len() - 1)
			speakers = slices.DeleteFunc(speakers, func(s speaker) bool {
				silent := !g.Speaks(s.device, s.scope, s.level, s.grants)
				if silent && !suspect(s.device) {
					t.Fatalf("a %s silenced a device that was not suspected", r.Kind())
				}
				return silent
			})
			h.eachQuestion(g, func(name string, scope ScopeID, level Level) {
				id := dev(name).ID()
				if grants, ok := g.Proof(id, scope, level); ok && level > Read && g.Speaks(id, scope, level, grants) &&
					!slices.ContainsFunc(speakers, func(s speaker) bool {
						return s.device == id && s.scope == scope && s.level == level && slices.Equal(s.grants, grants)
					}) {
					speakers = append(speakers, speaker{id, scope, level, grants})
				}
			})
		})
	})
}

func TestOneRemovalAmongManyWritersMakesOneSuspect(t *testing.T) {
	owner := identity.NewDevice(identity.NewRecovery())
	g := must(New(must(Genesis(owner, nil, identity.NewSeed()))))
	add := func(records []*Record, err error) {
		for _, r := range must(records, err) {
			if err := g.Add(r); err != nil {
				t.Fatal(err)
			}
		}
	}
	var writers []*identity.Device
	for range 50 {
		writers = append(writers, identity.NewDevice(identity.NewRecovery()))
		_, all, err := g.GrantCard(owner, writers[len(writers)-1].Card(), Terms{Scope: g.Space().Root(), Level: Write})
		add(all, err)
	}
	before := g.Len()
	add(g.Remove(owner, Audience{Person: writers[7].Person()}, g.Space().Root(), false))
	suspect := g.MaySilence(before)
	for i, writer := range writers {
		equal(t, "suspected", suspect(writer.ID()), i == 7)
	}
}

func TestCountsAgreeWithTheLists(t *testing.T) {
	property(t, func(t *rapid.T, _ history, g *Graph) {
		for _, limit := range []int{0, 2, 1000} {
			equal(t, "members", g.CountMembers(limit), min(limit, len(g.Members())))
			for _, scope := range g.Scopes() {
				equal(t, "readers", g.CountReaders(scope, limit), min(limit, len(g.Readers(scope))))
			}
		}
	})
}
