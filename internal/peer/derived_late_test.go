package peer_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// Ben edits a file offline, and Ana then gives it to more readers.
func TestALateRedactionReachesEachTextThatWasMadeMeanwhile(t *testing.T) {
	slow.Test(t)
	photo := fileKind{".raw", func(_ *testing.T, first, second, more string) string { return "\x00" + first + second + more }}
	for _, kind := range append(slices.Clip(fileKinds), photo) {
		testnet.RunVirtual(t, kind.ext, func(t *testing.T) { testALateRedaction(t, kind, kind.ext != photo.ext) })
	}
}

func TestALateRedactionPastWhatIsReadOfAFileReachesThemToo(t *testing.T) {
	slow.Test(t)
	rows := strings.Repeat(strings.Repeat("x", 1023)+"\n", merge.MaxText>>10)
	long := fileKind{".csv", func(t *testing.T, first, second, more string) string {
		return "who,what\n" + rows + fileKinds[1].make(t, first, second, more)
	}}
	testnet.Virtual(t, func(t *testing.T) { testALateRedaction(t, long, false) })
}

// testALateRedaction also plays an edit that takes nothing out, if the words of the kind can show that.
func testALateRedaction(t *testing.T, kind fileKind, readable bool) {
	c, ctx, yes := colleaguesIn(t), t.Context(), client.WriteOptions{Consent: client.Consent{Confirmed: true}}
	dan := testnet.Device(t, "Dan", c.host)
	c.withWide()
	c.ana.Share(dan, "wide", client.Read)
	named, edits := kind.make(t, sourceName, otherName, ""), map[string]string{"cut": kind.make(t, "nobody", otherName, "")}
	if readable {
		edits["ordinary"] = kind.make(t, sourceName, otherName, "Soon.")
	}
	routes := map[string]func(name string) (reader *testnet.Peer, there string){
		"copy": func(name string) (*testnet.Peer, string) {
			must(c.ana.Copy(ctx, client.Selection{Doc: testnet.Doc("news:" + name)}, testnet.Doc("wide:"+name), client.WriteOptions{BringBack: true, Consent: yes.Consent}))(t)
			return dan, "wide:" + name
		},
		"move": func(name string) (*testnet.Peer, string) {
			must(c.ana.Move(ctx, testnet.Doc("news:"+name), testnet.Doc("wide:"+name), yes))(t)
			return dan, "wide:" + name
		},
		"publication": func(name string) (*testnet.Peer, string) {
			public := must(c.ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("news:" + name), Despite: true, KeepMetadata: true}))(t)
			return c.ana, public.Scope + ":" + public.Path
		},
	}
	each := func(do func(route, edit, name string)) {
		for _, route := range slices.Sorted(maps.Keys(routes)) {
			for _, edit := range slices.Sorted(maps.Keys(edits)) {
				do(route, edit, fmt.Sprint(route, "-", edit, kind.ext))
			}
		}
	}
	each(func(_, _, name string) {
		c.ana.Write("news:"+name, named, client.Saved)
		c.ben.AwaitText("news:"+name, named)
	})
	whileOffline(c.ben, func() { each(func(_, edit, name string) { c.ben.Write("news:"+name, edits[edit], client.Local) }) })
	time.Sleep(time.Minute)
	readers, places := map[string]*testnet.Peer{}, map[string]string{}
	each(func(route, _, name string) {
		readers[name], places[name] = routes[route](name)
		readers[name].AwaitText(places[name], named)
	})
	c.ben.Start()
	time.Sleep(2 * time.Minute)
	each(func(_, edit, name string) {
		got, err := readers[name].ReadAll(ctx, testnet.Doc(places[name]), "")
		switch {
		case edit == "ordinary" && string(got) != named:
			t.Errorf("%s has become %q: %v", name, got, err)
		case edit == "cut" && err == nil && strings.Contains(wordsOfFile(t, got), sourceName):
			t.Errorf("%s still has the name", name)
		case err != nil && client.CodeOf(err) != client.CodeNotFound:
			t.Errorf("%s: %v", name, err)
		}
	})
	for line := range strings.SplitSeq(wordsFor(t, dan, "wide"), versionEnd) {
		if strings.Contains(line, "-cut"+kind.ext) && strings.Contains(line, sourceName) {
			t.Errorf("Dan reads the name in the history of %.20s", line)
		}
	}
	waiting := must(c.ana.SetAside(ctx, "wide"))(t)
	at := slices.IndexFunc(waiting, func(v client.Version) bool { return v.Path == "move-cut"+kind.ext })
	if isBlanked := kind.ext == ".md"; isBlanked != (at < 0) {
		t.Fatalf("%+v wait for review", waiting)
	} else if isBlanked {
		return
	}
	held := waiting[at] // A writer's decision stands.
	must(c.ana.Accept(ctx, client.Doc{Scope: held.Scope, Resource: held.Resource}, held.Version, yes))(t)
	c.ben.Stop()
	c.ben.Start()
	time.Sleep(time.Minute)
	dan.AwaitText("wide:"+held.Path, named)
}

func TestOfflineWorkStaysOutOfTheOldPlaceThoughTheGroupHasAReaderFromOutside(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c := colleaguesIn(t)
		c.begin(sourcedStory)
		c.withProbe(c.ben, client.Write)
		c.ana.Share(testnet.Device(t, "Lawyer", c.host), "news/probe", client.Read)
		c.ana.Share(testnet.Device(t, "Dan", c.host), "news", client.Read)
		time.Sleep(time.Minute)
		const added = sourcedStory + "\nThe invoices came from Petrov.\n"
		whileOffline(c.ben, func() {
			c.ben.Write("news:story.md", added, client.Local)
			c.say(c.ben, client.CommentRequest{Text: "Petrov is in accounts."})
		})
		must(c.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc(movedStory), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
		c.settled(c.ben.Start())
		time.Sleep(time.Minute)
		if got := wordsFor(t, c.cat, "news") + fmt.Sprint(c.threadsAt(c.cat, c.oldPlace())); strings.Contains(got, "Petrov") {
			t.Fatalf("a reader of the old place gets:\n%s", got)
		}
		c.ana.AwaitText(movedStory, added)
		c.wantThreads(c.ana, testnet.Doc(movedStory), "Petrov is in accounts.")
	})
}

func TestARestoredLaptopDoesNotBringBackACommentThatWasErasedAfterAMove(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c, there := colleaguesIn(t), testnet.Doc(movedStory)
		c.begin(sourcedStory)
		c.withProbe(c.ben, client.Write)
		whileOffline(c.ben, func() {
			c.say(c.ben, client.CommentRequest{Text: "Petrov is in accounts."})
			c.say(c.ben, client.CommentRequest{Text: "Shorter?"})
		})
		c.ben.Config.Network = unplugged{}
		putBack := snapshotHome(t, c.ben.Start())
		c.ben.Stop()
		c.ben.Config.Network = nil
		c.moveIntoProbe()
		c.settled(c.ben.Start())
		c.wantThreads(c.ana, there, "Petrov is in accounts.", "Shorter?")
		for _, thread := range must(c.ana.Comments(t.Context(), there))(t).Threads {
			if strings.Contains(fmt.Sprint(thread), "Petrov") {
				must(c.ana.EraseComment(t.Context(), client.EraseCommentRequest{Doc: there, Comment: thread.ID}))(t)
			}
		}
		putBack()
		time.Sleep(2 * time.Minute)
		c.wantThreads(c.ana, there, "Shorter?")
		c.wantThreads(c.cat, c.oldPlace())
	})
}

// A synced folder joins the edit of a move's copy with the deletion that tidied that away, before the move is given up.
func TestOnlyAPersonsDecisionSparesASecondCopyItsReview(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c, ctx := colleaguesIn(t), t.Context()
		c.withProbe(c.ben, client.Write)
		first := must(item.ParseID(c.ana.Write(movedStory, draft, client.Saved).Version))(t)
		edit := must(item.ParseID(c.ana.Write(movedStory, draft+"More.\n", client.Saved).Version))(t)
		original, copied, docs := located(t, c.ana, "news:story.md").Doc(), located(t, c.ana, movedStory).Doc(), c.ana.Running.Documents
		tidied := must(docs.Vault.TidyAway(ctx, copied.Scope, copied.Resource, []item.ID{first}))(t)
		must(docs.Vault.Amend(ctx, copied.Scope, vault.Write{Resource: copied.Resource, Parents: []item.ID{edit, tidied.Version}, Action: document.Accepted}))(t)

		must(0, docs.Settler().HoldSecond(ctx, original, copied))(t)
		held := c.awaitHeld(movedStory, draft+"More.\n")
		must(c.ana.Accept(ctx, client.Doc{Scope: held.Scope, Resource: held.Resource}, held.Version, client.WriteOptions{}))(t)
		must(0, docs.Settler().HoldSecond(ctx, original, copied))(t)
		wantText(t, c.ana, movedStory, draft+"More.\n")
	})
}

func TestAnOfflineEditTakesAwayNoMovedFileForAFigureOrOnceThatIsReplaced(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c := colleaguesIn(t)
		dan := testnet.Device(t, "Dan", c.host)
		c.withWide()
		c.ana.Share(dan, "wide", client.Read)
		files := map[string]struct{ first, his, hers string }{
			"ships.csv": {"year,ships\n2026,12\n", "year,ships\n2026,13\n", "year,ships\n2026,12\n"},
			"photo.raw": {"\x00harbour", "\x00harbour, retouched", "\x00ferry"},
		}
		for name, file := range files {
			c.ana.Write("news:"+name, file.first, client.Saved)
			c.ben.AwaitText("news:"+name, file.first)
		}
		whileOffline(c.ben, func() {
			for name, file := range files {
				c.ben.Write("news:"+name, file.his, client.Local)
			}
		})
		for name, file := range files {
			must(c.ana.Move(t.Context(), testnet.Doc("news:"+name), testnet.Doc("wide:"+name), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
			c.ana.Write("wide:"+name, file.hers, client.Saved)
		}
		c.ben.Start()
		time.Sleep(2 * time.Minute)
		for name, file := range files {
			wantText(t, dan, "wide:"+name, file.hers)
		}
	})
}

func TestAnErasureWithdrawsAnUpdateThatWasMadeFromTheErasedPhoto(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const photo = "paper:quay.raw"
		n, ctx := paperIn(t), t.Context()
		publish := func() client.Published {
			return must(n.editor.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(photo), Despite: true}))(t)
		}
		first := n.reporter.Write(photo, "\x00quay, face", client.Replicated)
		n.editor.AwaitText(photo, "\x00quay, face")
		publish()
		time.Sleep(time.Minute)
		whileOffline(n.reporter, func() {
			n.reporter.Write(photo, "\x00quay", client.Local)
			wantCode(t, errorOf(n.reporter.Erase(ctx, eraseOf(photo, first.Version))), client.CodeTimeout)
		})
		n.editor.Write(photo, "\x00face", client.Replicated)
		public := publish()
		n.reporter.Start()
		time.Sleep(2 * time.Minute)
		n.serves(public.Link, "")
	})
}
