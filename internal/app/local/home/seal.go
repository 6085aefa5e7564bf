package home

import (
	"errors"
	"io/fs"
	"os"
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
	} else if err := h.checkImprint(); err != nil {
		return nil, err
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
	if err == nil {
		h.checkSettings()
	} else if schema.CodeOf(err) == "" {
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
	if err := h.dropPlainSums(); err != nil { // A removal was called off.
		return err
	}
	s.allSealed = true
	return h.writeSecrets(s, passphrase, osfile.Durable)
}

func (h *Home) unseal(s secrets) error {
	if err := h.checkKeyCanGo(s.key, true); err != nil {
		return err
	}
	sums, listed, err := h.readPlainSums(s.key)
	if listed { // The peer may have written more since the list was made.
		err = h.listPlainSums(s.key, sums)
	}
	if err != nil {
		return err
	}
	if err := h.convert(s.key, atrest.Plain); err != nil {
		return err
	}
	if err := h.dropPlainSums(); err != nil {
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
	s := h.Settings.Get()
	s.Write = h.settingsWrite
	return h.writeSettings(s)
}

// convert puts every file that the peer keeps in a state.
func (h *Home) convert(key *atrest.Key, to atrest.State) error {
	return h.walk(".", func(path string, p place) error {
		switch p.form {
		case remade:
			return os.RemoveAll(path)
		case sectors:
			return errors.Join(archive.Convert(path, to), sealedlog.Convert(path, key, to))
		case tree:
			return convertTree(atrest.Tree{Dir: path, Key: key}, p.worth, to)
		}
		return h.padding(key).Convert(path, to)
	})
}

func convertTree(files atrest.Tree, w worth, to atrest.State) (err error) {
	if w == replaceable {
		var damaged []string
		_, damaged, err = files.Check()
		for _, file := range damaged {
			err = errors.Join(err, os.Remove(file))
		}
	}
	return errors.Join(err, files.Convert(to))
}

// checkKeyCanGo refuses if an only copy is sealed and damaged, since without the key neither a repair nor a backup of it could be read.
// begun says that some files may be plain already. A log needs no check: it keeps all but its damaged entries, and tells of those itself.
func (h *Home) checkKeyCanGo(key *atrest.Key, begun bool) error {
	sums, listed, err := h.readPlainSums(key)
	if err != nil {
		return err
	}
	var damaged []string
	err = h.walk(".", func(path string, p place) (err error) {
		switch {
		case p.worth != onlyCopy:
		case p.form == tree:
			var paths []string
			_, paths, err = atrest.Tree{Dir: path, Key: key}.Check()
			damaged = append(damaged, paths...)
		case p.form == whole:
			if err = key.Check(path); errors.Is(err, fs.ErrNotExist) || begun && !listed && errors.Is(err, atrest.ErrPlain) {
				return nil
			} else if errors.Is(err, atrest.ErrNotSealed) {
				if plain, err := sums.has(path); err != nil || begun && plain {
					return err
				}
				damaged, err = append(damaged, path), nil
			}
		}
		return err
	})
	if err != nil || len(damaged) == 0 {
		return err
	}
	return schema.Errorf(schema.CodeDamaged, "the passphrase cannot be removed while files that have no other copy are damaged: %s", strings.Join(damaged, ", ")).
		WithHint(mendOrMove)
}

const mendOrMove = "restore each such file from a backup of this home, or move it out of the home to go on without it"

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
	if passphrase == "" && h.sealed {
		if err := h.checkKeyCanGo(s.key, !s.allSealed); err != nil {
			return err
		}
		if s.allSealed {
			if err := h.listPlainSums(s.key, ""); err != nil {
				return err
			}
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
		WithHint(mendOrMove)
}
