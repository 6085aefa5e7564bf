package peer

import (
	"context"
	"errors"
	"strings"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// The person's self-sealed list, which their home peers keep, has an entry for
// each space and each contact. It is how a new or wiped device finds them.
const (
	spaceEntry   = "space"
	contactEntry = "contact"
)

func entryKey(kind string, id [32]byte) string { return kind + "/" + codec.FormatID(id) }

// listedSpace returns the space that an entry is for, if it is for one.
func listedSpace(key string) (authority.SpaceID, bool) {
	id, isSpace := strings.CutPrefix(key, spaceEntry+"/")
	space, err := authority.ParseSpaceID(id)
	return space, isSpace && err == nil
}

// publishEntry sets an entry of the list, or deletes it if value is nil.
func (p *Peer) publishEntry(kind string, id [32]byte, value any) {
	if p.role == mesh.RoleCommunity {
		return
	}
	if kind == contactEntry {
		p = p.everyday()
	}
	key := entryKey(kind, id)
	if value == nil {
		p.mesh.Delete(key)
		return
	}
	p.logFailure("updating the list", p.mesh.Set(key, codec.Marshal(value)))
}

// register waits for the first exchange with a home peer, and then lists the
// contacts that the list lacks: those added just before the store was lost.
func (p *Peer) register(ctx context.Context) {
	if p.mesh.Ready(ctx) != nil {
		return
	}
	listed := p.mesh.List()
	for person, c := range p.contacts.Get() {
		if listed[entryKey(contactEntry, person)] == nil && !p.isAlias() {
			p.publishEntry(contactEntry, person, c)
		}
	}
	p.registered.Store(true)
	p.pokeAliases()
}

// learnListEntry applies a change that another of the person's devices made. A nil value is a deletion.
func (p *Peer) learnListEntry(key string, value []byte) {
	var err error
	switch kind, id, _ := strings.Cut(key, "/"); kind {
	case spaceEntry:
		err = p.learnSpace(value)
	case contactEntry:
		err = p.learnContact(id, value)
	case aliasEntry, aliasKeyEntry:
		p.pokeAliases()
	}
	p.logFailure("applying the list", err)
}

// learnSpace ignores a deletion: only a space's own records take it away.
func (p *Peer) learnSpace(value []byte) error {
	if value == nil {
		return nil
	}
	link, err := unmarshalLink(value)
	if err != nil {
		return err
	}
	if link.Member != nil {
		return p.Follow(link)
	}
	// Upkeep remembers it when it has arrived, in one write with the others.
	return p.fetchSpace(link)
}

func (p *Peer) learnContact(id string, value []byte) error {
	person, err := identity.ParsePersonID(id)
	if err != nil {
		return err
	}
	if value == nil {
		return p.contacts.Delete(person)
	}
	var learned contact
	if err := codec.Unmarshal(value, &learned); err != nil {
		return err
	}
	if learned.Card.Person != person {
		return errors.New("a contact's card is another person's")
	}
	defer p.upkeep.wake.Ring()
	return p.contacts.Edit(func(contacts map[identity.PersonID]contact) error {
		if known, ok := contacts[person]; ok {
			learned.Card = known.Card.Merge(learned.Card)
		}
		contacts[person] = learned
		return nil
	})
}

// rememberSpaces brings the links to some spaces up to date, at home and in the list.
func (p *Peer) rememberSpaces(spaces []authority.SpaceID) error {
	links := map[authority.SpaceID]Link{}
	for _, space := range spaces {
		switch p.membership(space) {
		case authority.Member:
			link := p.hostsLink(space)
			if len(link.Hosts) == 0 {
				old, _ := p.joined.Lookup(space)
				link.Member = old.Member
			}
			links[space] = link
			if link.Member == nil && len(link.Hosts) == 0 {
				link = p.linkTo(space)
			}
			p.publishEntry(spaceEntry, space, link)
		case authority.Former:
			if !p.personHasAccess(space) {
				p.publishEntry(spaceEntry, space, nil)
			}
		case authority.Stranger: // still on its way
		}
	}
	for space, link := range links {
		if old, ok := p.joined.Lookup(space); ok && string(codec.Marshal(old)) == string(codec.Marshal(link)) {
			delete(links, space)
		}
	}
	if len(links) == 0 {
		return nil
	}
	return p.joined.Edit(func(joined map[authority.SpaceID]Link) error {
		for space, link := range links {
			joined[space] = link
		}
		return nil
	})
}

// personHasAccess reports whether this person, if not this device, is still in a space.
func (p *Peer) personHasAccess(space authority.SpaceID) (has bool) {
	_ = p.node.Graph(space, func(g *authority.Graph) {
		for _, scope := range g.Scopes() {
			has = has || scope != space.Public() && g.Level(p.device.Person(), scope) > authority.None
		}
	})
	return has
}
