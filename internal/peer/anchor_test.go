package peer_test

import (
	"path/filepath"
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// A host that is killed marks nothing as it stops, so a backup from before a cut must be told apart by then.
func TestARunningHostReplacesItsAnchorAfterEachCut(t *testing.T) {
	c := newColleagues(t)
	anchors := func() []string {
		return must(filepath.Glob(filepath.Join(peer.StoreDir(c.host.Config.Home), "anchor-*")))(t)
	}
	for _, leaver := range []*testnet.Peer{c.ben, c.cat} { // The second cut comes within the pause between anchors.
		var before []string
		until(t, "one anchor", func() bool { // There are two while one is being replaced.
			before = anchors()
			return len(before) == 1
		})
		must(c.ana.Revoke(t.Context(), client.RevokeRequest{Who: leaver.Self.Card, Scope: "news"}))(t)
		until(t, "a new anchor in place of the old", func() bool {
			now := anchors()
			return len(now) == 1 && !slices.Equal(now, before)
		})
	}
}
