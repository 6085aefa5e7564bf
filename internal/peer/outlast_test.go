package peer_test

import (
	"fmt"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestWhatAnOwnerSetOutlastsTheKeyThatSignedIt(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"retired", "kept off", "retired after a recovery"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			ctx, key, hosts := t.Context(), identity.NewRecovery(), testnet.Community(t, 3)
			old, ben := deviceOf(t, key, hosts), testnet.Device(t, "Ben", hosts...)
			newSpace(t, old, "paper")
			old.Share(ben, "paper", client.Write)
			must(old.SetLease(ctx, client.LeaseRequest{Space: "paper", Length: client.Duration(72 * time.Hour), Waiting: patiently}))(t)
			old.Write("paper:story", "hers", client.Replicated)
			listsStored(t, old)
			if how == "retired after a recovery" {
				old.Stop()
			}
			next := deviceOf(t, key, hosts)
			must(next.Recover(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
			next.AwaitText("paper:story", "hers")
			if how == "kept off" {
				keepOff(t, next, old, "paper", key)
			} else {
				testnet.Eventually(t, "the retirement", func() error { return tryRetiring(t, next, old.Self.Device, key.Secret()) })
			}
			next.Write("paper:later", "later", client.Replicated)
			ben.AwaitText("paper:later", "later")
			ben.AwaitText("paper:story", "hers")
			if lease := must(ben.Lease(ctx, "paper"))(t); lease.Seconds != 72*60*60 {
				t.Errorf("the lease is %+v", lease)
			}
		})
	}
}

func TestARetirementEndsALeaseThatIsNotKept(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	desktop := testnet.Device(t, "Sam", testnet.Community(t, 3)...)
	paper := newSpace(t, desktop, "paper").Space
	desktop.Write("paper:story", "hers", client.Replicated)
	stolen := linkedDevice(t, desktop)
	stolen.AwaitText("paper:story", "hers")
	must(stolen.SetLease(ctx, client.LeaseRequest{Space: "paper", None: true, Waiting: patiently}))(t)
	until(t, "the desktop to see the lease", func() bool { return must(desktop.Lease(ctx, "paper"))(t).Seconds == 0 })
	stolen.Stop()

	done := must(desktop.RetireDevice(ctx, client.RetireRequest{Device: stolen.Self.Device, Reviewed: []string{paper}, Waiting: patiently}))(t)
	if len(done.Spaces) != 1 || done.Spaces[0].Lease == nil {
		t.Errorf("she is not told of the lease: %+v", done.Spaces)
	}
	if lease := must(desktop.Lease(ctx, "paper"))(t); lease.Seconds != 60 {
		t.Errorf("the lease is %+v", lease)
	}
}

func TestADevicePastTheCapIsRefused(t *testing.T) {
	t.Parallel()
	key := identity.NewRecovery()
	desktop, card := deviceOf(t, key, testnet.Community(t, 1)), identity.Card{}
	for range identity.MaxCardDevices - 1 {
		card.Devices = append(card.Devices, identity.NewDevice(key).Chain())
	}
	if err := desktop.Running.Devices.ExtendCard(card); err != nil {
		t.Fatal(err)
	}
	_, err := desktop.LinkDevice(t.Context(), client.LinkDeviceRequest{Request: identity.NewRequest(identity.NewSeed()).String()})
	wantCode(t, err, client.CodeTooLarge)
}

func TestRecoveryDoesNotWaitForASourcesSpaceThatAnHeirHas(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	rita, ann, heir := newDecider(t, "Rita", hosts...), newDecider(t, "Ann", hosts...), newDecider(t, "Hana", hosts...)
	admitSource(t, rita.Peer, "tips")
	named := rita.propose(t, client.OwnersRequest{Space: "tips", Trustees: &client.Quorum{People: []string{ann.Self.Card}}})
	listsStored(t, rita.Peer)
	rita.Stop()
	must(heir.apply(t, ann.approve(t, named.Shares[0].Text, heir.Self.Card)))(t)
	next := deviceOf(t, must(input.ParseRecovery(rita.secret))(t), hosts)
	if found := must(next.Recover(ctx, client.RecoveryRequest{Recovery: rita.secret, Timeout: client.Duration(testnet.Patience)}))(t); len(found.Spaces) > 0 {
		t.Fatalf("it waits for %+v", found.Spaces)
	}
	testnet.Eventually(t, "the retirement", func() error { return tryRetiring(t, next, rita.Self.Device, rita.secret) })
	if status := must(next.Status(ctx))(t); warnsOf("unfinished")(status) {
		t.Errorf("the problems are %q", status.Problems)
	}
}

func TestAChangeOfPassphraseLeavesASourcesLinkOpen(t *testing.T) {
	t.Parallel()
	rita := testnet.Device(t, "Rita", testnet.Community(t, 1)...)
	for i, next := range []home.Passphrase{"ships wait outside the harbour", ""} {
		link := must(rita.InviteSource(t.Context(), client.SourceRequest{Name: fmt.Sprint("tips", i), Confirmed: true}))(t).Link
		rita.Stop()
		must(0, must(home.Open(rita.Config.Home))(t).SetPassphrase(rita.Config.Passphrase, next))(t)
		rita.Config.Passphrase = next
		rita.Start()
		source := testnet.New(t, peer.InitOptions{Source: true}).Start()
		if must(source.JoinWith(t.Context(), client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(t).Waiting {
			t.Fatal("the source is not let in")
		}
	}
}

func TestARetirementIsPendingWhileMostHomePeersAreAway(t *testing.T) {
	t.Parallel()
	hosts := testnet.Community(t, 3)
	desktop := testnet.Device(t, "Sam", hosts...)
	laptop := linkedDevice(t, desktop)
	until(t, "the desktop to hear from it", func() bool { return len(desktop.Running.Self.Card().Devices) == 2 })
	desktop.AwaitStatus("the directory", func(s client.Status) bool { return s.Directory == len(hosts) })
	for _, p := range []*testnet.Peer{laptop, hosts[1], hosts[2]} {
		p.Stop()
	}
	wantCode(t, tryRetiring(t, desktop, laptop.Self.Device, ""), client.CodeTimeout)
	hosts[1].Start()
	testnet.Eventually(t, "the retirement", func() error { return tryRetiring(t, desktop, laptop.Self.Device, "") })
}
