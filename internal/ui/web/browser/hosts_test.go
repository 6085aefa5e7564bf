//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestAnOwnerIsWarnedOfOneProviderAndReplacesItsHosts(t *testing.T) {
	t.Parallel()
	spare, key := testnet.Community(t, 1)[0], identity.NewRecovery()
	rented := peer.InitOptions{Community: true, Settings: client.Settings{Policy: client.Policy{Provider: "cheap"}}}
	first, second := testnet.New(t, rented, spare).Start(), testnet.New(t, rented, spare).Start()
	editor := testnet.New(t, peer.InitOptions{Name: "Editor", Recovery: key}, spare).Start()
	editor.AwaitStatus("to know every peer", func(s client.Status) bool { return s.Attached && s.Directory == 3 })
	must(editor.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier", Hosts: []string{first.Self.Card, second.Self.Card}}))(t)
	a := open(t, editor)
	a.click("Courier")
	a.click("Who can see this")
	a.see("2 hosts keep", "are at one provider, cheap")

	first.Stop()
	second.Stop()
	editor.AwaitStatus("to miss the hosts", func(s client.Status) bool { return s.Spaces[0].State == client.Offline })
	a.click("Replace lost hosts")
	a.seeIn("dialog", "A revocation that only those hosts had is forgotten")
	a.set("recovery", string(key.Marshal()))
	a.submit("Replace them")
	a.see("1 host keeps")
	a.seeNo("main", "at one provider")
}
