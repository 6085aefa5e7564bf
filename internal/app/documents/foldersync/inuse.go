package foldersync

import (
	"context"
	"errors"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

var errInUse = errors.New("a program has it open, and it is synced once that closes it")

// inUse reports whether replacing or removing a file would pull it from under a program.
func (in dir) inUse(base string) bool {
	if in.isLocked(base) || in.hasLiveJournal(base) {
		return true
	}
	open, known := in.ask(base, isOpen)
	if !known {
		info, err := in.root.Lstat(base)
		opened, slow := in.disk.opened()
		return err == nil && (slow != nil || opened.has(sysOf(info).place()))
	}
	return open
}

func (in dir) unlessInUse(base string) error {
	if in.inUse(base) {
		return errInUse
	}
	return nil
}

// hasWriter reports whether a program has a file open for writing, if the system can tell at once.
func (in dir) hasWriter(base string) (open, known bool) { return in.ask(base, isOpenForWriting) }

// ask puts a question about other programs to the system.
func (in dir) ask(base string, question func(*os.File) (open, known bool)) (open, known bool) {
	file, err := in.openRegular(base)
	if err != nil {
		return isBusy(err), true // what the caller does next meets any other error
	}
	defer file.Close()
	return question(file)
}

// listOpen asks lsof for the files that are open, but for those that this process only reads, where the
// system cannot tell of one file: on macOS, on network drives, and for another user's file.
// It fails if lsof took too long, and then any file may be open.
func listOpen(ctx context.Context) (set[inodeOn], error) {
	ctx, cancel := context.WithTimeout(ctx, maxListing)
	defer cancel()
	// It fails if it could not see into some process, and still lists the rest.
	out, _ := lsof(ctx, "-w", "-n", "-P", "-F", "pfaDi").Output()
	opened, own, counts, device := set[inodeOn]{}, false, false, uint64(0)
	for field := range strings.FieldsSeq(string(out)) {
		switch value := field[1:]; field[0] {
		case 'p':
			own = value == strconv.Itoa(os.Getpid())
		case 'f':
			counts = false
		case 'a':
			counts = value == "w" || value == "u" || value == "r" && !own
		case 'D':
			device, _ = strconv.ParseUint(value, 0, 64)
		case 'i':
			if inode, err := strconv.ParseUint(value, 10, 64); err == nil && counts {
				opened.add(inodeOn{device, inode})
			}
		}
	}
	return opened, ctx.Err()
}

// lockNames are the files by which LibreOffice and Microsoft Office mark a file as open.
func lockNames(base string) []string {
	names := []string{".~lock." + base + "#", "~$" + base}
	// Word drops up to two letters of a long name.
	if ext := strings.ToLower(path.Ext(base)); strings.HasPrefix(ext, ".do") || ext == ".rtf" {
		letters := []rune(base)
		if drop := min(2, len(letters)-len(ext)-6); drop > 0 {
			names = append(names, "~$"+string(letters[drop:]))
		}
	}
	return names
}

func isLock(base string) bool {
	return strings.HasPrefix(base, ".~lock.") || strings.HasPrefix(base, "~$")
}

// isLocked reports whether an office program has the file open.
func (in dir) isLocked(base string) (locked bool) {
	for _, lock := range lockNames(base) {
		_, err := in.root.Lstat(lock)
		locked = in.disk.locks.note(in.join(lock), err == nil) || locked
	}
	return locked
}

// locks remembers lock files. LibreOffice removes its own for a moment in each
// save, so one that has gone still counts until it has stayed away. It is safe for concurrent use.
type locks struct {
	mu sync.Mutex
	// gone has the time since which each has been absent, or zero if it was there when last seen.
	gone map[key]time.Time
}

// note takes a sighting of a lock file or of its absence, and reports whether the lock counts.
func (l *locks) note(name string, there bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	k := loosest.key(name)
	since, known := l.gone[k]
	switch {
	case there:
		l.gone[k] = time.Time{}
	case known && since.IsZero():
		l.gone[k] = time.Now()
	default:
		return known && time.Since(since) < lockGrace
	}
	return true
}

// counts reports whether a file is locked, or has just been, as far as is known without looking.
func (l *locks) counts(name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(lockNames(path.Base(name)), func(lock string) bool {
		since, known := l.gone[loosest.key(path.Join(path.Dir(name), lock))]
		return known && (since.IsZero() || time.Since(since) < lockGrace)
	})
}

// expire forgets the locks that count no more.
func (l *locks) expire() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.gone, func(_ key, since time.Time) bool { return !since.IsZero() && time.Since(since) >= lockGrace })
}
