package peer_test

import (
	"bytes"
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestARecoveryPastTheCapPushesNoDeviceOffTheCard(t *testing.T) {
	t.Parallel()
	ctx, key, hosts := t.Context(), identity.NewRecovery(), testnet.Community(t, 1)
	var all []*identity.Device
	for range identity.MaxCardDevices + 1 {
		all = append(all, identity.NewDevice(key))
	}
	// The first in this order is one that a merge would keep.
	slices.SortFunc(all, func(a, b *identity.Device) int { return bytes.Compare(a.Chain().Marshal(), b.Chain().Marshal()) })
	full := identity.Card{Person: key.Person()}
	for _, device := range all[1:] {
		full.Devices = append(full.Devices, device.Chain())
	}
	desktop := testnet.New(t, peer.InitOptions{Device: all[1]}, hosts...).Start()
	must(0, desktop.Running.Devices.ExtendCard(full))(t)
	published := func() []identity.Chain {
		card, _ := desktop.Running.Devices.Mesh.LookupCard(ctx, key.Person())
		return card.Devices
	}
	until(t, "the card to be full", func() bool { return slices.Equal(published(), full.Devices) })

	next, recovery := testnet.New(t, peer.InitOptions{Device: all[0]}, hosts...), client.RecoveryRequest{Recovery: key.Secret()}
	for range 2 {
		next.Stop()
		until(t, "it to publish", next.Start().Running.Self.Registered.Load)
		until(t, "the card to be as it was", func() bool { return slices.Equal(published(), full.Devices) })
		_, err := next.Recover(ctx, recovery)
		wantCode(t, err, client.CodeTooLarge)
		next.AwaitStatus("to say so", warnsOf("which is the most"))
	}
	testnet.Eventually(t, "a retirement", func() error { return tryRetiring(t, next, all[2].ID().String(), key.Secret()) })
	must(next.Recover(ctx, recovery))(t)
	want := append([]identity.Chain{all[0].Chain()}, full.Without(all[2].Chain()).Devices...)
	until(t, "it to take the free place", func() bool { return slices.Equal(published(), want) })
}

func TestARetirementPastTheCapIsRefusedUnlessItFreesPlaces(t *testing.T) {
	t.Parallel()
	key := identity.NewRecovery()
	desktop, stolen, other := testnet.New(t, peer.InitOptions{Recovery: key}).Start(), identity.NewDevice(key), identity.NewDevice(key)
	card := identity.Card{Devices: []identity.Chain{stolen.Chain(), other.Chain()}}
	for range identity.MaxCardRetirements {
		seed := identity.NewSeed()
		below := must(identity.Accept(seed, must(stolen.Certify(identity.NewRequest(seed)))(t)))(t)
		card.Retirements = append(card.Retirements, must(stolen.Retire(below.Chain()))(t))
	}
	must(0, desktop.Running.Devices.ExtendCard(card))(t)
	wantCode(t, tryRetiringAtOnce(t, desktop, other, key), client.CodeTooLarge)
	wantCode(t, tryRetiringAtOnce(t, desktop, stolen, key), "")
	wantCode(t, tryRetiringAtOnce(t, desktop, other, key), "")
	now := desktop.Running.Self.Card()
	if slices.ContainsFunc(card.Retirements, func(r identity.Retirement) bool { return !now.Retired(r.Chain()) }) || len(now.Devices) != 1 {
		t.Error("a retirement was lost")
	}
}

func tryRetiringAtOnce(t *testing.T, by *testnet.Peer, lost *identity.Device, key *identity.Recovery) error {
	_, err := by.RetireDevice(t.Context(), client.RetireRequest{Device: lost.ID().String(), Recovery: key.Secret()})
	return err
}
