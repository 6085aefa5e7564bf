package devices

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/qr"
	"harborline/internal/identity"
	"harborline/schema"
)

const (
	// WelcomePrefix starts the text of an answer.
	WelcomePrefix = "hlanswer1"
	welcomeInfo   = "harborline device welcome"
)

// Welcome answers a new device's request, and is sealed to that device.
type Welcome struct {
	Certificate identity.Certificate `cbor:"1,keyasint"`
	Name        string               `cbor:"2,keyasint,omitempty"`
	Seeds       []links.Host         `cbor:"3,keyasint,omitempty"`
	// Spaces and Contacts come this way only if there is no home peer to bring them. A confined device is always given its spaces.
	Spaces   []links.Link       `cbor:"4,keyasint,omitempty"`
	Contacts []contacts.Contact `cbor:"5,keyasint,omitempty"`
	// Known are the devices that the user has confirmed, which the new one need not announce.
	Known []identity.DeviceID `cbor:"6,keyasint,omitempty"`
	// Guarded are the peers that it must not call. It cannot read the list until another device has heard from it.
	Guarded []identity.DeviceID `cbor:"7,keyasint,omitempty"`
	// Cleared are the hosts that a confined device may call openly, besides its Seeds.
	Cleared []identity.DeviceID `cbor:"8,keyasint,omitempty"`
}

// IsLinkAnswer reports whether text is meant as the answer to a device's request.
func IsLinkAnswer(text string) bool { return codec.Mentions(WelcomePrefix, text) }

// Link certifies a new device.
func (s *Service) Link(_ context.Context, req schema.LinkDeviceRequest) (schema.LinkedDevice, error) {
	if err := cmp.Or(s.Self.CheckManagesDevices(), s.Self.CheckUnconfined()); err != nil {
		return schema.LinkedDevice{}, err
	}
	request, err := identity.ParseRequest(req.Request)
	if err != nil {
		return schema.LinkedDevice{}, schema.Errorf(schema.CodeInvalid, "%v", err).
			WithHint("run `harborline device link` on the new device, and paste all that it prints")
	}
	if _, known := s.ownDevices()[request.Device]; known {
		return schema.LinkedDevice{}, schema.Errorf(schema.CodeExists, "that device has been linked before").
			WithHint("`harborline device list` shows it; a retired device starts again in a new home")
	}
	if err := s.checkRoomForDevice(); err != nil {
		return schema.LinkedDevice{}, err
	}
	w := Welcome{Name: s.Home.Settings.Get().Name, Seeds: s.Reach.SomeSeedsExcept(s.isGuarded)}
	w.Known = slices.Concat(s.Home.Settings.Get().KnownDevices, s.Device.Chain().Devices())
	confined := request.Phone || len(req.Spaces) > 0
	if confined {
		err = s.confine(&w, request, req)
	} else {
		w.Guarded = ownlist.Guarded(s.Mesh)
		w.Certificate, err = s.certify(request, req.Recovery)
	}
	if err != nil {
		return schema.LinkedDevice{}, err
	}
	out := schema.LinkedDevice{Device: request.Device.String()}
	if req.DryRun {
		return out, nil
	}
	if len(w.Seeds) == 0 && !confined {
		w.Contacts = slices.Collect(maps.Values(s.Contacts.Table.Get()))
		for _, space := range s.Node.Spaces() {
			if s.Catalog.Membership(space) == authority.Member {
				w.Spaces = append(w.Spaces, s.Reach.LinkTo(space))
			}
		}
	}
	sealed, err := identity.Seal(request.EncryptionKey, []byte(welcomeInfo), codec.Marshal(w))
	if err != nil {
		return schema.LinkedDevice{}, schema.Errorf(schema.CodeInvalid, "the request's key is not usable")
	}
	if req.Name != "" {
		if err := s.nameDevice(request.Device, req.Name); err != nil {
			return schema.LinkedDevice{}, err
		}
	}
	if err := ConfirmDevices(s.Home, request.Device); err != nil {
		return schema.LinkedDevice{}, err
	}
	if confined {
		s.listAsShown(w)
	}
	out.Answer = codec.Armor(WelcomePrefix, sealed)
	if request.Phone {
		out.PhoneLink = links.ForPhone(s.Home.Settings.Get().PhoneApp, out.Answer)
		out.QR, _ = qr.PNG(cmp.Or(out.PhoneLink, out.Answer)) // with many spaces it does not fit, and must be sent
	}
	return out, nil
}

// checkRoomForDevice refuses one that would push another off the card.
func (s *Service) checkRoomForDevice() error {
	if live := slices.DeleteFunc(slices.Collect(maps.Values(s.ownDevices())), s.Self.Card().Retired); len(live) >= identity.MaxCardDevices {
		return schema.Errorf(schema.CodeTooLarge, "you have %d devices, which is the most", identity.MaxCardDevices).
			WithHint("retire one that you no longer use, with `harborline device retire`")
	}
	return nil
}

func (s *Service) certify(request identity.Request, recoveryFile string) (identity.Certificate, error) {
	if recoveryFile != "" {
		recovery, err := s.OwnRecovery(recoveryFile)
		if err != nil {
			return identity.Certificate{}, err
		}
		return recovery.Certify(request), nil
	}
	certificate, err := s.Device.Certify(request)
	if err != nil {
		return certificate, schema.Errorf(schema.CodeInvalid, "%v", err)
	}
	return certificate, nil
}

// OpenWelcome reads the answer to this device's request, and returns the device that it certifies.
func OpenWelcome(seed [32]byte, answer string) (device *identity.Device, w Welcome, err error) {
	sealed, err := codec.Find(WelcomePrefix, answer)
	if err != nil {
		return nil, w, err
	}
	plain, err := identity.OpenAnswer(seed, []byte(welcomeInfo), sealed)
	if err != nil {
		return nil, w, errors.New("it is for another device")
	}
	return readWelcome(seed, plain)
}

func readWelcome(seed [32]byte, plain []byte) (device *identity.Device, w Welcome, err error) {
	if err := codec.Unmarshal(plain, &w); err != nil {
		return nil, w, err
	}
	err = links.CheckSeeds(w.Seeds)
	for _, link := range w.Spaces {
		err = cmp.Or(err, link.Check())
	}
	if err == nil {
		device, err = identity.Accept(seed, w.Certificate)
	}
	return device, w, err
}
