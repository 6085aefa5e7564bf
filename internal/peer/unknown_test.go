package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestAPeerThatIsBehindDoesNotDenyAPath(t *testing.T) {
	slow.Test(t)
	hosts := testnet.Community(t, 3)
	rita := testnet.New(t, peer.InitOptions{Name: "Rita"}, hosts...).Start()
	newSpace(t, rita, "paper", hosts...)
	rita.Write("paper:story.md", "A story.", client.Replicated)
	hosts[1].Stop()
	hosts[2].Stop()
	rita.Stop() // Of a space that it has just made, it knows everything.
	rita.Start()
	rita.AwaitStatus("to be behind", func(s client.Status) bool { return s.Spaces[0].State == client.Behind })
	_, err := rita.ReadAll(t.Context(), testnet.Doc("paper:new.md"), "")
	wantCode(t, err, client.CodeUnavailable)
	rita.AwaitText("paper:story.md", "A story.")
}

func TestARecoveryListsNoDeletedSpace(t *testing.T) {
	slow.Test(t)
	ctx, hosts, key := t.Context(), testnet.Community(t, 2), identity.NewRecovery()
	device := func() *testnet.Peer {
		return testnet.New(t, peer.InitOptions{Name: "Rita", Recovery: key}, hosts...).Start()
	}
	lost, spare := device(), device()
	recovered := func() []client.RecoveredSpace {
		return must(spare.Recover(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t).Spaces
	}
	newSpace(t, lost, "paper", hosts...)
	lost.Write("paper:story.md", "A story.", client.Replicated)
	until(t, "the list to be published", func() bool { return len(recovered()) > 0 })
	must(lost.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "paper"}))(t)
	until(t, "word of the deletion", func() bool { return len(must(spare.Spaces(ctx))(t)) == 0 })
	if found := recovered(); len(found) > 0 {
		t.Errorf("recovered %+v", found)
	}
}
