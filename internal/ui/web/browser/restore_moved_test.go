//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAStoryThatMovedOutOfSightIsRestoredAfterAQuestion(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	n.reporter.Write("Courier:dredging.md", story, client.Saved)
	must(n.reporter.CreateSpace(ctx, client.SpaceRequest{Name: "Notes"}))(t)
	n.editor.AwaitText("Courier:dredging.md", story)
	must(n.reporter.Move(ctx, testnet.Doc("Courier:dredging.md"), testnet.Doc("Notes:dredging.md"), client.WriteOptions{Wait: client.Saved}))(t)
	b := open(t, n.editor)
	b.click("Courier")
	b.see("No documents yet")
	b.click("Deleted")
	b.click("dredging.md")
	b.click("Created")
	b.click("Restore as a new document")
	b.see("Show it to more people?")
	b.submit("Go ahead")
	b.editorReads(story)
	n.reporter.AwaitText("Courier:dredging.md", story)
}
