package home

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/schema"
)

// writeRecovery saves the person's secret where the user said.
func (h *Home) writeRecovery(c *Contents) (err error) {
	if c.Settings.RecoveryFile, err = filepath.Abs(c.RecoveryPath); err != nil {
		return err
	}
	if c.Passphrase != "" && h.contains(c.RecoveryPath) {
		return schema.Errorf(schema.CodeInvalid, "a recovery file in the home would open all that the passphrase protects").
			WithHint("name a file on another drive, or leave out --recovery-file and write the secret down")
	}
	if _, err := os.Lstat(c.RecoveryPath); err == nil {
		return schema.Errorf(schema.CodeExists, "%s already exists", c.RecoveryPath).
			WithHint("it may be another identity's recovery file; move it away first")
	}
	if err := writeFile(c.RecoveryPath, c.Recovery.Marshal(), osfile.Durability(!c.NoSync)); err != nil {
		return schema.Errorf(schema.CodeInvalid, "cannot write the recovery file %s: %v", c.RecoveryPath, osfile.Cause(err)).
			WithHint("no identity was made; name a file in a folder that exists and that you can write to")
	}
	return nil
}

// contains reports whether a file is anywhere in the home, by whatever path it is named.
func (h *Home) contains(file string) bool {
	home, err := os.Stat(h.dir)
	if err != nil {
		return false
	}
	dir, _ := filepath.Abs(filepath.Dir(file)) // with no working directory it is in no home
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		dir = resolved
	}
	for last := ""; dir != last; dir, last = filepath.Dir(dir), dir {
		if info, err := os.Stat(dir); err == nil && os.SameFile(info, home) {
			return true
		}
	}
	return false
}

// FindRecovery returns the person's recovery file, if it is in the home or still
// where `init` wrote it. Earlier versions always wrote it in the home.
func (h *Home) FindRecovery() (path string, inHome bool) {
	if h.nest != nil || h.transient != nil {
		return "", false
	}
	// A copy that is only renamed, such as recovery.key.bak, has not moved.
	names, _ := fs.Glob(os.DirFS(h.dir), "*"+strings.TrimSuffix(RecoveryFile, ".key")+"*") // the pattern is sound
	for _, name := range names {
		if text, err := os.ReadFile(h.Path(name)); err == nil && identity.MentionsRecovery(text) {
			return h.Path(name), true
		}
	}
	path = h.Settings.Get().RecoveryFile
	if _, err := os.Stat(path); err != nil {
		return "", false
	}
	return path, h.contains(path)
}
