// Package devices links, names, recovers and retires a person's devices.
package devices

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"

	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/local/self"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/events"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/people/invitations"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/joining"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service manages a person's devices.
type Service struct {
	Device   *identity.Device
	Home     *home.Home
	Log      *slog.Logger
	Mesh     *mesh.Mesh
	Node     *replicate.Node
	Restart  await.Bell
	Role     mesh.Role
	Upkeep   *upkeep.Queue
	Vault    *vault.Vault
	Watchers *events.Watchers

	Life        *lifetime.Lifetime
	Self        *self.Self
	OwnList     *ownlist.List
	Catalog     *catalog.Catalog
	Contacts    *contacts.Book
	Reach       *dial.Service
	Joining     *joining.Service
	Names       *naming.Resolver
	Ledger      *records.Ledger
	Invitations *invitations.Service
}

const (
	// deviceEntry is the kind of entry in the person's list that names a device.
	deviceEntry = "device"
	// thisDevice stands for the peer's own device wherever one is named.
	thisDevice = "this"
)

// ownDevices returns every device of this person that the card or a space knows
// of. A thief's may be in a space alone.
func (s *Service) ownDevices() map[identity.DeviceID]identity.Chain {
	card := s.Self.Card()
	chains := append(slices.Clone(card.Devices), s.Device.Chain())
	for _, notice := range card.Retirements {
		chains = append(chains, notice.Chain())
	}
	for _, space := range s.Node.Spaces() {
		_ = s.Node.Graph(space, func(g *authority.Graph) { chains = append(chains, g.Devices(card.Person)...) })
	}
	devices := map[identity.DeviceID]identity.Chain{}
	for _, chain := range chains {
		devices[chain.Device()] = chain
	}
	return devices
}

// List lists this person's devices, the retired ones last.
func (s *Service) List() []schema.Device {
	card, names := s.Self.Card(), s.Mesh.List()
	var live, retired []schema.Device
	for id, chain := range s.ownDevices() {
		d := schema.Device{Device: id.String(), Name: input.NameOrNothing(string(names[ownlist.Key(deviceEntry, id)])), This: id == s.Device.ID(), New: s.isNew(chain, card), Confined: chain.IsConfined()}
		if line := chain.Devices(); len(line) > 1 {
			d.LinkedBy = line[len(line)-2].String()
		}
		if d.Retired = card.Retired(chain); !d.Retired {
			live = append(live, d)
			continue
		}
		for _, space := range s.Node.Spaces() {
			if stake, owed := s.AtStake(space, chain); owed && len(stake) > 0 {
				d.Unreviewed++
			}
		}
		retired = append(retired, d)
	}
	byName := func(a, b schema.Device) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Device, b.Device))
	}
	slices.SortFunc(live, byName)
	slices.SortFunc(retired, byName)
	return append(live, retired...)
}

// resolveDevice reads a device's name, its ID or the start of that. A live device's name wins.
func (s *Service) resolveDevice(text string) (identity.Chain, error) {
	if text = input.NormalName(text); text == thisDevice {
		return s.Device.Chain(), nil
	}
	devices, names, card := s.ownDevices(), s.Mesh.List(), s.Self.Card()
	ids := slices.Collect(maps.Keys(devices))
	found := slices.DeleteFunc(slices.Clone(ids), func(id identity.DeviceID) bool {
		return text == "" || string(names[ownlist.Key(deviceEntry, id)]) != text
	})
	if live := slices.DeleteFunc(slices.Clone(found), func(id identity.DeviceID) bool { return card.Retired(devices[id]) }); len(live) > 0 {
		found = live
	}
	if len(found) == 0 {
		found = input.WithPrefix(ids, text)
	}
	switch len(found) {
	case 0:
		return identity.Chain{}, schema.Errorf(schema.CodeNotFound, "you have no device %q that this one has heard from", input.Clip(text)).
			WithHint("`harborline device list` shows them; one that was just linked appears once it and this one have been online")
	case 1:
		return devices[found[0]], nil
	default:
		return identity.Chain{}, input.Ambiguous("devices", text, found)
	}
}

// Rename names a device on all of this person's devices.
func (s *Service) Rename(_ context.Context, req schema.RenameDeviceRequest) error {
	chain, err := s.resolveDevice(req.Device)
	if err != nil {
		return err
	}
	return s.nameDevice(chain.Device(), req.Name)
}

func (s *Service) nameDevice(device identity.DeviceID, name string) error {
	name, err := input.CleanName(name)
	if err != nil {
		return err
	}
	if other, err := s.resolveDevice(name); name == thisDevice || err == nil && other.Device() != device && !s.Contacts.IsRetired(other) {
		return schema.Errorf(schema.CodeExists, "%q already means one of your devices", name).WithHint("pick another name")
	}
	return s.Mesh.Set(ownlist.Key(deviceEntry, device), []byte(name))
}

// ExtendCard durably adds devices or retirements to this person's card, and publishes it.
func (s *Service) ExtendCard(addition identity.Card) error {
	addition.Person = s.Device.Person()
	if err := s.Self.Stored.Update(func(known *identity.Card) (*identity.Card, error) {
		card := s.Device.Card().Merge(addition)
		if known != nil {
			card = card.Merge(*known)
		}
		return &card, nil
	}); err != nil {
		return err
	}
	return s.Mesh.UpdateCard(s.Self.Card())
}
