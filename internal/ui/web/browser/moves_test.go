//go:build browser

package browser

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
)

const (
	ferry   = "The ferry to the island stopped running on a wet morning in March.\n\n"
	ramp    = "The council said that the old ramp was unsafe and would take a month to repair.\n\n"
	queue   = "Nora Pell has queued for a small launch ever since, and has lost 4,000 pounds.\n\n"
	outlook = "A report on the ramp is expected before the summer.\n"
)

// cutOut takes out the first place that has some words.
func (w typist) cutOut(words string) {
	w.t.Helper()
	w.retype(words, "")
}

// pasteBefore puts a text in front of some words.
func (w typist) pasteBefore(words, text string) {
	w.t.Helper()
	w.until(inEditor(`
		const at = text.indexOf(args[0]);
		if (at >= 0) view.dispatch({selection: {anchor: at}});
		return at >= 0`), words)
	w.paste(text)
}

func TestAParagraphThatIsCutAndPastedTakesAColleaguesTypingWithIt(t *testing.T) {
	t.Parallel()
	// The mover has seen the first keys and not the second. The third are typed between the cut and the paste, and the last afterwards.
	for name, c := range map[string]struct {
		after, old, want string
		keys             [4]string
	}{
		"within a word":      {"the old ", "old ramp", "old concrete loading ramp", [4]string{"con", "crete", " load", "ing "}},
		"at its end":         {"to repair.", "repair.", "repair. Nobody believes that.", [4]string{" Nob", "ody", " believes", " that."}},
		"with a deletion":    {"take a month", "a month", "a year or more", [4]string{"", strings.Repeat(kb.Backspace, 5) + "ye", "ar", " or more"}},
		"with just a caret":  {"was ", "was unsafe", "was quite unsafe", [4]string{"", "", "", "quite "}},
		"with a slip undone": {"was ", "was unsafe", "was very unsafe", [4]string{"vxyz", strings.Repeat(kb.Backspace, 3) + "e", "ry", " "}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNewsroom(t)
			people := n.typists(t, ferry+ramp+queue+outlook, 40*time.Millisecond, "Ann", "Bo")
			ann, bo := people[0], people[1]
			bo.caretAfter(c.after)
			bo.write(c.keys[0])
			seen := strings.Replace(ramp, c.after, c.after+c.keys[0], 1)
			ann.editorReads(ferry + seen + queue + outlook)
			mend := bo.stall()
			bo.write(c.keys[1])
			ann.cutOut(seen)
			n.editor.AwaitText(draft, ferry+queue+outlook)
			mend()
			bo.seeNo(".cm-content", "The council said")
			bo.write(c.keys[2])
			ann.pasteBefore("A report", seen)
			bo.seeIn(".cm-content", "The council said")
			bo.write(c.keys[3])
			want := ferry + queue + strings.Replace(ramp, c.old, c.want, 1) + outlook
			bo.editorReads(want)
			ann.editorReads(want)
			n.agree(t, people)
			n.wantNoCopy(t)
			bo.seeNo(".banner", "deleted the passage")
			bo.inspect("moved-paragraph")
		})
	}
}

func TestTypingInTheNextParagraphStaysWhenOneIsMoved(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, ferry+ramp+queue+outlook, 0, "Ann", "Bo")
	ann, bo := people[0], people[1]
	bo.caretAfter(ramp)
	mend := bo.stall()
	bo.write("Poor ")
	ann.cutOut(ramp)
	ann.pasteBefore("A report", ramp)
	n.editor.AwaitText(draft, ferry+queue+ramp+outlook)
	mend()
	bo.editorReads(ferry + "Poor " + queue + ramp + outlook)
	bo.write("old ")
	ann.editorReads(ferry + "Poor old " + queue + ramp + outlook)
}

func TestAParagraphIsDraggedAwayWhileAColleagueGoesOnTypingInIt(t *testing.T) {
	t.Parallel()
	const words = "rusty, crooked and thoroughly dilapidated concrete loading "
	n := newNewsroom(t)
	people := n.typists(t, ferry+ramp+queue+outlook, 150*time.Millisecond, "Ann", "Bo")
	ann, bo := people[0], people[1]
	bo.caretAfter("the old ")
	var typing sync.WaitGroup
	typing.Go(func() { bo.write(words) })
	ann.until(inEditor(`
		const [from, to] = [text.indexOf('The council'), text.indexOf('Nora')];
		if (!text.includes('old ru')) return false;
		view.dispatch({changes: [{from, to}, {from: text.indexOf('A report'), insert: text.slice(from, to)}]});
		return true`))
	typing.Wait()
	want := ferry + queue + strings.Replace(ramp, "old ", "old "+words, 1) + outlook
	bo.editorReads(want)
	ann.editorReads(want)
	n.wantNoCopy(t)
}
