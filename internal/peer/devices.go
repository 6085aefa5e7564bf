package peer

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

const (
	// deviceEntry is the kind of entry in the person's list that names a device.
	deviceEntry = "device"
	// thisDevice stands for the peer's own device wherever one is named.
	thisDevice = "this"
)

// ownDevices returns every device of this person that the card or a space knows
// of. A thief's may be in a space alone.
func (p *Peer) ownDevices() map[identity.DeviceID]identity.Chain {
	card := p.Card()
	chains := append(slices.Clone(card.Devices), p.device.Chain())
	for _, notice := range card.Retirements {
		chains = append(chains, notice.Chain())
	}
	for _, space := range p.node.Spaces() {
		_ = p.node.Graph(space, func(g *authority.Graph) { chains = append(chains, g.Devices(card.Person)...) })
	}
	devices := map[identity.DeviceID]identity.Chain{}
	for _, chain := range chains {
		devices[chain.Device()] = chain
	}
	return devices
}

// Devices lists this person's devices, the retired ones last.
func (p *Peer) Devices() []client.Device {
	card, names := p.Card(), p.mesh.List()
	var live, retired []client.Device
	for id, chain := range p.ownDevices() {
		d := client.Device{Device: id.String(), Name: nameOrNothing(string(names[entryKey(deviceEntry, id)])), This: id == p.device.ID(), New: p.isNew(chain, card)}
		if line := chain.Devices(); len(line) > 1 {
			d.LinkedBy = line[len(line)-2].String()
		}
		if d.Retired = card.Retired(chain); !d.Retired {
			live = append(live, d)
			continue
		}
		for _, space := range p.node.Spaces() {
			if stake, owed := p.atStake(space, chain); owed && len(stake) > 0 {
				d.Unreviewed++
			}
		}
		retired = append(retired, d)
	}
	byName := func(a, b client.Device) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Device, b.Device))
	}
	slices.SortFunc(live, byName)
	slices.SortFunc(retired, byName)
	return append(live, retired...)
}

// resolveDevice reads a device's name, its ID or the start of that. A live device's name wins.
func (p *Peer) resolveDevice(text string) (identity.Chain, error) {
	if text = normalName(text); text == thisDevice {
		return p.device.Chain(), nil
	}
	devices, names, card := p.ownDevices(), p.mesh.List(), p.Card()
	ids := slices.Collect(maps.Keys(devices))
	found := slices.DeleteFunc(slices.Clone(ids), func(id identity.DeviceID) bool {
		return text == "" || string(names[entryKey(deviceEntry, id)]) != text
	})
	if live := slices.DeleteFunc(slices.Clone(found), func(id identity.DeviceID) bool { return card.Retired(devices[id]) }); len(live) > 0 {
		found = live
	}
	if len(found) == 0 {
		found = withPrefix(ids, text)
	}
	switch len(found) {
	case 0:
		return identity.Chain{}, client.Errorf(client.CodeNotFound, "you have no device %q", clip(text)).WithHint("`harborline device list` shows them")
	case 1:
		return devices[found[0]], nil
	default:
		return identity.Chain{}, ambiguous("devices", text, found)
	}
}

// RenameDevice names a device on all of this person's devices.
func (p *Peer) RenameDevice(_ context.Context, req client.RenameDeviceRequest) error {
	chain, err := p.resolveDevice(req.Device)
	if err != nil {
		return err
	}
	return p.nameDevice(chain.Device(), req.Name)
}

func (p *Peer) nameDevice(device identity.DeviceID, name string) error {
	name, err := cleanName(name)
	if err != nil {
		return err
	}
	if other, err := p.resolveDevice(name); name == thisDevice || err == nil && other.Device() != device && !p.isRetired(other) {
		return client.Errorf(client.CodeExists, "%q already means one of your devices", name).WithHint("pick another name")
	}
	return p.mesh.Set(entryKey(deviceEntry, device), []byte(name))
}

// checkManagesDevices refuses the peers that have one device for life, and one that is retired.
func (p *Peer) checkManagesDevices() error {
	switch {
	case p.role != mesh.RoleDevice:
		return client.Errorf(client.CodeForbidden, "a community peer or a source has only one device")
	case p.isRetired(p.device.Chain()):
		return client.Errorf(client.CodeForbidden, "this device has been retired").
			WithHint("link it afresh, in a new home, with `harborline device link`")
	}
	return nil
}

// extendCard durably adds devices or retirements to this person's card, and publishes it.
func (p *Peer) extendCard(addition identity.Card) error {
	addition.Person = p.device.Person()
	if err := p.card.Update(func(known *identity.Card) (*identity.Card, error) {
		card := p.device.Card().Merge(addition)
		if known != nil {
			card = card.Merge(*known)
		}
		return &card, nil
	}); err != nil {
		return err
	}
	return p.mesh.UpdateCard(p.Card())
}
