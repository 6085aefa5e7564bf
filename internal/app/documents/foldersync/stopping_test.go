package foldersync_test

import (
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
)

// stopInMidPass stops the peer while the folder is listing a new directory. That goes on once the stop has had time to get as far as it can.
func (d *desk) stopInMidPass() {
	d.t.Helper()
	var listing atomic.Bool
	goOn := make(chan struct{})
	d.onIO(func(op foldersync.Op, name string) error {
		if op == foldersync.OpList && name == "new" {
			listing.Store(true)
			select {
			case <-goOn:
			case <-d.t.Context().Done():
			}
		}
		return nil
	})
	d.save(files{"new/.DS_Store": ""})
	d.awaitFolder("the listing", func(client.Folder) bool { return listing.Load() })
	time.AfterFunc(500*time.Millisecond, func() { close(goOn) })
	d.Stop()
	d.onIO(nil)
	d.remove("new")
}

func TestStoppingThePeerEndsNoDrag(t *testing.T) {
	const stale = "Breaking.\n\n" + draft
	for name, hold := range map[string]func(t *testing.T) (from, to *desk){
		"to more readers": func(t *testing.T) (from, to *desk) {
			_, to, _, from = withSecond(t, files{}, false)
			from.save(story(stale))
			from.awaitFileCount(1)
			return from, to
		},
		"of a held save": func(t *testing.T) (from, to *desk) {
			_, ann, bob, second := withSecond(t, story(draft), false)
			bob.save(story(draft + denial))
			settle(story(draft+denial), ann, bob)
			ann.replace("story.md", stale)
			ann.awaitOnlyHeld("story.md")
			return ann, second
		},
	} {
		t.Run(name, func(t *testing.T) {
			from, to := hold(t)
			from.drag("story.md", to)
			to.awaitOnlyHeld("story.md")
			from.awaitProblem(client.ProblemUnsent, "story.md")
			from.stopInMidPass()
			from.Start()
			to.awaitOnlyHeld("story.md")
			from.awaitProblem(client.ProblemUnsent, "story.md")
			from.awaitFiles(files{})
		})
	}
}
