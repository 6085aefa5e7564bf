package atrest

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline/internal/base/osfile"
)

// Tree is a directory whose files' names are as secret as their content. Names
// are relative paths with slashes. Without a key it is an ordinary directory.
// With one, each file lies at the top under a keyed hash of its name, and holds
// the name, a zero byte and the content.
type Tree struct {
	Dir string
	Key *Key
}

const hiddenNameSize = 16

func (t Tree) path(name string) string {
	if t.Key == nil {
		return filepath.Join(t.Dir, filepath.FromSlash(name))
	}
	hidden := t.Key.Derive("name " + name)
	return filepath.Join(t.Dir, hex.EncodeToString(hidden[:hiddenNameSize]))
}

// Has reports whether the file is there.
func (t Tree) Has(name string) bool {
	_, err := os.Lstat(t.path(name))
	return err == nil
}

// Put durably writes a file, which appears only once it is whole.
func (t Tree) Put(name string, content io.Reader) error {
	if _, err := filepath.Localize(name); err != nil && (t.Key == nil || !fs.ValidPath(name)) {
		return &fs.PathError{Op: "write", Path: name, Err: fs.ErrInvalid}
	}
	if t.Key != nil {
		content = io.MultiReader(strings.NewReader(name+"\x00"), content)
	}
	if err := makeDirs(filepath.Dir(t.path(name))); err != nil {
		return err
	}
	return t.Key.Replace(t.path(name), content, osfile.Durable)
}

func makeDirs(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
		return err
	}
	if err := makeDirs(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return osfile.SyncDir(filepath.Dir(dir))
}

// Open opens a file.
func (t Tree) Open(name string) (File, error) {
	file, err := t.Key.Open(t.path(name))
	if err == nil && t.Key != nil {
		start := int64(len(name) + 1)
		file.SectionReader = io.NewSectionReader(file.SectionReader, start, file.Size()-start)
	}
	return file, err
}

// Remove deletes a file, if it is there, and the directories that this empties.
func (t Tree) Remove(name string) error { return t.remove(t.path(name)) }

func (t Tree) remove(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for dir := filepath.Dir(path); dir != filepath.Clean(t.Dir) && os.Remove(dir) == nil; {
		dir = filepath.Dir(dir)
	}
	return nil
}

// Prune deletes what it can of all but the files named, and so of what a crash left behind. No Put may be in progress.
func (t Tree) Prune(keep []string) {
	kept := map[string]bool{}
	for _, name := range keep {
		kept[t.path(name)] = true
	}
	_ = fs.WalkDir(os.DirFS(t.Dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if path := filepath.Join(t.Dir, name); err == nil && !entry.IsDir() && !kept[path] {
			_ = t.remove(path)
		}
		return nil
	})
}

// Names lists the files, in order, but for those that are [Tree.Nameless].
func (t Tree) Names() ([]string, error) {
	sealed, plain, err := t.survey()
	if t.Key == nil {
		return plain, err
	}
	return sealed, err
}

// Nameless returns the paths of the sealed files that are too damaged to give their names.
func (t Tree) Nameless() (paths []string, err error) {
	_, others, err := t.survey()
	for _, name := range others {
		if t.isHidden(name) {
			paths = append(paths, filepath.Join(t.Dir, name))
		}
	}
	return paths, err
}

// HasPlain reports whether some files are not sealed.
func (t Tree) HasPlain() (bool, error) {
	_, others, err := t.survey()
	return slices.ContainsFunc(others, func(name string) bool { return !t.isHidden(name) }), err
}

func (t Tree) isHidden(name string) bool {
	hidden, err := hex.DecodeString(name)
	return t.Key != nil && err == nil && len(hidden) == hiddenNameSize
}

// Check reads every file. It returns the names of those that are whole, and the paths of all others.
func (t Tree) Check() (whole, damaged []string, err error) {
	names, err := t.Names()
	if err != nil {
		return nil, nil, err
	}
	damaged, err = t.Nameless()
	for _, name := range names {
		if err := t.readThrough(name); err == nil {
			whole = append(whole, name)
		} else if !errors.Is(err, fs.ErrNotExist) { // removed meanwhile
			damaged = append(damaged, t.path(name))
		}
	}
	return whole, damaged, err
}

func (t Tree) readThrough(name string) error {
	file, err := t.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file)
	return err
}

// survey returns the names of the files that are sealed under the key, and of all others.
func (t Tree) survey() (sealed, plain []string, err error) {
	err = fs.WalkDir(os.DirFS(t.Dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == "." && errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil || !entry.Type().IsRegular() {
			return err
		}
		path := filepath.Join(t.Dir, name)
		switch inner, err := t.nameIn(path); {
		case errors.Is(err, ErrNotSealed):
			plain = append(plain, name)
		case err != nil:
			return err
		case t.path(inner) == path: // otherwise it is what a crash left of a write
			sealed = append(sealed, inner)
		}
		return nil
	})
	slices.Sort(sealed)
	return sealed, plain, err
}

func (t Tree) nameIn(path string) (string, error) {
	if t.Key == nil {
		return "", ErrNotSealed
	}
	file, err := t.Key.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	name, err := bufio.NewReader(file).ReadString(0)
	if err != nil {
		return "", ErrNotSealed
	}
	return strings.TrimSuffix(name, "\x00"), nil
}

// Add writes a file under the first of the names that is free and that the file system takes,
// and returns that name. It replaces nothing, and is content with a file that has the same bytes.
// open returns the content from its start.
func (t Tree) Add(open func() io.Reader, names ...string) (name string, err error) {
	for _, name := range names {
		if !t.Has(name) {
			err = t.Put(name, open())
		} else if err = nil; !t.holds(name, open()) {
			err = &fs.PathError{Op: "write", Path: t.path(name), Err: fs.ErrExist}
		}
		if err == nil {
			return name, nil
		}
	}
	return "", err
}

func (t Tree) holds(name string, content io.Reader) bool {
	file, err := t.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	there, readErr := checksum(file)
	wanted, err := checksum(content)
	return readErr == nil && err == nil && there == wanted
}

func checksum(content io.Reader) ([sha256.Size]byte, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return [sha256.Size]byte(hash.Sum(nil)), err
}

// CopyTo adds a file to another tree, and returns its name there.
func (t Tree) CopyTo(other Tree, name string) (string, error) {
	file, err := t.Open(name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	open := func() io.Reader { return io.NewSectionReader(file, 0, file.Size()) }
	sum, err := checksum(open())
	if err != nil {
		return "", err
	}
	return other.Add(open, name, hex.EncodeToString(sum[:8])+".unsaved")
}

// Convert puts every file in the state given. A file is removed only once its
// copy is durable, so calling it again finishes what a crash interrupted.
func (t Tree) Convert(to State) error {
	sealed, names, err := t.survey()
	if err != nil {
		return err
	}
	from, into := Tree{Dir: t.Dir}, t
	if to == Plain {
		from, into, names = into, from, sealed
	}
	for _, name := range names {
		if _, err = from.CopyTo(into, name); err == nil {
			err = from.Remove(name)
		}
		if err != nil {
			return fmt.Errorf("rewriting a file in %s: %w", t.Dir, osfile.Cause(err))
		}
	}
	if to == Sealed {
		t.removeDirs()
	}
	return nil
}

// removeDirs deletes the directories, whose names may be secret. One that holds anything stays.
func (t Tree) removeDirs() {
	var dirs []string
	_ = fs.WalkDir(os.DirFS(t.Dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." {
			dirs = append(dirs, name)
		}
		return nil
	})
	for _, dir := range slices.Backward(dirs) {
		_ = os.Remove(filepath.Join(t.Dir, dir))
	}
}
