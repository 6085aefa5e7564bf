package e2e

import (
	"strings"
	"testing"

	"harborline/client"
)

func TestOneDocumentIsSharedListedAndUnshared(t *testing.T) {
	_, people := network(t, 1, 2)
	editor, lawyer := people[0], people[1]
	editor.run("space", "create", "paper")
	editor.run("contact", "add", "counsel", lawyer.Card)
	editor.put("paper:draft.md", "The port paid.", client.Saved)
	secret := editor.put("paper:notes.md", "The clerk told us.", client.Saved)
	if o := editor.try("share", "paper:draft.md", "counsel", "--level", "admin"); o.code != 2 {
		t.Errorf("a guest as an admin: %v", o)
	}
	if o := editor.try("share", "paper:absent.md", "counsel", "--level", "read"); o.code != 1 {
		t.Errorf("sharing what is not there: %v", o)
	}

	shared := ask[client.Shared](editor, "share", "paper:draft.md", "counsel", "--level", "read", "--until", "2099-03-31")
	lawyer.run("join", shared.Link, patiently)
	lawyer.reads(shared.Group+":draft.md", "The port paid.")
	lawyer.isRefused(editor, secret)
	for _, target := range []string{"paper", "paper:draft.md"} {
		if out := editor.run("shares", target); !strings.Contains(out, "draft.md") || !strings.Contains(out, "counsel") || !strings.Contains(out, "read until 2099") {
			t.Errorf("the shares of %s are %q", target, out)
		}
	}
	if listed := ask[[]client.Share](editor, "shares", "paper:notes.md"); len(listed) > 0 {
		t.Errorf("another document has the shares %+v", listed)
	}

	if out := editor.run("unshare", "paper:draft.md", "counsel"); !strings.Contains(out, "The share has ended") {
		t.Errorf("unshare says %q", out)
	}
	if listed := ask[[]client.Share](editor, "shares", "paper"); len(listed) > 0 {
		t.Errorf("the shares are still %+v", listed)
	}
	lawyer.holdsExactly()
	editor.reads("paper:draft.md", "The port paid.")
}
