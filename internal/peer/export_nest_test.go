package peer

// AliasHomes lists the homes in the nest, whole or not.
func (p *Peer) AliasHomes() ([]string, error) { return p.Aliases.nest.Homes() }
