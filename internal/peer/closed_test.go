package peer_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// closedDesk is a space in which Cleo writes and may share, with a group that is closed to her.
// Ben is in both, and Dara only in the group. Cleo has them all as contacts, so a key would be a name to her.
type closedDesk struct {
	host, ana, ben, cleo, dara *testnet.Peer
	group                      client.Scope
}

func newClosedDesk(t *testing.T) closedDesk {
	t.Helper()
	host := testnet.Community(t, 1)[0]
	d := closedDesk{host: host, ana: testnet.Device(t, "Ana"), ben: testnet.Device(t, "Ben"), cleo: testnet.Device(t, "Cleo"), dara: testnet.Device(t, "Dara")}
	befriend(t, d.cleo, d.ana, d.ben, d.dara)
	newSpace(t, d.ana, "desk", host)
	d.group = must(d.ana.CreateGroup(t.Context(), "desk/probe"))(t)
	d.ana.Share(d.ben, "desk/probe", client.Write)
	d.ana.Share(d.dara, "desk/probe", client.Read)
	d.ana.Share(d.cleo, "desk", client.Write)
	d.cleo.Share(d.ben, "desk", client.Read)
	return d
}

// agree waits until a peer holds the owner's records.
func (d closedDesk) agree(t *testing.T, p *testnet.Peer) {
	t.Helper()
	heads := func(p *testnet.Peer) []string { return must(p.Can(t.Context(), "me", client.Read, "desk"))(t).Heads }
	until(t, p.Self.Name+" to have the records", func() bool { return slices.Equal(heads(p), heads(d.ana)) })
}

// wantUnsaid fails if an answer or its error holds one of the secrets. Contacts' names are the asker's own.
func wantUnsaid(t *testing.T, what string, answer any, err error, secrets ...string) {
	t.Helper()
	switch a := answer.(type) {
	case client.Graph:
		a.Names = nil
		answer = a
	case client.Revocation:
		a.Names = nil
		answer = a
	}
	text := fmt.Sprintf("%s %+v", must(json.Marshal(answer))(t), err)
	for _, secret := range secrets {
		if strings.Contains(text, secret) {
			t.Errorf("%s shows %.12s: %s", what, secret, text)
		}
	}
}

func TestAnOutsiderIsShownNothingOfAClosedGroup(t *testing.T) {
	testnet.Virtual(t, testAnOutsiderIsShownNothingOfAClosedGroup)
}

func testAnOutsiderIsShownNothingOfAClosedGroup(t *testing.T) {
	d, ctx := newClosedDesk(t), t.Context()
	must(d.ana.Grant(ctx, client.GrantRequest{Group: "desk/probe", Scope: "desk", Level: client.Write}))(t)
	d.agree(t, d.cleo)
	secrets := []string{"probe", d.group.Scope[:12], d.dara.Self.Person[:12], d.dara.Self.Device[:12], "Dara"}
	for what, ask := range map[string]func() (any, error){
		"graph":   func() (any, error) { return d.cleo.Graph(ctx, "desk") },
		"members": func() (any, error) { return d.cleo.WhoWithGroups(ctx, "desk") },
		"public":  func() (any, error) { return d.cleo.Who(ctx, "desk/@public") },
		"scopes":  func() (any, error) { return d.cleo.Scopes(ctx, "") },
		"can":     func() (any, error) { return d.cleo.Can(ctx, "Ben", client.Read, "desk") },
		"remove": func() (any, error) {
			return d.cleo.Revoke(ctx, client.RevokeRequest{Who: "Ben", Scope: "desk", DryRun: true})
		},
	} {
		answer, err := ask()
		wantUnsaid(t, what, must(answer, err)(t), nil, secrets...)
	}

	who := must(d.cleo.Who(ctx, "desk"))(t)
	if last := who[len(who)-1]; !last.Closed || last.Level != client.Write {
		t.Errorf("Cleo is not told that a closed group can write: %+v", who)
	}
	if i := slices.IndexFunc(who, func(a client.Access) bool { return a.Name == "Ben" }); who[i].Level != client.Read {
		t.Errorf("Ben's level tells that he is in the group: %+v", who[i])
	}
	preview := must(d.cleo.Revoke(ctx, client.RevokeRequest{Who: "Ben", Scope: "desk", DryRun: true}))(t)
	if len(preview.Remaining) != 0 || len(preview.UnlistedKeep) != 1 || !slices.Equal(preview.Lost, []string{d.ben.Self.Person}) {
		t.Errorf("the preview is %+v", preview)
	}

	// Each question gets the same refusal about a member of the group as about someone who is nowhere.
	nobody := strings.Repeat("5a", 32)
	for what, ask := range map[string]func(string) error{
		"can on the space": func(who string) error { _, err := d.cleo.Can(ctx, who, client.Write, "desk"); return err },
		"can on the group": func(who string) error { _, err := d.cleo.Can(ctx, who, client.Read, d.group.Scope); return err },
		"revoke": func(who string) error {
			_, err := d.cleo.Revoke(ctx, client.RevokeRequest{Who: who, Scope: "desk"})
			return err
		},
		"revoke in the group": func(who string) error {
			_, err := d.cleo.Revoke(ctx, client.RevokeRequest{Who: who, Scope: d.group.Scope, DryRun: true})
			return err
		},
	} {
		inside, outside := ask(d.dara.Self.Person), ask(nobody)
		if inside == nil || outside == nil || strings.ReplaceAll(inside.Error(), "Dara", nobody[:12]) != outside.Error() {
			t.Errorf("%s: %v for a member of the group, and %v for a stranger", what, inside, outside)
		}
	}
	_, err := d.cleo.Who(ctx, d.group.Scope)
	wantCode(t, err, client.CodeForbidden)
	_, err = d.cleo.Can(ctx, d.dara.Self.Person[:12], client.Read, "desk")
	wantCode(t, err, client.CodeNotFound)
	if must(d.cleo.Can(ctx, "me", client.Read, d.group.Scope))(t).Allowed {
		t.Error("Cleo is told that she reads the group")
	}
}

func TestAMemberOfAGroupDoesNotSignInWhereTheGroupWasLetIn(t *testing.T) {
	testnet.Virtual(t, testAMemberOfAGroupDoesNotSignInWhereTheGroupWasLetIn)
}

func testAMemberOfAGroupDoesNotSignInWhereTheGroupWasLetIn(t *testing.T) {
	d, ctx := newClosedDesk(t), t.Context()
	must(d.ana.Grant(ctx, client.GrantRequest{Group: "desk/probe", Scope: "desk", Level: client.Read}))(t)
	d.ana.Write("desk:rota", "the rota", client.Saved)
	d.dara.AwaitText("desk:rota", "the rota")
	// Dara's device speaks up in the order of the scopes, so once it has in this one it has passed over the space.
	must(d.ana.CreateGroup(ctx, "desk/later"))(t)
	d.ana.Share(d.dara, "desk/later", client.Read)
	until(t, "Dara to speak up in the new group", func() bool { return d.ana.Running.HasSpokenUp("desk/later", d.dara.Self.Device) })
	if d.ana.Running.HasSpokenUp("desk", d.dara.Self.Device) {
		t.Error("the space's readers can read Dara's name")
	}
}

func TestASubgroupDoesNotKnowItsParent(t *testing.T) {
	testnet.Virtual(t, testASubgroupDoesNotKnowItsParent)
}

func testASubgroupDoesNotKnowItsParent(t *testing.T) {
	d, ctx := newClosedDesk(t), t.Context()
	sub := must(d.ana.CreateGroup(ctx, "desk/probe/legal"))(t)
	d.ana.Share(d.ben, "desk/probe", client.Admin)
	d.ben.Share(d.cleo, "desk/probe/legal", client.Write)
	must(d.ana.Rename(ctx, "desk/probe", "inquiry"))(t)
	must(d.ana.Rename(ctx, "desk", "paper"))(t)
	d.ana.Write("paper/inquiry/legal:advice", "wait", client.Saved)
	d.cleo.AwaitText("paper/legal:advice", "wait")

	if got := must(d.cleo.Resolve(ctx, sub.Scope))(t); got.Path != "paper/legal" || got.Parent != sub.Space {
		t.Errorf("the subgroup is %+v", got)
	}
	graph, err := d.cleo.Graph(ctx, "paper/legal")
	wantUnsaid(t, "the graph", must(graph, err)(t), nil, d.group.Scope[:12], d.dara.Self.Person)
	if !slices.ContainsFunc(graph.Access, func(a client.Access) bool { return a.Name == "Ben" && a.Level == client.Admin }) {
		t.Errorf("Cleo is not told that Ben reads her group: %+v", graph.Access)
	}
	wantUnsaid(t, "the names and the notes", []any{graph.Names, d.cleo.Running.NamePaths(sub.Scope)}, nil, "probe", "inquiry")
	_, err = d.cleo.Resolve(ctx, "paper/inquiry/legal")
	wantCode(t, err, client.CodeNotFound)
}

func TestThoseWhoMayKnowSeeWhoIsOnlyInAGroup(t *testing.T) {
	testnet.Virtual(t, testThoseWhoMayKnowSeeWhoIsOnlyInAGroup)
}

func testThoseWhoMayKnowSeeWhoIsOnlyInAGroup(t *testing.T) {
	d := newClosedDesk(t)
	for _, insider := range []*testnet.Peer{d.ana, d.ben} {
		d.agree(t, insider)
		guests := must(insider.Graph(t.Context(), "desk"))(t).InGroups
		want := []client.Holding{{Scope: d.group.Scope, Path: "desk/probe", Level: client.Read}}
		if len(guests) != 1 || guests[0].Person != d.dara.Self.Person || !slices.Equal(guests[0].Groups, want) {
			t.Errorf("%s is shown %+v", insider.Self.Name, guests)
		}
	}
}

func TestStatusAndEventsLeaveOutAClosedGroupsDevices(t *testing.T) {
	testnet.Virtual(t, testStatusAndEventsLeaveOutAClosedGroupsDevices)
}

func testStatusAndEventsLeaveOutAClosedGroupsDevices(t *testing.T) {
	ctx, ana, cleo, dara := t.Context(), testnet.Device(t, "Ana"), testnet.Device(t, "Cleo"), testnet.Device(t, "Dara")
	befriend(t, cleo, dara)
	must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	must(ana.CreateGroup(ctx, "desk/probe"))(t)
	must(ana.Grant(ctx, client.GrantRequest{Group: "desk/probe", Scope: "desk", Level: client.Read}))(t)
	ana.Share(cleo, "desk", client.Write)
	events := cleo.Events(client.WatchOptions{})
	ana.Share(dara, "desk/probe", client.Read)
	ana.Write("desk:first", "so that they have met", client.Saved)
	dara.AwaitText("desk:first", "so that they have met")
	cleo.AwaitText("desk:first", "so that they have met")
	until(t, "Dara to learn where Cleo is", func() bool { return dara.Running.HasSpokenUp("desk", cleo.Self.Device) })
	ana.Stop()
	cleo.Write("desk:rota", "handed over directly", client.Local)
	dara.AwaitText("desk:rota", "handed over directly")

	secrets := []string{"Dara", dara.Self.Device[:12], dara.Self.Person[:12]}
	wantUnsaid(t, "the status", must(cleo.Status(ctx))(t), nil, secrets...)
	last := cleo.Write("desk:last", "the end", client.Local)
	for event := (client.Event{}); event.Version != last.Version; {
		event = must(events.Next())(t)
		wantUnsaid(t, "an event", event, nil, secrets...)
	}
}

func TestAWarningOfNewReadersDoesNotTellWhoIsInAClosedGroup(t *testing.T) {
	testnet.Virtual(t, testAWarningOfNewReadersDoesNotTellWhoIsInAClosedGroup)
}

func testAWarningOfNewReadersDoesNotTellWhoIsInAClosedGroup(t *testing.T) {
	d, ctx := newClosedDesk(t), t.Context()
	must(d.ana.CreateGroup(ctx, "desk/legal"))(t)
	must(d.ana.Grant(ctx, client.GrantRequest{Group: "desk/probe", Scope: "desk/legal", Level: client.Read}))(t)
	d.ana.Share(d.cleo, "desk/legal", client.Write)
	d.cleo.Write("desk/legal:advice", "wait", client.Saved)
	// Ben reads it already, through the closed group. To leave him out would say so.
	_, err := d.cleo.Move(ctx, testnet.Doc("desk/legal:advice"), testnet.Doc("desk:advice"), local)
	held, _ := errors.AsType[*client.Error](err)
	if wantCode(t, err, client.CodeHeld); !slices.Equal(held.Disclosure.Readers, []string{"Ben"}) {
		t.Errorf("the new readers are %v", held.Disclosure.Readers)
	}
}
