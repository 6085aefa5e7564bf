package peer

import (
	"harborline/internal/app/events"
	"harborline/internal/app/note"
	"harborline/internal/content/vault"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// observeNode hears of everything that replication does, in order. It must not wait.
func (p *Peer) observeNode(e replicate.Event) {
	p.vault.Handle(e)
	p.folders.HandleNode(e)
	scope := vault.Scope{Space: e.Space, ID: e.Scope}
	switch e.Kind {
	case replicate.RecordsAdded:
		p.catalog.Forget(e.Space)
		p.upkeep.Mark(e.Space)
		p.watchers.Publish(events.Happening{Kind: schema.EventAccess, Scope: vault.Scope{Space: e.Space}, Records: events.Notable(e.Records)})
	case replicate.ScopeLost:
		p.catalog.Forget(e.Space)
		p.watchers.Publish(events.Happening{Kind: schema.EventScopeLost, Scope: scope})
	case replicate.StateChanged:
		p.watchers.Publish(events.Happening{Kind: schema.EventState, Scope: scope, Resource: e.Resource})
	case replicate.BecameCurrent:
		if card := p.Self.Stored.Get(); card != nil && len(card.Retirements) > 0 {
			p.upkeep.Mark(e.Space)
		}
		news := events.Happening{Kind: schema.EventInSync, Scope: vault.Scope{Space: e.Space}}
		if p.catalog.ShowsDevice(e.Space, e.Device) {
			news.Device = e.Device
		}
		p.watchers.Publish(news)
	default:
	}
}

// observeVault hears of what has become readable. It must not wait.
func (p *Peer) observeVault(e vault.Event) {
	p.settling.Handle(e)
	p.folders.HandleVault(e)
	switch e.Kind {
	case vault.Readable:
		p.watchers.Publish(events.Happening{Kind: schema.EventVersion, Scope: e.Scope, Resource: e.Resource, Version: e.Version, Device: e.Author})
	case vault.Changed:
		p.watchers.Publish(events.Happening{Kind: schema.EventDocument, Scope: e.Scope, Resource: e.Resource})
	case vault.NoteChanged:
		p.catalog.Forget(e.Scope.Space)
		if e.Topic != (note.Member{}).Topic() {
			p.upkeep.Mark(e.Scope.Space)
		}
		p.watchers.Publish(events.Happening{Kind: schema.EventName, Scope: e.Scope})
	case vault.Exported:
		p.life.LogFailure("exporting unsaved work", e.Err)
		p.watchers.Publish(events.Happening{Kind: schema.EventExported, Scope: e.Scope, Exported: e.Dir})
	}
}
