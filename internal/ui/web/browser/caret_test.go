//go:build browser

package browser

import "testing"

func TestTypingGoesOnWhenTheBrowserDropsTheCaretAtTheStartOfTheLine(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.typists(t, "One.\n\nLast line.", 0, "Courts desk")[0]
	a.caretAfter("Last line.")
	// As Chromium sometimes does after an input method has committed a word.
	a.until(`() => {
		const line = document.querySelector('.cm-line:last-child');
		document.addEventListener('input', () => getSelection().collapse(line.firstChild, 0), { capture: true });
		return true;
	}`)
	a.press("abc")
	a.editorReads("One.\n\nLast line.abc")
}
