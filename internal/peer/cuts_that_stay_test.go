package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/sync/item"
)

// wantNameStays is the end of a test of a known issue.
func wantNameStays(t *testing.T, text string, names ...string) {
	t.Helper()
	for _, name := range names {
		if strings.Contains(text, name) {
			return
		}
	}
	t.Errorf("it reads %q, so this is fixed: make it an ordinary test, and take it out of the known issues in the README", text)
}

func TestKnownIssueACutIsLostWithABaseThatWasErasedWithNoNote(t *testing.T) {
	const story = "The tip came from Petrov.\n\nThe files came from robinquill.\n"
	n := newColleagues(t)
	base, at := must(item.ParseID(n.begin(story)))(t), located(t, n.ana, "news:story.md")
	his := n.inTurn(func() {
		n.ana.Write("news:story.md", strings.Replace(story, "Petrov", "a clerk", 1), client.Replicated)
		must(n.ana.Running.Documents.Vault.EraseVersions(t.Context(), at.Scope, at.Resource, []item.ID{base}))(t)
		n.ana.Write("news:later.md", "Later.", client.Replicated)
	}, func() client.Written {
		return n.ben.Write("news:story.md", strings.Replace(story, "robinquill", "a pilot", 1), client.Local)
	})
	n.awaitVersion(n.ana.Start(), his.Version)
	wantNameStays(t, n.awaitJoined(n.ana, "news:story.md", "a clerk"), "robinquill")
}

func TestKnownIssueAFileThatCannotBeBlankedKeepsOneOfTwoCutNames(t *testing.T) {
	const doc, table = "news:bills.csv", "bill,note\n1,seen by Petrov and by Quill\n"
	n := newColleagues(t)
	n.ana.Write(doc, table, client.Saved)
	n.ben.AwaitText(doc, table)
	n.apart(func() { n.ana.Write(doc, strings.Replace(table, "Petrov", "him", 1), client.Saved) },
		func() { n.ben.Write(doc, strings.Replace(table, "Quill", "her", 1), client.Local) })
	until(t, "a conflict copy", func() bool {
		return len(must(n.ana.List(t.Context(), "news", client.ListOptions{Prefix: "bills"}))(t)) > 1
	})
	wantNameStays(t, n.awaitJoined(n.ana, doc), "Petrov", "Quill")
}
