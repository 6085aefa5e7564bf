package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAPassageThatWasPastedOfflineAsksAboutWhatWasRedactedMeanwhile(t *testing.T) {
	const notes, plain = "news:notes.md", "news:plain.md"
	const passage, unrelated = "The tip came from Robin Example last week.\n", "Buy paper. A tip came by post.\n"
	story := "The board met.\n\n" + passage
	hers := edited(story, "Robin Example", "a clerk")
	for _, c := range []struct {
		name                          string
		letInFirst, slow, old, erased bool
	}{
		{name: "a newcomer after his return"},
		{name: "a newcomer before his return", letInFirst: true},
		{name: "a newcomer before his slow return", letInFirst: true, slow: true},
		{name: "into an old document", letInFirst: true, old: true},
		{name: "from a version that is then erased", letInFirst: true, erased: true},
	} {
		testnet.RunVirtual(t, c.name, func(t *testing.T) {
			n := colleaguesIn(t)
			dan := testnet.Device(t, "Dan", n.host)
			if c.old {
				n.ben.Write(notes, "Notes.\n", client.Replicated)
			}
			base := n.begin(story)
			var pasted client.Written
			whileOffline(n.ben, func() {
				pasted = n.ben.Write(notes, passage, client.Local)
				n.ben.Write(plain, unrelated, client.Local)
			})
			n.ana.Write("news:story.md", hers, client.Replicated)
			if c.erased {
				n.eraseVersion(base)
			}
			if c.letInFirst {
				n.letInWithoutHistory(dan, hers)
			}
			if c.slow {
				n.slowReturn(5)
			} else {
				n.ben.Start()
			}
			time.Sleep(time.Minute)
			if !c.letInFirst {
				n.letInWithoutHistory(dan, hers)
			}
			dan.AwaitText(plain, unrelated)
			time.Sleep(time.Minute)
			n.wantNoCurrentText(dan, "Robin")
			n.wantNoKey(dan, pasted.Version)

			q := n.awaitQuestion(n.ana, notes)
			if !q.Holds || !slices.Equal(q.Words, []string{"Example", "Robin"}) {
				t.Fatalf("the question is %+v", q)
			}
			if got := must(n.ana.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(notes)}))(t); !got.Held {
				t.Error("it is published unasked")
			}
			must(n.ana.Answer(t.Context(), client.AnswerRequest{Doc: testnet.Doc(notes), Questions: []string{q.ID}}))(t)
			dan.AwaitText(notes, passage)
		})
	}
}

func TestANewStoryThatSharesAStockPhraseWithACutSentenceReachesNewcomers(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const hers, his = "The board met.\n", "A baker said on Monday that flour is dear. The mill did not respond to a request for comment.\n"
		n := colleaguesIn(t)
		dan := testnet.Device(t, "Dan", n.host)
		n.begin(hers + "\nThe minister said on Monday that the port would close. The ministry did not respond to a request for comment.\n")
		whileOffline(n.ben, func() { n.ben.Write("news:flour.md", his, client.Local) })
		n.ana.Write("news:story.md", hers, client.Replicated)
		n.ben.Start()
		time.Sleep(time.Minute)
		n.letInWithoutHistory(dan, hers)
		dan.AwaitText("news:flour.md", his)
	})
}

// After a removal, the only key for the question is one that newcomers with history have.
func TestAQuestionAboutAPasteGivesNoNewcomerATextThatWasErased(t *testing.T) {
	const doc, secret, passage = "news:plans.md", "The plans came from Quill.\n", "\nThe tip came from Robin Example last week.\n"
	const hers = "The board met.\n"
	for name, left := range map[string]string{"no version is left": "", "a redacted one is left": "The plans came from a pilot.\n"} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			n, ctx := colleaguesIn(t), t.Context()
			dan := testnet.Device(t, "Dan", n.host)
			n.begin(hers + passage)
			first := n.ana.Write(doc, secret, client.Replicated)
			n.ben.AwaitText(doc, secret)
			whileOffline(n.ben, func() { n.ben.Write(doc, secret+passage, client.Local) })
			n.ana.Write("news:story.md", hers, client.Replicated)
			if left != "" {
				n.ana.Write(doc, left, client.Replicated)
			}
			must(n.ana.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(doc), Version: first.Version}))(t)
			n.letInWithoutHistory(testnet.Device(t, "Eve", n.host), hers)
			n.ana.Share(dan, "news", client.Read)
			dan.AwaitText("news:story.md", hers)
			must(n.ana.Revoke(ctx, client.RevokeRequest{Who: n.cat.Self.Card, Scope: "news"}))(t)
			n.ben.Start()
			time.Sleep(time.Minute)
			n.wantNoCurrentText(dan, "Quill")
			if left != "" && strings.Contains(strings.Join(n.historyOf(dan, testnet.Doc(doc)), ""), "Quill") {
				t.Error("the newcomer's history has the erased name")
			}
		})
	}
}
