package foldersync_test

import (
	"os"
	"sync"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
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

	// The second folder reads its files only once the first has dealt with the erasure.
	second.rename("erased.md", "ledger.md")
	dealtWith := make(chan struct{})
	goOn := sync.OnceFunc(func() { close(dealtWith) })
	defer goOn()
	ann.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpRead && name == "ledger.md" {
			<-dealtWith
		}
		return nil
	})
	ann.Start()
	ann.AwaitText("news:cut.md", withoutName)
	for _, later := range []string{"one", "two"} {
		bob.Write("news:"+later, later, client.Saved)
		ann.awaitFile(later, later)
	}
	goOn()
	second.awaitHolds(holds{"cut.md": client.HoldUndoing, "deleted.md": client.HoldUndoing, "ledger.md": client.HoldUndoing})
	ann.AwaitText("news/second:kept.md", start["kept.md"])
}
