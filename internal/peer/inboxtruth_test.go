package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestTheInboxSaysOfEachPersonOnlyWhatTheyDid(t *testing.T) {
	c := newTip(t)
	awaitInbox(t, c.cat, "change Ana story.md 1", "change Ana tip.md 1")
	readAll(t, c.cat)
	question, suggestion := c.comment(c.ana, "clerk", "Who?"), suggest(t, c.ana, tip, "kept", "held")
	for p, thread := range map[*testnet.Peer]string{c.cat: question, c.ben: suggestion} {
		until(t, "both threads", func() bool { got, _ := p.Comments(t.Context(), testnet.Doc(tip)); return len(got.Threads) == 2 })
		c.reply(p, thread, "Why?")
	}
	awaitInbox(t, c.cat, "comment Ana tip.md 1 Who?", "suggestion Ana tip.md 2")
	readAll(t, c.cat)

	c.apart(func() {
		must(c.ana.Remove(t.Context(), testnet.Doc(tip), client.WriteOptions{}))(t)
	}, func() {
		c.ben.Write(tip, "Shorter.\n", client.Local)
	})
	until(t, "Ben's edit to wait for review", func() bool { waiting, _ := c.cat.SetAside(t.Context(), "news"); return len(waiting) > 0 })
	if e := awaitInbox(t, c.cat, "change Ana tip.md 1").Entries[0]; !e.Deleted {
		t.Errorf("the deletion is %+v", e)
	}
}

func TestAMentionOutlastsAMove(t *testing.T) {
	c := newTip(t)
	must(c.ana.CreateGroup(t.Context(), "news/probe"))(t)
	c.comment(c.ana, "clerk", "@Ben Hold it.")
	must(c.ana.Move(t.Context(), testnet.Doc(tip), testnet.Doc("news/probe:port.md"), client.WriteOptions{}))(t)
	if e := awaitInbox(t, c.ben, "mention Ana tip.md 1 @Ben Hold it.", "change Ana story.md 1", "change Ana tip.md 2").Entries[0]; e.Deleted {
		t.Errorf("the mention passes for a deletion: %+v", e)
	}
}

func TestWorkThatWasLongOnItsWayIsNews(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out the inbox's window")
	}
	const window = 10 * time.Second
	c := newTip(t)
	c.ben.AwaitIntroduction(c.cat, "news")
	c.cat.AwaitIntroduction(c.ben, "news")
	time.Sleep(2 * time.Second) // Cat's device dates its first version in whole seconds.
	for _, p := range []*testnet.Peer{c.ana, c.cat, c.host} {
		p.Stop()
	}
	c.ben.Write(tip, "Written offline.\n", client.Local)
	time.Sleep(window)
	c.ben.Stop()
	for _, p := range []*testnet.Peer{c.host, c.ben, c.cat} {
		p.Start()
	}
	c.cat.Running.SetInboxWindow(window)
	until(t, "Ben's change to be listed", func() bool {
		inbox, _ := c.cat.Inbox(t.Context(), client.InboxOptions{})
		return len(inbox.Entries) > 0 && inbox.Entries[0].AuthorName == "Ben"
	})
}
