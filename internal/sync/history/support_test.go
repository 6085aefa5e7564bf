package history

import (
	"slices"
	"testing"

	"harborline/internal/sync/item"
)

func TestAHostVouchesOnlyForWhatALeaseFollowedBeforeTheRevocation(t *testing.T) {
	c := newCast(t)
	host, inTime := c.peer(c.host), c.version(c.writer)
	late := c.version(c.writer, inTime)
	host.take(inTime)
	leased := host.Last()

	revocation := must(c.graph.Revoke(c.owner, c.writersGrant, false))
	add(t, c.graph, revocation)
	host.space.Arrivals.NoteRecord(revocation, host.Last(), leased, false)
	host.space.AfterRevocation(false)
	if len(host.published) != 1 || host.published[0].Kind != item.Vouch || !slices.Equal(host.published[0].Needs, idsOf(inTime)) {
		t.Fatalf("the host signed %d items, and should vouch for one version", len(host.published))
	}
	host.take(late)
	host.scope.RecountAndTell(host.scope.InTime())
	host.expectHeads("on the host", inTime)

	reader := c.peer(c.reader)
	reader.take(inTime, late)
	reader.expectHeads("before the vouch has come")
	reader.take(host.published...)
	reader.expectHeads("with the vouch", inTime)
}
