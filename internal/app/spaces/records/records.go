// Package records adds this device's own records to a space, and waits until the hosts confirm them.
package records

import (
	"context"
	"slices"
	"sync"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
)

// Ledger is the one way in which the application changes who may do what.
type Ledger struct {
	Device *identity.Device
	Node   *replicate.Node
	Vault  *vault.Vault

	Life    *lifetime.Lifetime
	Self    *self.Self
	Catalog *catalog.Catalog
	Names   *naming.Resolver

	// IntroduceHosts lets a space's hosts find each other.
	IntroduceHosts func(ctx context.Context, space authority.SpaceID)

	// NoteTimes comes before some records are added, and returns what to call once they have been.
	NoteTimes func(authority.SpaceID, []*authority.Record) (added func())

	// changing makes each change of authority see the one before it.
	changing sync.Mutex
}

// Change adds the records that build makes from a space's graph, and puts the
// keys in step with them: a new epoch after a cut, envelopes for new readers.
// build runs under the node's lock. The records are not yet durable on return.
// An error means that none was added, unless it is of [client.CodeTimeout].
func (l *Ledger) Change(space authority.SpaceID, build func(*authority.Graph) ([]*authority.Record, error)) error {
	return l.Names.Arrival.Retry(space, func() error { return l.change(space, build) })
}

func (l *Ledger) change(space authority.SpaceID, build func(*authority.Graph) ([]*authority.Record, error)) error {
	defer l.LockChanges()()
	records, err := catalog.InGraph(l.Node, space, build)
	if err != nil || len(records) == 0 {
		return err
	}
	added := l.NoteTimes(space, records)
	refusal := l.Node.AddRecords(records)
	if refusal != nil && l.Catalog.CountHeld(space, records) == 0 {
		return refusal
	}
	l.Catalog.Forget(space)
	// The records stand whatever happens to the keys, which any writer or reader can also supply.
	if slices.ContainsFunc(records, (*authority.Record).IsCut) {
		l.Life.LogFailure("making new keys", l.Vault.Rekey(space))
	}
	if slices.ContainsFunc(records, func(r *authority.Record) bool { return r.Level() == authority.Hold }) {
		l.Life.Go(func(ctx context.Context) { l.IntroduceHosts(ctx, space) })
	}
	if readers := l.newReaders(space, records); len(readers) > 0 {
		l.Life.LogFailure("sharing keys", l.Vault.Supply(space, readers))
	}
	if refusal == nil {
		added()
	}
	return apitypes.DoneHere(refusal)
}

// CheckRoom comes before a change that needs notes besides its records. A disk that is known to be full
// keeps records waiting but refuses notes, which would leave half of the change.
func (l *Ledger) CheckRoom(ctx context.Context) error { return l.Node.Sync(ctx) }

// ChangeDurably is change, and then waits for the disk.
func (l *Ledger) ChangeDurably(ctx context.Context, space authority.SpaceID, build func(*authority.Graph) ([]*authority.Record, error)) error {
	if err := l.Change(space, build); err != nil {
		return err
	}
	return apitypes.DoneHere(l.Node.Sync(ctx))
}

// newReaders returns the devices that records enrol, or whose people they let read.
func (l *Ledger) newReaders(space authority.SpaceID, records []*authority.Record) (devices []identity.DeviceID) {
	_ = l.Node.Graph(space, func(g *authority.Graph) {
		for _, record := range records {
			var chains []identity.Chain
			switch audience := record.Audience(); {
			case record.Kind() == authority.KindDevice && !g.IsHost(record.Chain().Device()):
				chains = []identity.Chain{record.Chain()}
			case record.Kind() == authority.KindSuccession:
				for _, owner := range record.Owners() {
					chains = append(chains, g.Devices(owner)...)
				}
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

// One makes a list of what a builder of one record returns.
func One(record *authority.Record, err error) ([]*authority.Record, error) {
	if err != nil {
		return nil, err
	}
	return []*authority.Record{record}, nil
}

// EnrolOwnDevices tells a space of this person's new and retired devices.
func (l *Ledger) EnrolOwnDevices(space authority.SpaceID) error {
	if l.Self.Stored.Get() == nil || l.Catalog.Membership(space) != authority.Member {
		return nil
	}
	card := l.Self.Card()
	return l.Change(space, func(g *authority.Graph) ([]*authority.Record, error) { return g.Admit(card) })
}

// LockChanges keeps every other change of authority out until unlock is called.
func (l *Ledger) LockChanges() (unlock func()) {
	l.changing.Lock()
	return l.changing.Unlock
}
