package check

import (
	"context"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// report speaks as a fellow host would. It has some new items and another sum, and has delivered the items to the reader.
func (d *drill) report(p *puppet, space authority.SpaceID, ids ...item.ID) {
	set := protocol.Set{Scope: space.Root()}
	p.say(0, &protocol.Progress{Notes: []protocol.Note{{Channel: spaceChannel, Set: set, IDs: ids}, {Channel: spaceChannel, Set: set, Sum: identity.NewSeed()}}})
	p.say(spaceChannel, &protocol.Reached{Scope: set.Scope, IDs: ids, Readers: []protocol.ReaderTag{protocol.TagOf(d.reader.Peer.Device)}})
}

// reportInVain has someone with no access report to a host, which must neither ask for what was named nor say how far it has got itself.
func (d *drill) reportInVain(ctx context.Context, id ID, who string, as *identity.Device, heads []authority.RecordID, doc *document) error {
	return d.withPuppet(ctx, as, d.hosts[0], protocol.Full, heads, func(p *puppet) error {
		d.report(p, d.space, doc.ID, identity.NewSeed())
		answer, err := p.await(ctx, nextBeat, func(m protocol.Message) bool {
			switch m := m.(type) {
			case *protocol.Progress:
				return len(m.Notes) > 0
			case *protocol.Want, *protocol.Hint, *protocol.Reached, *protocol.Compare, *protocol.Compared:
				return true
			}
			return false
		})
		d.found.expect(err != nil, id, "host %v answered the progress of %s with %.70s", short(d.hosts[0].device), who, describe(answer))
		return ctx.Err()
	})
}
