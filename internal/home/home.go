// Package home is the directory that one peer lives in.
//
//	settings.json   format version, role, addresses, policy
//	device.key      the device's secret and its certificate chain, perhaps under a passphrase
//	recovery.key    the person's secret, until they move it somewhere safe
//	*.json          card, contacts, spaces, pending notices, invitations
//	folders/        the index of each synced folder
//	outbox/         notices not yet acknowledged
//	unsaved/        work exported when access to a scope was lost
//	store/          everything that can be fetched again
//
// Only the user can enter it, and only one running peer can hold it.
package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/osfile"
)

// Format is the version of the home's layout that this program reads and writes.
const Format = 1

// The names of the entries of a home.
const (
	SettingsFile = "settings.json"
	DeviceFile   = "device.key"
	RecoveryFile = "recovery.key"
	OutboxDir    = "outbox"
	UnsavedDir   = "unsaved"
	StoreDir     = "store"
	lockFile     = "lock"
)

// Settings is the content of settings.json.
type Settings struct {
	Format int `json:"format"`
	// Name is what the person is called in their spaces. A community peer has none.
	Name      string `json:"name,omitempty"`
	Community bool   `json:"community,omitempty"`
	// Source marks an identity that never listens, shares no address and dials only hosts.
	Source bool `json:"source,omitempty"`
	// Proxy is a SOCKS5 proxy for every connection.
	Proxy     string `json:"proxy,omitempty"`
	Listen    string `json:"listen,omitempty"`
	Advertise string `json:"advertise,omitempty"`
	Metrics   string `json:"metrics,omitempty"`
	Gateway   string `json:"gateway,omitempty"`
	// Peers are the community peers through which to find the network.
	Peers []Peer `json:"peers,omitempty"`
	client.Settings
}

// Peer is a remembered community peer. A zero Key accepts whoever answers.
type Peer struct {
	Key     identity.DeviceID `json:"key,omitzero"`
	Address string            `json:"address"`
}

// Home is an open home.
type Home struct {
	dir string
	// Settings is the home's settings.json.
	Settings *File[Settings]
	lock     *flock.Flock
}

// Contents is what a new home starts with.
type Contents struct {
	Settings   Settings
	Device     *identity.Device
	Passphrase Passphrase
	// Recovery is written to RecoveryPath, if both are set.
	Recovery     *identity.Recovery
	RecoveryPath string
	// NoSync skips every fsync.
	NoSync bool
}

// Create makes a home in dir, which need not exist. It never replaces an identity.
func Create(dir string, c Contents) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("making the home: %w", err)
	}
	h := &Home{dir: dir}
	if err := h.Lock(); err != nil {
		return err
	}
	defer h.Close()
	if err := h.checkVacant(); err != nil {
		return err
	}
	if c.Recovery != nil && c.RecoveryPath != "" {
		if _, err := os.Lstat(c.RecoveryPath); err == nil {
			return client.Errorf(client.CodeExists, "%s already exists", c.RecoveryPath).
				WithHint("it may be another identity's recovery file; move it away first")
		}
		if err := writeFile(c.RecoveryPath, c.Recovery.Marshal(), osfile.Durability(!c.NoSync)); err != nil {
			return err
		}
	}
	if err := h.writeDevice(c.Device, c.Passphrase, osfile.Durability(!c.NoSync)); err != nil {
		return err
	}
	c.Settings.Format = Format
	if err := writeFile(h.Path(SettingsFile), encode(c.Settings), osfile.Durability(!c.NoSync)); err != nil {
		return err
	}
	return os.RemoveAll(h.Path(linkFile))
}

func (h *Home) checkVacant() error {
	for _, name := range []string{SettingsFile, DeviceFile} {
		if _, err := os.Lstat(h.Path(name)); err == nil {
			return client.Errorf(client.CodeExists, "%s already holds an identity", h.dir).
				WithHint("show it with `harborline id`, or pick another directory with --home")
		}
	}
	return nil
}

// Open reads the home in dir. It takes no lock, so it also works beside a running peer.
func Open(dir string) (*Home, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	h := &Home{dir: dir}
	if _, err := os.Stat(h.Path(SettingsFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, client.Errorf(client.CodeNotFound, "there is no identity in %s", dir).
			WithHint("make one with `harborline init --name NAME`, or pick another directory with --home")
	}
	// The version is read alone, since a later format may give other fields other types.
	version, err := Load[struct{ Format int }](h, SettingsFile)
	if err != nil {
		return nil, err
	}
	if found := version.Get().Format; found != Format {
		return nil, client.Errorf(client.CodeInvalid, "the home %s has format %d, and this program knows only format %d", dir, found, Format).
			WithHint("upgrade harborline; nothing in the home was changed")
	}
	if h.Settings, err = Load[Settings](h, SettingsFile); err != nil {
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

// Lock claims the home for this process until Close, and closes it to other users.
func (h *Home) Lock() error {
	// The directory's mode is all that keeps other users from the API's socket.
	if err := os.Chmod(h.dir, 0o700); err != nil {
		return fmt.Errorf("making the home private: %w", err)
	}
	lock := flock.New(h.Path(lockFile))
	held, err := lock.TryLock()
	if err != nil {
		return fmt.Errorf("locking the home: %w", err)
	}
	if !held {
		return client.Errorf(client.CodeExists, "a peer is already running in %s", h.dir).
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
