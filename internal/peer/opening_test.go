package peer_test

import (
	"context"
	"crypto/rand"
	"io"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func shareWithoutHistory(t *testing.T, by, with *testnet.Peer, scope string) {
	t.Helper()
	granted := must(by.Grant(t.Context(), client.GrantRequest{Who: with.Self.Card, Scope: scope, Level: client.Write, NoHistory: true, Waiting: patiently}))(t)
	must(with.Join(t.Context(), granted.Link))(t)
}

func writeAndStat(t *testing.T, by *testnet.Peer, doc, text string) client.Document {
	t.Helper()
	by.Write(doc, text, client.Saved)
	return must(by.Stat(t.Context(), testnet.Doc(doc)))(t)
}

func readVersion(t *testing.T, p *testnet.Peer, w client.Document) error {
	_, err := p.ReadAll(t.Context(), client.Doc{Scope: w.Scope, Resource: w.Resource}, w.Version)
	return err
}

func awaitVersion(t *testing.T, p *testnet.Peer, w client.Document) {
	t.Helper()
	testnet.Eventually(t, p.Self.Name+" to read an earlier version", func() error { return readVersion(t, p, w) })
}

func TestWiderTermsOpenNothingThatWasDeleted(t *testing.T) {
	c := newColleagues(t)
	dan := testnet.Device(t, "Dan", c.host)
	gone := writeAndStat(t, c.ana, "news:notes", "the clerk")
	c.ana.Write("news:notes", "a source", client.Local)
	c.ana.Write("news:story.md", anasEdit, client.Saved)
	c.ana.Share(testnet.Device(t, "Eve", c.host), "news", client.Read)
	shareWithoutHistory(t, c.ana, dan, "news")
	dan.AwaitText("news:notes", "a source")
	c.ana.Share(testnet.Device(t, "Fay", c.host), "news", client.Read)
	must(c.ana.Remove(t.Context(), testnet.Doc("news:notes"), local))(t)
	c.ana.Share(dan, "news", client.Write)
	awaitVersion(t, dan, c.story)
	wantCode(t, readVersion(t, dan, gone), client.CodeNotFound)
}

func TestNarrowerTermsHoldForSomeoneWhoWasSentNothingYet(t *testing.T) {
	c := newColleagues(t)
	dan := testnet.Device(t, "Dan", c.host)
	c.ana.Write("news:story.md", anasEdit, client.Saved)
	dan.Stop()
	var granted client.Granted
	for _, without := range []bool{false, true} {
		granted = must(c.ana.Grant(t.Context(), client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Read, NoHistory: without, Quiet: true, Waiting: patiently}))(t)
	}
	dan.Start()
	must(dan.Join(t.Context(), granted.Link))(t)
	dan.AwaitText("news:story.md", anasEdit)
	wantCode(t, readVersion(t, dan, c.story), client.CodeNotFound)
}

func TestAGroupThatIsOpenedLaterKeepsItsHistoryFromThoseWithout(t *testing.T) {
	c := newColleagues(t)
	dan := testnet.Device(t, "Dan", c.host)
	desk := must(c.ana.CreateGroup(t.Context(), "news/desk"))(t).Scope
	first := writeAndStat(t, c.ana, desk+":plan", "the clerk")
	c.ana.Write(desk+":plan", "a source", client.Saved)
	shareWithoutHistory(t, c.ana, dan, "news")
	must(c.ana.Grant(t.Context(), client.GrantRequest{Group: "news", Scope: desk, Level: client.Read}))(t)
	dan.AwaitText(desk+":plan", "a source")
	awaitVersion(t, c.ben, first)
	wantCode(t, readVersion(t, dan, first), client.CodeNotFound)
}

func TestAReplacedPublicVersionIsHistory(t *testing.T) {
	c := newColleagues(t)
	dan, eve := testnet.Device(t, "Dan", c.host), testnet.Device(t, "Eve", c.host)
	publish := func(text string) client.Document {
		public := testnet.Doc("news/@public:story")
		must(c.ana.Put(t.Context(), public, strings.NewReader(text), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
		return must(c.ana.Stat(t.Context(), public))(t)
	}
	first := publish("the clerk")
	publish("a source")
	must(dan.Join(t.Context(), must(c.ana.Grant(t.Context(), client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Admin, NoHistory: true, Waiting: patiently}))(t).Link))(t)
	c.ana.Share(eve, "news", client.Read)
	dan.AwaitText(first.Scope+":story", "a source")
	awaitVersion(t, eve, first)
	wantCode(t, readVersion(t, dan, first), client.CodeNotFound)
	if log := must(dan.Log(t.Context(), testnet.Doc(first.Scope+":story")))(t); len(log) != 1 {
		t.Errorf("the history is %+v", log)
	}
}

func TestAReplyIsShownThoughItsThreadBeganBeforeTheGrant(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	dan := testnet.Device(t, "Dan", c.host)
	first := must(c.ana.Comment(ctx, client.CommentRequest{Doc: doc, Text: "the clerk"}))(t).ID
	shareWithoutHistory(t, c.ana, dan, "news")
	reply := must(c.ana.Comment(ctx, client.CommentRequest{Doc: doc, Thread: first, Text: "find a second source"}))(t).ID
	until(t, "the reply to be shown alone", func() bool {
		all, err := dan.Comments(ctx, doc)
		return err == nil && len(all.Threads) == 1 && all.Threads[0].ID == reply && len(all.Threads[0].Replies) == 0
	})
	must(dan.Comment(ctx, client.CommentRequest{Doc: doc, Thread: reply, Text: "done"}))(t)
	until(t, "the answer to join the same thread", func() bool {
		all := must(c.ana.Comments(ctx, doc))(t)
		return len(all.Threads) == 1 && len(all.Threads[0].Replies) == 2
	})
}

func TestAnOwnerWhoHandsASpaceOverLosesItNothing(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	ana, ben := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...)
	space := newSpace(t, ana.Peer, "desk", hosts...).Space
	story, notes := writeAndStat(t, ana.Peer, "desk:story", "one"), writeAndStat(t, ana.Peer, "desk:notes", "the clerk")
	must(ana.Remove(ctx, testnet.Doc("desk:notes"), local))(t)
	ana.Share(ben.Peer, "desk", client.Admin)
	awaitVersion(t, ben.Peer, story)

	change := client.OwnersRequest{Space: "desk", Remove: []string{ana.Self.Person}, Add: []string{ben.Self.Card}, DryRun: true}
	if shown := must(ben.ProposeOwners(ctx, change))(t); !slices.Equal(shown.StrandedPast, []string{story.Scope}) {
		t.Errorf("a proposal that may go ahead without the owner says %+v", shown)
	}
	if shown := must(ana.ProposeOwners(ctx, change))(t); len(shown.StrandedPast) > 0 {
		t.Errorf("her own proposal says %+v", shown)
	}
	change.DryRun = false
	ana.propose(t, change)
	awaitOwners(t, ben.Peer, space, ben)
	ben.Stop()
	ben.Start()
	awaitVersion(t, ben.Peer, story)
	awaitVersion(t, ben.Peer, notes)
}

func TestAProposalSaysThatAGroupWhichIsNotShownWouldBeLost(t *testing.T) {
	testnet.Virtual(t, testAProposalSaysThatAGroupWhichIsNotShownWouldBeLost)
}

func testAProposalSaysThatAGroupWhichIsNotShownWouldBeLost(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	ana, ben := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...)
	newSpace(t, ana.Peer, "desk", hosts...)
	legal := must(ana.CreateGroup(ctx, "desk/legal"))(t).Scope
	ana.Write(legal+":memo", "the clerk", client.Saved)
	ana.Share(ben.Peer, "desk", client.Write)
	shown := ben.propose(t, client.OwnersRequest{Space: "desk", Remove: []string{ana.Self.Person}, Add: []string{"me"}})
	if !shown.StrandedUnseen || len(shown.Stranded) > 0 {
		t.Errorf("the proposal says %+v", shown)
	}
	must(ben.apply(t, ana.approve(t, shown.Text, "")))(t)
	ben.AwaitStatus("to say that the group is locked, and not to wait for it", func(s client.Status) bool {
		return s.Spaces[0].State == client.InSync && strings.Contains(strings.Join(s.Spaces[0].Problems, ""), "nobody who is in it has their key")
	})
	_, err := ben.List(ctx, legal, client.ListOptions{})
	wantCode(t, err, client.CodeNoKey)
}

func TestAReissuedGrantOpensNothingThatWasDeleted(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	dan := testnet.Device(t, "Dan", c.host)
	c.ana.Share(dan, "news", client.Read)
	c.ana.Share(c.ben, "news", client.Admin)
	until(t, "Ben to be an admin", func() bool { return must(c.ben.Can(ctx, "me", client.Admin, "news"))(t).Allowed })
	c.ana.Stop()
	must(c.ben.Revoke(ctx, client.RevokeRequest{Who: dan.Self.Card, Scope: "news", Waiting: patiently}))(t)
	for _, p := range []*testnet.Peer{c.ben, c.cat, dan, c.host} { // Any of them could tell Ana of the revoke before she makes hers.
		p.Stop()
	}
	c.ana.Start()
	must(c.ana.Revoke(ctx, client.RevokeRequest{Who: c.ben.Self.Card, Scope: "news", Waiting: client.Waiting{NoWait: true}}))(t)
	c.host.Start()
	until(t, "the late cut to be listed", func() bool {
		cuts, err := c.ana.LateCuts(ctx, "news")
		return err == nil && len(cuts) == 1
	})
	notes := writeAndStat(t, c.ana, "news:notes", "the clerk")
	must(c.ana.Remove(ctx, testnet.Doc("news:notes"), local))(t)
	must(c.ana.Reissue(ctx, client.ReissueRequest{Space: "news"}))(t)
	c.ana.Write("news:plan", "one", client.Saved)
	dan.Start()
	dan.AwaitText(notes.Scope+":plan", "one")
	wantCode(t, readVersion(t, dan, notes), client.CodeNotFound)
}

func TestAWaitForKeysEndsWhenNothingIsComing(t *testing.T) {
	atDesks(t, map[string]func(*desk){"for a newcomer who goes offline": func(d *desk) {
		ctx, cat, dan := d.Context(), testnet.Device(d.T, "cat", d.host), testnet.Device(d.T, "dan", d.host)
		d.ana.Share(dan, "desk", client.Read)
		d.ana.Share(cat, "desk", client.Admin)
		story := "desk:long/" + strings.Repeat("folder/", 130) + "story"
		for range 1500 { // Their history takes a minute at slowLink.
			must(d.ana.Put(ctx, testnet.Doc(story), io.LimitReader(rand.Reader, 2400), local))(d.T)
		}
		d.ana.Write(story, "the last save", client.Replicated)
		cat.AwaitText(story, "the last save")
		for _, p := range []*testnet.Peer{d.ana, d.ben, dan} {
			p.Stop()
		}

		// Ana lets Ben in before she has heard of Cat's new key.
		must(cat.Revoke(ctx, client.RevokeRequest{Who: dan.Self.Card, Scope: "desk", Waiting: patiently}))(d.T)
		cat.Write("desk:note", "locked", client.Replicated)
		cat.Stop()
		d.host.Stop()
		link := must(d.ana.Start().Grant(ctx, client.GrantRequest{Who: d.ben.Self.Card, Scope: "desk", Level: client.Read, Quiet: true}))(d.T).Link
		d.ana.Stop()
		d.host.Start().AwaitStatus("to serve", func(s client.Status) bool { return s.Spaces[0].Serving })
		d.ana.Start().AwaitText("desk:note", "locked")
		d.ana.Write("desk:sent", "after the grant", client.Replicated)
		d.ana.Stop()

		d.network.Throttle(slowLink)
		must(d.ben.Start().Join(ctx, link))(d.T)
		d.ben.AwaitText(d.space+":"+strings.TrimPrefix(story, "desk:"), "the last save")
		d.host.Stop()
		d.ben.AwaitStatus("to be offline", func(s client.Status) bool { return s.Spaces[0].State == client.Offline })
		bounded, cancel := context.WithTimeout(ctx, testnet.Patience)
		defer cancel()
		if _, err := d.ben.List(bounded, d.space, client.ListOptions{}); bounded.Err() != nil || err == nil {
			d.Errorf("the listing gives %v", err)
		}
	}})
}
