// Package self says who and where this peer is.
package self

import (
	"sync/atomic"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/links"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// Self is one identity on this device: the everyday one, or an alias.
type Self struct {
	Device *identity.Device
	Home   *home.Home
	Role   mesh.Role

	// Addresses are where this peer can be reached, the best first.
	Addresses atomic.Pointer[[]string]
	// Registered is set once a home peer has had this person's card and list.
	Registered atomic.Bool
	Stored     *home.File[*identity.Card]
	// IsAlias says that this identity is an alias.
	IsAlias bool
	// Forgetful says that the peer keeps nothing when it stops.
	Forgetful bool
	// Fleeting says that nobody may ever use this identity again.
	Fleeting bool
	// OnDemand says that the peer starts whenever its user looks at it.
	OnDemand bool
}

// CheckManagesDevices refuses the peers that have one device for life, and one that is retired.
func (s *Self) CheckManagesDevices() error {
	switch {
	case s.Role != mesh.RoleDevice:
		return schema.Errorf(schema.CodeForbidden, "a community peer or a source has only one device")
	case s.Card().Retired(s.Device.Chain()):
		return schema.Errorf(schema.CodeForbidden, "this device has been retired").
			WithHint("link it afresh, in a new home, with `harborline device link`")
	}
	return nil
}

// CheckUnconfined refuses a device that was linked to some spaces only.
func (s *Self) CheckUnconfined() error { return Unconfined(s.Device) }

// Unconfined is [Self.CheckUnconfined] for a device.
func Unconfined(device *identity.Device) error {
	if device.Chain().IsConfined() {
		return schema.Errorf(schema.CodeForbidden, "this device works only within the spaces that were chosen for it").
			WithHint("do this on the computer that linked it")
	}
	return nil
}

// CheckMeetsSources refuses a device that must not have an alias, since a browser could reach its keys.
func (s *Self) CheckMeetsSources() error {
	if s.Device.Chain().BeganInBrowser() {
		return schema.Errorf(schema.CodeForbidden, "this identity was started on a phone, and whoever took that phone's keys could read its sources").
			WithHint("meet sources under an identity that you start on a computer, with `harborline --home NEW-FOLDER`")
	}
	return s.CheckUnconfined()
}

// Identity returns this person's IDs and card.
func (s *Self) Identity() schema.Identity {
	return Describe(s.Device.Chain(), s.Card(), s.Home.Settings.Get())
}

// Card returns this person's current card.
func (s *Self) Card() identity.Card {
	return OwnCard(s.Device.Chain(), s.Stored, s.Home.Settings.Get(), s.OwnAddresses())
}

// Describe returns an identity as the API shows it.
func Describe(device identity.Chain, card identity.Card, settings home.Settings) schema.Identity {
	return schema.Identity{
		Person: device.Person().String(), Device: device.Device().String(), Card: card.String(),
		Name: settings.Name, Community: settings.Community,
	}
}

// LoadCard reads what is known of the person's other devices. It is nil until there are any.
func LoadCard(h *home.Home) (*home.File[*identity.Card], error) {
	return home.Load[*identity.Card](h, home.CardFile)
}

// OwnCard puts an address only on a community peer's card: a person's would say where they are.
func OwnCard(device identity.Chain, stored *home.File[*identity.Card], settings home.Settings, addresses []string) identity.Card {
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

// Address returns where the peer can be reached, or "" if it does not listen.
func (s *Self) Address() string {
	if addresses := s.OwnAddresses(); len(addresses) > 0 {
		_, address := links.SplitKnock(addresses[0], s.Device.ID())
		return address
	}
	return ""
}

// OwnAddresses returns what to give to those who may dial this peer.
func (s *Self) OwnAddresses() []string {
	if addresses := s.Addresses.Load(); addresses != nil {
		return *addresses
	}
	return nil
}

// IsEveryday reports whether this is a device under the person's own identity.
func (s *Self) IsEveryday() bool { return s.Role == mesh.RoleDevice && !s.IsAlias }
