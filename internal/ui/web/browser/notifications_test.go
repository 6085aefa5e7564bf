//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestANotificationNamesNothingUnlessAsked(t *testing.T) {
	t.Parallel()
	n, doc := newNewsroom(t), testnet.Doc(commented)
	n.editor.Write(commented, story, client.Saved)
	mention := func() string {
		return must(n.editor.Comment(t.Context(), client.CommentRequest{Doc: doc, Text: "@Reporter She is the source."}))(t).ID
	}
	b := open(t, n.reporter)
	b.click("Inbox")
	b.see("Nothing waits for you")
	// A headless browser has no system to show them.
	b.until(`() => {
		window.shown = [];
		window.Notification = class {
			static permission = 'default';
			static requestPermission = async () => (this.permission = 'granted');
			constructor(title, options) { shown.push(this); this.text = title + ': ' + options.body; }
			close() { this.text += ' (closed)'; }
		};
		return true;
	}`)
	notified := func(want string) {
		t.Helper()
		b.until(`want => shown.map(n => n.text).join(' / ') === want`, want)
	}
	mention()
	b.seeIn(".badge", "1")
	notified("")

	b.click("Settings")
	b.click("Notifications")
	b.click("Notify me of")
	b.until(`() => !document.querySelector('[data-key=name]').disabled`)
	b.inspect("notifications")
	mention()
	const plain = "Harborline: Something waits in your inbox."
	notified(plain)

	b.click("Name the person")
	b.until(`() => Boolean(Object.defineProperty(document, 'hidden', { value: true })) && document.dispatchEvent(new Event('visibilitychange'))`)
	last := mention()
	notified(plain + " / Harborline: Editor mentioned you in dredging.md")
	must(n.editor.EraseComment(t.Context(), client.EraseCommentRequest{Doc: doc, Comment: last}))(t)
	notified(plain + " / Harborline: Editor mentioned you in dredging.md (closed)")
}
