package peer

import (
	"context"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// change adds the records that build makes from a space's graph, and puts the
// keys in step with them: a new epoch after a cut, envelopes for new readers.
// build runs under the node's lock. The records are not yet durable on return.
// An error means that none was added, unless it is of [client.CodeTimeout].
func (p *Peer) change(space authority.SpaceID, build func(*authority.Graph) ([]*authority.Record, error)) error {
	p.changing.Lock()
	defer p.changing.Unlock()
	records, err := inGraph(p, space, build)
	if err != nil || len(records) == 0 {
		return err
	}
	refusal := p.node.AddRecords(records)
	if refusal != nil && p.countHeld(space, records) == 0 {
		return refusal
	}
	p.catalog.forget(space)
	// The records stand whatever happens to the keys, which any writer or reader can also supply.
	if slices.ContainsFunc(records, (*authority.Record).IsCut) {
		p.logFailure("making new keys", p.vault.Rekey(space))
	}
	if slices.ContainsFunc(records, func(r *authority.Record) bool { return r.Level() == authority.Hold }) {
		p.Go(func(ctx context.Context) { p.introduceHosts(ctx, space) })
	}
	if readers := p.newReaders(space, records); len(readers) > 0 {
		p.logFailure("sharing keys", p.vault.Supply(space, readers))
	}
	return doneHere(refusal)
}

// changeDurably is change, and then waits for the disk.
func (p *Peer) changeDurably(ctx context.Context, space authority.SpaceID, build func(*authority.Graph) ([]*authority.Record, error)) error {
	if err := p.change(space, build); err != nil {
		return err
	}
	return doneHere(p.node.Sync(ctx))
}

// failed reports whether an error from a change means that it was not made.
func failed(err error) bool { return err != nil && client.CodeOf(err) != client.CodeTimeout }

// newReaders returns the devices that records enrol, or whose people they let read.
func (p *Peer) newReaders(space authority.SpaceID, records []*authority.Record) (devices []identity.DeviceID) {
	_ = p.node.Graph(space, func(g *authority.Graph) {
		for _, record := range records {
			var chains []identity.Chain
			switch audience := record.Audience(); {
			case record.Kind() == authority.KindDevice && !g.IsHost(record.Chain().Device()):
				chains = []identity.Chain{record.Chain()}
			case record.Kind() != authority.KindGrant || record.Level() < authority.Read:
			case audience.Scope != authority.ScopeID{}:
				chains = g.Readers(audience.Scope)
			default:
				chains = g.Devices(audience.Person)
			}
			for _, chain := range chains {
				devices = append(devices, chain.Device())
			}
		}
	})
	return codec.SortIDs(devices)
}

// inGraph asks a question of a space's graph, under the node's lock.
func inGraph[T any](p *Peer, space authority.SpaceID, ask func(*authority.Graph) (T, error)) (answer T, err error) {
	if missing := p.node.Graph(space, func(g *authority.Graph) { answer, err = ask(g) }); missing != nil {
		return answer, missing
	}
	return answer, err
}

// one makes a list of what a builder of one record returns.
func one(record *authority.Record, err error) ([]*authority.Record, error) {
	if err != nil {
		return nil, err
	}
	return []*authority.Record{record}, nil
}

// enrolOwnDevices tells a space of this person's new and retired devices.
func (p *Peer) enrolOwnDevices(space authority.SpaceID) error {
	if p.card.Get() == nil || p.membership(space) != authority.Member {
		return nil
	}
	card := p.Card()
	return p.change(space, func(g *authority.Graph) ([]*authority.Record, error) { return g.Admit(card) })
}
