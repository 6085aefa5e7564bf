package peer

import "harborline/internal/app/audience"

// saveHandouts stores what the audience guard knows of the documents that were read.
func (p *Peer) saveHandouts() {
	if p.keptHandouts == nil {
		return
	}
	held := p.disclosure.Handed.Retain(func(out audience.Handout) bool {
		_, err := p.holder(out.Space).node.Reader.Item(out.Space, out.Version)
		return err == nil
	})
	p.life.LogFailure("remembering what was read", p.keptHandouts.Update(func([]audience.Handout) ([]audience.Handout, error) { return held, nil }))
}
