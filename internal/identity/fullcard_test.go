package identity_test

import (
	"slices"
	"testing"

	"harborline/internal/identity"
)

func TestDevicesThatEachTakeACardsLastPlaceAllStay(t *testing.T) {
	key := identity.NewRecovery()
	all := identity.Card{Person: key.Person()}
	var retired []identity.Chain
	for range identity.MaxCardDevices + identity.CardSlack {
		all.Devices = append(all.Devices, identity.NewDevice(key).Chain())
	}
	for range identity.MaxCardRetirements + identity.CardSlack {
		lost := identity.NewDevice(key).Chain()
		notice, err := key.Retire(lost, all.Devices[0].Device())
		if err != nil {
			t.Fatal(err)
		}
		all.Retirements, retired = append(all.Retirements, notice), append(retired, lost)
	}
	merged, err := identity.UnmarshalCard(identity.Card{Person: key.Person()}.Merge(all).Marshal())
	if err != nil {
		t.Fatal(err)
	}
	if lost := slices.DeleteFunc(retired, merged.Retired); len(merged.Devices) != len(all.Devices) || len(lost) > 0 {
		t.Errorf("%d of %d devices stay, and %d retirements are lost", len(merged.Devices), len(all.Devices), len(lost))
	}
	another, err := key.Retire(all.Devices[1], all.Devices[0].Device())
	if err != nil {
		t.Fatal(err)
	}
	if merged.HasRoomFor(another) {
		t.Error("one more retirement is not refused")
	}
}
