package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

func TestAPendingErasureInASourcesSpaceOutlastsItsDevicesKey(t *testing.T) {
	t.Parallel()
	ctx, hosts, key := t.Context(), testnet.Community(t, 1), identity.NewRecovery()
	laptop := deviceOf(t, key, hosts)
	source, _ := admitSource(t, laptop, "tips")
	source.Stop()
	hosts[0].Stop()

	erasure, oldKey := eraseOf("tips:tip", ""), laptop.Self.Device
	erasure.NoWait = true
	must(laptop.Erase(ctx, erasure))(t)
	must(laptop.Running.Aliases.TakeOwnKey(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
	laptop.Stop()
	must(laptop.Start().RetireDevice(ctx, client.RetireRequest{Device: oldKey, Recovery: key.Secret(), Waiting: client.Waiting{NoWait: true}}))(t)
	hosts[0].Start()
	until(t, "the erasure to be confirmed", func() bool {
		listed := must(laptop.Erasures(ctx, "tips"))(t)
		return len(listed) == 1 && listed[0].Confirmed
	})
	if left := must(laptop.List(ctx, "tips", client.ListOptions{}))(t); len(left) > 0 {
		t.Errorf("the space still has %+v", left)
	}
}
