// Package home is the directory that one peer lives in.
//
//	settings.json   format version, role, addresses, policy
//	device.key      the device's secret and its certificate chain; under a passphrase, also the home's key
//	*.json          card, contacts, spaces, pending notices, invitations
//	aliases/        one file, with an inner home for each source
//	folders/        the index of each synced folder
//	handouts/       what the guard knows of the files that have left
//	outbox/         notices not yet acknowledged
//	unsaved/        work exported when access to a scope was lost
//	store/          everything that can be fetched again
//
// Only the user can enter it, and only one running peer can hold it. With a
// passphrase all of it is sealed, but for the person's card and the addresses to listen on.
package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/schema"
)

// The names of the entries of a home.
const (
	SettingsFile = "settings.json"
	DeviceFile   = "device.key"
	// RecoveryFile is where earlier versions left the person's secret.
	RecoveryFile = "recovery.key"
	CardFile     = "card.json"
	// NetworkDir has the members of a community peer's network.
	NetworkDir   = "network"
	AliasesDir   = "aliases"
	FoldersDir   = "folders"
	HandoutsDir  = "handouts"
	OutboxDir    = "outbox"
	UnsavedDir   = "unsaved"
	StoreDir     = "store"
	FollowingDir = StoreDir + "/following"
	SearchDir    = StoreDir + "/search"
	ReleasesDir  = "releases"
	lockFile     = "lock"
)

// Home is an open home.
type Home struct {
	// format is that of the settings as they were read.
	format int
	dir    string
	// Settings is the home's settings.json.
	Settings *File[Settings]
	lock     *flock.Flock
	// sealed is what settings.json says. key and passphrase are known after Unlock.
	sealed      bool
	key         *atrest.Key
	passphrase  atomic.Pointer[Passphrase]
	changingKey sync.Mutex
	censusOnce  sync.Once
	counted     Table[string, presence]
	tallying    sync.Mutex
	tally       tally
	// settingsWrite is the number in settings.json.
	settingsWrite uint64
	// nest holds the home, if it is an inner one.
	nest *Nest
	// transient is the device of a home in memory.
	transient *identity.Device
}

// Contents is what a new home starts with.
type Contents struct {
	Settings   Settings
	Device     *identity.Device
	Passphrase Passphrase
	// Recovery is written to RecoveryPath, if both are set.
	Recovery     *identity.Recovery
	RecoveryPath string
	// Before, if set, is called once the home is known to be vacant. If it fails, no identity is made.
	Before func() error
	// NoSync skips every fsync.
	NoSync bool
}

// Create makes a home in dir, which need not exist. It never replaces an identity.
func Create(dir string, c Contents) error { return (&Home{dir: dir}).create(c) }

func (h *Home) create(c Contents) error {
	if err := os.MkdirAll(h.dir, 0o700); err != nil {
		return fmt.Errorf("making the home: %w", err)
	}
	if err := h.Lock(); err != nil {
		return err
	}
	defer h.Close()
	if err := h.checkVacant(); err != nil {
		return err
	}
	if c.Before != nil {
		if err := c.Before(); err != nil {
			return err
		}
	}
	if c.Recovery != nil && c.RecoveryPath != "" {
		if err := h.writeRecovery(&c); err != nil {
			return err
		}
	}
	if c.Passphrase != "" {
		h.key = atrest.NewKey()
	}
	if err := h.writeSecrets(secrets{device: c.Device, key: h.key, allSealed: h.key != nil}, c.Passphrase, osfile.Durability(!c.NoSync)); err != nil {
		return err
	}
	if err := os.RemoveAll(h.Path(tallyFile)); err != nil { // An earlier identity may have left one.
		return err
	}
	c.Settings.Write = 1
	if err := writeFile(h.Path(SettingsFile), encodeSettings(c.Settings, h.key), osfile.Durability(!c.NoSync)); err != nil {
		return err
	}
	return os.RemoveAll(h.Path(linkFile))
}

func (h *Home) checkVacant() error {
	for _, name := range []string{SettingsFile, DeviceFile} {
		if _, err := os.Lstat(h.Path(name)); err == nil {
			return schema.Errorf(schema.CodeExists, "%s already holds an identity", h.dir).
				WithHint("show it with `harborline id`, or pick another directory with --home")
		}
	}
	return nil
}

// Open reads the home in dir. It takes no lock, so it also works beside a running peer.
// If the home has a passphrase, most of its settings and files wait for [Home.Unlock].
func Open(dir string) (*Home, error) { return (&Home{dir: dir}).open() }

func (h *Home) open() (_ *Home, err error) {
	if h.dir, err = filepath.Abs(h.dir); err != nil {
		return nil, err
	}
	if _, err := h.plainFiles().ReadFile(h.Path(SettingsFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, schema.Errorf(schema.CodeNotFound, "there is no identity in %s", h.dir).
			WithHint("make one with `harborline init --name NAME`, or pick another directory with --home")
	}
	if err := h.loadSettings(h.key); err != nil {
		return nil, err
	}
	return h, nil
}

// Dir returns the home's absolute path.
func (h *Home) Dir() string { return h.dir }

// Path returns the path of an entry of the home.
func (h *Home) Path(elem ...string) string {
	return filepath.Join(append([]string{h.dir}, elem...)...)
}

// SpoolDir returns where a large temporary file fits. A home in memory has no such place, and gives "".
func (h *Home) SpoolDir() string {
	if h.transient != nil {
		return ""
	}
	return filepath.Dir(h.UnsavedPath())
}

// UnsavedPath returns the directory of the work that was exported, which inner homes share with the outer one.
func (h *Home) UnsavedPath() string {
	if h.nest != nil {
		return filepath.Join(filepath.Dir(h.nest.dir), UnsavedDir)
	}
	return h.Path(UnsavedDir)
}

// Files returns where the peer's small files are kept, which seals them if there is a passphrase.
func (h *Home) Files() atrest.Files {
	switch {
	case h.nest != nil:
		return h.nest
	case h.transient != nil:
		return atrest.Nowhere{}
	}
	return atrest.Disk{Key: h.padding(h.key)}
}

// plainFiles is for those that must be readable without the passphrase.
func (h *Home) plainFiles() atrest.Files {
	if h.nest != nil {
		return h.nest
	}
	return atrest.Disk{}
}

// padding returns the key for the small files. A community peer has no aliases to hide, and a file for each piece of mail.
func (h *Home) padding(key *atrest.Key) *atrest.Key {
	if key == nil || h.Settings.Get().Community {
		return key
	}
	return key.PaddedTo(leastFile)
}

// Lock claims the home for this process until Close, and closes it to other users.
func (h *Home) Lock() error {
	if h.transient != nil || h.nest != nil || runtime.GOOS == "js" { // A browser lets one worker at a time open the files.
		return nil
	}
	// The directory's mode is all that keeps other users from the API's socket.
	if err := osfile.MakePrivate(h.dir); err != nil {
		return fmt.Errorf("making the home private: %w", err)
	}
	lock := flock.New(h.Path(lockFile))
	held, err := lock.TryLock()
	if err != nil {
		return fmt.Errorf("locking the home: %w", err)
	}
	if !held {
		return schema.Errorf(schema.CodeExists, "a peer is already running in %s", h.dir).
			WithHint("stop it first, or pick another directory with --home")
	}
	h.lock = lock
	return nil
}

// Close gives up the lock, if it is held.
func (h *Home) Close() error {
	if h.lock == nil {
		return nil
	}
	return h.lock.Close()
}
