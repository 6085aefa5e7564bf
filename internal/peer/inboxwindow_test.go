package peer

import "time"

// SetInboxWindow changes how long the inbox shows a change.
func (p *Peer) SetInboxWindow(window time.Duration) { p.inbox.SetWindow(window) }
