package peer_test

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// logBuffer collects the logs of several peers.
type logBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func TestAnEditReachesExactlyThePermittedDevices(t *testing.T) {
	testnet.Virtual(t, testAnEditReachesExactlyThePermittedDevices)
}

func testAnEditReachesExactlyThePermittedDevices(t *testing.T) {
	ctx, logs := t.Context(), new(logBuffer)
	hosts := testnet.Community(t, 3)
	ana := testnet.New(t, peer.InitOptions{Name: "Anastasia"}, hosts[0])
	ana.Config.Log = slog.New(slog.NewTextHandler(logs, &slog.HandlerOptions{Level: slog.LevelDebug}))
	ana.Start()
	ben, cleo, eve := testnet.Device(t, "Benedict", hosts[1]), testnet.Device(t, "Cleopatra", hosts[2]), testnet.Device(t, "Evelyn", hosts[0])
	befriend(t, ben, ana)
	befriend(t, ana, ben, cleo)

	space := newSpace(t, ana, "newsroom")
	if len(space.Hosts) != 3 {
		t.Fatalf("the space has the hosts %v", space.Hosts)
	}
	must(ana.CreateGroup(ctx, "newsroom/inquiry"))(t)
	ana.Write("newsroom:rota.txt", "who works when", client.Saved)
	secret := ana.Write("newsroom/inquiry:harbourmaster.md", "the source is the pilot", client.Replicated)

	// Ben is in the group only, and passes no link: a contact's notice is followed at once.
	must(ana.Grant(ctx, client.GrantRequest{Who: "Benedict", Scope: "newsroom/inquiry", Level: client.Write}))(t)
	ben.AwaitText("newsroom/inquiry:harbourmaster.md", "the source is the pilot")
	_, err := ben.ReadAll(ctx, testnet.Doc("newsroom:rota.txt"), "")
	wantCode(t, err, client.CodeForbidden)
	ben.Write("newsroom/inquiry:harbourmaster.md", "the source is the tug's mate", client.Saved)
	ana.AwaitText("newsroom/inquiry:harbourmaster.md", "the source is the tug's mate")

	ana.Share(cleo, "newsroom", client.Write)
	cleo.AwaitText("newsroom:rota.txt", "who works when")
	_, err = cleo.List(ctx, "newsroom/inquiry", client.ListOptions{})
	wantCode(t, err, client.CodeNotFound)
	if holds(t, cleo, secret.Blobs[0]) {
		t.Error("a member outside the group holds its blob")
	}

	fetch := func(p *testnet.Peer, blob string) error {
		_, err := p.Fetch(ctx, client.FetchRequest{Blob: blob, From: hosts[0].Self.Card, Resource: secret.Resource})
		return err
	}
	if err := fetch(ben, secret.Blobs[0]); err != nil {
		t.Errorf("a member of the group cannot fetch its blob: %v", err)
	}
	for _, outsider := range []*testnet.Peer{cleo, eve} {
		known, madeUp := fetch(outsider, secret.Blobs[0]), fetch(outsider, strings.Repeat("ab", 32))
		wantCode(t, known, client.CodeNotFound)
		if known.Error() != madeUp.Error() {
			t.Errorf("a real hash gets %q, and a made-up one %q", known, madeUp)
		}
	}
	_, err = eve.JoinWith(ctx, client.JoinRequest{Link: space.Link, Timeout: client.Duration(200 * time.Millisecond)})
	if err == nil || len(must(eve.Blobs(ctx))(t)) > 0 {
		t.Error("a link alone let a stranger in")
	}

	words := []string{"newsroom", "inquiry", "harbourmaster", "the source is", "Anastasia", "Benedict", "Cleopatra"}
	for _, host := range hosts {
		host.Stop()
		wantNotOnDisk(t, host.Config.Home, words...)
	}
	ana.Stop()
	for _, word := range append(words, space.Space[:12], ben.Self.Person[:12]) {
		if strings.Contains(logs.text.String(), word) {
			t.Errorf("the log holds %q:\n%s", word, &logs.text)
		}
	}
}

func TestRevokingAnEditorCutsOffTheirInvitees(t *testing.T) {
	testnet.Virtual(t, testRevokingAnEditorCutsOffTheirInvitees)
}

func testRevokingAnEditorCutsOffTheirInvitees(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo")
	space := newSpace(t, ana, "desk", host)
	before := ana.Write("desk:draft.md", "before", client.Saved)
	granted := ana.Share(ben, "desk", client.Write)
	ben.Share(cleo, "desk", client.Read)
	cleo.AwaitText("desk:draft.md", "before")
	until(t, "Ana to hear of Cleo", func() bool { return must(ana.Can(ctx, cleo.Self.Card, client.Read, "desk:draft.md"))(t).Allowed })

	req := client.RevokeRequest{Who: ben.Self.Person, Scope: "desk", DryRun: true}
	preview := must(ana.Revoke(ctx, req))(t)
	if preview.Record != "" || len(preview.Lost) != 2 || !slices.Equal(preview.Invitees, []string{cleo.Self.Person}) {
		t.Fatalf("the preview is %+v", preview)
	}
	if !must(ana.Can(ctx, ben.Self.Person, client.Write, "desk"))(t).Allowed {
		t.Fatal("a dry run revoked")
	}
	req.DryRun = false
	if done := must(ana.Revoke(ctx, req))(t); done.Record == "" || !slices.Equal(done.Lost, preview.Lost) {
		t.Fatalf("the revocation is %+v", done)
	}
	after := ana.Write("desk:draft.md", "after", client.Replicated)
	for _, removed := range []*testnet.Peer{ben, cleo} {
		removed.AwaitStatus("to hear of the removal", func(s client.Status) bool { return s.Spaces[0].Removed })
		until(t, "the old blobs to go", func() bool { return !holds(t, removed, before.Blobs[0]) })
		if holds(t, removed, after.Blobs[0]) {
			t.Error("a later write reached a removed device")
		}
		if answer := must(host.Can(ctx, removed.Self.Person, client.Read, space.Space))(t); answer.Allowed || answer.Why == "" {
			t.Errorf("the host answers %+v", answer)
		}
	}
	_, err := ana.Revoke(ctx, req)
	wantCode(t, err, client.CodeNotFound)
	_, err = ben.List(ctx, "desk", client.ListOptions{})
	wantCode(t, err, client.CodeForbidden)
	_, err = ben.Join(ctx, granted.Link)
	wantCode(t, err, client.CodeForbidden)

	ana.Share(ben, "desk", client.Read)
	ben.AwaitText("desk:draft.md", "after")
}

func TestARevocationThatLeavesARouteIsNoSuccess(t *testing.T) {
	testnet.Virtual(t, testARevocationThatLeavesARouteIsNoSuccess)
}

func testARevocationThatLeavesARouteIsNoSuccess(t *testing.T) {
	ctx := t.Context()
	ana, ben := testnet.Device(t, "Ana"), testnet.New(t, peer.InitOptions{Name: "Ben"})
	befriend(t, ana, ben)
	newSpace(t, ana, "desk")
	must(ana.CreateGroup(ctx, "desk/legal"))(t)
	must(ana.Grant(ctx, client.GrantRequest{Who: "Ben", Scope: "desk", Level: client.Read}))(t)
	must(ana.Grant(ctx, client.GrantRequest{Who: "Ben", Scope: "desk/legal", Level: client.Write}))(t)
	staff := must(ana.Grant(ctx, client.GrantRequest{Group: "desk", Scope: "desk/legal", Level: client.Read}))(t)

	done, err := ana.Revoke(ctx, client.RevokeRequest{Who: "Ben", Scope: "desk/legal"})
	wantCode(t, err, client.CodeStillHasAccess)
	if done.Record == "" || len(done.Remaining) != 1 || !slices.Contains(done.Remaining[0].CutBy, ana.Self.Person) {
		t.Fatalf("the revocation is %+v", done)
	}
	_, err = ana.Revoke(ctx, client.RevokeRequest{Who: "Ben", Scope: "desk/legal"})
	wantCode(t, err, client.CodeStillHasAccess)
	_, err = ana.Revoke(ctx, client.RevokeRequest{Who: "me", Scope: "desk"})
	wantCode(t, err, client.CodeStillHasAccess)

	if done := must(ana.Revoke(ctx, client.RevokeRequest{Grant: staff.Grant}))(t); !slices.Equal(done.Lost, []string{ben.Self.Person}) {
		t.Fatalf("cutting the group's grant lost %v", done.Lost)
	}
	graph := must(ana.Graph(ctx, "desk/legal"))(t)
	live := slices.DeleteFunc(slices.Clone(graph.Grants), func(g client.Grant) bool { return !g.Live })
	if len(graph.Access) != 1 || len(graph.Grants) != 3 || len(live) != 1 || graph.Names[ben.Self.Person] != "Ben" {
		t.Fatalf("the graph is %+v", graph)
	}
}

func TestUnsavedWorkIsExportedWhenAccessIsLost(t *testing.T) {
	testnet.Virtual(t, testUnsavedWorkIsExportedWhenAccessIsLost)
}

func testUnsavedWorkIsExportedWhenAccessIsLost(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Write)
	ben.Stop()
	must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk"}))(t)
	ana.Write("desk:after.md", "so that the host has the cut", client.Saved)
	ana.Stop()
	host.Stop()

	ben.Start()
	events := ben.Events(client.WatchOptions{Kinds: []client.EventKind{client.EventExported}})
	written := ben.Write("desk:notes.md", "written on the train", client.Local)
	host.Start()
	ana.Start()
	ben.AwaitStatus("to hear of the removal", func(s client.Status) bool { return s.Spaces[0].Removed })
	dir := must(events.Next())(t).Exported
	if text := must(os.ReadFile(filepath.Join(dir, "notes.md")))(t); string(text) != "written on the train" {
		t.Errorf("the export reads %q", text)
	}

	until(t, "the version to be handed over", func() bool { return len(must(ana.SetAside(ctx, ""))(t)) == 1 })
	_, err := ana.ReadAll(ctx, testnet.Doc("desk:notes.md"), "")
	wantCode(t, err, client.CodeNotFound)
	must(ana.Accept(ctx, testnet.Doc("desk:notes.md"), written.Version, local))(t)
	ana.AwaitText("desk:notes.md", "written on the train")
}

func TestALateCutIsShownAndReissued(t *testing.T) {
	testnet.Virtual(t, testALateCutIsShownAndReissued)
}

func testALateCutIsShownAndReissued(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo := testnet.Device(t, "Ana", host), testnet.Device(t, "Ben", host), testnet.Device(t, "Cleo")
	space := newSpace(t, ana, "desk", host).Space
	cleo.Stop()
	must(ana.Grant(ctx, client.GrantRequest{Who: cleo.Self.Card, Scope: "desk", Level: client.Write}))(t)
	dan := testnet.Device(t, "Dan", host)
	ana.Share(dan, "desk", client.Admin)
	ana.Share(ben, "desk", client.Admin)

	ana.Stop()
	dan.Stop()
	ben.Stop()
	apart := new(blockable)
	apart.blocked.Store(host.Config.Listen, true)
	ben.Config.Network = apart
	must(ben.Start().Revoke(ctx, client.RevokeRequest{Who: cleo.Self.Card, Scope: "desk", Waiting: client.Waiting{NoWait: true}}))(t)
	var export bytes.Buffer
	if err := ben.ExportRecords(ctx, "desk", &export); err != nil {
		t.Fatal(err)
	}
	ben.Stop()
	ana.Start()
	must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk"}))(t)
	late := strings.Fields(export.String())
	slices.Reverse(late)
	if got := must(ana.ImportRecords(ctx, strings.NewReader(strings.Join(late, "\r\n"))))(t); got.Added != 1 || got.Known != len(late)-1 {
		t.Fatalf("the import is %+v", got)
	}
	until(t, "the owner to find it void, since the host had the removal first", func() bool {
		return must(ana.Can(ctx, cleo.Self.Card, client.Write, "desk"))(t).Allowed
	})
	export.Reset()
	if err := ana.ExportRecords(ctx, "desk", &export); err != nil {
		t.Fatal(err)
	}
	ana.Stop()
	host.Stop()
	cleo.Start()
	must(cleo.ImportRecords(ctx, strings.NewReader(export.String())))(t)
	if cuts := must(cleo.LateCuts(ctx, space))(t); len(cuts) != 0 {
		t.Fatalf("on a peer that has only the owner's export, the cut counts: %+v", cuts)
	}
	cleo.Stop()

	// An admin who has the cut first, and no host's vote, cannot know.
	dan.Start()
	must(dan.ImportRecords(ctx, strings.NewReader(strings.Join(late, "\n"))))(t)
	must(dan.ImportRecords(ctx, &export))(t)
	if cuts := must(dan.LateCuts(ctx, "desk"))(t); len(cuts) != 1 || cuts[0].By != ben.Self.Person || cuts[0].Held {
		t.Fatalf("the late cuts are %+v", cuts)
	}
	must(dan.Reissue(ctx, client.ReissueRequest{Space: "desk"}))(t)
	if !must(dan.Can(ctx, cleo.Self.Card, client.Write, "desk"))(t).Allowed || len(must(dan.LateCuts(ctx, "desk"))(t)) != 0 {
		t.Fatal("reissuing did not make good the cut")
	}
}

func TestAStrangersGrantWaitsForConsent(t *testing.T) {
	testnet.Virtual(t, testAStrangersGrantWaitsForConsent)
}

func testAStrangersGrantWaitsForConsent(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana", host), testnet.Device(t, "Ben", host)
	for _, name := range []string{"one", "two", "three"} {
		newSpace(t, ana, name)
		ana.Write(name+":a.txt", name, client.Saved)
		// A bare person ID is enough: the card comes from the home peer.
		must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Person, Scope: name, Level: client.Read}))(t)
	}
	ben.AwaitStatus("to have three notices", func(s client.Status) bool { return s.Notices == 3 })
	if status := must(ben.Status(ctx))(t); len(status.Spaces) != 0 {
		t.Fatalf("without consent, the device has %+v", status.Spaces)
	}
	notices := must(ben.Notices(ctx))(t)
	if notices[0].From != ana.Self.Person || notices[0].FromName != "Ana" {
		t.Errorf("the notice is %+v", notices[0])
	}
	must(ben.AcceptNotice(ctx, notices[0].ID))(t)
	ben.AwaitText(notices[0].SpaceName+":a.txt", notices[0].SpaceName)
	if err := ben.DeclineNotice(ctx, notices[1].ID); err != nil {
		t.Fatal(err)
	}
	must(ben.SetSettings(ctx, client.Settings{FollowStrangers: true}))(t)
	ben.AwaitText(notices[2].SpaceName+":a.txt", notices[2].SpaceName)
	if spaces := must(ben.Spaces(ctx))(t); len(spaces) != 2 {
		t.Errorf("the device has %+v", spaces)
	}
}

func TestNames(t *testing.T) {
	testnet.Virtual(t, testNames)
}

func testNames(t *testing.T) {
	ctx := t.Context()
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	own, theirs := newSpace(t, ben, "café"), newSpace(t, ana, "cafe\u0301")
	group := must(ana.CreateGroup(ctx, "café/legal"))(t)
	ana.Share(ben, "café/legal", client.Read)

	_, err := ben.Resolve(ctx, "café")
	wantCode(t, err, client.CodeAmbiguous)
	for _, text := range []string{group.Scope, theirs.Space + "/legal", theirs.Space[:8] + "/" + group.Scope[:8]} {
		if got := must(ben.Resolve(ctx, text))(t); got.Scope != group.Scope || got.Path != "café/legal" {
			t.Errorf("%s is %+v", text, got)
		}
	}
	_, err = ben.Resolve(ctx, own.Space+"/"+group.Scope)
	wantCode(t, err, client.CodeNotFound)
	_, err = ben.Rename(ctx, group.Scope, "mine")
	wantCode(t, err, client.CodeForbidden)

	must(ana.Rename(ctx, "café", "bistro"))(t)
	testnet.Eventually(t, "the new name", func() error { _, err := ben.Resolve(ctx, "bistro/legal"); return err })
	until(t, "Ben's own name to reach Ana", func() bool {
		return slices.ContainsFunc(must(ana.Who(ctx, "bistro/legal"))(t), func(a client.Access) bool { return a.Name == "Ben" })
	})

	for _, name := range []string{"", "a/b", "a:b", "@public", "red\x1b[31m", "a\u202eb", own.Space, strings.Repeat("x", 200)} {
		_, err := ana.CreateSpace(ctx, client.SpaceRequest{Name: name})
		wantCode(t, err, client.CodeInvalid)
	}
	befriend(t, ana, ben)
	_, err = ana.AddContact(ctx, "Ben", ana.Self.Card)
	wantCode(t, err, client.CodeExists)
}

func TestJoinReturnsOnceTheGrantCanBeUsed(t *testing.T) {
	testnet.Virtual(t, testJoinReturnsOnceTheGrantCanBeUsed)
}

func testJoinReturnsOnceTheGrantCanBeUsed(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", host)
	for _, group := range []string{"desk/a", "desk/b", "desk/c", "desk/d"} {
		must(ana.CreateGroup(ctx, group))(t)
		ana.Write(group+":x", group, client.Saved)
		ana.Share(ben, group, client.Read)
		if text := must(ben.ReadAll(ctx, testnet.Doc(group+":x"), ""))(t); string(text) != group {
			t.Fatalf("%s reads %q", group, text)
		}
	}
}

func TestAGrantFromAStaleCardSkipsARetiredDevice(t *testing.T) {
	testnet.Virtual(t, testAGrantFromAStaleCardSkipsARetiredDevice)
}

func testAGrantFromAStaleCardSkipsARetiredDevice(t *testing.T) {
	ctx, host, person := t.Context(), testnet.Community(t, 1)[0], identity.NewRecovery()
	stolen := identity.NewDevice(person)
	ben := testnet.New(t, peer.InitOptions{Name: "Ben", Recovery: person, Settings: client.Settings{FollowStrangers: true}}, host)
	current := must(identity.ParseCard(ben.Self.Card))(t)
	current.Retirements = append(current.Retirements, must(person.Retire(stolen.Chain()))(t))
	if err := os.WriteFile(filepath.Join(ben.Config.Home, "card.json"), must(json.Marshal(current))(t), 0o600); err != nil {
		t.Fatal(err)
	}
	ben.Start().AwaitStatus("to publish the card", func(s client.Status) bool { return s.Attached })

	ana := testnet.Device(t, "Ana", host)
	must(ana.AddContact(ctx, "Ben", stolen.Card().String()))(t)
	newSpace(t, ana, "desk")
	ana.Write("desk:a", "text", client.Saved)
	must(ana.Grant(ctx, client.GrantRequest{Who: "Ben", Scope: "desk", Level: client.Read}))(t)
	ben.AwaitText("desk:a", "text")
	if card := must(identity.ParseCard(must(ana.Contacts(ctx))(t)[0].Card))(t); !card.Retired(stolen.Chain()) {
		t.Error("the contact was not refreshed")
	}
	thief := testnet.New(t, peer.InitOptions{Device: stolen}, host).Start()
	link := must(ana.Spaces(ctx))(t)[0].Link
	if _, err := thief.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(300 * time.Millisecond)}); err == nil {
		t.Error("the retired device joined")
	}
}

func TestANameNeverStandsInForAnotherSpacesID(t *testing.T) {
	p := testnet.Device(t, "ann")
	first, err := p.CreateSpace(t.Context(), client.SpaceRequest{Name: "news"})
	if err == nil {
		_, err = p.CreateSpace(t.Context(), client.SpaceRequest{Name: first.Space[:12]})
	}
	if err != nil {
		t.Fatal(err)
	}
	if found, err := p.Resolve(t.Context(), first.Space[:12]); client.CodeOf(err) != client.CodeAmbiguous {
		t.Errorf("the short ID of news means %+v, %v", found, err)
	}
}

func TestAnUnsavedCommentIsExportedWhenAccessIsLost(t *testing.T) {
	testnet.Virtual(t, testAnUnsavedCommentIsExportedWhenAccessIsLost)
}

func testAnUnsavedCommentIsExportedWhenAccessIsLost(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Write)
	ana.Write("desk:story.md", "The port was sold in May.", client.Saved)
	ben.AwaitText("desk:story.md", "The port was sold in May.")
	ben.Stop()
	must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk"}))(t)
	ana.Stop()
	host.Stop()

	ben.Start()
	events := ben.Events(client.WatchOptions{Kinds: []client.EventKind{client.EventExported}})
	must(ben.Comment(ctx, client.CommentRequest{Doc: testnet.Doc("desk:story.md"), Text: "It was June.", Wait: client.Local}))(t)
	host.Start()
	ben.AwaitStatus("to hear of the removal", func(s client.Status) bool { return s.Spaces[0].Removed })
	files := must(filepath.Glob(filepath.Join(must(events.Next())(t).Exported, "*comment*")))(t)
	if len(files) != 1 || string(must(os.ReadFile(files[0]))(t)) != "It was June." {
		t.Errorf("the export has %q", files)
	}
}
