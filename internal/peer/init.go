package peer

import (
	"os"
	"path/filepath"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/self"
	"harborline/internal/identity"
	"harborline/schema"
)

// InitOptions describes a new home.
type InitOptions struct {
	// Name is what the person is called in their spaces. A community peer does not keep it.
	Name      string
	Community bool
	// OpenNetwork lets a community peer take in others that no member has admitted.
	OpenNetwork bool
	// Source makes an identity that never listens, shares no address and dials only hosts.
	Source bool
	// Peers are community peers to start from.
	Peers []home.Peer
	// Passphrase protects the device's key at rest.
	Passphrase home.Passphrase
	// Device is an identity to adopt. With only Recovery, a new device of that
	// person is made; with neither, a new person.
	Device   *identity.Device
	Recovery *identity.Recovery
	// RecoveryFile is where the person's secret is written. Default: nowhere.
	RecoveryFile string
	// ShowSecret, if set, is given a secret that is kept nowhere before its identity is made, which it can stop by failing.
	ShowSecret func(Initialized) error
	// NoSync skips every fsync, for making many homes at once.
	NoSync   bool
	Settings schema.Settings
}

// Initialized describes a new identity.
type Initialized struct {
	schema.Identity
	// RecoveryFile has the person's secret, if a file was asked for.
	RecoveryFile string `json:"recovery_file,omitempty"`
	// Recovery is the secret of a new person otherwise. It is kept nowhere.
	// A community peer and a source have none, since neither can be recovered.
	Recovery string `json:"recovery,omitempty"`
}

// Init makes a home in dir. It never replaces an identity.
func Init(dir string, opts InitOptions) (Initialized, error) {
	settings := home.Settings{Community: opts.Community, MembersOnly: opts.Community && !opts.OpenNetwork, Source: opts.Source, Peers: opts.Peers, Settings: opts.Settings}
	settings.HasPast = opts.Recovery != nil
	if opts.Community && opts.Source {
		return Initialized{}, schema.Errorf(schema.CodeInvalid, "a community peer cannot be a source")
	}
	if opts.Name != "" && !opts.Community {
		var err error
		if settings.Name, err = input.CleanName(opts.Name); err != nil {
			return Initialized{}, err
		}
	}
	contents := home.Contents{Settings: settings, Device: opts.Device, Passphrase: opts.Passphrase, Recovery: opts.Recovery, RecoveryPath: opts.RecoveryFile, NoSync: opts.NoSync}
	if contents.Device == nil {
		if contents.Recovery == nil {
			contents.Recovery = identity.NewRecovery()
		}
		contents.Device = identity.NewDevice(contents.Recovery)
	}
	made := Initialized{Identity: self.Describe(contents.Device.Chain(), contents.Device.Card(), settings), RecoveryFile: opts.RecoveryFile}
	if contents.Recovery != opts.Recovery && opts.RecoveryFile == "" && !opts.Community && !opts.Source {
		if made.Recovery = contents.Recovery.Secret(); opts.ShowSecret != nil {
			contents.Before = func() error { return opts.ShowSecret(made) }
		}
	}
	if err := home.Create(dir, contents); err != nil {
		return Initialized{}, err
	}
	if opts.Community { // A backup leaves it out, so even one from before the first start shows as a restore.
		return made, os.MkdirAll(StoreDir(dir), 0o700)
	}
	return made, nil
}

// Identify returns the identity in a home, whether or not its peer is running.
// The name is missing if a passphrase seals it.
func Identify(dir string) (schema.Identity, error) {
	h, err := home.Open(dir)
	if err != nil {
		return schema.Identity{}, err
	}
	device, err := h.Chain()
	if err != nil {
		return schema.Identity{}, err
	}
	stored, err := self.LoadCard(h)
	if err != nil {
		return schema.Identity{}, err
	}
	settings := h.Settings.Get()
	return self.Describe(device, self.OwnCard(device, stored, settings, reachableAt(settings, interfaceIPs())), settings), nil
}

// StoreDir returns the directory of a home's store.
func StoreDir(dir string) string { return filepath.Join(dir, home.StoreDir, "log") }
