package peer

import (
	"harborline/internal/app/settle"
	"harborline/internal/content/vault"
)

// newSettleWatcher returns what settles this device's work in the background.
func (p *Peer) newSettleWatcher() *settle.Watcher {
	current := func(in vault.Scope) bool { return p.node.Freshness(in.Space, in.ID).State.Current() }
	return settle.NewWatcher(settle.Settler{Vault: p.vault, Node: p.node, Device: p.device.ID()}, current, func(err error) { p.life.LogFailure("settling concurrent versions", err) })
}
