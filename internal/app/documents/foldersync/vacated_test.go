package foldersync_test

import (
	"errors"
	"sync"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestANewFileKeepsItsNameIfTheDraggedOnesMoveEndsWhileItIsRead(t *testing.T) {
	n, ann, bob, second := withSecond(t, files{"story.md": storyText}, false)
	old := ann.stat("story.md").Resource
	awaitMove := func(open bool) {
		testnet.Eventually(t, "the move to begin or end", func() error {
			if ann.Running.Documents.Moves().IsLeaving(must(item.ParseResourceID(old))) != open {
				return errors.New("it has not")
			}
			return nil
		})
	}
	n.host.Stop()
	ann.drag("story.md", second)
	awaitMove(true)

	reading, ended := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(reading) })
	ann.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpRead && name == "story.md" {
			begin()
			select {
			case <-ended:
			case <-t.Context().Done():
			}
		}
		return nil
	})
	ann.save(files{"story.md": tipText})
	<-reading
	n.host.Start()
	ann.awaitEnd(old, client.MovedAway)
	awaitMove(false)
	close(ended)
	settle(files{"story.md": tipText}, ann, bob)
}
