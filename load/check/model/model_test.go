package model

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

func id(name string) ID {
	if name == "" {
		return ID{}
	}
	return sha256.Sum256([]byte(name))
}

// story builds a space whose owner is "owner". Each person has one device,
// named after them, and each record has seen all before it unless forked.
type story struct {
	records []*Record
	heads   []ID
	devices map[string]ID
}

func newStory() *story {
	s := &story{devices: map[string]ID{"owner": id("space")}}
	s.add("space", Record{Kind: Genesis, Owners: []ID{id("owner")}, Person: id("owner"), Chain: []ID{device("owner")}, Key: device("owner")})
	return s
}

func device(person string) ID { return id(person + "'s device") }

func (s *story) add(name string, r Record) {
	r.ID = id(name)
	for _, named := range slices.Concat(s.heads, r.Keep, r.Overrides, []ID{r.Signer, r.Via, r.Target, r.Scope, r.ToScope}) {
		if named != (ID{}) {
			r.Past = append(r.Past, named)
		}
	}
	s.records, s.heads = append(s.records, &r), []ID{r.ID}
}

func (s *story) sign(name, by, via string, r Record) {
	r.Signer, r.Key, r.Via = s.devices[by], device(by), id(via)
	s.add(name, r)
}

// grant is named after its audience, and enrols their device.
func (s *story) grant(to, by, via, scope string, level Level, overrides ...ID) {
	name := "to " + to
	for slices.ContainsFunc(s.records, func(r *Record) bool { return r.ID == id(name) }) {
		name += " again"
	}
	s.sign(name, by, via, Record{Kind: Grant, Person: id(to), Scope: id(scope), Level: level, CanShare: level > Hold, Overrides: overrides})
	if _, ok := s.devices[to]; !ok {
		s.devices[to] = id("enrol " + to)
		s.add("enrol "+to, Record{Kind: Device, Person: id(to), Chain: []ID{device(to)}, Target: id(name)})
	}
}

func (s *story) fork(from string) { s.heads = []ID{id(from)} }

func (s *story) view() (*Space, *View) {
	space := NewSpace(id("space"), id("public"), s.records)
	v := space.NewView()
	for _, r := range s.records {
		if n := space.Node(r.ID); n.Flaw == "" {
			v.Add(n)
		}
	}
	return space, v
}

func (s *story) want(t *testing.T, scope string, levels map[string]Level) {
	t.Helper()
	_, v := s.view()
	for person, want := range levels {
		if got := v.DeviceLevel(device(person), id(scope)); got != want {
			t.Errorf("%s has %v on %s, want %v", person, got, scope, want)
		}
	}
}

func TestCascadeSparesKeptChildrenOnly(t *testing.T) {
	s := newStory()
	s.grant("editor", "owner", "", "space", Write)
	s.grant("kept", "editor", "to editor", "space", Write)
	s.grant("below kept", "kept", "to kept", "space", Read)
	s.grant("lost", "editor", "to editor", "space", Write)
	s.sign("cut", "owner", "", Record{Kind: Revoke, Target: id("to editor"), Keep: []ID{id("to kept")}})
	s.fork("enrol editor")
	s.grant("backdated", "editor", "to editor", "space", Read)
	s.want(t, "space", map[string]Level{"editor": None, "kept": Write, "below kept": Read, "lost": None, "backdated": None})
}

func TestRemoveBeatsAnUnseenGrantUnlessOverridden(t *testing.T) {
	s := newStory()
	s.grant("writer", "owner", "", "space", Write)
	s.sign("remove", "owner", "", Record{Kind: Remove, Person: id("writer"), Scope: id("space")})
	s.grant("writer", "owner", "", "space", Admin)
	s.want(t, "space", map[string]Level{"writer": None})
	s.grant("writer", "owner", "", "space", Read, id("remove"))
	s.want(t, "space", map[string]Level{"writer": Read})
}

func TestFenceStopsARemovedAdminsPuppet(t *testing.T) {
	s := newStory()
	s.grant("admin", "owner", "", "space", Admin)
	s.grant("earlier", "owner", "", "space", Write)
	s.sign("cut", "owner", "", Record{Kind: Revoke, Target: id("to admin")})
	s.grant("later", "owner", "", "space", Write)
	s.fork("enrol admin")
	s.grant("puppet", "admin", "to admin", "space", Admin)
	for _, victim := range []string{"earlier", "later"} {
		s.sign("remove "+victim, "puppet", "to puppet", Record{Kind: Remove, Person: id(victim), Scope: id("space")})
	}
	s.want(t, "space", map[string]Level{"puppet": None, "earlier": None, "later": Write})
}

func TestOnlyAdminAndHoldFlowDownAndCyclesGiveNothing(t *testing.T) {
	s := newStory()
	for _, group := range []string{"a", "b"} {
		s.sign(group, "owner", "", Record{Kind: Group, Scope: id("space")})
	}
	s.sign("a opens b", "owner", "", Record{Kind: Grant, ToScope: id("a"), Scope: id("b"), Level: Read})
	s.sign("b opens a", "owner", "", Record{Kind: Grant, ToScope: id("b"), Scope: id("a"), Level: Write})
	s.grant("staff", "owner", "", "space", Write)
	s.grant("host", "owner", "", "space", Hold)
	s.grant("admin", "owner", "", "space", Admin)
	s.grant("member", "owner", "", "a", Write)
	s.want(t, "b", map[string]Level{"staff": None, "host": Hold, "admin": Admin, "member": Read})
	s.want(t, "public", map[string]Level{"staff": Read, "admin": Admin, "stranger": Read})
	s.sign("cut", "owner", "", Record{Kind: Revoke, Target: id("to member")})
	s.want(t, "a", map[string]Level{"member": None})
}

func TestRetireKillsTheDeviceAndWhatItSigned(t *testing.T) {
	s := newStory()
	s.grant("editor", "owner", "", "space", Admin)
	s.grant("colleague", "editor", "to editor", "space", Write)
	s.grant("thief", "editor", "to editor", "space", Admin)
	s.add("retire", Record{Kind: Retire, Person: id("editor"), Chain: []ID{device("editor")}, Key: id("editor"), Keep: []ID{id("to colleague")}})
	s.want(t, "space", map[string]Level{"editor": None, "colleague": Write, "thief": None})
}

func TestWideningGrantsAreFlawed(t *testing.T) {
	s := newStory()
	s.grant("reader", "owner", "", "space", Read)
	s.grant("accomplice", "reader", "to reader", "space", Write)
	space, _ := s.view()
	for _, name := range []string{"to accomplice", "enrol accomplice"} {
		if space.Node(id(name)).Flaw == "" {
			t.Errorf("%q passes as well formed", name)
		}
	}
}

// BenchmarkCascade is one peer taking in 30,000 grants and the cut above them.
func BenchmarkCascade(b *testing.B) {
	s := newStory()
	s.grant("editor", "owner", "", "space", Write)
	for i := range 30_000 {
		s.sign(fmt.Sprint(i), "editor", "to editor", Record{Kind: Grant, Person: id(fmt.Sprint("person ", i%90)), Scope: id("space"), Level: Read})
	}
	s.sign("cut", "owner", "", Record{Kind: Revoke, Target: id("to editor")})
	space, _ := s.view()
	for b.Loop() {
		v := space.NewView()
		for _, n := range space.nodes {
			v.Add(n)
		}
		if who := v.Who(id("space")); len(who) != 1 {
			b.Fatalf("%d people have access", len(who))
		}
	}
}
