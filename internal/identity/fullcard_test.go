package identity_test

import (
	"slices"
	"testing"

	"harborline/internal/identity"
)

func TestKnownIssueAFullCardDropsADeviceOrARetirement(t *testing.T) {
	key := identity.NewRecovery()
	all := identity.Card{Person: key.Person()}
	var retired []identity.Chain
	for range identity.MaxCardDevices + 1 {
		all.Devices = append(all.Devices, identity.NewDevice(key).Chain())
	}
	for range identity.MaxCardRetirements + 1 {
		lost := identity.NewDevice(key).Chain()
		notice, err := key.Retire(lost, all.Devices[0].Device())
		if err != nil {
			t.Fatal(err)
		}
		all.Retirements, retired = append(all.Retirements, notice), append(retired, lost)
	}
	merged := identity.Card{Person: key.Person()}.Merge(all)
	if len(merged.Devices) == len(all.Devices) || len(slices.DeleteFunc(retired, merged.Retired)) == 0 {
		t.Error("this is fixed: make it an ordinary test, and take it out of the README's known issues")
	}
}
