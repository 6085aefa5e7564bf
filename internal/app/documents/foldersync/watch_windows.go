package foldersync

import (
	"encoding/binary"
	"maps"
	"path/filepath"
	"unicode/utf16"

	"harborline/internal/base/lazyre"

	"golang.org/x/sys/windows"
)

// watcher turns the system's events into hints. It has one handle for the whole
// tree, since a handle on a directory keeps those above it from being renamed.
type watcher struct {
	handle, stop windows.Handle
	done         chan struct{}
	// dirs are the directories that the scans have found, by key.
	dirs map[key]string
	// blind is set if the folder could not be watched.
	blind bool
	// request is the read that the system has in hand, and events its buffer: the most that a network drive takes.
	request windows.Overlapped
	events  []byte
}

func newWatcher(location string, to *inbox, locks *locks) *watcher {
	w := &watcher{done: make(chan struct{}), dirs: map[key]string{}, events: make([]byte, 64<<10)}
	var err error
	w.handle, err = openHandle(location, windows.FILE_LIST_DIRECTORY, shareAll, windows.FILE_FLAG_OVERLAPPED)
	for _, event := range []*windows.Handle{&w.stop, &w.request.HEvent} {
		if err == nil {
			*event, err = windows.CreateEvent(nil, 1, 0, nil)
		}
	}
	// The first read starts the watch, which must come before the first scan.
	if w.blind = err != nil || w.read() != nil; w.blind {
		close(w.done)
	} else {
		go w.run(to, locks)
	}
	return w
}

func (w *watcher) read() error {
	const changes = windows.FILE_NOTIFY_CHANGE_FILE_NAME | windows.FILE_NOTIFY_CHANGE_DIR_NAME |
		windows.FILE_NOTIFY_CHANGE_SIZE | windows.FILE_NOTIFY_CHANGE_LAST_WRITE
	return windows.ReadDirectoryChanges(w.handle, &w.events[0], uint32(len(w.events)), true, changes, nil, &w.request, 0)
}

func (w *watcher) run(to *inbox, locks *locks) {
	defer close(w.done)
	for {
		var n uint32
		which, err := windows.WaitForMultipleObjects([]windows.Handle{w.stop, w.request.HEvent}, false, windows.INFINITE)
		if err != nil || which == windows.WAIT_OBJECT_0 {
			_ = windows.CancelIoEx(w.handle, &w.request)
			_ = windows.GetOverlappedResult(w.handle, &w.request, &n, true) // the system is then done with the buffer
			return
		}
		if windows.GetOverlappedResult(w.handle, &w.request, &n, true) != nil || n == 0 {
			to.post(func(m *mail) { m.hint(top) }) // events were lost
		} else {
			w.deliver(w.events[:n], to, locks)
		}
		if w.read() != nil {
			to.post(func(m *mail) { m.hint(top) }) // the drive has gone, and the folder will pause
			return
		}
	}
}

var isShortName = lazyre.New(shortName).MatchString

// deliver reads a chain of FILE_NOTIFY_INFORMATION.
func (w *watcher) deliver(events []byte, to *inbox, locks *locks) {
	const header = 12
	for le := binary.LittleEndian; len(events) >= header; {
		next, action, length := le.Uint32(events), le.Uint32(events[4:]), le.Uint32(events[8:])
		units := make([]uint16, length/2)
		_, err := binary.Decode(events[header:], le, units)
		name := filepath.ToSlash(string(utf16.Decode(units)))
		switch {
		case err != nil || !filepath.IsLocal(name) || anyPart(name, isShortName):
			to.post(func(m *mail) { m.hint(top) }) // a program used a short name, which no scan knows
		case !inLeftOutDirectory(name):
			notice(to, locks, name, action == windows.FILE_ACTION_REMOVED || action == windows.FILE_ACTION_RENAMED_OLD_NAME)
		}
		if next == 0 || int(next) > len(events) {
			return
		}
		events = events[next:]
	}
}

func (w *watcher) add(k key, name string) { w.dirs[k] = name }

func (w *watcher) drop(roots set[key]) {
	maps.DeleteFunc(w.dirs, func(k key, _ string) bool { return within(roots, k) })
}

func (w *watcher) outgrown(int) bool { return false }

func (w *watcher) close() {
	_ = windows.SetEvent(w.stop)
	<-w.done
	for _, h := range []windows.Handle{w.handle, w.stop, w.request.HEvent} {
		_ = windows.Close(h) // it may never have been opened
	}
}
