package foldersync

import (
	"errors"
	"path"
)

// contents is the most that a directory holds.
type contents uint8

const (
	// onlyLitter is nothing but empty directories and what file managers leave.
	onlyLitter contents = iota
	// onlyLeftOut is also things that folders do not sync.
	onlyLeftOut
	// someWork is files that are synced or may be, or that cannot be seen.
	someWork
)

// inspect looks through a directory. With tidy, it removes the litter and the empty directories.
func (in dir) inspect(base string, tidy bool) (most contents) {
	below, err := in.child(base, false)
	if err != nil {
		return someWork
	}
	defer below.close()
	names, err := below.list()
	if err != nil {
		return someWork
	}
	for _, name := range names {
		switch info, err := below.root.Lstat(name); {
		case err != nil:
			return someWork
		case info.IsDir() && whyNoDirectory(name) == nil:
			if most = max(most, below.inspect(name, tidy)); most == someWork {
				return someWork
			} else if tidy {
				_ = below.removeEmpty(name) // its parent's removal fails in turn
			}
		case !info.Mode().IsRegular():
			most = onlyLeftOut
		case below.isLitter(name):
			if tidy {
				below.discard(name)
			}
		case below.whyLeftOut(name) != nil && !isTemp(name):
			most = onlyLeftOut
		default:
			return someWork
		}
	}
	return most
}

// removeHollow removes a directory that holds only litter, and otherwise says what it holds.
func (in dir) removeHollow(base string) (removed bool, holds contents) {
	if holds = in.inspect(base, false); holds != onlyLitter {
		return false, holds
	}
	in.inspect(base, true)
	return in.removeEmpty(base) == nil, holds
}

func (in dir) removeEmpty(base string) error {
	if info, err := in.root.Lstat(base); err != nil || !info.IsDir() {
		return errors.Join(err, errChanged)
	}
	return in.root.Remove(base)
}

// clear frees the name of a directory that has nothing to sync, and reports whether it could.
func (in dir) clear(base string) bool {
	removed, holds := in.removeHollow(base)
	return removed || holds == onlyLeftOut && in.stepAside(base) == nil
}

// stepAside gives a conflict name to something that no scan would send, and that is in a document's way.
func (in dir) stepAside(base string) error {
	return moveToFree(in, base, in, asideName(base))
}

func asideName(name string) string { return conflictName(name, sumOf([]byte(tempName()))) }

// prune removes the directories above a removed file, as far as they hold nothing.
func (d *disk) prune(name string) {
	for empty := range parents(name) {
		in, err := d.open(path.Dir(empty), false)
		if err != nil {
			return
		}
		removed := in.removeEmpty(path.Base(empty)) == nil
		if !removed && in.holdsOnlyLitter(path.Base(empty)) {
			removed, _ = in.removeHollow(path.Base(empty))
		}
		if in.close(); !removed {
			return
		}
	}
}

// holdsOnlyLitter reports whether a directory's entries are all litter. An empty
// directory among them is the user's, so it keeps its parent.
func (in dir) holdsOnlyLitter(base string) bool {
	below, err := in.child(base, false)
	if err != nil {
		return false
	}
	defer below.close()
	names, err := below.list()
	for _, name := range names {
		if !below.isLitter(name) {
			return false
		}
	}
	return err == nil
}
