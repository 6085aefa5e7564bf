//go:build browser

package browser

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

// prose makes up a text of n words.
func prose(n int) string {
	var out strings.Builder
	random, words := rand.New(rand.NewPCG(1, 0)), strings.Fields(story)
	for i := range n {
		out.WriteString(words[random.IntN(len(words))] + map[bool]string{false: " ", true: "\n\n"}[i%50 == 49])
	}
	return out.String()
}

func TestASaveRecordsOnlyItsOwnEdits(t *testing.T) {
	t.Parallel()
	const saves = 40
	n, text := newNewsroom(t), prose(5000)+"The end."
	a := n.typists(t, text, 0, "Courts desk")[0]
	stored := func() int64 { return must(a.peer.Status(t.Context()))(t).StoreBytes }
	a.caretAfter("The end.")
	save := func() {
		a.press(" morx" + kb.Backspace + "e")
		a.press("s", chromedp.ModifierCtrl)
		text += " more"
		a.peer.AwaitText(draft, text)
	}
	start := stored()
	save()
	first := stored()
	for range saves {
		save()
	}
	typed := stored()
	steps := must(a.peer.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(draft)}))(t).Steps
	var sizes []int
	for _, step := range steps[1:] {
		sizes = append(sizes, len(step.Update))
	}
	for range saves {
		text += " more"
		a.peer.Write(draft, text, client.Local)
	}
	if slices.Sort(sizes); len(sizes) < saves || slices.Max(sizes) > 200 {
		t.Errorf("the updates have %v bytes", sizes)
	}
	t.Logf("text %d bytes, whole state %d, median update %d", len(text), len(steps[0].Update), sizes[len(sizes)/2])
	t.Logf("stored: first save %d bytes, each later one %d, each plain write %d", first-start, (typed-first)/int64(len(sizes)), (stored()-typed)/saves)
}

func TestTheLargestTextCanBeEdited(t *testing.T) {
	t.Parallel()
	n, text := newNewsroom(t), prose(200_000)[:1<<20-100]+" The end."
	a := n.typists(t, text, 0, "Courts desk")[0]
	a.caretAfter("The end.")
	for _, more := range []string{" One.", " Two."} {
		began := time.Now()
		a.press(more)
		text += more
		a.peer.AwaitText(draft, text)
		t.Logf("saved after %v", time.Since(began))
	}
	a.paste(strings.Repeat("x", 200))
	a.see("Not saved", "up to 1 MiB")
	a.press("z", chromedp.ModifierCtrl)
	a.see("Saved on all hosts")
}

func TestAnOpenEditorFollowsALongRowOfPlainWrites(t *testing.T) {
	t.Parallel()
	n, text := newNewsroom(t), "Mine.\n\n"
	a := n.typists(t, text, 0, "Courts desk")[0]
	a.caretAfter("Mine.")
	origin := func() string {
		return must(n.editor.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(draft)}))(t).Origin
	}
	for first, i := origin(), 0; i < 40 || origin() == first; i++ {
		text += fmt.Sprintf("Line %d, 🚢.\n", i)
		n.editor.Write(draft, text, client.Saved)
	}
	a.editorReads(text)
	a.press(" Still here.")
	n.editor.AwaitText(draft, strings.Replace(text, "Mine.", "Mine. Still here.", 1))
}

func TestComposingGoesOnWhileAColleagueTypes(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "市長。\n", 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	a.caretAfter("市長。")
	b.caretAfter("市")
	for i, composed := range []string{"み", "みな", "みなと"} {
		must(chromedp.Call(a.ctx, input.ImeSetComposition, input.ImeSetCompositionParams{Text: composed, SelectionStart: int64(i + 1), SelectionEnd: int64(i + 1)}))(t)
		b.seeIn(".cm-content", composed)
		b.paste("🚢")
		a.peer.AwaitText(draft, "市"+strings.Repeat("🚢", i+1)+"長。"+composed+"\n")
	}
	must(chromedp.Call(a.ctx, input.InsertText, input.InsertTextParams{Text: "港"}))(t)
	wantRuns(t, n.agree(t, people), "市🚢🚢🚢長。港\n", "")
}

func TestASyncedFolderLeavesTypistsAlone(t *testing.T) {
	t.Parallel()
	n, dir := newNewsroom(t), t.TempDir()
	people := n.typists(t, "Notes: \n", 100*time.Millisecond, "Courts desk", "Labour desk")
	must(n.reporter.AddFolder(t.Context(), dir, "Courier"))(t)
	runs := []string{strings.Repeat("The mayor said no. ", 8), strings.Repeat("The union will strike. ", 7)}
	for _, who := range people {
		who.caretAfter("Notes: ")
	}
	var typing sync.WaitGroup
	for i, who := range people {
		typing.Go(func() { who.write(runs[i]) })
	}
	typing.Wait()
	text := n.agree(t, people)
	wantRuns(t, text, "Notes: ", "\n", runs...)
	testnet.Eventually(t, "the folder's file", func() error {
		if got, err := os.ReadFile(filepath.Join(dir, "draft.md")); string(got) != text {
			return fmt.Errorf("it reads %q: %w", got, err)
		}
		return nil
	})
	n.wantNoCopy(t)
}

func TestANewcomerTypesAlongWithoutSeeingWhatWasDeletedBefore(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.typists(t, "Clerk Seven spoke.\n\nNotes: \n", 80*time.Millisecond, "Courts desk")[0]
	a.caretAfter("spoke.")
	a.write(" At length.")
	n.editor.AwaitText(draft, "Clerk Seven spoke. At length.\n\nNotes: \n")
	a.selectText("Clerk Seven", 0)
	a.write("A clerk")
	const start = "A clerk spoke. At length.\n\nNotes: "
	n.editor.AwaitText(draft, start+"\n")

	newcomer := patientDevice(t, "Newcomer", n.host)
	granted := must(n.editor.Grant(t.Context(), client.GrantRequest{Who: newcomer.Self.Card, Scope: "Courier", Level: client.Write, NoHistory: true}))(t)
	must(newcomer.Join(t.Context(), granted.Link))(t)
	newcomer.AwaitText(draft, start+"\n")
	for _, step := range must(newcomer.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(draft)}))(t).Steps {
		if strings.Contains(string(step.Update), "Seven") {
			t.Errorf("the newcomer got %q", step.Update)
		}
	}
	people := []typist{a, {tab: open(t, newcomer), peer: newcomer}}
	people[1].click("draft.md")
	runs := []string{strings.Repeat("The mayor said no. ", 4), strings.Repeat("The union will strike. ", 4)}
	for _, who := range people {
		who.caretAfter("Notes: ")
	}
	var typing sync.WaitGroup
	typing.Go(func() { people[1].write(runs[1]) })
	a.seeIn(".cm-content", "The u") // from here on, both have the newcomer's origin
	a.write(runs[0])
	typing.Wait()
	wantRuns(t, n.agree(t, people), start, "\n", runs...)
	n.wantNoCopy(t)
}

func TestAClashAmongPeopleWhoTypeOnMakesOneCopy(t *testing.T) {
	// It runs alone, because the peer takes a pause of a few seconds in the typing for its end.
	n := newNewsroom(t)
	people := n.typists(t, "It cost 4 million.\n", 80*time.Millisecond, "Courts desk", "Night desk")
	runs := []string{strings.Repeat(", the mayor said", 12), strings.Repeat(", says the union", 12)}
	mend := people[0].cut()
	var typing sync.WaitGroup
	for _, who := range people {
		who.caretAfter("million")
	}
	for i, who := range people {
		typing.Go(func() {
			if who.write(runs[i][:32]); i == 0 {
				mend()
			}
			who.write(runs[i][32:])
		})
	}
	typing.Wait()
	people[0].see("while apart that do not merge")
	n.agree(t, people)
	var texts []string
	for _, doc := range must(people[0].peer.List(t.Context(), "Courier", client.ListOptions{}))(t) {
		texts = append(texts, string(must(people[0].peer.ReadAll(t.Context(), testnet.Doc("Courier:"+doc.Path), ""))(t)))
	}
	if slices.Sort(texts); !slices.Equal(texts, []string{"It cost 4 million" + runs[1] + ".\n", "It cost 4 million" + runs[0] + ".\n"}) {
		t.Errorf("the documents read %q", texts)
	}
}
