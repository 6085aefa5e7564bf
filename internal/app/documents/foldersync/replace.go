package foldersync

import (
	"errors"
	"io/fs"
	"path"
)

// errDisplaced comes with a failure that may have left a name without its file.
var errDisplaced = errors.New("it could not be replaced")

type renameMode uint8

const (
	renameToFree renameMode = iota
	renameSwapping
)

// moveToFree renames a file, and fails with [fs.ErrExist] if the name is taken.
func moveToFree(from dir, oldBase string, to dir, newBase string) error {
	err := renameAt(from.root, oldBase, to.root, newBase, renameToFree)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if _, err := to.root.Lstat(newBase); err == nil {
		return fs.ErrExist
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return from.disk.top.root.Rename(from.join(oldBase), to.join(newBase))
}

// unchanged fails unless the file at base is the one with that stamp.
func (in dir) unchanged(base string, was stamp) error {
	info, err := in.stat(base)
	if absent(err) || err == nil && !stampOf(info).sameButMoved(was) {
		return errChanged
	}
	return err
}

// abandoned fails unless a file that has just lost its name is unchanged, and will stay so.
func (in dir) abandoned(temp string, was stamp) error {
	if open, _ := in.hasWriter(temp); open {
		return errInUse
	}
	return in.unchanged(temp, was)
}

// replace puts temp in the place of a file that has not changed. That is checked
// once the file is out of reach, so even a save in the last instant is noticed, and put back.
func (in dir) replace(temp, base string, was stamp) error {
	if err := in.unchanged(base, was); err != nil {
		return err
	}
	err := in.disk.step(OpSwap, in.join(base))
	if err == nil {
		err = renameAt(in.root, temp, in.root, base, renameSwapping)
	}
	if errors.Is(err, errors.ErrUnsupported) { // The name is then free for an instant.
		if err = in.remove(base, was, false); err == nil {
			err = moveToFree(in, temp, in, base)
		}
		if errors.Is(err, fs.ErrExist) {
			return errChanged
		} else if err != nil && !errors.Is(err, errChanged) && !errors.Is(err, errInUse) && !isBusy(err) && !absent(err) {
			return errors.Join(err, errDisplaced)
		}
		return err
	} else if err != nil {
		return err
	}
	if err = in.abandoned(temp, was); err == nil {
		in.discard(temp)
	} else if renameAt(in.root, temp, in.root, base, renameSwapping) != nil {
		in.rescue(temp, base)
	}
	return err
}

// remove deletes a file that has not changed, checking once it is out of reach.
// With force, it does so even if a program has it open.
func (in dir) remove(base string, was stamp, force bool) error {
	if err := in.disk.step(OpMove, in.join(base)); err != nil {
		return err
	}
	temp := tempName()
	if err := in.root.Rename(base, temp); err != nil {
		return err
	}
	err := in.abandoned(temp, was)
	if force && errors.Is(err, errInUse) {
		err = in.unchanged(temp, was)
	}
	if err == nil {
		return in.root.Remove(temp)
	}
	if moveToFree(in, temp, in, base) != nil {
		in.rescue(temp, base)
	}
	return err
}

// rescue gives a user's file, which could not go back to its name, one that no scan deletes.
func (in dir) rescue(temp, base string) {
	_ = in.root.Rename(temp, path.Base(conflictName(base, sumOf([]byte(temp)))))
}
