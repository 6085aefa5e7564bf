package peer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

const (
	welcomePrefix = "hlanswer1"
	welcomeInfo   = "harborline device welcome"
)

// welcome answers a new device's request, and is sealed to that device.
type welcome struct {
	Certificate identity.Certificate `cbor:"1,keyasint"`
	Name        string               `cbor:"2,keyasint,omitempty"`
	Seeds       []LinkHost           `cbor:"3,keyasint,omitempty"`
	// Spaces and Contacts come this way only if there is no home peer to bring them.
	Spaces   []Link    `cbor:"4,keyasint,omitempty"`
	Contacts []contact `cbor:"5,keyasint,omitempty"`
	// Known are the devices that the user has confirmed, which the new one need not announce.
	Known []identity.DeviceID `cbor:"6,keyasint,omitempty"`
}

// IsLinkAnswer reports whether text is meant as the answer to a device's request.
func IsLinkAnswer(text string) bool { return codec.Mentions(welcomePrefix, text) }

// RequestLink prepares dir to become someone's device, and returns its request. Asking again gives the same one.
func RequestLink(dir string) (identity.Request, error) {
	seed, err := home.LinkSeed(dir, true)
	return identity.NewRequest(seed), err
}

// LinkDevice certifies a new device.
func (p *Peer) LinkDevice(_ context.Context, req client.LinkDeviceRequest) (client.LinkedDevice, error) {
	if err := p.checkManagesDevices(); err != nil {
		return client.LinkedDevice{}, err
	}
	request, err := identity.ParseRequest(req.Request)
	if err != nil {
		return client.LinkedDevice{}, client.Errorf(client.CodeInvalid, "%v", err).
			WithHint("run `harborline device link` on the new device, and paste all that it prints")
	}
	if _, known := p.ownDevices()[request.Device]; known {
		return client.LinkedDevice{}, client.Errorf(client.CodeExists, "that device has been linked before").
			WithHint("`harborline device list` shows it; a retired device starts again in a new home")
	}
	w := welcome{Name: p.home.Settings.Get().Name, Seeds: p.someSeeds()}
	w.Known = slices.Concat(p.home.Settings.Get().KnownDevices, p.device.Chain().Devices())
	if w.Certificate, err = p.certify(request, req.Recovery); err != nil {
		return client.LinkedDevice{}, err
	}
	out := client.LinkedDevice{Device: request.Device.String()}
	if req.DryRun {
		return out, nil
	}
	if len(w.Seeds) == 0 {
		w.Contacts = slices.Collect(maps.Values(p.contacts.Get()))
		for _, space := range p.node.Spaces() {
			if p.membership(space) == authority.Member {
				w.Spaces = append(w.Spaces, p.linkTo(space))
			}
		}
	}
	sealed, err := identity.Seal(request.EncryptionKey, []byte(welcomeInfo), codec.Marshal(w))
	if err != nil {
		return client.LinkedDevice{}, client.Errorf(client.CodeInvalid, "the request's key is not usable")
	}
	if req.Name != "" {
		if err := p.nameDevice(request.Device, req.Name); err != nil {
			return client.LinkedDevice{}, err
		}
	}
	if err := confirmDevices(p.home, request.Device); err != nil {
		return client.LinkedDevice{}, err
	}
	out.Answer = codec.Armor(welcomePrefix, sealed)
	return out, nil
}

func (p *Peer) certify(request identity.Request, recoveryFile string) (identity.Certificate, error) {
	if recoveryFile != "" {
		recovery, err := p.ownRecovery(recoveryFile)
		if err != nil {
			return identity.Certificate{}, err
		}
		return recovery.Certify(request), nil
	}
	certificate, err := p.device.Certify(request)
	if err != nil {
		return certificate, client.Errorf(client.CodeInvalid, "%v", err)
	}
	return certificate, nil
}

// FinishLink makes dir the device that an answer certifies.
func FinishLink(dir, answer string, passphrase home.Passphrase) (client.Identity, error) {
	seed, err := home.LinkSeed(dir, false)
	if err != nil {
		return client.Identity{}, err
	}
	device, w, err := openWelcome(seed, answer)
	if err != nil {
		return client.Identity{}, client.Errorf(client.CodeInvalid, "the answer is not valid: %v", err).
			WithHint("copy all of the answer to this device's own request; it starts with %s", welcomePrefix)
	}
	made, err := Init(dir, InitOptions{Name: nameOrNothing(w.Name), Device: device, Peers: homePeers(w.Seeds), Passphrase: passphrase})
	if err != nil {
		return client.Identity{}, err
	}
	return made.Identity, w.seed(dir, passphrase)
}

func openWelcome(seed [32]byte, answer string) (device *identity.Device, w welcome, err error) {
	sealed, err := codec.Find(welcomePrefix, answer)
	if err != nil {
		return nil, w, err
	}
	plain, err := identity.OpenAnswer(seed, []byte(welcomeInfo), sealed)
	if err != nil {
		return nil, w, errors.New("it is for another device")
	}
	return readWelcome(seed, plain)
}

func readWelcome(seed [32]byte, plain []byte) (device *identity.Device, w welcome, err error) {
	if err := codec.Unmarshal(plain, &w); err != nil {
		return nil, w, err
	}
	err = checkSeeds(w.Seeds)
	for _, link := range w.Spaces {
		err = cmp.Or(err, link.check())
	}
	if err == nil {
		device, err = identity.Accept(seed, w.Certificate)
	}
	return device, w, err
}

// seed puts the spaces, contacts and known devices in a new home.
func (w welcome) seed(dir string, passphrase home.Passphrase) (err error) {
	p := new(Peer)
	if p.home, err = home.Open(dir); err != nil {
		return err
	}
	if err := p.home.Lock(); err != nil {
		return err
	}
	defer p.home.Close()
	if _, err := p.home.Unlock(passphrase); err != nil {
		return err
	}
	if err := p.loadTables(); err != nil {
		return err
	}
	return errors.Join(confirmDevices(p.home, w.Known...), p.joined.Edit(func(joined map[authority.SpaceID]Link) error {
		for _, link := range w.Spaces {
			joined[link.Space] = link
		}
		return nil
	}), p.contacts.Edit(func(contacts map[identity.PersonID]contact) error {
		for _, c := range w.Contacts {
			contacts[c.Card.Person] = contact{nameOrNothing(c.Name), c.Card}
		}
		return nil
	}))
}
