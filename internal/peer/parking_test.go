package peer_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/tools/testnet"
)

const nextRules = authority.LatestRules + 1

// upgrade restarts peers as a release that knows the next rule set, and starts it.
func upgrade(peers ...*testnet.Peer) {
	for _, p := range peers {
		p.Stop()
		p.Config.Version, p.Config.Rules = "99.0.0", nextRules
		p.Start()
	}
}

func standingIn(t *testing.T, p *testnet.Peer, space string) client.SpaceStatus {
	t.Helper()
	all := must(p.Status(t.Context()))(t).Spaces
	return all[slices.IndexFunc(all, func(s client.SpaceStatus) bool { return s.Space == space })]
}

func awaitParked(t *testing.T, space string, parked bool, peers ...*testnet.Peer) {
	t.Helper()
	for _, p := range peers {
		until(t, fmt.Sprint(p.Self.Name, " to be parked: ", parked), func() bool { return standingIn(t, p, space).Parked == parked })
	}
}

// sentKinds notes the kinds of message that a peer sends.
type sentKinds struct {
	mu    sync.Mutex
	kinds map[string]bool
}

func tapKinds(p *testnet.Peer) *sentKinds {
	sent := &sentKinds{kinds: map[string]bool{}}
	p.Stop()
	p.Config.Tap = func(_ identity.DeviceID, frame [][]byte) {
		_, m, _ := protocol.Decode(bytes.Join(frame, nil))
		kind := strings.TrimPrefix(fmt.Sprintf("%T", m), "*protocol.")
		if r, ok := m.(*protocol.Renewed); ok && r.Usual == protocol.NotRenewed && len(r.Except) == 0 {
			kind = "NotRenewed"
		} else if beat, ok := m.(*protocol.Progress); ok && len(beat.Notes) == 0 {
			kind = "Beat"
		}
		sent.mu.Lock()
		defer sent.mu.Unlock()
		sent.kinds[kind] = true
	}
	p.Start()
	return sent
}

// takeBeyond returns those sent since the last call that are not listed.
func (s *sentKinds) takeBeyond(harmless string) (kinds []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for kind := range s.kinds {
		if !slices.Contains(strings.Fields(harmless), kind) {
			kinds = append(kinds, kind)
		}
	}
	clear(s.kinds)
	return kinds
}

func TestAPeerThatIsTooOldParksOneSpace(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		sent := tapKinds(hosts[2])
		ana, ben, sam := testnet.Device(t, "Ana", hosts[0]), testnet.Device(t, "Ben", hosts[0]), testnet.Device(t, "Sam", hosts[0])
		desk := newSpace(t, ana, "desk", hosts...).Space
		newSpace(t, ben, "other", hosts[:2]...)
		ana.Share(ben, "desk", client.Write)
		ana.Share(sam, "desk", client.Write)
		ben.Share(sam, "other", client.Write)
		ana.Write("desk:first.md", "first", client.Replicated)
		ben.AwaitText("desk:first.md", "first")

		upgrade(ana, hosts[0])
		time.Sleep(2 * time.Minute)
		ana.Write("desk:second.md", "one host of three is not enough", client.Saved)
		ben.AwaitText("desk:second.md", "one host of three is not enough")

		ben.Stop()
		line := new(testnet.Network)
		ben.Config.Network = line
		resume := line.Silence("harborline-sync")
		ben.Start().Write("desk:unsent.md", "written meanwhile", client.Local)
		upgrade(hosts[1])
		awaitParked(t, desk, true, hosts[2], sam)
		resume()
		awaitParked(t, desk, true, ben)
		sent.takeBeyond("")

		ana.Write("desk:third.md", "third", client.Saved)
		if r := must(ana.Revoke(ctx, client.RevokeRequest{Who: sam.Self.Card, Scope: "desk", Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}}))(t); !r.Confirmation.Confirmed {
			t.Errorf("the removal is not confirmed: %+v", r)
		}
		time.Sleep(3 * time.Minute)
		hosts[2].Stop()
		hosts[2].Start()
		time.Sleep(time.Minute)
		if kinds := sent.takeBeyond("Hello Beat Ping Pong Open SetMode Close Update Heads Renew NotRenewed"); len(kinds) > 0 {
			t.Errorf("the parked host sent %v", kinds)
		}
		if problems := strings.Join(standingIn(t, ana, desk).Problems, "\n"); !strings.Contains(problems, "until its operator upgrades") || strings.Contains(problems, "another host") {
			t.Errorf("the owner is told: %s", problems)
		}
		ben.Write("other:note.md", "carries on", client.Saved)
		sam.AwaitText("other:note.md", "carries on")

		for _, p := range append(hosts, ana) {
			p.Stop()
		}
		ben.Stop()
		ben.Start() // With nobody in reach, it knows from its disk.
		status := must(ben.Status(ctx))(t)
		if s := standingIn(t, ben, desk); !s.Parked || s.State == client.InSync || s.Serving || s.Name != "desk" || s.Unsaved != 1 || len(status.Outdated) != 1 {
			t.Errorf("a parked device says %+v, and %q", s, status.Outdated)
		}
		for _, err := range []error{
			second(ben.ReadAll(ctx, testnet.Doc("desk:first.md"), "")),
			second(ben.List(ctx, desk, client.ListOptions{})),
			second(ben.Can(ctx, sam.Self.Card, client.Read, "desk")),
			second(ben.Who(ctx, "desk")),
			second(ben.Put(ctx, testnet.Doc("desk:new.md"), strings.NewReader("new"), client.WriteOptions{})),
		} {
			wantCode(t, err, client.CodeUpgrade)
		}
		for i, err := range []error{ // What spans all spaces still works.
			second(ben.Scopes(ctx, "")), second(ben.Spaces(ctx)), second(ben.SetAside(ctx, "")), second(ben.Publications(ctx, "")), second(ben.Devices(ctx)),
			second(ben.Inbox(ctx, client.InboxOptions{})), second(ben.Questions(ctx, client.Doc{})), second(ben.Invitations(ctx)),
		} {
			if err != nil {
				t.Errorf("request %d: %v", i, err)
			}
		}
		if found := must(ben.Search(ctx, client.SearchRequest{Query: "first"}))(t); len(found.Hits) > 0 || len(found.LeftOut) == 0 {
			t.Errorf("a search found %+v", found)
		}

		for _, p := range append(hosts, ana) {
			p.Start()
		}
		time.Sleep(time.Minute)
		began := time.Now()
		upgrade(ben, hosts[2])
		ben.AwaitText("desk:third.md", "third")
		ana.AwaitText("desk:unsent.md", "written meanwhile")
		until(t, "the host to catch up", func() bool { return standingIn(t, hosts[2], desk).State == client.InSync })
		if took := time.Since(began); took > time.Minute {
			t.Errorf("catching up took %v", took)
		}
		if answer := must(ben.Can(ctx, sam.Self.Card, client.Read, "desk"))(t); answer.Allowed || answer.Rules != nextRules {
			t.Errorf("after the upgrade the answer is %+v", answer)
		}
	})
}

func second[T any](_ T, err error) error { return err }

// raiseAs has a device sign a raise, whatever the hosts can read.
func raiseAs(t *testing.T, p *testnet.Peer, space string) {
	t.Helper()
	upgrade(p)
	if err := p.Running.Raise(must(authority.ParseSpaceID(space))(t), nextRules); err != nil {
		t.Fatal(err)
	}
}

func TestAStolenOwnersDeviceCannotParkASpaceForGood(t *testing.T) {
	for _, hostCount := range []int{0, 3} {
		for _, retiredFirst := range []bool{false, true} {
			testnet.RunVirtual(t, fmt.Sprintf("%d hosts, retired first: %t", hostCount, retiredFirst), func(t *testing.T) {
				ctx, peers := t.Context(), testnet.Community(t, hostCount)
				ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
				desk := newSpace(t, ana, "desk", peers...).Space
				ana.Share(ben, "desk", client.Write)
				stolen := linkedDevice(t, ana)
				ana.Write("desk:first.md", "first", client.Saved)
				stolen.AwaitText("desk:first.md", "first")
				time.Sleep(time.Minute)
				retire := func() {
					if _, err := ana.RetireDevice(ctx, client.RetireRequest{Device: stolen.Self.Device}); err != nil && client.CodeOf(err) != client.CodeTimeout {
						t.Fatal(err)
					}
				}
				if retiredFirst {
					stolen.Stop()
					retire()
					time.Sleep(time.Minute)
					stolen.Config.Network = new(testnet.Network)
					resume := stolen.Config.Network.(*testnet.Network).Silence("harborline-sync")
					raiseAs(t, stolen, desk)
					resume()
					time.Sleep(time.Minute)
				} else {
					raiseAs(t, stolen, desk)
					if time.Sleep(time.Minute); standingIn(t, ana, desk).Parked != (hostCount == 0) || hostCount > 0 && standingIn(t, peers[0], desk).Parked {
						t.Errorf("after a raise that no host reads, the owner says %+v", standingIn(t, ana, desk))
					}
					retire()
				}
				awaitParked(t, desk, false, ana, ben)
				ana.Write("desk:second.md", "second", client.Saved)
				ben.AwaitText("desk:second.md", "second")
			})
		}
	}
}

func TestAParkedHostKeepsItsRecordsAndNobodyWaitsForThem(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		hosts := testnet.Community(t, 3)
		sent := tapKinds(hosts[2])
		ana, ben, sam := testnet.Device(t, "Ana", hosts[0]), testnet.Device(t, "Ben", hosts[0]), testnet.Device(t, "Sam", hosts[0])
		desk := newSpace(t, ana, "desk", hosts...).Space
		ana.Share(ben, "desk", client.Read)
		ana.Write("desk:first.md", "first", client.Replicated)
		ben.AwaitText("desk:first.md", "first")
		ben.Stop()
		ana.Share(sam, "desk", client.Read)
		upgrade(ana, hosts[0], hosts[1])
		awaitParked(t, desk, true, hosts[2])
		for _, p := range []*testnet.Peer{ana, sam, hosts[0], hosts[1]} {
			p.Stop()
		}
		sent.takeBeyond("")

		ben.Start()
		for range 60 {
			if time.Sleep(time.Second); string(must(ben.ReadAll(t.Context(), testnet.Doc("desk:first.md"), ""))(t)) != "first" {
				t.Fatal("the reader has another text")
			}
		}
		if kinds := sent.takeBeyond("Hello Beat Ping Pong Open SetMode Close Update Renew NotRenewed"); !slices.Equal(kinds, []string{"Heads"}) {
			t.Errorf("the parked host sent %v", kinds)
		}
	})
}

func TestAParkedDeviceStillRetiresAnother(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		hosts := testnet.Community(t, 3)
		ana, ben := testnet.Device(t, "Ana", hosts[0]), testnet.Device(t, "Ben", hosts[0])
		desk := newSpace(t, ana, "desk", hosts...).Space
		ana.Share(ben, "desk", client.Read)
		stolen := linkedDevice(t, ben)
		ana.Write("desk:first.md", "first", client.Replicated)
		stolen.AwaitText("desk:first.md", "first")
		stolen.Stop()
		upgrade(append(hosts, ana)...)
		awaitParked(t, desk, true, ben)
		time.Sleep(time.Minute)

		records := func() int {
			var text strings.Builder
			if err := ana.ExportRecords(t.Context(), desk, &text); err != nil {
				t.Fatal(err)
			}
			return len(strings.Fields(text.String()))
		}
		before := records()
		if _, err := ben.RetireDevice(t.Context(), client.RetireRequest{Device: stolen.Self.Device}); err != nil && client.CodeOf(err) != client.CodeTimeout {
			t.Fatal(err)
		}
		until(t, "the owner to have the retirement", func() bool { return records() > before })
	})
}

func TestANewcomerThatIsTooOldIsToldToUpgrade(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 2)
		ana, ben := testnet.Device(t, "Ana", hosts[0]), testnet.Device(t, "Ben", hosts[0])
		upgrade(hosts[0], ana)
		newSpace(t, ana, "desk", hosts[0])
		ana.Write("desk:first.md", "first", client.Saved)
		time.Sleep(time.Minute)
		granted := must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Read}))(t)
		wantCode(t, second(ben.JoinWith(ctx, client.JoinRequest{Link: granted.Link})), client.CodeUpgrade)
		upgrade(ben)
		ben.AwaitText("desk:first.md", "first")
	})
}

func TestHealthCountsPeersAndDevicesByRelease(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		hosts := testnet.Community(t, 3)
		ana := testnet.Device(t, "Ana", hosts[0])
		testnet.Device(t, "Ben", hosts[0])
		testnet.Device(t, "Sam", hosts[0])
		upgrade(ana, hosts[1], hosts[2])
		time.Sleep(5 * time.Minute) // Each device has a second link by now.
		want := []client.ReleaseCount{{Version: "99.0.0", Peers: 2, Devices: 1}, {Version: must(hosts[0].Status(t.Context()))(t).Version, Peers: 1, Devices: 2}}
		if got := must(hosts[0].NetworkHealth(t.Context()))(t).Releases; !slices.Equal(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}
