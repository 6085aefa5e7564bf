package peer_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestTheFirstIDOfASaveThatWasMadeAgainOutlastsARestart(t *testing.T) {
	first := edited(sourcedStory, "mayor", "deputy")
	texts := []string{first, first + "\nMore.\n"}
	for name, c := range map[string]struct {
		others  func(n *colleagues, base string)
		doc     string
		changes []string
	}{
		"a move": {func(n *colleagues, _ string) { n.moveIntoProbe() }, movedStory, nil},
		"an erasure": {func(n *colleagues, base string) {
			n.redactAndErase(base, edited(sourcedStory, "Robin Example", "a clerk"))
		}, "news:story.md", []string{"Robin Example", "a clerk"}},
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			n := colleaguesIn(t)
			n.withProbe(n.ben, client.Write)
			base := n.begin(sourcedStory)
			saves := n.returning(func() { c.others(n, base) }, texts...)
			n.settled(n.ben)
			n.ben.Stop()
			n.settled(n.ben.Start())

			log := must(n.ben.Log(t.Context(), testnet.Doc(c.doc)))(t)
			for i, save := range saves {
				at := slices.IndexFunc(log, func(v client.Version) bool { return slices.Contains(v.Was, save.Version) })
				if at < 0 {
					t.Fatalf("no version stands for save %d in %+v", i+1, log)
				} else if text := must(n.ana.ReadAll(t.Context(), testnet.Doc(c.doc), log[at].Version))(t); string(text) != edited(texts[i], c.changes...) {
					t.Errorf("save %d has become %q", i+1, text)
				}
				must(n.ben.Await(t.Context(), "news", save.Version, client.WriteOptions{Wait: client.Replicated}))(t)
				for _, id := range []string{save.Version, save.Version[:12]} {
					text, err := n.ben.ReadAll(t.Context(), testnet.Doc("news:story.md"), id)
					refusal, _ := errors.AsType[*client.Error](err)
					if c.changes == nil && string(text) != texts[i] || c.changes != nil && (refusal == nil || refusal.Current == nil || refusal.Current.Version != log[at].Version) {
						t.Errorf("save %d reads %q: %v", i+1, text, err)
					}
				}
			}
		})
	}
}

func TestOfflineEditsWaitHoweverLongTheCatchUpTakes(t *testing.T) {
	for name, c := range map[string]struct {
		others func(n *colleagues, base string)
		doc    string
	}{
		"a move": {func(n *colleagues, _ string) { n.moveIntoProbe() }, movedStory},
		"an erasure": {func(n *colleagues, base string) {
			n.redactAndErase(base, edited(sourcedStory, "Robin Example", "a clerk"))
		}, "news:story.md"},
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			n := colleaguesIn(t)
			n.withProbe(n.ben, client.Write)
			base := n.begin(sourcedStory)
			var save client.Written
			whileOffline(n.ben, func() { save = n.ben.Write("news:story.md", sourcedStory+"\nAsk Kim Sample.\n", client.Local) })
			c.others(n, base)
			n.slowReturn(150)
			for began := time.Now(); time.Since(began) < 6*time.Minute; time.Sleep(time.Second) {
				if holds(t, n.host, save.Blobs[0]) {
					t.Fatalf("the host has the save as it was written, after %v", time.Since(began))
				}
			}
			if text := must(n.ana.ReadAll(t.Context(), testnet.Doc(c.doc), ""))(t); !strings.Contains(string(text), "Kim Sample") {
				t.Errorf("the story reads %q", text)
			}
		})
	}
}
