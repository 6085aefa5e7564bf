package foldersync

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"harborline/internal/base/osfile"
	"harborline/schema"
)

// locate returns a path without links, as far as it exists.
func locate(dir string) (string, error) {
	if !filepath.IsAbs(dir) {
		return "", schema.Errorf(schema.CodeInvalid, "%q is not an absolute path", dir).WithHint("the peer has a working directory of its own")
	}
	dir = filepath.Clean(dir)
	resolved, err := filepath.EvalSymlinks(dir)
	if parent := filepath.Dir(dir); parent != dir && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)) {
		resolved, err = locate(parent)
		return filepath.Join(resolved, filepath.Base(dir)), err
	} else if err != nil {
		return "", schema.Errorf(schema.CodeInvalid, "cannot reach %s: %v", dir, osfile.Cause(err)).WithHint("check the path and its permissions")
	}
	return resolved, nil
}

// nameIn returns the name of a path in a directory, if it is inside or the same.
func nameIn(dir, path string) (string, bool) {
	name, err := filepath.Rel(dir, path)
	return filepath.ToSlash(name), err == nil && filepath.IsLocal(name)
}

func overlap(a, b string) bool {
	_, inA := nameIn(a, b)
	_, inB := nameIn(b, a)
	return inA || inB
}

// checkFree refuses a directory whose files would go to two scopes, or include the device's keys.
func (m *Manager) checkFree(location string) error {
	if len(m.settings.Get()) >= maxFolders {
		return schema.Errorf(schema.CodeTooLarge, "a peer syncs at most %d folders", maxFolders).WithHint("remove one first")
	}
	home, err := locate(m.Home.Dir())
	if err != nil {
		return err
	}
	if overlap(location, home) {
		return schema.Errorf(schema.CodeInvalid, "%s overlaps the peer's home, which holds its keys", location).WithHint("name a directory apart from %s", home)
	}
	const beside = "put the two side by side, or use `harborline folder remove` first"
	for other := range m.settings.Get() {
		if other == location {
			return schema.Errorf(schema.CodeExists, "%s is already synced with another scope", location).WithHint("use `harborline folder remove` first")
		} else if overlap(location, other) {
			return schema.Errorf(schema.CodeExists, "%s overlaps the synced folder %s", location, other).WithHint(beside)
		}
	}
	for dir, last := location, ""; dir != last; dir, last = filepath.Dir(dir), dir {
		marker := filepath.Join(dir, MarkerName)
		if _, err := os.Lstat(marker); err == nil {
			return schema.Errorf(schema.CodeExists, "another peer syncs %s, or once did", dir).WithHint("if none does now, delete %s", marker)
		}
	}
	return nil
}
