package peer

// GatewayAddress returns the TCP address of the HTTP gateway, or "" if it is off.
func (p *Peer) GatewayAddress() string { return p.home.Settings.Get().Gateway }
