package devices

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/events"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

// Each device announces the person's other devices until the user has confirmed
// them on it. Confirmations are not shared, since a thief's device could then confirm itself.

// isNew reports whether a device is one that the user has not confirmed here. A confined one could do nothing about it.
func (s *Service) isNew(device identity.Chain, card identity.Card) bool {
	return s.Self.IsEveryday() && !s.Device.Chain().IsConfined() && !card.Retired(device) && !s.Device.Chain().Answers(device.Device()) && device.Device() != s.Device.ID() &&
		!slices.Contains(s.Home.Settings.Get().KnownDevices, device.Device())
}

// ConfirmDevices notes in a home that the user knows some devices.
func ConfirmDevices(h *home.Home, devices ...identity.DeviceID) error {
	return h.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.KnownDevices = codec.SortIDs(slices.Concat(s.KnownDevices, devices))
		return s, nil
	})
}

// Confirm notes that the user knows a device, so that this one stops announcing it.
func (s *Service) Confirm(_ context.Context, req schema.ConfirmDeviceRequest) error {
	chain, err := s.resolveDevice(req.Device)
	if err != nil {
		return err
	}
	return ConfirmDevices(s.Home, chain.Device())
}

// announceDevices tells watchers of the new devices on a card that were not on an earlier one.
func (s *Service) announceDevices(before, now identity.Card) {
	for _, device := range now.Devices {
		if s.isNew(device, now) && !slices.ContainsFunc(before.Devices, func(old identity.Chain) bool { return old.Device() == device.Device() }) {
			s.Log.Warn("a new device acts as this person: see `harborline status`")
			s.Watchers.Publish(events.Happening{Kind: schema.EventNewDevice, Device: device.Device()})
		}
	}
}

func describeNewDevice(d schema.Device) string {
	id := d.Device[:input.MinIDPrefix]
	by := "your recovery secret"
	if d.LinkedBy != "" {
		by = "your device " + d.LinkedBy[:input.MinIDPrefix]
	}
	return fmt.Sprintf("a new device, %q, acts as you, and was added with %s: if it is yours, run `harborline device confirm %s`; if not, `harborline device retire %s`",
		cmp.Or(d.Name, id), by, id, id)
}
