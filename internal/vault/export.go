package vault

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"harborline/internal/item"
	"harborline/internal/osfile"
)

// export writes the latest unsaved version of each document in a lost scope as
// a plain file, because nobody else may ever accept it.
func (v *Vault) export(id Scope) {
	unsaved := v.node.Unsaved(id.Space, id.ID)
	s := find(v.loaded(id.Space), id.ID)
	if s == nil {
		s = v.newScope(id)
	}
	var work []*version
	var failed error
	followed := map[item.ID]bool{}
	for _, id := range unsaved {
		ver, err := s.version(item.ResourceID{}, id)
		if err == nil {
			work = append(work, ver)
			for _, parent := range ver.item.Parents {
				followed[parent] = true
			}
		} else if !errors.Is(err, ErrNotFound) { // which is any other kind of item
			failed = errors.Join(failed, err)
		}
	}
	var dir string
	for _, ver := range work {
		if followed[ver.item.ID] || ver.Deleted {
			continue
		}
		// The name follows the work, so exporting again after a crash makes no second copy.
		if dir == "" {
			dir = filepath.Join(v.config.ExportDir, id.ID.String()[:8]+"-"+ver.item.ID.String()[:8])
		}
		failed = errors.Join(failed, s.exportVersion(dir, ver))
	}
	if dir != "" && v.config.ExportDir != "" {
		failed = errors.Join(failed, syncFolders(dir))
	}
	if dir != "" || failed != nil {
		v.config.Observe(Event{Kind: Exported, Scope: id, Dir: dir, Err: failed})
	}
}

// syncFolders makes the names of an export durable, which syncing its files does not.
func syncFolders(dir string) error {
	exports := filepath.Dir(dir)
	err := filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return osfile.SyncDir(name)
	})
	return errors.Join(err, osfile.SyncDir(exports), osfile.SyncDir(filepath.Dir(exports)))
}

func (s *scope) exportVersion(dir string, ver *version) error {
	if s.v.config.ExportDir == "" {
		return errors.New("no folder is set for unsaved work")
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	// The second name is for a path that is taken, or that this filesystem refuses.
	if s.writeFile(root, ver.Path, ver) == nil {
		return nil
	}
	return s.writeFile(root, ver.item.ID.String()[:16]+".unsaved", ver)
}

// writeFile never replaces a file, and is content with one that has the same bytes.
func (s *scope) writeFile(root *os.Root, name string, ver *version) error {
	if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return err
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) && s.exported(root, name, ver) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = ver.NewReader(s.runs(ver)).WriteTo(file)
	return errors.Join(err, file.Sync(), file.Close())
}

func (s *scope) exported(root *os.Root, name string, ver *version) bool {
	file, err := root.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	there, wanted := sha256.New(), sha256.New()
	_, readErr := io.Copy(there, file)
	_, openErr := ver.NewReader(s.runs(ver)).WriteTo(wanted)
	return readErr == nil && openErr == nil && bytes.Equal(there.Sum(nil), wanted.Sum(nil))
}
