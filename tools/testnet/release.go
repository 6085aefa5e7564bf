package testnet

// ReleaseAll is the word of a host's operator that it need not wait for anyone to prove it after its start.
func (p *Peer) ReleaseAll() {
	p.t.Helper()
	for _, space := range p.Running.Hosting.Node.Spaces() {
		if err := p.Release(p.t.Context(), space.String()); err != nil {
			p.t.Fatal(err)
		}
	}
}
