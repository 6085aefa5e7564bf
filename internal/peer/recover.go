package peer

// Restart receives when the home has a new device key, or has gained or lost its passphrase.
// Whoever runs the peer then closes it and starts it again, with [home.Home.Passphrase].
func (p *Peer) Restart() <-chan struct{} { return p.restart }
