package home

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/store"
	"harborline/internal/sync/store/sealedlog"
	"harborline/schema"
)

// Unlock returns the device's secret, and opens the home's sealed files. The home must be locked.
//
// It first brings the files in line with device.key: sealed if that has a
// passphrase, and plain if not. The key is durable before the first file is sealed, and
// is dropped only after the last is plain, so the next call finishes what a crash interrupts.
// Once all are sealed no plain file is taken in, since whoever can write to the disk could have made it.
func (h *Home) Unlock(passphrase Passphrase) (*identity.Device, error) {
	s, err := h.readSecrets(passphrase)
	if err != nil || h.nest != nil || h.transient != nil {
		return s.device, err
	}
	if !h.Protected() {
		passphrase = ""
	}
	h.passphrase.Store(&passphrase)
	switch {
	case passphrase != "":
		err = h.seal(s, passphrase)
	case s.key != nil:
		err = h.unseal(s)
	case h.sealed:
		err = errKeyMissing()
	}
	if err != nil && schema.CodeOf(err) == "" {
		err = schema.Errorf(schema.CodeInternal, "cannot bring the home in line with its passphrase: %v", err).
			WithHint("nothing is lost; make room on the disk if it is full, and start again to carry on")
	}
	return s.device, err
}

func errKeyMissing() error {
	return schema.Errorf(schema.CodeDamaged, "the home is sealed, and %s lacks the key to it", DeviceFile).
		WithHint("restore the whole home from one backup, or make a new device with `harborline recover`")
}

func (h *Home) seal(s secrets, passphrase Passphrase) error {
	if s.key == nil && h.sealed {
		return errKeyMissing()
	} else if s.key == nil {
		s.key = atrest.NewKey()
		if err := h.writeSecrets(s, passphrase, osfile.Durable); err != nil {
			return err
		}
	}
	if s.allSealed && !h.sealed {
		return damaged(h.Path(SettingsFile), atrest.ErrNotSealed)
	}
	if err := h.rewriteSettings(s.key, s.key); err != nil || s.allSealed {
		return err
	}
	if err := h.convert(s.key, atrest.Sealed); err != nil {
		return err
	}
	s.allSealed = true
	return h.writeSecrets(s, passphrase, osfile.Durable)
}

func (h *Home) unseal(s secrets) error {
	if err := h.convert(s.key, atrest.Plain); err != nil {
		return err
	}
	if err := h.rewriteSettings(s.key, nil); err != nil {
		return err
	}
	return h.writeSecrets(secrets{device: s.device}, "", osfile.Durable)
}

// rewriteSettings reads the settings with one key, and keeps them under another from now on.
func (h *Home) rewriteSettings(old, key *atrest.Key) error {
	if err := h.loadSettings(old); err != nil {
		return err
	}
	if h.key = key; h.sealed && key != nil {
		return nil
	}
	h.sealed = key != nil
	return h.writeSettings(h.Settings.Get())
}

// convert puts every file that the peer keeps in a state.
func (h *Home) convert(key *atrest.Key, to atrest.State) error {
	entries, err := os.ReadDir(h.dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		switch name := entry.Name(); {
		case slices.Contains([]string{StoreDir, FoldersDir, HandoutsDir, NetworkDir, OutboxDir, UnsavedDir}, name):
			err = h.convertDir(name, key, to)
		case name == AliasesDir:
			err = sealedlog.Convert(h.Path(name), key, to)
		case !entry.Type().IsRegular(), name == SettingsFile, name == CardFile:
		case isLeftOver(name):
			err = os.Remove(h.Path(name))
		case filepath.Ext(name) == ".json":
			err = h.padding(key).Convert(h.Path(name), to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isLeftOver recognises what a crash left of a write to a file at the top of the home.
func isLeftOver(name string) bool {
	return strings.HasPrefix(name, ".") && (strings.Contains(name, ".json.") || strings.HasPrefix(name, "."+DeviceFile+"."))
}

func (h *Home) convertDir(dir string, key *atrest.Key, to atrest.State) error {
	path := h.Path(dir)
	switch {
	case dir == UnsavedDir:
		return atrest.Tree{Dir: path, Key: key}.Convert(to)
	case filepath.ToSlash(dir) == FollowingDir: // What is damaged there is fetched again.
		copies := atrest.Tree{Dir: path, Key: key}
		_, damaged, err := copies.Check()
		for _, file := range damaged {
			err = errors.Join(err, os.Remove(file))
		}
		return errors.Join(err, copies.Convert(to))
	case filepath.ToSlash(dir) == SearchDir: // It is made again under the new key.
		return os.RemoveAll(path)
	case sealedlog.IsLog(path):
		return errors.Join(archive.Convert(path, to), sealedlog.Convert(path, key, to))
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := filepath.Join(dir, entry.Name())
		switch info, _ := os.Stat(h.Path(name)); { // it follows links, as the peer does
		case info == nil:
		case info.IsDir():
			err = h.convertDir(name, key, to)
		case info.Mode().IsRegular():
			err = h.padding(key).Convert(h.Path(name), to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SetPassphrase durably sets, changes or with "" removes the passphrase. The files
// follow at the next [Home.Unlock]; a change from one passphrase to another leaves them as they are.
func (h *Home) SetPassphrase(old, passphrase Passphrase) error {
	h.changingKey.Lock()
	defer h.changingKey.Unlock()
	s, err := h.readSecrets(old)
	if err != nil {
		return err
	}
	if h.sealed != (passphrase != "") {
		if err := h.checkRoomToConvert(); err != nil {
			return err
		}
	}
	if s.key == nil && passphrase != "" && !h.sealed {
		s.key = atrest.NewKey()
	}
	if passphrase == "" && h.sealed { // The key would go, and with it any hope of reading a mended file.
		_, damaged, err := atrest.Tree{Dir: h.Path(UnsavedDir), Key: s.key}.Check()
		if err = cmp.Or(err, DamagedWork(damaged)); err != nil {
			return err
		}
	}
	if err := h.writeSecrets(s, passphrase, osfile.Durable); err != nil {
		return err
	}
	h.passphrase.Store(&passphrase)
	return nil
}

// Passphrase returns the one that opens the home now, if it has been unlocked.
func (h *Home) Passphrase() Passphrase {
	if passphrase := h.passphrase.Load(); passphrase != nil {
		return *passphrase
	}
	return ""
}

// Sealed reports whether the home's settings are sealed.
func (h *Home) Sealed() bool { return h.sealed }

// Key seals the files that are kept in the home. It is nil, and so leaves them plain, if there is no passphrase.
func (h *Home) Key() *atrest.Key { return h.key }

// LogFS returns the file system for a store that is kept in the home.
func (h *Home) LogFS(base store.FS) store.FS {
	if h.nest != nil {
		return h.nest
	}
	return sealedlog.Over(base, h.key)
}

// Unsaved returns the work that was exported when access was lost. It also works beside a running peer.
func (h *Home) Unsaved(passphrase Passphrase) (atrest.Tree, error) {
	s, err := h.readSecrets(passphrase)
	if !h.sealed {
		s.key = nil
	}
	work := atrest.Tree{Dir: h.Path(UnsavedDir), Key: s.key}
	if err != nil || !h.sealed || s.allSealed {
		return work, err
	}
	mixed, err := work.HasPlain()
	if mixed {
		err = schema.Errorf(schema.CodeUnavailable, "a change of passphrase has not finished, so some unsaved work cannot be listed").
			WithHint("nothing is lost; start the peer, which finishes it, and try again")
	}
	return work, err
}

// DamagedWork returns the error for files of [Home.Unsaved] that are damaged, or nil if there are none.
func DamagedWork(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return schema.Errorf(schema.CodeDamaged, "unsaved work is damaged, and has no other copy: %s", strings.Join(paths, ", ")).
		WithHint("restore each such file from a backup of this home, or move it out of the home to go on without it")
}
