package peer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Each device announces the person's other devices until the user has confirmed
// them on it. Confirmations are not shared, since a thief's device could then confirm itself.

// isNew reports whether a device is one that the user has not confirmed here.
func (p *Peer) isNew(device identity.Chain, card identity.Card) bool {
	return p.isEveryday() && !card.Retired(device) && !p.device.Chain().Answers(device.Device()) && device.Device() != p.device.ID() &&
		!slices.Contains(p.home.Settings.Get().KnownDevices, device.Device())
}

func confirmDevices(h *home.Home, devices ...identity.DeviceID) error {
	return h.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.KnownDevices = codec.SortIDs(slices.Concat(s.KnownDevices, devices))
		return s, nil
	})
}

// ConfirmDevice notes that the user knows a device, so that this one stops announcing it.
func (p *Peer) ConfirmDevice(_ context.Context, req client.ConfirmDeviceRequest) error {
	chain, err := p.resolveDevice(req.Device)
	if err != nil {
		return err
	}
	return confirmDevices(p.home, chain.Device())
}

// announceDevices tells watchers of the new devices on a card that were not on an earlier one.
func (p *Peer) announceDevices(before, now identity.Card) {
	for _, device := range now.Devices {
		if p.isNew(device, now) && !slices.ContainsFunc(before.Devices, func(old identity.Chain) bool { return old.Device() == device.Device() }) {
			p.log.Warn("a new device acts as this person: see `harborline status`")
			p.watchers.publish(happening{kind: client.EventNewDevice, device: device.Device()})
		}
	}
}

func describeNewDevice(d client.Device) string {
	id := d.Device[:minIDPrefix]
	by := "your recovery secret"
	if d.LinkedBy != "" {
		by = "your device " + d.LinkedBy[:minIDPrefix]
	}
	return fmt.Sprintf("a new device, %q, acts as you, and was added with %s: if it is yours, run `harborline device confirm %s`; if not, `harborline device retire %s`",
		cmp.Or(d.Name, id), by, id, id)
}
