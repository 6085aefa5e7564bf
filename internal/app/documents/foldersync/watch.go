//go:build !windows

package foldersync

import (
	"os"
	"path/filepath"
	"runtime"

	"github.com/fsnotify/fsnotify"
)

// maxWatchedFiles bounds the descriptors of one folder's watcher, on systems
// where it opens every file. They are the store's and the network's too.
const maxWatchedFiles = 2000

// watcher turns the system's events into hints.
type watcher struct {
	location string
	// events is nil if the system has none to give.
	events *fsnotify.Watcher
	done   chan struct{}
	// dirs are the directories that the scans have found, by key.
	dirs map[key]string
	// blind is set if some directory could not be watched.
	blind bool
	// budget is how many more files may be watched, and spent what each directory
	// took of it. spent is nil where a watch costs nothing for each file.
	budget int
	spent  map[key]int
}

func newWatcher(location string, to *inbox, locks *locks) *watcher {
	w := &watcher{location: location, done: make(chan struct{}), dirs: map[key]string{}}
	if runtime.GOOS == "darwin" { // kqueue
		w.limit(maxWatchedFiles)
	}
	var err error
	if w.events, err = fsnotify.NewBufferedWatcher(256); err != nil {
		w.events, w.blind = nil, true
		return w
	}
	go w.run(to, locks)
	return w
}

func (w *watcher) limit(files int) { w.budget, w.spent = files, map[key]int{} }

// outgrown reports whether files that came since the last scan may have passed the budget.
func (w *watcher) outgrown(files int) bool {
	return w.spent != nil && !w.blind && files > maxWatchedFiles
}

func (w *watcher) run(to *inbox, locks *locks) {
	defer close(w.done)
	for {
		select {
		case event, open := <-w.events.Events:
			if !open {
				return
			}
			name, err := filepath.Rel(w.location, event.Name)
			if err != nil || !filepath.IsLocal(name) {
				name = top
			}
			notice(to, locks, filepath.ToSlash(name), event.Has(fsnotify.Remove|fsnotify.Rename))
		case _, open := <-w.events.Errors:
			if !open {
				return
			}
			to.post(func(m *mail) { m.hint(top) }) // events were lost
		}
	}
}

func (w *watcher) path(name string) string {
	return filepath.Join(w.location, filepath.FromSlash(name))
}

func (w *watcher) add(k key, name string) {
	w.dirs[k] = name
	if w.events == nil {
		return
	}
	if w.spent != nil {
		entries, _ := os.ReadDir(w.path(name)) // the scan reports a failure
		if len(entries) >= w.budget+w.spent[k] {
			w.blind = true
			return
		}
		w.budget, w.spent[k] = w.budget+w.spent[k]-len(entries)-1, len(entries)+1
	}
	if err := w.events.Add(w.path(name)); err != nil && !absent(err) {
		w.blind = true
	}
}

// drop stops watching the directories within roots, which are about to be
// scanned. A watch follows its directory when that moves, but keeps its old name.
func (w *watcher) drop(roots set[key]) {
	for k, name := range w.dirs {
		if within(roots, k) {
			w.budget += w.spent[k]
			delete(w.spent, k)
			if delete(w.dirs, k); w.events != nil {
				_ = w.events.Remove(w.path(name)) // it may have gone with its directory
			}
		}
	}
	if roots.has(top) {
		w.blind = w.events == nil
	}
}

func (w *watcher) close() {
	if w.events != nil {
		_ = w.events.Close()
		<-w.done
	}
}
