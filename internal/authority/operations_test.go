package authority

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harborline/internal/identity"
)

func people(names ...string) (ids []identity.PersonID) {
	for _, name := range names {
		ids = append(ids, who(name))
	}
	return ids
}

func wantError(t *testing.T, err, want error, mentions string) {
	t.Helper()
	if !errors.Is(err, want) || !strings.Contains(fmt.Sprint(err), mentions) {
		t.Errorf("got %v, want %v mentioning %q", err, want, mentions)
	}
}

const newsroom = `owners olga
	desk: olga group /
	legal: olga group /
	h: olga grant host hold /
	a: olga grant ann admin desk
	e: olga grant ed write+ desk
	b: ed grant bob write+ desk via e
	c: bob grant cat read desk via b
	l: olga grant bob read legal
	x: olga grant @legal read desk`

func TestRevokingShowsWhoLosesAndWhatRemains(t *testing.T) {
	s := tell(t, newsroom)
	desk := s.scope("desk")
	cuts := must(s.g.Remove(dev("ed"), Audience{Person: who("bob")}, desk, false))

	effect := must(s.g.Preview(cuts))
	sameIDs(t, "Lost", effect.Lost, people("bob", "cat"))
	sameIDs(t, "Devices", effect.Devices, []identity.DeviceID{dev("cat").ID()})
	equal(t, "Bob's loss", slices.Contains(effect.Losses, Loss{who("bob"), desk, Write, Read}), true)

	routes := must(s.g.Remaining(cuts, who("bob"), desk))
	equal(t, "routes", len(routes), 1)
	equal(t, "the route", routes[0].Text(s.names()), "olga gave bob read on legal; olga gave everyone in legal read on desk")
	sameIDs(t, "who can take him out of legal", routes[0].Steps[0].Cutters, people("olga"))
	sameIDs(t, "who can shut legal out", routes[0].Steps[1].Cutters, people("olga", "ann"))
	s.then("? live b c")

	s.add(cuts...)
	s.add(must(s.g.Remove(dev("ann"), Audience{Scope: s.scope("legal")}, desk, false))...)
	s.then("? bob none desk \n ? bob read legal")
}

func TestKeepingInviteesKeepsThoseOfAnEarlierDeparture(t *testing.T) {
	s := tell(t, newsroom)
	ed := Audience{Person: who("ed")}
	s.add(must(s.g.Revoke(dev("ed"), s.id("e"), true)))
	s.add(must(s.g.Grant(dev("olga"), Terms{To: ed, Scope: s.scope("desk"), Level: Read})))
	s.add(must(s.g.Remove(dev("olga"), ed, s.scope("/"), true))...)
	s.then("? former ed \n ? live b c")

	s.add(must(s.g.Remove(dev("olga"), ed, s.scope("/"), false))...)
	s.then("? dead b c")
}

func TestARemovalUsesEveryAuthorityThatItNeeds(t *testing.T) {
	s := tell(t, `owners olga
		one: olga group /
		two: olga group /
		a1: olga grant ann write+ one
		a2: olga grant ann write+ two
		b1: ann grant bob read one via a1
		b2: ann grant bob read two via a2`)
	s.add(must(s.g.Remove(dev("ann"), Audience{Person: who("bob")}, s.scope("/"), false))...)
	s.then("? dead b1 b2")
	equal(t, "heads", len(s.g.Heads()), 1)
}

func TestReplacingAHost(t *testing.T) {
	s := tell(t, newsroom)
	root, old := s.scope("/"), []identity.DeviceID{dev("host").ID()}
	sameIDs(t, "Hosts", s.g.Hosts(), old)
	_, records, err := s.g.GrantCard(dev("olga"), dev("fresh").Card(), Terms{Scope: root, Level: Hold})
	s.add(must(records, err)...)
	s.add(must(s.g.Remove(dev("olga"), Audience{Person: who("host")}, root, false))...)
	sameIDs(t, "Hosts", s.g.Hosts(), []identity.DeviceID{dev("fresh").ID()})
	sameIDs(t, "FormerHosts", s.g.FormerHosts(), old)
}

func TestBuildersExplainTheirRefusals(t *testing.T) {
	s := tell(t, newsroom+"\n t: cat retire cat")
	root, desk, eve := s.scope("/"), s.scope("desk"), Audience{Person: who("eve")}
	for _, c := range []struct {
		signer   string
		terms    Terms
		mentions string
	}{
		{"eve", Terms{To: eve, Scope: root, Level: Read}, "not enrolled"},
		{"cat", Terms{To: eve, Scope: desk, Level: Read}, "retired"},
		{"ed", Terms{To: eve, Scope: root, Level: Read}, "may be shared"},
		{"ed", Terms{To: eve, Scope: desk, Level: Admin}, "takes admin"},
		{"ed", Terms{To: eve, Scope: desk, Level: Read, Via: s.id("b")}, "via is not"},
		{"ann", Terms{To: eve, Scope: root, Level: Hold}, "only by an owner"},
		{"olga", Terms{To: eve, Scope: root}, "level must be"},
		{"olga", Terms{To: eve, Scope: s.scope("public"), Level: Write}, "public"},
		{"olga", Terms{To: Audience{Scope: desk}, Scope: root, Level: Admin}, "read, comment or write"},
	} {
		_, err := s.g.Grant(dev(c.signer), c.terms)
		wantError(t, err, ErrForbidden, c.mentions)
	}
	_, err := s.g.Grant(dev("olga"), Terms{To: eve, Scope: seed("nowhere"), Level: Read})
	wantError(t, err, ErrNotFound, "scope")
	_, err = s.g.Group(dev("ann"), root, seed("nonce"))
	wantError(t, err, ErrForbidden, "takes admin")
	_, err = s.g.Revoke(dev("bob"), s.id("e"), false)
	wantError(t, err, ErrForbidden, "up the grant's chain")
	_, err = s.g.Remove(dev("ann"), Audience{Person: who("olga")}, desk, false)
	wantError(t, err, ErrForbidden, "owner cannot be revoked")
	_, err = s.g.Remove(dev("bob"), Audience{Person: who("ed")}, desk, false)
	wantError(t, err, ErrForbidden, "does not come through you")
	_, err = s.g.Remove(dev("olga"), eve, root, false)
	wantError(t, err, ErrNotFound, "no live grant")
	_, err = s.g.Retire(dev("olga"), must(dev("ed").Retire(dev("ed").Chain())), nil)
	wantError(t, err, ErrForbidden, "recovery file")
}

func TestRecoveryWithNoDeviceLeft(t *testing.T) {
	s := tell(t, newsroom+"\n bad: olga grant thief admin /")
	lost, fresh := dev("olga"), dev("olga.2")
	notice := must(recovery("olga").Retire(lost.Chain(), fresh.ID()))

	enrolment, ok := s.g.Enrol(fresh.Chain())
	equal(t, "the new device enrols", ok, true)
	s.add(enrolment)
	var keep []RecordID
	for _, x := range s.g.SignedBy(lost.ID()) {
		if x.To.Person != who("thief") {
			keep = append(keep, x.ID)
		}
	}
	retire := must(s.g.Retire(fresh, notice, keep))
	sameIDs(t, "Lost", must(s.g.Preview([]*Record{retire})).Lost, people("thief"))
	s.add(retire)

	s.then("? former olga thief \n ? olga.2 admin desk \n ? live h a e b c l x")
	equal(t, "Reviewed", s.g.Reviewed(lost.Chain()), true)
	for _, name := range []string{"olga.2", "olga>phone", "thief.2", "eve"} {
		_, ok = s.g.Enrol(dev(name).Chain())
		equal(t, "Enrol of "+name, ok, false)
	}
}

func TestAReturningMembersStolenDeviceStaysOut(t *testing.T) {
	s := tell(t, "owners olga \n a: olga grant ann write+ / \n r: olga remove ann /")
	stolen := dev("ann").Chain()
	card := dev("ann.2").Card()
	card.Devices = append(card.Devices, stolen)
	card.Retirements = append(card.Retirements, must(recovery("ann").Retire(stolen, dev("ann.2").ID())))

	grant, records, err := s.g.GrantCard(dev("olga"), card, Terms{Scope: s.scope("/"), Level: Admin})
	for _, r := range must(records, err) {
		s.add(r)
		s.then("? ann none /")
	}
	s.ids["back"] = grant.ID()
	s.then("? ann.2 admin / \n abuse: ann grant eve read / via back after a \n ? dead abuse")
	equal(t, "Reviewed", s.g.Reviewed(stolen), false)
	equal(t, "records still to admit", len(must(s.g.Admit(card))), 0)
	equal(t, "her devices", slices.Equal(s.g.Devices(who("ann")), card.Live()), true)
}

func TestLateCutsAreShownAndReissued(t *testing.T) {
	s := tell(t, newsroom+`
		timely: ann revoke c via a
		r: olga remove ann /
		puppet: ann grant eve write+ desk via a after x
		spite: ann remove ed desk via a
		more: ann revoke puppet via a`)
	late := s.g.LateCuts()
	equal(t, "late cuts", len(late), 1)
	equal(t, "the cut", late[0].Cut, Cut{ID: s.id("spite"), Kind: KindRemove, By: who("ann"), Device: dev("ann").ID()})
	var lost []RecordID
	for _, x := range late[0].Lost {
		lost = append(lost, x.ID)
	}
	equal(t, "what it cost", slices.Equal(lost, s.list("e,b")), true)

	_, skipped, err := s.g.Reissue(dev("bob"), lost)
	equal(t, "beyond a reader", len(must(skipped, err)), 2)
	records, _, err := s.g.Reissue(dev("olga"), lost)
	s.add(must(records, err)...)
	s.then("again: ann remove ed desk via a after x \n ? ed write desk \n ? bob write desk \n ? cat none desk \n ? eve none desk")
	equal(t, "late cuts after the reissue", len(s.g.LateCuts()), 0)

	s.then("later: olga remove ed /")
	equal(t, "late cuts after a deliberate removal", len(s.g.LateCuts()), 0)
}

func TestExplanationsReadWell(t *testing.T) {
	s := tell(t, newsroom+"\n r: ann revoke c via a \n d: olga grant dan read / \n t: olga retire olga keep h,a,e,l,x")
	for question, want := range map[string]string{
		"olga admin desk":  "olga is an owner of the space.",
		"bob write desk":   "olga gave ed write on desk with the right to share it; ed gave bob write on desk with the right to share it.",
		"host read desk":   "host has only hold on desk: olga gave host hold on /.",
		"cat read desk":    "No live grant gives cat access to desk. bob gave cat read on desk, but that ended with a revocation by ann.",
		"dan read /":       "No live grant gives dan access to /. olga gave dan read on /, but that ended when a device of olga was retired.",
		"ed read /":        "No live grant gives ed access to /.",
		"ed read public":   "Anyone may read what is published.",
		"ann write public": "Only the space's admins may publish, and ann is not one.",
	} {
		words := strings.Fields(question)
		why := s.g.Why(who(words[0]), s.scope(words[2]), must(ParseLevel(words[1])))
		equal(t, question, why.Text(s.names()), want)

		var decoded Explanation
		equal(t, "decode JSON", json.Unmarshal(must(json.Marshal(why)), &decoded), nil)
		equal(t, "the same after JSON", reflect.DeepEqual(decoded, why), true)
	}
}

func TestDepthLimits(t *testing.T) {
	s := tell(t, "owners olga \n a: olga grant ann write+ /")
	parent := s.scope("/")
	for range MaxGroupDepth {
		group := must(s.g.Group(dev("olga"), parent, seed("nonce")))
		s.add(group)
		equal(t, "Parent", first(s.g.Parent(ScopeID(group.ID()))), parent)
		parent = ScopeID(group.ID())
	}
	s.ids["deepest"] = RecordID(parent)
	s.then("! olga group deepest")

	chain := []RecordID{s.id("a")}
	for i := range MaxAncestors {
		d := must(s.g.Draft(KindGrant, dev("ann")))
		d.Via, d.Person, d.Scope, d.Level, d.CanShare = chain[i], who("ann"), s.scope("/"), Write, true
		r := must(d.Sign(unsigned(dev("ann").ID())))
		s.add(r)
		chain = append(chain, r.ID())
	}
	for i, id := range chain {
		equal(t, "descendsFrom", lookup[grant](s.g, chain[700]).descendsFrom(lookup[grant](s.g, id)), i < 700)
	}
	s.ids["last"] = chain[MaxAncestors]
	s.then("! ann grant bob read / via last \n r: olga revoke a \n ? dead last")
}

func first[T, U any](v T, _ U) T { return v }

func TestAFloodOfHeadsDoesNotStopARemoval(t *testing.T) {
	s := tell(t, "owners olga \n m: olga grant mal write+ /")
	flood := must(s.g.Draft(KindGrant, dev("mal")))
	flood.Via, flood.Scope, flood.Level = s.id("m"), s.scope("/"), Read
	s.add(must(s.g.Remove(dev("olga"), Audience{Person: who("mal")}, s.scope("/"), false))...)
	s.then("b: olga grant bob read /")
	for i := range maxSeen + 100 {
		flood.Person = seed(fmt.Sprint(i))
		s.add(must(flood.Sign(unsigned(dev("mal").ID()))))
	}
	cut := must(s.g.Revoke(dev("olga"), s.id("m"), false))
	s.add(cut)
	equal(t, "heads cited", len(cut.Seen()), maxSeen)
	equal(t, "it cites the honest branch", s.g.Covers(cut.Seen(), s.id("b")), true)
}
