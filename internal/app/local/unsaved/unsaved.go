// Package unsaved gives a removed writer the work that they could no longer send.
package unsaved

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/schema"
)

// Work is the files that the vault has exported.
type Work struct{ files atrest.Tree }

// In returns the work in an unlocked home.
func In(h *home.Home) Work { return Work{atrest.Tree{Dir: h.Path(home.UnsavedDir), Key: h.Key()}} }

// List describes every file.
func (w Work) List() ([]schema.UnsavedFile, error) {
	names, err := w.files.Names()
	list := []schema.UnsavedFile{}
	for _, name := range names {
		file, failure := w.files.Open(name)
		if failure == nil {
			list = append(list, schema.UnsavedFile{Name: name, Size: file.Size()})
			failure = file.Close()
		}
		if !errors.Is(failure, fs.ErrNotExist) { // discarded meanwhile
			err = errors.Join(err, failure)
		}
	}
	return list, err
}

// Open opens a file.
func (w Work) Open(name string) (atrest.File, error) {
	if err := w.check(name); err != nil {
		return atrest.File{}, err
	}
	return w.files.Open(name)
}

// Discard deletes a file.
func (w Work) Discard(name string) error {
	if err := w.check(name); err != nil {
		return err
	}
	return w.files.Remove(name)
}

// check accepts only a listed name, so that no path leads to the rest of the home.
func (w Work) check(name string) error {
	names, err := w.files.Names()
	if err == nil && !slices.Contains(names, name) {
		return schema.Errorf(schema.CodeNotFound, "no unsaved work is called %q", input.Clip(name)).WithHint("`harborline inbox unsaved` lists it")
	}
	return err
}

// Damaged reads all the work, and fails with [schema.CodeDamaged] if some of it is not whole.
func (w Work) Damaged() error {
	_, damaged, err := w.files.Check()
	return cmp.Or(err, home.DamagedWork(damaged))
}

// Problems has lines for the status, for as long as there is any such work.
func (w Work) Problems() (problems []string) {
	names, err := w.files.Names()
	if len(names) > 0 {
		problems = append(problems, fmt.Sprintf("work that was unsent when you lost access is kept in %s: `harborline inbox unsaved -o DIR` copies it out", w.files.Dir))
	}
	nameless, failure := w.files.Nameless()
	if err = cmp.Or(err, failure); err != nil {
		problems = append(problems, fmt.Sprintf("cannot read the unsaved work in %s: %v", w.files.Dir, osfile.Cause(err)))
	} else if len(nameless) > 0 {
		problems = append(problems, home.DamagedWork(nameless).Error())
	}
	return problems
}
