package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

// The old key is a member that never answers, so the space is never current.
func TestARecoveryDoesNotWaitForAHostlessSpaceThatIsHere(t *testing.T) {
	t.Parallel()
	ctx, key, hosts := t.Context(), identity.NewRecovery(), testnet.Community(t, 1)
	p, request := deviceOf(t, key, hosts), client.RecoveryRequest{Recovery: key.Secret()}
	must(p.CreateSpace(ctx, client.SpaceRequest{Name: "solo", NoHosts: true}))(t)
	must(p.Running.Devices.ReplaceKey(ctx, request))(t)
	p.Stop()
	if found := must(p.Start().Recover(ctx, request))(t).Spaces; len(found) != 1 || !found[0].Arrived || found[0].Locked {
		t.Fatalf("the spaces are %+v", found)
	}

	until(t, "the list to be at a home peer", p.Running.ListPublished)
	p.Stop()
	request.Timeout = client.Duration(5 * time.Second)
	other := testnet.New(t, peer.InitOptions{Recovery: key}, hosts...).Start()
	var found client.Recovered
	until(t, "the list", func() (came bool) {
		found, _ = other.Recover(ctx, request)
		return len(found.Spaces) == 1
	})
	if found.Spaces[0].Arrived {
		t.Error("it has arrived on a device that never had it")
	}
}

func TestARenewalOnAFullDiskChangesNothingOrSaysSo(t *testing.T) {
	t.Parallel()
	for name, noticed := range map[string]bool{"before a write has failed": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, key, disk := t.Context(), identity.NewRecovery(), crashfs.New(1)
			p := testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, testnet.Community(t, 1)...)
			p.Config.FS = disk
			p.Start().AwaitStatus("to attach to a home peer", func(s client.Status) bool { return s.Attached })
			newSpace(t, p, "desk")
			p.Write("desk:a", "text", client.Replicated)
			disk.SetCapacity(0)
			defer disk.SetCapacity(-1)
			if noticed {
				_, _ = p.Put(ctx, testnet.Doc("desk:filler"), strings.NewReader("no room"), client.WriteOptions{})
				until(t, "the disk to be full", func() bool { return p.Sync(ctx) != nil })
			}
			_, err := p.Running.Devices.ReplaceKey(ctx, client.RecoveryRequest{Recovery: key.Secret()})
			if err == nil || noticed && client.CodeOf(err) == client.CodeInDoubt {
				t.Fatalf("it answered %v", err)
			}
			if devices := must(p.Devices(ctx))(t); len(devices) != 1 && client.CodeOf(err) != client.CodeInDoubt {
				t.Errorf("it failed with %q, and the devices are now %+v", err, devices)
			}
		})
	}
}

func TestARecoveryStillWaitsForASpaceThatHasHostsOrWasKeptOff(t *testing.T) {
	t.Parallel()
	for name, keptOff := range map[string]bool{"with hosts": false, "kept off": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, key, hosts := t.Context(), identity.NewRecovery(), testnet.Community(t, 2)
			p := deviceOf(t, key, hosts)
			if keptOff {
				space := must(p.CreateSpace(ctx, client.SpaceRequest{Name: "solo", NoHosts: true}))(t).Space
				p.Write("solo:note", "note", client.Local)
				other := independentOf(t, p, key)
				other.AwaitText("solo:note", "note")
				req := client.KeepOffRequest{Device: p.Self.Device, Space: space, Recovery: key.Secret(), Waiting: client.Waiting{NoWait: true}}
				until(t, "the note to be saved, so that the space can be kept off", func() bool {
					_, err := p.KeepOff(ctx, req)
					return err == nil
				})
				other.Stop()
				must(p.Running.Devices.ReplaceKey(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
			} else {
				newSpace(t, p, "paper", hosts[1])
				p.Write("paper:note", "note", client.Saved)
				hosts[1].Stop()
			}
			p.Stop()
			p.Start()
			var found client.Recovered
			until(t, "the list", func() bool {
				found, _ = p.Recover(ctx, client.RecoveryRequest{Recovery: key.Secret(), Timeout: client.Duration(8 * time.Second)})
				return len(found.Spaces) == 1
			})
			if found.Spaces[0].Arrived {
				t.Error("it has arrived, though nobody who has it is online")
			}
		})
	}
}
