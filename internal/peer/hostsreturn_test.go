package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// doomedDesk is a space whose three hosts are about to be lost.
func doomedDesk(t *testing.T, size int) (ana *testnet.Peer, hosts, others []*testnet.Peer, req client.ReplaceHostsRequest) {
	t.Helper()
	peers, key := testnet.Community(t, size), identity.NewRecovery()
	ana = testnet.New(t, peer.InitOptions{Name: "Ana", Recovery: key}, peers...).Start()
	ana.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	newSpace(t, ana, "desk", peers[:3]...)
	ana.Write("desk:story", "the source is Robin", client.Replicated)
	return ana, peers[:3], peers[3:], client.ReplaceHostsRequest{Space: "desk", AcceptCost: true, Recovery: string(key.Marshal())}
}

func TestReplacedHostsThatReturnLeadAColleagueToTheNewOnes(t *testing.T) {
	testnet.Virtual(t, testReplacedHostsThatReturnLeadAColleagueToTheNewOnes)
}

func testReplacedHostsThatReturnLeadAColleagueToTheNewOnes(t *testing.T) {
	ana, old, others, req := doomedDesk(t, 6)
	ben := testnet.Device(t, "Ben", others...)
	ana.Share(ben, "desk", client.Write)
	ben.AwaitText("desk:story", "the source is Robin")
	ben.Stop()
	ana.Stop()
	for _, p := range old {
		p.Stop()
	}
	must(ana.Start().ReplaceHosts(t.Context(), req))(t)
	ana.Write("desk:story", "the source is unnamed", client.Replicated)
	ana.Stop()
	for _, p := range old {
		p.Start()
	}
	ben.Start().AwaitText("desk:story", "the source is unnamed")
}

func TestGivingUpHostsSeatsNoSilentPeer(t *testing.T) {
	testnet.Virtual(t, testGivingUpHostsSeatsNoSilentPeer)
}

func testGivingUpHostsSeatsNoSilentPeer(t *testing.T) {
	ana, old, others, req := doomedDesk(t, 7)
	silent := others[0]
	silent.Stop()
	must(ana.AddHost(t.Context(), "desk", silent.Self.Card))(t)
	ana.Stop()
	abandon := client.AbandonRequest{Space: "desk", AcceptCost: true, Recovery: req.Recovery}
	for _, p := range old {
		p.Stop()
		abandon.Hosts = append(abandon.Hosts, p.Self.Device)
	}
	_, err := ana.Start().AbandonHosts(t.Context(), abandon)
	wantCode(t, err, client.CodeConflict)
	hosts := must(ana.ReplaceHosts(t.Context(), req))(t)
	if len(hosts) != 3 || slices.ContainsFunc(hosts, func(h client.Host) bool { return h.Device == silent.Self.Device }) {
		t.Fatalf("the hosts are %+v", hosts)
	}
	ana.Write("desk:story", "later", client.Replicated)
}
