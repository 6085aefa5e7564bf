package peer

import (
	"harborline/internal/sync/item"
)

// PublicContent is a public document as an outsider may read it.
type PublicContent struct {
	Content
	Path string
}

// OpenPublic opens a public document that this peer hosts, if the gate would show it to an outsider.
func (p *Peer) OpenPublic(resource item.ResourceID) (*PublicContent, bool) {
	public, err := p.node.Public(resource)
	if err != nil || public.Deleted {
		return nil, false
	}
	return &PublicContent{Content{public.NewReader(public), resource.String(), public.Version.ID.String(), public.Size()}, public.Path}, true
}

// GatewayAddress returns the TCP address of the HTTP gateway, or "" if it is off.
func (p *Peer) GatewayAddress() string { return p.home.Settings.Get().Gateway }
