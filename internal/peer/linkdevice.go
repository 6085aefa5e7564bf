package peer

import (
	"errors"

	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/app/people/devices"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// RequestLink prepares dir to become someone's device, and returns its request. Asking again gives the same one.
func RequestLink(dir string) (identity.Request, error) {
	seed, err := home.LinkSeed(dir, true)
	return identity.NewRequest(seed), err
}

// FinishLink makes dir the device that an answer certifies.
func FinishLink(dir, answer string, passphrase home.Passphrase) (schema.Identity, error) {
	return FinishLinkWith(dir, answer, InitOptions{Passphrase: passphrase})
}

// FinishLinkWith is FinishLink for a home with more options. The answer supplies its name, device and peers.
func FinishLinkWith(dir, answer string, opts InitOptions) (schema.Identity, error) {
	seed, err := home.LinkSeed(dir, false)
	if err != nil {
		return schema.Identity{}, err
	}
	device, w, err := devices.OpenWelcome(seed, answer)
	if err != nil {
		return schema.Identity{}, schema.Errorf(schema.CodeInvalid, "the answer is not valid: %v", err).
			WithHint("copy all of the answer to this device's own request; it starts with %s", devices.WelcomePrefix)
	}
	opts.Name, opts.Device, opts.Peers = input.NameOrNothing(w.Name), device, links.HomePeers(w.Seeds)
	made, err := Init(dir, opts)
	if err != nil {
		return schema.Identity{}, err
	}
	return made.Identity, seedHome(dir, opts.Passphrase, w)
}

// seedHome puts the spaces, contacts and known devices in a new home.
func seedHome(dir string, passphrase home.Passphrase, w devices.Welcome) (err error) {
	h, err := home.Open(dir)
	if err != nil {
		return err
	}
	if err := h.Lock(); err != nil {
		return err
	}
	defer h.Close()
	if _, err := h.Unlock(passphrase); err != nil {
		return err
	}
	kept, err := loadTables(h)
	if err != nil {
		return err
	}
	guarding := h.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Guarded, s.Cleared, s.HasPast = w.Guarded, w.Cleared, true
		return s, nil
	})
	return errors.Join(guarding, devices.ConfirmDevices(h, w.Known...), kept.joined.Edit(func(joined map[authority.SpaceID]links.Link) error {
		for _, link := range w.Spaces {
			joined[link.Space] = link
		}
		return nil
	}), kept.contacts.Edit(func(all map[identity.PersonID]contacts.Contact) error {
		for _, c := range w.Contacts {
			all[c.Card.Person] = contacts.Contact{Name: input.NameOrNothing(c.Name), Card: c.Card}
		}
		return nil
	}))
}

// adoptGuards lists the guards that came with the link, before anything dials.
func (p *Peer) adoptGuards() error {
	if len(p.home.Settings.Get().Guarded) == 0 {
		return nil
	}
	p.Aliases.guard(p.home.Settings.Get().Guarded...)
	return p.home.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Guarded = nil
		return s, nil
	})
}
