//go:build browser

package browser

import (
	"testing"

	"harborline/client"
)

func TestAStoryIsNotCalledPublicBeforeAHostHasIt(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:dredging.md", story, client.Replicated)
	a := open(t, n.editor)
	a.click("dredging.md")
	n.reporter.Stop()
	n.host.Stop()
	a.click("Publish")
	a.submit("Publish")
	a.submit("Done")
	a.see("Waiting to go public")
	a.seeNo("main", "Anyone with the link can read a copy")
	n.host.Start()
	a.see("Anyone with the link can read a copy of this")
}
