package foldersync_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

// operation is some work that Bob's folder finds when his peer starts.
type operation struct {
	do func(ann, bob *desk, old backup)
	// want are the files in the end, and deleted the documents that have none.
	want    files
	deleted []string
	// versions is how many all the documents have gained.
	versions int
	// downloads is set if a colleague's text replaces a file. Then an edit after the crash may become a conflict copy.
	downloads bool
	// stray is a file that would be held if it were edited.
	stray string
}

const (
	storyText = "It rained.\n\nShips waited.\n"
	tipText   = "Call Robin.\n"
)

var beforeCrash = files{"story.md": storyText, "dir/tip.md": tipText}

// operations has each kind of work, as Bob's own and as a colleague's.
func operations() map[string]operation {
	const edited, merged = "It snowed.\n\nShips waited.\n", "It snowed.\n\nShips left.\n"
	all := map[string]operation{
		"a merge": {do: func(ann, bob *desk, _ backup) {
			ann.save(files{"story.md": edited})
			bob.save(files{"story.md": "It rained.\n\nShips left.\n"})
		}, want: files{"story.md": merged, "dir/tip.md": tipText}, versions: -1, downloads: true},
		"a backup": {do: func(ann, bob *desk, old backup) {
			bob.Start()
			ann.save(files{"story.md": edited})
			ann.remove("dir")
			settle(files{"story.md": edited}, ann, bob)
			bob.Stop()
			old.putBack(bob, true, "story.md", "dir/tip.md", foldersync.MarkerName)
		}, want: files{"story.md": edited}, deleted: []string{"dir/tip.md"}, versions: 2, downloads: true, stray: "dir/tip.md"},
	}
	for name, op := range map[string]struct {
		operation
		by func(*desk)
	}{
		"edit":     {operation{want: files{"story.md": edited, "dir/tip.md": tipText}, versions: 1, downloads: true}, saving(files{"story.md": edited})},
		"addition": {operation{want: files{"story.md": storyText, "dir/tip.md": tipText, "new/memo.md": "A memo.\n"}, versions: 1, downloads: true}, saving(files{"new/memo.md": "A memo.\n"})},
		"deletion": {operation{want: files{"story.md": storyText}, deleted: []string{"dir/tip.md"}, versions: 1}, func(d *desk) { d.remove("dir") }},
		"rename":   {operation{want: files{"story.md": storyText, "old/tip.md": tipText}, versions: 1}, func(d *desk) { d.rename("dir", "old") }},
		"rename and edit": {operation{want: files{"port.md": edited, "dir/tip.md": tipText}, versions: 1, downloads: true}, func(d *desk) {
			d.save(files{"story.md": edited})
			d.rename("story.md", "port.md")
		}},
		"swap": {operation{want: files{"story.md": tipText, "dir/tip.md": storyText}, versions: 2, downloads: true}, func(d *desk) {
			d.rename("story.md", "swap.md")
			d.rename("dir/tip.md", "story.md")
			d.rename("swap.md", "dir/tip.md")
		}},
	} {
		own, others := op.operation, op.operation
		own.do, own.downloads = func(_, bob *desk, _ backup) { op.by(bob) }, false
		others.do = func(ann, _ *desk, _ backup) {
			ann.Stop()
			op.by(ann)
			ann.Start()
			settle(op.want, ann)
		}
		all["his own "+name], all["a colleague's "+name] = own, others
	}
	return all
}

// The power fails before each step that changes a file, the index or the store. Bob then starts his peer again, at once or after more work.
func TestACrashAtAnyStepInventsNothingAndLosesNothing(t *testing.T) {
	t.Parallel()
	var all sync.WaitGroup // They mostly wait, so they all run at once.
	for name, op := range operations() {
		for then, typesOn := range map[string]bool{"at once": false, "after more work": true} {
			all.Go(func() {
				for step, crashed := 0, true; crashed; step++ {
					crashed = false
					t.Run(fmt.Sprintf("%s/%s/%d", name, then, step), func(t *testing.T) {
						if op.crash(t, step, typesOn, &crashed); !crashed && step == 0 {
							t.Error("it had no steps")
						}
					})
				}
			})
		}
	}
	all.Wait()
}

func (op operation) crash(t *testing.T, step int, typesOn bool, crashed *bool) {
	n := openNewsroom(t)
	ann, bob, store := n.ann, n.device("Bob", false), crashfs.New(uint64(step))
	bob.Stop()
	bob.Config.FS = store
	ann.Share(bob.Start(), "news", client.Write)
	ann.save(beforeCrash)
	settle(beforeCrash, ann, bob.add("news"))
	bob.Stop()
	op.do(ann, bob, bob.backUp())

	var steps atomic.Int64
	bob.onIO(func(io foldersync.Op, _ string) error {
		if io == foldersync.OpList || io == foldersync.OpRead || steps.Add(1) <= int64(step) {
			return nil
		}
		testnet.Stall(store)
		return errors.New("the power has failed")
	})
	bob.Start()
	testnet.Eventually(t, "the crash, or the end of the work", func() error {
		if *crashed = steps.Load() > int64(step); *crashed {
			return nil
		}
		hers, _ := readTree(ann.dir)
		his, _ := readTree(bob.dir)
		if status := bob.status(); status.State != client.FolderInSync || !maps.Equal(his, op.want) || !maps.Equal(hers, op.want) {
			return fmt.Errorf("Ann has %q and Bob %q: %+v", hers, his, status)
		}
		return nil
	})
	bob.CutPower(store)
	bob.onIO(nil)

	if !typesOn {
		bob.Start()
		settle(op.want, bob, ann)
		op.checkHistory(ann)
		return
	}
	// He adds a paragraph to each file that he finds.
	found, added := must(readTree(bob.dir)), map[string]string{}
	for name, text := range found {
		if !strings.Contains(name, ".harborline") && name != op.stray {
			added[name] = fmt.Sprintf("\nBob added note %d here.\n", len(added))
			bob.save(files{name: text + added[name]})
		}
	}
	bob.Start()
	if slices.ContainsFunc(op.deleted, func(name string) bool { return added[name] != "" }) {
		bob.acceptLeftBehind()
	}
	converge(func(got files) bool {
		if op.stray != "" && got["story.md"] == storyText+added["story.md"] { // The backup's story has a word that Ann took out, so he may be asked.
			_, _ = bob.AllowFile(t.Context(), bob.path("story.md"))
		}
		for name, text := range got { // So has a conflict copy that was made from the story before her edit.
			if strings.Contains(name, " (conflict ") && strings.Contains(text, "rained") {
				_, _ = bob.AllowFile(t.Context(), bob.path(name))
			}
		}
		return op.hasAll(got, added) && op.hasNoMore(got, added)
	}, bob, ann)
}

// checkHistory checks that the work was done once.
func (op operation) checkHistory(ann *desk) {
	ann.wantDocuments(slices.AppendSeq(slices.Clone(op.deleted), maps.Keys(op.want))...)
	versions := 0
	for _, doc := range must(ann.List(ann.t.Context(), "news", client.ListOptions{Deleted: true})) {
		versions += len(must(ann.Log(ann.t.Context(), client.Doc{Scope: "news", Resource: doc.Resource})))
	}
	if want := len(beforeCrash) + op.versions; op.versions >= 0 && versions != want {
		ann.t.Errorf("there are %d versions, want %d", versions, want)
	}
}

// hasAll reports whether each text that is due is there, and each added paragraph is there once.
func (op operation) hasAll(got files, added map[string]string) bool {
	all := strings.Join(slices.Collect(maps.Values(got)), "")
	for _, paragraph := range added {
		if strings.Count(all, paragraph) != 1 {
			return false
		}
	}
	for name, text := range op.want {
		for paragraph := range strings.SplitSeq(text, "\n\n") {
			if !strings.Contains(got[name], paragraph) && (!op.downloads || !strings.Contains(all, paragraph)) {
				return false
			}
		}
	}
	return true
}

// hasNoMore reports whether every other file is one that Bob's paragraph has kept, or a conflict copy that the manual allows.
func (op operation) hasNoMore(got files, added map[string]string) bool {
	others := 0
	for name := range got {
		if _, due := op.want[name]; !due && (added[name] == "" || !slices.Contains(op.deleted, name)) {
			if others++; !op.downloads || !strings.Contains(name, " (conflict ") {
				return false
			}
		}
	}
	return others <= len(added)
}
