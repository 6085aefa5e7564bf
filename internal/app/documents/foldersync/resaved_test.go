package foldersync_test

import (
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/testnet"
)

const sourced = draft + "\nThe source is Marabel at the port.\n"

var unsourced = strings.Replace(sourced, "Marabel", "someone", 1)

// resave leaves a file with another name, other bytes and another number.
func resave(d *desk) {
	d.save(files{"final.md": sourced + denial})
	d.remove("story.md")
}

func TestAFileThatWasEditedAndRenamedOfflineUndoesNoRemoval(t *testing.T) {
	t.Parallel()
	for name, hers := range map[string]func(*desk){
		"a cut":      saving(story(unsourced)),
		"a deletion": func(d *desk) { d.remove("story.md") },
	} {
		t.Run(name, func(t *testing.T) {
			n, ann, bob := pair(t, story(sourced))
			n.apart(map[*desk]func(*desk){ann: hers, bob: resave})
			settle(files{}, bob, ann)
			bob.awaitReviewOf("news", sourced+denial)
		})
	}
}

func TestAFileThatWasEditedAndRenamedIsHeldIfTheCutComesFirst(t *testing.T) {
	_, ann, bob := pair(t, story(sourced))
	bob.Stop()
	resave(bob)
	ann.Write("news:story.md", unsourced, client.Saved)
	bob.Start()
	bob.awaitHolds(holds{"final.md": client.HoldUndoing})
	bob.awaitFile("story.md", unsourced)
}

func (d *desk) awaitReviewOf(scope, want string) {
	d.t.Helper()
	testnet.Eventually(d.t, "the text to wait for review", func() error {
		for _, v := range must(d.SetAside(d.t.Context(), scope)) {
			if text, _ := d.ReadAll(d.t.Context(), client.Doc{Scope: v.Scope, Resource: v.Resource}, v.Version); string(text) == want {
				return nil
			}
		}
		return fs.ErrNotExist
	})
}

// interviews returns notes that follow one form, each with a source of its own, and what they are once they have been edited and renamed.
func interviews(count int) (notes, finals files) {
	notes, finals = files{}, files{}
	for i := range count {
		text := strings.Replace(sourced, "Marabel", fmt.Sprintf("Mar%c%cbel", 'a'+i/26, 'a'+i%26), 1)
		notes[fmt.Sprintf("note%d.md", i)], finals[fmt.Sprintf("final%d.md", i)] = text, text+denial
	}
	return notes, finals
}

// resaveOffline replaces files with others, in some folder of the same device, and has the peer take that in before it can hear of a removal.
func (n *newsroom) resaveOffline(old files, into *desk, saved files, removal func()) {
	n.ann.Stop()
	removal()
	n.host.Stop()
	into.save(saved)
	for name := range old {
		n.ann.remove(name)
	}
	n.ann.Start()
	into.awaitFileCount(len(saved))
	testnet.Eventually(n.t, "the old documents to end", func() error {
		for name := range n.ann.resources() {
			if old[name] != "" {
				return fs.ErrExist
			}
		}
		return nil
	})
	n.ann.awaitState(client.FolderInSync)
	n.ann.Stop()
	n.host.Start()
	n.ann.Start()
}

func TestARemovalReachesTheOneOfSimilarFilesThatWasSavedAnew(t *testing.T) {
	t.Parallel()
	cut := func(bob *desk) { bob.Write("news:note1.md", unsourced, client.Saved) }
	deletion := func(bob *desk) {
		must(bob.Remove(t.Context(), testnet.Doc("news:note1.md"), client.WriteOptions{}))
	}
	for name, c := range map[string]struct {
		count   int
		dragged bool
		removal func(*desk)
	}{
		"renamed and cut":          {3, false, cut},
		"renamed and deleted":      {3, false, deletion},
		"dragged and cut":          {3, true, cut},
		"dragged and deleted":      {3, true, deletion},
		"many renamed and cut":     {70, false, cut},
		"many renamed and deleted": {70, false, deletion},
	} {
		t.Run(name, func(t *testing.T) {
			notes, finals := interviews(c.count)
			n, into, bob, second := withSecond(t, notes, true)
			if c.dragged {
				into = second
			}
			n.resaveOffline(notes, into, finals, func() { c.removal(bob) })
			into.awaitReviewOf(into.status().Scope, finals["final1.md"])
			delete(finals, "final1.md")
			settle(finals, into)
		})
	}
}

// erasures are ways for Bob to destroy the version of story.md that Ann's folder has.
var erasures = map[string]func(*desk){
	"of the document": func(bob *desk) { bob.erase("story.md", "") },
	"of the version": func(bob *desk) {
		named := bob.stat("story.md").Version
		bob.Write("news:story.md", unsourced, client.Saved)
		bob.erase("story.md", named)
	},
}

// withStoryOfBobs is withSecond, with a story that he may erase.
func withStoryOfBobs(t *testing.T) (n *newsroom, ann, bob, second *desk) {
	n, ann, bob, second = withSecond(t, files{}, true)
	ann.Share(bob.Peer, "news", client.Admin)
	bob.Write("news:story.md", sourced, client.Saved)
	settle(story(sourced), ann, bob)
	return n, ann, bob, second
}

func TestAnErasureReachesAFileThatWasSavedAnewAndDragged(t *testing.T) {
	t.Parallel()
	for name, erase := range erasures {
		t.Run(name, func(t *testing.T) {
			n, _, bob, second := withStoryOfBobs(t)
			n.resaveOffline(story(sourced), second, files{"final.md": sourced + denial, "list.md": "Milk and eggs."}, func() { erase(bob) })
			second.awaitReviewOf("news/second", sourced+denial)
			settle(files{"list.md": "Milk and eggs."}, second)
		})
		t.Run(name+" that comes first", func(t *testing.T) {
			_, ann, bob, second := withStoryOfBobs(t)
			named := ann.stat("story.md")
			ann.Stop()
			second.save(files{"final.md": sourced + denial})
			ann.remove("story.md")
			erase(bob)
			heard := make(chan struct{})
			hear := sync.OnceFunc(func() { close(heard) })
			defer hear()
			ann.onIO(func(op foldersync.Op, name string) error {
				if op == foldersync.OpRead && name == "final.md" {
					<-heard
				}
				return nil
			})
			ann.Start()
			testnet.Eventually(t, "the erasure", func() error {
				if _, err := ann.ReadAll(t.Context(), client.Doc{Scope: "news", Resource: named.Resource}, named.Version); err == nil {
					return fs.ErrExist
				}
				return nil
			})
			hear()
			second.awaitHolds(holds{"final.md": client.HoldUndoing})
		})
	}
}

func TestErasingTheOldDocumentAfterwardsLeavesAFileThatWasSavedAnewAndDragged(t *testing.T) {
	n, ann, bob, second := withStoryOfBobs(t)
	final := files{"final.md": sourced + denial}
	n.resaveOffline(story(sourced), second, final, func() {})
	settle(files{}, ann, bob)
	settle(final, second)
	bob.erase("story.md", "")
	ann.awaitForgotten("story.md")
	ann.restart()
	settle(files{}, ann, bob)
	settle(final, second)
}

func TestAFileThatWasSavedAnewAndDraggedToMoreReadersIsHeld(t *testing.T) {
	_, ann, _, second := withSecond(t, files{}, false)
	second.save(story(sourced))
	second.awaitFileCount(1)
	ann.Stop()
	ann.save(files{"final.md": sourced + denial})
	second.remove("story.md")
	ann.Start()
	ann.awaitHolds(holds{"final.md": client.HoldReaders})
}
