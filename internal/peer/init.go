package peer

import (
	"path/filepath"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/identity"
)

// InitOptions describes a new home.
type InitOptions struct {
	// Name is what the person is called in their spaces. A community peer does not keep it.
	Name      string
	Community bool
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
	// NoSync skips every fsync, for making many homes at once.
	NoSync   bool
	Settings client.Settings
}

// Initialized describes a new identity.
type Initialized struct {
	client.Identity
	// RecoveryFile has the person's secret, if a file was asked for.
	RecoveryFile string `json:"recovery_file,omitempty"`
	// Recovery is the secret of a new person otherwise. It is kept nowhere.
	// A community peer and a source have none, since neither can be recovered.
	Recovery string `json:"recovery,omitempty"`
}

// Init makes a home in dir. It never replaces an identity.
func Init(dir string, opts InitOptions) (Initialized, error) {
	settings := home.Settings{Community: opts.Community, Source: opts.Source, Peers: opts.Peers, Settings: opts.Settings}
	if opts.Community && opts.Source {
		return Initialized{}, client.Errorf(client.CodeInvalid, "a community peer cannot be a source")
	}
	if opts.Name != "" && !opts.Community {
		var err error
		if settings.Name, err = cleanName(opts.Name); err != nil {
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
	if err := home.Create(dir, contents); err != nil {
		return Initialized{}, err
	}
	made := Initialized{Identity: describeSelf(contents.Device.Chain(), contents.Device.Card(), settings), RecoveryFile: opts.RecoveryFile}
	if contents.Recovery != opts.Recovery && opts.RecoveryFile == "" && !opts.Community && !opts.Source {
		made.Recovery = contents.Recovery.Secret()
	}
	return made, nil
}

// Identify returns the identity in a home, whether or not its peer is running.
// The name is missing if a passphrase seals it.
func Identify(dir string) (client.Identity, error) {
	h, err := home.Open(dir)
	if err != nil {
		return client.Identity{}, err
	}
	device, err := h.Chain()
	if err != nil {
		return client.Identity{}, err
	}
	stored, err := loadCard(h)
	if err != nil {
		return client.Identity{}, err
	}
	settings := h.Settings.Get()
	return describeSelf(device, ownCard(device, stored, settings, reachableAt(settings)), settings), nil
}

// StoreDir returns the directory of a home's store.
func StoreDir(dir string) string { return filepath.Join(dir, home.StoreDir, "log") }

// Identity returns this person's IDs and card.
func (p *Peer) Identity() client.Identity {
	return describeSelf(p.device.Chain(), p.Card(), p.home.Settings.Get())
}

// Card returns this person's current card.
func (p *Peer) Card() identity.Card {
	return ownCard(p.device.Chain(), p.card, p.home.Settings.Get(), p.ownAddresses())
}

func describeSelf(device identity.Chain, card identity.Card, settings home.Settings) client.Identity {
	return client.Identity{
		Person: device.Person().String(), Device: device.Device().String(), Card: card.String(),
		Name: settings.Name, Community: settings.Community,
	}
}

// loadCard reads what is known of the person's other devices. It is nil until there are any.
func loadCard(h *home.Home) (*home.File[*identity.Card], error) {
	return home.Load[*identity.Card](h, home.CardFile)
}

// ownCard puts an address only on a community peer's card: a person's would say where they are.
func ownCard(device identity.Chain, stored *home.File[*identity.Card], settings home.Settings, addresses []string) identity.Card {
	card := identity.Card{Person: device.Person(), Devices: []identity.Chain{device}}
	if known := stored.Get(); known != nil {
		card = card.Merge(*known)
	}
	card.Address = ""
	if settings.Community && len(addresses) > 0 {
		card.Address = addresses[0]
	}
	return card
}

// learnOwnCard keeps the devices and retirements that the person's other devices published.
func (p *Peer) learnOwnCard(card identity.Card) {
	var before identity.Card
	err := p.card.Update(func(known *identity.Card) (*identity.Card, error) {
		if known != nil {
			before, card = *known, known.Merge(card)
		}
		return &card, nil
	})
	p.logFailure("keeping the card", err)
	p.announceDevices(before, card)
	p.upkeep.markAll()
}
