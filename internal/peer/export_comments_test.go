package peer

import (
	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

func (p *Peer) placeOf(doc client.Document) (vault.Scope, item.ResourceID) {
	id, _ := authority.ParseScopeID(doc.Scope)
	space, _ := p.catalog.SpaceOf(id)
	resource, _ := item.ParseResourceID(doc.Resource)
	return vault.Scope{Space: space, ID: id}, resource
}

// CountRemarks counts the versions that are stored in a document's margin.
func (p *Peer) CountRemarks(doc client.Document) int {
	in, resource := p.placeOf(doc)
	return len(p.node.Reader.History(in.Space, vault.MarginOf(in, resource)))
}

// OpenRemarks returns all that this device's keys open of them.
func (p *Peer) OpenRemarks(doc client.Document) (data string) {
	in, resource := p.placeOf(doc)
	remarks, _, _ := p.vault.Margin(p.life.Ctx, in, resource)
	for _, r := range remarks {
		data += string(r.Data)
	}
	return data
}
