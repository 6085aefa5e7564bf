package foldersync_test

import (
	"errors"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// The drag ends its original by a deletion that has not seen the edit, which is then left for review.
func TestADraggedFileStaysThoughItsOriginalWasEditedWhileItWasHeld(t *testing.T) {
	n, ann, bob, _ := withHeld(t)
	n.ann.Write("news/second:story.md", withName+oneMoreLine, client.Saved)
	testnet.Eventually(t, "the file to be allowed", func() error {
		ann.awaitHolds(holds{"story.md": client.HoldReaders})
		_, err := ann.AllowFile(t.Context(), ann.path("story.md"))
		return err
	})
	testnet.Eventually(t, "the original to end", func() error {
		if left := must(ann.List(t.Context(), "news/second", client.ListOptions{})); len(left) > 0 {
			return errors.New("it is still listed")
		}
		return nil
	})
	time.Sleep(3 * time.Second) // Nothing shows that the copy has been looked at.
	settle(story(withName), ann, bob)
}
