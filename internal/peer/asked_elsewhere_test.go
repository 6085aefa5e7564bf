package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnotherFormOfARedactedNameReachesNobodyNew(t *testing.T) {
	const named, more = "Совет собрался.\n\nОб этом сообщил Иванов.\n\nКонец.\n", "\nМы писали Иванову.\n"
	clean := strings.Replace(named, "Иванов", "клерк", 1)
	c := newColleagues(t)
	dan := testnet.Device(t, "Dan", c.host)
	c.ana.Write(handleDoc, named, client.Saved)
	c.ben.AwaitText(handleDoc, named)
	c.apart(func() { c.ana.Write(handleDoc, clean, client.Saved) }, func() { c.ben.Write(handleDoc, named+more, client.Local) })
	c.ana.AwaitText(handleDoc, clean+more)
	if q := c.awaitQuestion(c.ana, handleDoc); !slices.Equal(q.Words, []string{"Иванову"}) {
		t.Fatalf("the question is %+v", q)
	}
	c.letInWithoutHistory(dan, draft)
	c.wantClosedTo(dan, handleDoc)
	c.ana.Write(handleDoc, clean+"\nМы говорили с Ивановым.\n", client.Saved)
	c.wantClosedTo(dan, handleDoc)
	c.ana.Write(handleDoc, clean, client.Saved)
	dan.AwaitText(handleDoc, clean)
}

func TestANicknameThatNoCapitalGivesAwayReachesNobodyNew(t *testing.T) {
	for _, story := range []struct{ where, named, clean, more, nickname string }{
		{"it begins a sentence", "We met Robert there.\n\nEnd.\n", "We met a clerk there.\n\nEnd.\n", "\nBob left early.\n", "Bob"},
		{"in German", "Wir sprachen mit Josef.\n\nEnde.\n", "Wir sprachen mit ihm.\n\nEnde.\n", "\nEs war der Sepp.\n", "Sepp"},
		{"in Chinese", "消息来自王明。\n\n完。\n", "消息来自职员。\n\n完。\n", "\n阿胖走了。\n", "胖"},
	} {
		testnet.RunVirtual(t, story.where, func(t *testing.T) {
			c := colleaguesIn(t)
			dan := testnet.Device(t, "Dan", c.host)
			c.ana.Write(handleDoc, story.named, client.Saved)
			c.ben.AwaitText(handleDoc, story.named)
			c.apart(func() { c.ana.Write(handleDoc, story.clean, client.Saved) }, func() { c.ben.Write(handleDoc, story.named+story.more, client.Local) })
			c.ana.AwaitText(handleDoc, story.clean+story.more)
			if q := c.awaitQuestion(c.ana, handleDoc); !q.Holds || !slices.Contains(q.Words, story.nickname) {
				t.Fatalf("the question is %+v", q)
			}
			c.letInWithoutHistory(dan, draft)
			c.wantClosedTo(dan, handleDoc)
		})
	}
}

func TestAWordThatIsOnlyLikeARedactedNameIsNotHeldOut(t *testing.T) {
	const named = "We met Robin there.\n\nHe flew to Paris.\n"
	clean := strings.Replace(named, "Robin", "a clerk", 1)
	c := newColleagues(t)
	dan := testnet.Device(t, "Dan", c.host)
	c.ana.Write(handleDoc, named, client.Saved)
	c.ben.AwaitText(handleDoc, named)
	c.apart(func() {
		c.ana.Write(handleDoc, clean, client.Saved)
		c.letInWithoutHistory(dan, draft)
	}, func() { c.ben.Write(handleDoc, strings.Replace(named, "Paris", "Rome", 1), client.Local) })
	c.ana.AwaitText(handleDoc, strings.Replace(clean, "Paris", "Rome", 1))
	c.awaitQuestion(c.ana, handleDoc)
	c.wantClosedTo(dan, handleDoc)
}

func TestAPassageThatIsPastedFromAnAskedStoryTakesItsQuestionAlong(t *testing.T) {
	const notes, passage = "news:notes.md", "We wrote to kim today.\n"
	for _, how := range []string{"in the editor", "after cutting it", "beside the same word", "in a synced file"} {
		t.Run(how, func(t *testing.T) {
			c, ctx, before := newColleagues(t), t.Context(), "Things to do.\n\n"
			dan := testnet.Device(t, "Dan", c.host)
			c.crossHandle(func() {})
			c.ana.AwaitText(handleDoc, handleMerged)
			if how == "beside the same word" {
				before = "Buy kim chi.\n\n"
			}
			c.ana.Write(notes, before, client.Saved)
			c.letInWithoutHistory(dan, draft)
			dan.AwaitText(notes, before)
			switch how {
			case "in a synced file":
				dir := t.TempDir()
				must(c.ana.AddFolder(ctx, dir, "news"))(t)
				until(t, "the file", func() bool { return errorOf(os.Stat(filepath.Join(dir, "notes.md"))) == nil })
				if err := os.WriteFile(filepath.Join(dir, "notes.md"), []byte(before+passage), 0o644); err != nil {
					t.Fatal(err)
				}
				c.ana.AwaitText(notes, before+passage)
			case "after cutting it":
				c.ana.Write(handleDoc, handleHeld, client.Saved)
				fallthrough
			default:
				save := openEditor(t, c.ana, notes)
				save(before + passage)
				c.wantClosedTo(dan, notes)
				save(before + passage + "More.")
			}
			c.wantClosedTo(dan, notes)
			q := c.awaitQuestion(c.ana, notes)
			must(c.ana.Answer(ctx, client.AnswerRequest{Doc: testnet.Doc(notes), Questions: []string{q.ID}}))(t)
			openEditor(t, c.ana, notes)(before + passage + "The end.")
			dan.AwaitText(notes, before+passage+"The end.")
		})
	}
}
