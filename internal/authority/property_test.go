package authority

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"harborline/internal/identity"
)

// property runs check on random histories, each delivered in a random order.
func property(t *testing.T, check func(*rapid.T, history, *Graph)) {
	t.Helper()
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		check(t, h, h.replay(t, drawOrder(t), nil))
	})
}

func drawOrder(t *rapid.T) uint64 { return rapid.Uint64().Draw(t, "order") }

func (h history) drawIDs(t *rapid.T) (ids []RecordID) {
	for _, back := range rapid.SliceOfN(rapid.IntRange(1, len(h.records)), 1, 3).Draw(t, "records") {
		ids = append(ids, h.records[len(h.records)-back].ID())
	}
	return ids
}

// eachQuestion calls ask for every device, scope and level.
func (h history) eachQuestion(g *Graph, ask func(name string, scope ScopeID, level Level)) {
	for _, name := range h.devices {
		for _, scope := range g.Scopes() {
			for level := Hold; level <= Admin; level++ {
				ask(name, scope, level)
			}
		}
	}
}

func TestAnyOrderGivesTheOraclesAnswers(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) { h.compare(t, g) })
}

// Asking between additions fills every cache that a later record must drop.
func TestAnswersAreRightBetweenRecords(t *testing.T) {
	property(t, func(t *rapid.T, h history, _ *Graph) {
		h.replay(t, drawOrder(t), func(g *Graph, _ *Record) {
			if g.Len()%12 == 0 {
				history{n: h.n.only(g.Heads()...), devices: h.devices}.compare(t, g)
			}
		})
	})
}

func TestNothingIsRevived(t *testing.T) {
	property(t, func(t *rapid.T, h history, _ *Graph) {
		gone := map[RecordID]bool{}
		h.replay(t, drawOrder(t), func(g *Graph, _ *Record) {
			for _, r := range recordsOf(g) {
				isLive := g.Live(r.ID()) || r.Kind() <= KindDevice && !g.enrolmentOf(r.Chain()).dead
				if isLive && gone[r.ID()] {
					t.Fatalf("a %s record came back", r.Kind())
				}
				gone[r.ID()] = !isLive
			}
			for _, term := range recordsOf(g) {
				for _, p := range term.Owners() {
					seat := RecordID(seed(term.ID().String() + p.String()))
					isLive := g.people[p].seatedIn(g.termByID[term.Term()], view{{0, g.next()}})
					if isLive && gone[seat] {
						t.Fatalf("a seat came back")
					}
					gone[seat] = !isLive
				}
			}
		})
	})
}

func TestTheRemovedGrantOnlyWhatWasSpared(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		for _, r := range h.n.now().grants {
			line := append(h.n.ancestors(r), r)
			kept := h.n.records.any(func(c *Record) bool {
				return slices.ContainsFunc(line, func(x *Record) bool {
					return slices.Contains(c.Keep(), x.ID()) || c.Kind() == KindSuccession && h.n.keeps(c, x)
				})
			})
			if !kept && (r.Via() != none && !g.Live(r.Via()) || g.Reviewed(h.n.records[r.DeviceRecord()].Chain())) {
				t.Fatalf("a grant outlived its parent or its device, and no cut kept it")
			}
		}
	})
}

func TestAdminsAndHostsAreCutOnlyFromAbove(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		for _, x := range g.Grants() {
			if x.EndedBy == nil || x.Level != Admin && x.Level != Hold {
				continue
			}
			above := []identity.PersonID{x.To.Person}
			for _, ancestor := range h.n.ancestors(g.Record(x.ID)) {
				above = append(above, ancestor.Person())
			}
			// Whoever gives a grant an end date lets the hosts revoke it.
			if cut := g.Record(x.EndedBy.ID); cut.Kind() == KindRevoke && h.n.expires(cut) {
				continue
			}
			// A key that acts for two people can be retired by either.
			if by := x.EndedBy; !slices.Contains(above, by.By) && by.Kind != KindRetire && by.Kind != KindSuccession && !h.n.byOwner(g.Record(by.ID), by.By) {
				t.Fatalf("%s grant was cut by an outsider", x.Level)
			}
		}
	})
}

// newDeviceOfAnOwner returns nil if rival successions have left no owner.
func newDeviceOfAnOwner(g *Graph) *identity.Device {
	for _, name := range randomOwners {
		if slices.Contains(g.Owners(), who(name)) {
			return dev(name + ".9")
		}
	}
	return nil
}

// After an owner's reissue, nobody who had been cut by then can undo it, whatever
// records they still hold back.
func TestRepairsAreFinal(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		owner := newDeviceOfAnOwner(g)
		if owner == nil {
			return
		}
		enrolment, _ := g.Enrol(owner.Chain())
		equal(t, "enrol", g.Add(enrolment), nil)
		repair := must(g.Grant(owner, Terms{To: Audience{Person: who("cat")}, Scope: g.Space().Root(), Level: Write}))
		equal(t, "repair", g.Add(repair), nil)
		var attacks []*Record
		for _, r := range h.n.records.ofKind(KindGenesis, KindDevice) {
			for _, via := range append(g.GrantsTo(Audience{Person: r.Chain().Person()}), Grant{}) {
				if unseated := via.ID == none && r.Chain().Person() != who("cat") && !h.n.owner(r.Chain().Person()); !g.Retired(r.Chain()) && via.EndedBy == nil && !unseated {
					continue
				}
				d := Draft{Kind: KindRevoke, Space: g.Space(), DeviceRecord: r.ID(), Via: via.ID, Target: repair.ID()}
				attacks = append(attacks, must(d.Sign(unsigned(r.Chain().Device()))))
				d.Kind, d.Target, d.Person, d.Scope = KindRemove, none, who("cat"), g.Space().Root()
				attacks = append(attacks, must(d.Sign(unsigned(r.Chain().Device()))))
			}
		}
		for _, r := range attacks {
			_ = g.Add(r) // most are malformed
		}
		equal(t, "the repair is live", g.Live(repair.ID()), true)
	})
}

func TestTheListOfWhoEqualsTheCheck(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		for _, scope := range slices.Delete(g.Scopes(), 1, 2) {
			listed := map[identity.PersonID]Level{}
			for _, access := range g.Who(scope) {
				listed[access.Person] = access.Level
				equal(t, "an owner has no route", access.Owner, len(access.Through) == 0)
			}
			for _, name := range h.devices {
				equal(t, "listed level", listed[who(name)], g.Level(who(name), scope))
			}
		}
	})
}

func TestEveryAnswerSaysWhy(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		now, uncut := h.n.now(), h.n.under(nil)
		h.eachQuestion(g, func(name string, scope ScopeID, level Level) {
			why := g.Why(who(name), scope, level)
			equal(t, "Allowed", why.Allowed, g.Level(who(name), scope) >= level)
			if !why.Allowed {
				equal(t, "it names what ended", len(why.Ended) > 0 || why.Unseated, uncut.levels(who(name))[scope] >= level)
				return
			}
			equal(t, "it has a reason", why.Owner || len(why.Routes) > 0 || why.Public && level <= Read, true)
			for _, route := range why.Routes[:min(2, len(why.Routes))] {
				alone := snapshot{n: h.n}
				for _, step := range route.Steps {
					equal(t, "the step is live", slices.Contains(now.grants, g.Record(step.Grant.ID)), true)
					alone.grants = append(alone.grants, g.Record(step.Grant.ID))
				}
				equal(t, "the route alone is enough", alone.levels(who(name))[scope] >= level, true)
			}
		})
	})
}

func TestProofsEntitle(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		h.eachQuestion(g, func(name string, scope ScopeID, level Level) {
			id := dev(name).ID()
			proof, ok := g.Proof(id, scope, level)
			equal(t, "has a proof", ok, g.DeviceLevel(id, scope) >= level && g.Membership(id) == Member)
			equal(t, "Entitled", g.Entitled(id, scope, level, shuffled(proof, 1), g.Heads()), ok)
		})
	})
}

func TestEntitledJudgesThePast(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		// Proofs that were good at one time, judged then and at another.
		then := h.drawIDs(t)
		past := must(New(h.records[0]))
		equal(t, "deliver", deliver(past, slices.Collect(maps.Values(h.n.closure(then...))), nil), nil)
		other, name := h.drawIDs(t), rapid.SampledFrom(h.devices).Draw(t, "claimant")
		h.eachQuestion(past, func(author string, scope ScopeID, level Level) {
			proof, ok := past.Proof(dev(author).ID(), scope, level)
			if !ok {
				return
			}
			equal(t, "Entitled then", g.Entitled(dev(author).ID(), scope, level, proof, then), true)
			for _, id := range []identity.DeviceID{dev(author).ID(), dev(name).ID()} {
				equal(t, "Entitled", g.Entitled(id, scope, level, proof, other), h.n.entitled(id, scope, level, proof, other))
			}
		})
		grants := slices.DeleteFunc(h.drawIDs(t), func(id RecordID) bool { return !isGrant(g.Record(id)) })
		h.eachQuestion(g, func(author string, scope ScopeID, level Level) {
			if id := dev(author).ID(); author == name {
				equal(t, "Entitled by any grants", g.Entitled(id, scope, level, grants, other), h.n.entitled(id, scope, level, grants, other))
			}
		})
	})
}

func TestCleanKeysHaveLostNoReader(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		heads := h.drawIDs(t)
		// Whoever holds a key also holds its heads, and may hold any grant.
		possible := h.n.under(h.n.closure(heads...))
		for _, scope := range g.Scopes() {
			clean := g.Clean(scope, heads)
			equal(t, "Clean", clean, h.n.clean(scope, heads))
			equal(t, "Clean at the heads", g.Clean(scope, g.Heads()), true)
			for _, name := range h.devices {
				if id := dev(name).ID(); clean && g.DeviceLevel(id, scope) < Read && possible.deviceLevels(id)[scope] >= Read {
					t.Fatalf("%s may hold a clean key and is no reader", name)
				}
			}
		}
	})
}

func TestRemovalConvincesTheRemoved(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		held := h.drawIDs(t)
		for _, name := range h.devices {
			id := dev(name).ID()
			cuts := g.Removal(id)
			equal(t, "has a removal", len(cuts) > 0, g.Membership(id) == Former)
			for i, c := range cuts {
				equal(t, "is a cut", g.Record(c).IsCut(), true)
				equal(t, "is implied by the rest", g.Covers(slices.Delete(slices.Clone(cuts), i, i+1), c), false)
			}
			if len(cuts) > 0 && h.n.only(slices.Concat(cuts, held)...).now().member(id) {
				t.Fatalf("%s still takes itself for a member", name)
			}
		}
	})
}

func TestPreviewForetellsAndChangesNothing(t *testing.T) {
	property(t, func(t *rapid.T, h history, _ *Graph) {
		g := must(New(h.records[0]))
		for _, r := range h.records[1:] {
			if !r.IsCut() || r.Kind() == KindSuccession {
				equal(t, "Add", g.Add(r), nil)
				continue
			}
			before, members, grants := levelsOf(g), g.Members(), g.Grants()
			effect := must(g.Preview([]*Record{r}))
			remaining := must(g.Remaining([]*Record{r}, who("bob"), g.Space().Root()))
			equal(t, "unchanged", maps.Equal(before, levelsOf(g)) && reflect.DeepEqual(grants, g.Grants()), true)
			equal(t, "Add", g.Add(r), nil)

			for _, loss := range effect.Losses {
				equal(t, "Before", loss.Before, before[place{loss.Person, loss.Scope}])
				before[place{loss.Person, loss.Scope}] = loss.After
			}
			maps.DeleteFunc(before, func(_ place, level Level) bool { return level == None })
			equal(t, "the losses are as foretold", maps.Equal(before, levelsOf(g)), true)
			sameIDs(t, "Devices", effect.Devices, slices.DeleteFunc(slices.Clone(members), func(id identity.DeviceID) bool { return g.Membership(id) == Member }))
			equal(t, "Grants", effect.Grants, len(slices.DeleteFunc(grants, func(x Grant) bool { return x.EndedBy != nil || g.Live(x.ID) })))
			equal(t, "a route remains", len(remaining) > 0, g.people[who("bob")] != nil && g.people[who("bob")].liveGrants > 0)
		}
	})
}

type place struct {
	person identity.PersonID
	scope  ScopeID
}

func levelsOf(g *Graph) map[place]Level {
	levels := map[place]Level{}
	for _, name := range randomCast {
		for _, s := range g.scopes {
			if level := g.Level(who(name), s.id); level != None {
				levels[place{who(name), s.id}] = level
			}
		}
	}
	return levels
}

func TestBuildersDoWhatTheySayOrRefuse(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		for range 6 {
			signer := dev(rapid.SampledFrom(h.devices).Draw(t, "signer"))
			to := Audience{Person: who(rapid.SampledFrom(h.devices).Draw(t, "audience"))}
			scope := rapid.SampledFrom(g.Scopes()).Draw(t, "scope")
			level := Level(rapid.IntRange(int(Hold), int(Admin)).Draw(t, "level"))
			if r, err := g.Grant(signer, Terms{To: to, Scope: scope, Level: level}); !errors.Is(err, ErrForbidden) {
				equal(t, "Add a grant", g.Add(must(r, err)), nil)
				equal(t, "it is live", g.Live(r.ID()), true)
			}
			keep := rapid.Bool().Draw(t, "keep")
			before := g.Grants()
			cuts, err := g.Remove(signer, to, scope, keep)
			if errors.Is(err, ErrForbidden) || errors.Is(err, ErrNotFound) {
				continue
			}
			equal(t, "Add the removes", deliver(g, must(cuts, err), nil), nil)
			if _, err := g.Remove(signer, to, scope, keep); err == nil {
				t.Fatalf("the removal left something within the signer's reach")
			}
			for _, x := range before {
				if keep && x.EndedBy == nil && x.To != to && !g.Live(x.ID) {
					t.Fatalf("an invitee was not kept")
				}
			}
		}
	})
}

func TestReissueMakesGoodEveryLateCut(t *testing.T) {
	property(t, func(t *rapid.T, _ history, g *Graph) {
		owner := newDeviceOfAnOwner(g)
		if owner == nil {
			return
		}
		enrolment, _ := g.Enrol(owner.Chain())
		equal(t, "enrol", g.Add(enrolment), nil)
		var lost []RecordID
		for _, late := range g.LateCuts() {
			for _, x := range late.Lost {
				lost = append(lost, x.ID)
			}
		}
		records, skipped, err := g.Reissue(owner, lost)
		equal(t, "Reissue", errors.Join(err, deliver(g, records, nil)), nil)
		equal(t, "left undone", len(skipped)+len(g.LateCuts()), 0)
	})
}

// The records run in a few long branches that seldom meet, so that pasts become
// too scattered to store and then heal.
func TestReachability(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		genesis := randomGenesis()
		a := author{t, history{[]*Record{genesis}, newNaive(genesis), nil}, must(New(genesis)), false}
		tips := slices.Repeat([]RecordID{genesis.ID()}, rapid.IntRange(1, 4).Draw(t, "branches"))
		for i := range 130 {
			seen := []RecordID{tips[i%len(tips)]}
			if a.oneIn(60) {
				seen = append(seen, pick(&a, tips))
			}
			a.offer(Draft{
				Kind: KindGroup, Space: genesis.Space(), Seen: seen, DeviceRecord: genesis.ID(),
				Scope: genesis.Space().Root(), Nonce: seed(string(rune(i))),
			}, unsigned(genesis.Signer()))
			tips[i%len(tips)] = a.records[i+1].ID()
		}
		known := append(a.drawIDs(t), seed("not held"))
		past := a.n.closure(known...)
		mark := a.drawIDs(t)[0]
		follows := a.g.follows([]position{a.g.positions[mark]})
		for _, r := range shuffled(a.records, 1) {
			equal(t, "follows", follows(a.g.positions[r.ID()]), r.ID() == mark || a.n.past(r)[mark] != nil)
		}
		var inside, outside []int
		for i, r := range a.records {
			equal(t, "Covers", a.g.Covers(known, r.ID()), past[r.ID()] != nil)
			if past[r.ID()] != nil {
				inside = append(inside, i)
			} else {
				outside = append(outside, i)
			}
		}
		equal(t, "Past", slices.Equal(a.g.Past(known), inside), true)
		equal(t, "Missing", slices.Equal(a.g.Missing(known), outside), true)
		equal(t, "Missing from nothing", len(a.g.Missing(nil)), a.g.Len())
	})
}

// Past returns, in ascending order, the positions of the held ones of ids and
// of everything in their past.
func (d *dag) Past(ids []RecordID) []int {
	past, _ := d.viewOf(ids)
	var positions []int
	for _, s := range past {
		for at := s.start; at < s.end; at++ {
			positions = append(positions, int(at))
		}
	}
	return positions
}
