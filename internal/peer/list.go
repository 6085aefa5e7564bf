package peer

import (
	"context"
	"strings"

	"harborline/internal/app/ownlist"
)

// register waits for the first exchange with a home peer, and then lists the
// contacts that the list lacks: those added just before the store was lost.
func (p *Peer) register(ctx context.Context) {
	if p.mesh.Ready(ctx) != nil {
		return
	}
	listed := p.mesh.List()
	for person, c := range p.Contacts.Table.Get() {
		if listed[ownlist.Key(ownlist.ContactEntry, person)] == nil && !p.Self.IsAlias {
			p.ownList.Publish(ownlist.ContactEntry, person, c)
		}
	}
	p.Self.Registered.Store(true)
	p.pokeAliases()
}

// learnListEntry applies a change that another of the person's devices made. A nil value is a deletion.
func (p *Peer) learnListEntry(key string, value []byte) {
	var err error
	switch kind, id, _ := strings.Cut(key, "/"); kind {
	case ownlist.SpaceEntry:
		err = p.Joining.LearnSpace(value)
	case ownlist.ContactEntry:
		err = p.Contacts.LearnContact(id, value)
	case aliasEntry, aliasKeyEntry:
		p.pokeAliases()
	}
	p.life.LogFailure("applying the list", err)
}
