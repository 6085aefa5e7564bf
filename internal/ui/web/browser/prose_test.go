//go:build browser

package browser

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

const ferryStory = ferry + ramp + queue + outlook

// rewritten replaces the first place that has each of some passages, given in pairs with their new words.
func rewritten(text string, pairs ...string) string {
	for pair := range slices.Chunk(pairs, 2) {
		text = strings.Replace(text, pair[0], pair[1], 1)
	}
	return text
}

// typeOver is [typist.retype] with keys.
func (w typist) typeOver(pairs ...string) {
	for pair := range slices.Chunk(pairs, 2) {
		w.selectText(pair[0], 0)
		w.write(pair[1])
	}
}

func (n newsroom) wantEveryoneToRead(t *testing.T, people []typist, want string) {
	t.Helper()
	for _, who := range people {
		who.editorReads(want)
	}
	n.agree(t, people)
	n.wantNoCopy(t)
}

func TestOrdinaryEditsMadeApartAllStand(t *testing.T) {
	t.Parallel()
	toEnd := []string{ramp, "", "A report", ramp + "A report"}
	for name, c := range map[string]struct {
		// Ann is offline while both make their edits. Without want, the story has both sets.
		ann, bo []string
		want    string
	}{
		"two words of one sentence":            {ann: []string{"old ramp", "rusty ramp"}, bo: []string{"repair", "mend"}},
		"a word that the other replaced":       {ann: []string{"summer.", "summer. The repair may wait."}, bo: []string{"to repair", "to mend"}},
		"a new sentence beside a rewording":    {ann: []string{"March.", "March. Nobody was told."}, bo: []string{"wet", "cold"}},
		"a word in a paragraph that was moved": {ann: []string{"old ramp", "old concrete ramp"}, bo: toEnd, want: ferry + queue + rewritten(ramp, "old", "old concrete") + outlook},
		"a sentence after one that was moved":  {ann: []string{"repair.", "repair. It took six."}, bo: toEnd, want: ferry + queue + rewritten(ramp, "repair.", "repair. It took six.") + outlook},
		"a deletion in one that was moved":     {ann: []string{" and would take a month to repair", ""}, bo: toEnd, want: ferry + queue + "The council said that the old ramp was unsafe.\n\n" + outlook},
		"one paragraph that both moved":        {ann: toEnd, bo: toEnd, want: ferry + queue + ramp + outlook},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNewsroom(t)
			people := n.typists(t, ferryStory, 0, "Ann", "Bo")
			ann, bo := people[0], people[1]
			mend := ann.cut()
			ann.retype(c.ann...)
			ann.peer.AwaitText(draft, rewritten(ferryStory, c.ann...))
			bo.retype(c.bo...)
			n.editor.AwaitText(draft, rewritten(ferryStory, c.bo...))
			mend()
			if c.want == "" {
				c.want = rewritten(rewritten(ferryStory, c.bo...), c.ann...)
			}
			n.wantEveryoneToRead(t, people, c.want)
		})
	}
}

func TestTypingThatOnlyWroteOnFollowsAMoveWithNoBrowserOpen(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, ferryStory, 0, "Ann", "Bo")
	ann, bo := people[0], people[1]
	mend := ann.cut()
	ann.caretAfter("repair.")
	ann.write(" It took six.")
	ann.peer.AwaitText(draft, rewritten(ferryStory, "repair.", "repair. It took six."))
	ann.leave()
	bo.retype(ramp, "", "A report", ramp+"A report")
	n.editor.AwaitText(draft, ferry+queue+ramp+outlook)
	mend()
	n.wantEveryoneToRead(t, people[1:], ferry+queue+rewritten(ramp, "repair.", "repair. It took six.")+outlook)
}

func TestAParagraphThatTwoMoveAtOnceAppearsOnce(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]string{"to one place": "A report", "to two": "The ferry"} {
		for _, apart := range []bool{false, true} {
			t.Run(name+map[bool]string{true: " apart"}[apart], func(t *testing.T) {
				n := newNewsroom(t)
				people := n.typists(t, ferryStory, 0, "Ann", "Bo")
				ann, bo := people[0], people[1]
				mend := map[bool]func() func(){false: ann.stall, true: ann.cut}[apart]()
				for who, before := range map[typist]string{ann: place, bo: "A report"} {
					who.cutOut(ramp)
					who.peer.AwaitText(draft, ferry+queue+outlook)
					who.pasteBefore(before, ramp)
					who.peer.AwaitText(draft, rewritten(ferryStory, ramp, "", before, ramp+before))
				}
				mend()
				testnet.Eventually(t, "the two moves to be merged", func() error {
					if doc := must(n.editor.Stat(t.Context(), testnet.Doc(draft)))(t); len(doc.Concurrent) > 0 || ann.editorText() != bo.editorText() ||
						!slices.ContainsFunc(must(n.editor.Log(t.Context(), testnet.Doc(draft)))(t), func(v client.Version) bool { return len(v.Parents) > 1 }) {
						return client.Errorf(client.CodeConflict, "they have %q and %q", ann.editorText(), bo.editorText())
					}
					return nil
				})
				if text := n.agree(t, people); strings.Count(text, ramp) != 1 || rewritten(text, ramp, "") != ferry+queue+outlook {
					t.Errorf("the story is %q", text)
				}
			})
		}
	}
}

func TestTwoPeopleEditAStoryOverASlowLink(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, ferryStory, 400*time.Millisecond, "Ann", "Bo")
	edits := [][]string{
		{"wet", "cold", "old ramp", "rusty ramp", "small launch", "tiny launch", "summer.", "summer. The repair may wait."},
		{"island", "islands", "to repair", "to mend", "4,000", "5,000", "A report", "A full report"},
	}
	var typing sync.WaitGroup
	for i, who := range people {
		typing.Go(func() {
			who.caretAfter([]string{"ever since", "March"}[i])
			who.write(" ramp" + strings.Repeat(kb.Backspace, 5)) // a word that the story has, and the other types
			who.typeOver(edits[i]...)
		})
	}
	typing.Wait()
	n.wantEveryoneToRead(t, people, rewritten(rewritten(ferryStory, edits[1]...), edits[0]...))
	people[0].inspect("slow-link")
}

func TestTwoClashesGiveOneBanner(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, ferryStory, 0, "Ann", "Bo")
	ann, bo := people[0], people[1]
	for i, clash := range [][3]string{{"wet", "cold", "grey"}, {"4,000", "5,000", "6,000"}} {
		mend := ann.cut()
		for j, who := range people {
			text := rewritten(who.editorText(), clash[0], clash[1+j])
			who.retype(clash[0], clash[1+j])
			who.peer.AwaitText(draft, text)
		}
		mend()
		bo.see([]string{"do not merge", "There are 2 such copies"}[i])
		n.agree(t, people)
	}
	bo.until(`() => [...document.querySelectorAll('.banner')].filter(el => el.innerText.includes('do not merge')).length === 1`)
	bo.inspect("two-clashes")
}
