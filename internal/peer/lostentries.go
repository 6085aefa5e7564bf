package peer

import (
	"slices"
	"strings"

	"harborline/internal/net/mesh"
	"harborline/internal/sync/store"
)

func (p *Peer) allStores() []*store.Store {
	all := []*store.Store{p.everyday().store}
	for _, q := range p.everyday().Aliases.running() {
		all = append(all, q.store)
	}
	return all
}

// hasLostEntries reports whether the disk has destroyed entries so wholly that nothing says what they were, nor so whether they have come back.
func (p *Peer) hasLostEntries() bool {
	return slices.ContainsFunc(p.allStores(), (*store.Store).HasLoss)
}

func (p *Peer) lostFiles() []string {
	h := p.everyday().home
	return slices.Concat(h.Missing(), h.PutBack())
}

func (p *Peer) allMeshes() []*mesh.Mesh {
	all := []*mesh.Mesh{p.everyday().mesh}
	for _, q := range p.everyday().Aliases.running() {
		all = append(all, q.mesh)
	}
	return all
}

func (p *Peer) storeProblems() (problems []string) {
	if p.hasLostEntries() {
		problems = append(problems, "the disk has lost part of the store; what other peers have is fetched again, but a write that had not left this device is gone, "+
			"and the text before it is current again; a removal that had not left is gone too; check your latest work and `harborline who`, and then run `harborline verify --accept-loss`")
	}
	if slices.ContainsFunc(p.allMeshes(), (*mesh.Mesh).HasLoss) {
		problems = append(problems, "the disk has damaged a notice that was waiting to be sent, so someone may not have heard of a grant, an acceptance or a change to your devices; "+
			"repeat those that you made lately, and then run `harborline verify --accept-loss`")
	}
	if names := p.everyday().home.Missing(); len(names) > 0 {
		problems = append(problems, "files have gone from the home, and the peer has forgotten what was in them: "+strings.Join(names, ", ")+
			"; stop it and put them back from a backup if you can, and then run `harborline verify --accept-loss`")
	}
	if names := p.everyday().home.PutBack(); len(names) > 0 {
		problems = append(problems, "files of the home have been put back to an older state, and the peer has forgotten the changes since: "+strings.Join(names, ", ")+
			"; make those changes again, and then run `harborline verify --accept-loss`")
	}
	return problems
}
