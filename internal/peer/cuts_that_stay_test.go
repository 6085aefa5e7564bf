package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
)

// wantNameStays is the end of a test of a known issue.
func wantNameStays(t *testing.T, text string, names ...string) {
	t.Helper()
	for _, name := range names {
		if strings.Contains(text, name) {
			return
		}
	}
	t.Errorf("it reads %q, so this is fixed: make it an ordinary test, and take it out of limits.md", text)
}

func TestLimitAFileThatCannotBeBlankedKeepsOneOfTwoCutNames(t *testing.T) {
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
