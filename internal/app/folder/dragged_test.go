package folder_test

import (
	"os"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAFileDraggedWhileThePeerWasStoppedUndoesNoRemoval(t *testing.T) {
	start := files{"cut.md": withName, "deleted.md": storyText, "kept.md": "Nobody touches this.\n"}
	_, ann, bob, second := withSecond(t, start, true)
	start["erased.md"] = "The clerk gave us the ledger.\n"
	bob.Write("news:erased.md", start["erased.md"], client.Saved)
	settle(start, ann, bob)
	ann.Stop()
	check(t, os.WriteFile(ann.path("erased.md"), []byte(start["erased.md"]+oneMoreLine), 0o600))
	for name := range start {
		ann.drag(name, second)
	}
	must(bob.Remove(t.Context(), testnet.Doc("news:deleted.md"), client.WriteOptions{}))
	bob.Write("news:cut.md", withoutName, client.Saved)
	bob.erase("erased.md", "")
	ann.Start()
	second.awaitHolds(holds{"cut.md": client.HoldUndoing, "deleted.md": client.HoldUndoing, "erased.md": client.HoldUndoing})
	ann.AwaitText("news/second:kept.md", start["kept.md"])
}
