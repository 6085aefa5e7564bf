package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

func keepOffItself(t *testing.T, p *testnet.Peer, space string) {
	t.Helper()
	testnet.Eventually(t, "the space to be kept off", func() error { // It is refused while anything is unsaved.
		_, err := p.KeepOff(t.Context(), client.KeepOffRequest{Device: p.Self.Device, Space: space, Waiting: patiently})
		return err
	})
}

func TestTheStatusNamesNothingOfASpaceThatIsKeptOff(t *testing.T) {
	testnet.Virtual(t, testTheStatusNamesNothingOfASpaceThatIsKeptOff)
}

func testTheStatusNamesNothingOfASpaceThatIsKeptOff(t *testing.T) {
	hosts := testnet.Community(t, 3)
	sam, colleague := testnet.Device(t, "Sam", hosts...), testnet.Device(t, "Zoltan", hosts...)
	newSpace(t, sam, "probe")
	sam.Share(colleague, "probe", client.Write)
	sam.AwaitIntroduction(colleague, "probe")
	admitSource(t, sam, "whistle")
	must(sam.Status(t.Context()))(t)
	keepOffItself(t, sam, "probe")
	keepOffItself(t, sam, "whistle")
	status := fmt.Sprintf("%+v", must(sam.Status(t.Context()))(t))
	for _, name := range []string{"probe", "whistle", "Zoltan"} {
		if strings.Contains(status, name) {
			t.Errorf("%q is in the status %s", name, status)
		}
	}
}

func TestKeepingASpaceOffThisDeviceDoesNotEndTheLeaseThatItSet(t *testing.T) {
	testnet.Virtual(t, testKeepingASpaceOffThisDeviceDoesNotEndTheLeaseThatItSet)
}

func testKeepingASpaceOffThisDeviceDoesNotEndTheLeaseThatItSet(t *testing.T) {
	ctx, key, hosts := t.Context(), identity.NewRecovery(), testnet.Community(t, 3)
	laptop := deviceOf(t, key, hosts)
	paper := must(authority.ParseSpaceID(newSpace(t, laptop, "paper").Space))(t)
	must(laptop.SetLease(ctx, client.LeaseRequest{Space: "paper", None: true, Waiting: patiently}))(t)
	laptop.Write("paper:story", "hers", client.Replicated)
	desktop := independentOf(t, laptop, key)
	desktop.AwaitText("paper:story", "hers")
	for _, dryRun := range []bool{true, false} {
		_, err := laptop.KeepOff(ctx, client.KeepOffRequest{Device: laptop.Self.Device, Space: "paper", DryRun: dryRun, Waiting: patiently})
		if client.CodeOf(err) != client.CodeConflict || !strings.Contains(err.Error(), "lease") {
			t.Fatalf("it ends with the error %v", err)
		}
	}
	must(desktop.SetLease(ctx, client.LeaseRequest{Space: "paper", None: true, Waiting: patiently}))(t)
	keepOffItself(t, laptop, "paper")
	until(t, "the desktop to see that", func() bool { return desktop.Running.Devices.IsKeptOff(paper, laptop.Running.Self.Device.Chain()) })
	if lease := must(desktop.Lease(ctx, "paper"))(t); lease.Seconds != 0 {
		t.Errorf("the lease is %+v", lease)
	}
}
