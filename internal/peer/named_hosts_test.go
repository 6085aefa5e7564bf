package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

// foundWithoutPolicy makes a space as 0.3.0 did, with hosts that its device chose.
func foundWithoutPolicy(t *testing.T, owner *testnet.Peer, hosts []*testnet.Peer) authority.SpaceID {
	t.Helper()
	s := owner.Running.Hosting
	genesis := must(authority.Found(s.Device, authority.Charter{}, identity.NewSeed()))(t)
	g, all := must(authority.New(genesis))(t), []*authority.Record{genesis}
	add := func(records []*authority.Record) {
		for _, r := range records {
			if err := g.Add(r); err != nil {
				t.Fatal(err)
			}
		}
		all = append(all, records...)
	}
	add(must(g.Admit(s.Self.Card()))(t))
	for _, host := range hosts {
		add(must(s.HostRecords(g, must(s.HostCard(t.Context(), host.Self.Card))(t)))(t))
	}
	if err := s.Node.AddRecords(all); err != nil {
		t.Fatal(err)
	}
	if err := s.Catalog.WriteNote(catalog.RootOf(g.Space()), note.Name{Path: []string{"desk"}}); err != nil {
		t.Fatal(err)
	}
	return g.Space()
}

func TestAFirstPolicyLeavesOutTheHostsThatAnOwnerAdded(t *testing.T) {
	t.Parallel()
	for name, founding := range map[string]int{"made with hosts": 3, "made offline": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, peers := t.Context(), testnet.Community(t, founding+1)
			ana := testnet.Device(t, "Ana", peers...)
			s, space := ana.Running.Hosting, foundWithoutPolicy(t, ana, peers[:founding])
			must(ana.AddHost(ctx, "desk", peers[founding].Self.Card))(t)
			ana.Write("desk:a", "text", client.Replicated)
			replaceable := func() (inForce bool, hosts []string) {
				_ = s.Node.Graph(space, func(g *authority.Graph) {
					inForce = g.Policy().InForce()
					for _, host := range g.Appointed() {
						if g.Replaceable(host) {
							hosts = append(hosts, host.String())
						}
					}
				})
				return inForce, hosts
			}
			until(t, "the first policy", func() bool {
				s.Review(ctx)
				inForce, _ := replaceable()
				return inForce
			})
			if _, hosts := replaceable(); len(hosts) != founding || slices.Contains(hosts, peers[founding].Self.Device) {
				t.Errorf("replaceable: %v, want the %d founding hosts", hosts, founding)
			}
			must(ana.AutoHosts(ctx, "desk"))(t)
			if _, hosts := replaceable(); len(hosts) != len(peers) {
				t.Errorf("replaceable after host auto: %v, want all %d", hosts, len(peers))
			}
		})
	}
}

// Another owner's device can get the record before the note that says "by hand". In a space that never had a policy, nothing else tells it.
func TestADismissalThatHasOutrunItsNoteIsLeftAlone(t *testing.T) {
	testnet.Virtual(t, testADismissalThatHasOutrunItsNoteIsLeftAlone)
}

func testADismissalThatHasOutrunItsNoteIsLeftAlone(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 4)
	ana := testnet.Device(t, "Ana", peers...)
	online := offline(ana) // So that no review comes before the dismissal.
	s, space := ana.Running.Hosting, foundWithoutPolicy(t, ana, peers[:3])
	must(0, s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		cut, err := g.Revoke(s.Device, records.HoldGrants(g, g.Hosts()[:1])[0].ID, false)
		return []*authority.Record{cut}, err
	}))(t)
	online()
	ana.Write("desk:a", "text", client.Replicated)
	ana.AwaitStatus("to be in sync", func(s client.Status) bool { return s.Attached && s.Spaces[0].State == client.InSync })
	ana.Running.ReviewHosts(ctx)
	awaitPending(ana, false) // The host is listed until the others have signed the next roster.
	if hosts := must(ana.Hosts(ctx, "desk"))(t); len(hosts) != 2 {
		t.Errorf("the hosts are %+v", hosts)
	}
}
