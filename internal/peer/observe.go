package peer

import (
	"harborline/client"
	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/replicate"
)

// observeNode hears of everything that replication does, in order. It must not wait.
func (p *Peer) observeNode(e replicate.Event) {
	p.vault.Handle(e)
	p.folders.HandleNode(e)
	scope := vault.Scope{Space: e.Space, ID: e.Scope}
	switch e.Kind {
	case replicate.RecordsAdded:
		p.catalog.forget(e.Space)
		p.upkeep.mark(e.Space)
		p.watchers.publish(happening{kind: client.EventAccess, scope: vault.Scope{Space: e.Space}, records: notable(e.Records)})
	case replicate.ScopeLost:
		p.catalog.forget(e.Space)
		p.watchers.publish(happening{kind: client.EventScopeLost, scope: scope})
	case replicate.StateChanged:
		p.watchers.publish(happening{kind: client.EventState, scope: scope, resource: e.Resource})
	case replicate.BecameCurrent:
		if card := p.card.Get(); card != nil && len(card.Retirements) > 0 {
			p.upkeep.mark(e.Space)
		}
		news := happening{kind: client.EventInSync, scope: vault.Scope{Space: e.Space}}
		if p.showsDevice(e.Space, e.Device) {
			news.device = e.Device
		}
		p.watchers.publish(news)
	default:
	}
}

// observeVault hears of what has become readable. It must not wait.
func (p *Peer) observeVault(e vault.Event) {
	p.settling.Handle(e)
	p.folders.HandleVault(e)
	switch e.Kind {
	case vault.Readable:
		p.watchers.publish(happening{kind: client.EventVersion, scope: e.Scope, resource: e.Resource, version: e.Version, device: e.Author})
	case vault.Changed:
		p.watchers.publish(happening{kind: client.EventDocument, scope: e.Scope, resource: e.Resource})
	case vault.NoteChanged:
		p.catalog.forget(e.Scope.Space)
		if e.Topic != (note.Member{}).Topic() {
			p.upkeep.mark(e.Scope.Space)
		}
		p.watchers.publish(happening{kind: client.EventName, scope: e.Scope})
	case vault.Exported:
		p.logFailure("exporting unsaved work", e.Err)
		p.watchers.publish(happening{kind: client.EventExported, scope: e.Scope, exported: e.Dir})
	}
}

// notable returns the IDs of a batch of records; of a large one, the cuts and the last.
func notable(records []*authority.Record) (ids []authority.RecordID) {
	for i, record := range records {
		last := i >= len(records)-maxEventRecords/2
		if last || record.IsCut() && len(ids) < maxEventRecords/2 {
			ids = append(ids, record.ID())
		}
	}
	return ids
}
