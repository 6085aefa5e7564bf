//go:build browser

package browser

import (
	"fmt"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestPublishFollowAndWithdraw(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:drafts/dredging.md", story, client.Saved)
	n.editor.Write("Courier:memo.pdf", "%PDF-1.4\ncut short", client.Saved)
	a, b := open(t, n.editor), open(t, testnet.Device(t, "Reader"))
	a.click("memo.pdf")
	a.click("Publish")
	a.seeIn("dialog", "Could not be checked")
	a.click("Publish")
	a.inspect("publish")
	a.submit("Cancel")
	if got := must(n.editor.Publications(t.Context(), ""))(t); len(got) > 0 {
		t.Fatalf("published without consent: %+v", got)
	}

	a.click("Recent")
	a.click("dredging.md")
	a.caretAfter("with the auditor\n")
	a.press("Last words.")
	a.click("Publish")
	a.submit("Publish")
	a.seeIn("dialog", "The link to dredging.md")
	link := a.text("dialog .copy input")
	a.submit("Done")
	a.click("Published")
	a.see("Saved on all hosts")
	a.inspect("published")
	a.click("dredging.md")
	a.see("Read only")

	b.click("Published")
	b.click("Follow a link")
	b.set("link", link)
	b.submit("Follow")
	b.click("Download dredging.md")
	b.downloaded("dredging.md", story+"Last words.")

	a.click("Published")
	a.click("Withdraw dredging.md")
	a.submit("Withdraw")
	b.see("Withdrawn by its publisher")
	b.click("Stop following")
	b.seeNo("main", "Following")
}

func TestAPublishedStorySaysSoUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:dredging.md", story, client.Saved)
	a, b := open(t, n.editor), open(t, n.reporter)
	b.click("dredging.md")
	a.click("dredging.md")
	a.click("Publish")
	a.submit("Publish")
	a.submit("Done")
	a.see("Anyone with the link can read a copy of this")
	b.see("Anyone with the link can read a copy of this")
	a.inspect("public-story")

	a.click("Delete")
	a.submit("Delete")
	a.see("is withdrawn")
	b.seeNo("main", "Anyone with the link")
	if got := must(n.editor.Publications(t.Context(), ""))(t); len(got) > 0 {
		t.Fatalf("still public: %+v", got)
	}
}

func TestATextThatChangesBehindThePublishDialogIsNotPublished(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:dredging.md", sourceName+" spoke.\n", client.Saved)
	a := open(t, n.editor)
	a.click("dredging.md")
	a.click("Publish")
	a.seeIn("dialog", "Publish for anyone to read?")
	n.editor.Write("Courier:dredging.md", "A clerk spoke.\n", client.Saved)
	a.click("Publish")
	a.seeIn("dialog", "has been changed since")
	if got := must(n.editor.Publications(t.Context(), ""))(t); len(got) > 0 {
		t.Fatalf("public: %+v", got)
	}
	a.submit("Cancel")
	a.click("Publish")
	a.submit("Publish")
	n.editor.AwaitText("Courier/@public:dredging.md", "A clerk spoke.\n")
}

func TestCancelDuringASlowPublishPublishesNothing(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:dredging.md", story, client.Saved)
	n.host.Stop()
	n.reporter.Stop()
	a := open(t, n.editor)
	a.click("dredging.md")
	// Waiting for a host that is away makes the request last for as long as the test needs.
	a.until(`() => {
		const send = window.fetch;
		window.fetch = (url, request) => send(url, url.endsWith('/publish') ? { ...request, body: request.body.replace('"local"', '"replicated"') } : request);
		return true;
	}`)
	a.click("Publish")
	a.seeIn("dialog", "Publish for anyone to read?")
	a.click("Publish")
	testnet.Eventually(t, "the publication to wait", func() error {
		if got := must(n.editor.Publications(t.Context(), ""))(t); len(got) != 1 {
			return fmt.Errorf("listed: %+v", got)
		}
		return nil
	})
	a.submit("Cancel")
	testnet.Eventually(t, "the publication to be undone", func() error {
		if got := must(n.editor.Publications(t.Context(), ""))(t); len(got) > 0 {
			return fmt.Errorf("still public: %+v", got)
		}
		return nil
	})
}
