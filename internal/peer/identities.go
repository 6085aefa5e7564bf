package peer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// A reporter meets each source as an alias: a person made for that one space,
// and run as a Peer nested in the everyday one. This file decides which of them
// an operation belongs to.

// Identities returns this peer, and then the aliases that it runs.
func (p *Peer) Identities() []*Peer { return append([]*Peer{p}, p.Aliases.running()...) }

// everyday returns the peer that runs this one, or p if it is no alias.
func (p *Peer) everyday() *Peer { return cmp.Or(p.cover.everyday, p) }

// meansEverydaySelf reports whether an alias is told of its person's everyday name or key, which stands for the alias.
func (p *Peer) meansEverydaySelf(who string) bool {
	if !p.Self.IsAlias {
		return false
	}
	card, err := p.everyday().Contacts.Resolve(who)
	return err == nil && card.Person == p.everyday().device.Person()
}

// holder returns the one of this person's identities that a space belongs to.
func (p *Peer) holder(space authority.SpaceID) *Peer {
	p = p.everyday()
	for _, q := range p.Aliases.running() {
		if q.cover.space == space {
			return q
		}
	}
	return p
}

// For returns the identity that acts in SCOPE or SCOPE:PATH. That is the everyday
// one unless the scope is an alias's, so the operation itself explains an unknown name.
func (p *Peer) For(scope string) (*Peer, error) {
	p = p.everyday()
	if len(p.Aliases.running()) == 0 && !p.Aliases.changing() {
		return p, nil
	}
	first, _, _ := strings.Cut(scope, ":")
	first, _, _ = strings.Cut(first, "/")
	var holders []*Peer
	var spaces []authority.SpaceID
	look := func(q *Peer) {
		if found, err := q.Names.First(first); err == nil || schema.CodeOf(err) == schema.CodeForbidden {
			holders, spaces = append(holders, q), append(spaces, found.Space)
		}
	}
	asked := time.Now()
	p.life.WaitWhile(p.life.Ctx, func() bool {
		coming := p.Aliases.changing() || slices.ContainsFunc(p.Aliases.running(), (*Peer).awaitsItsSpace)
		for _, q := range p.Aliases.running() {
			look(q)
		}
		if len(holders) > 0 || coming {
			look(p)
		}
		return coming && len(holders) == 0 && time.Since(asked) < awaitsync.JoinWait
	})
	switch len(holders) {
	case 0:
		return p, nil
	case 1:
		return holders[0], nil
	default:
		return nil, input.Ambiguous("spaces", first, spaces)
	}
}

// ForGrant returns the identity whose space has a grant.
func (p *Peer) ForGrant(id string) *Peer {
	if grant, err := input.ParseID[authority.RecordID]("grant ID", id); err == nil {
		for _, q := range p.Aliases.running() {
			if q.catalog.HoldsGrant(q.cover.space, &grant) {
				return q
			}
		}
	}
	return p
}

// awaitsItsSpace reports whether an alias has just started, and cannot name its space yet.
func (p *Peer) awaitsItsSpace() bool {
	space := p.cover.space
	return time.Since(p.life.Started) < awaitsync.JoinWait && p.catalog.ScopeNames(space)[space.Root()] == ""
}

func (p *Peer) isOwnAlias(person identity.PersonID) bool { return p.Aliases.peerOf(person) != nil }

func (p *Peer) isAliasSpace(space authority.SpaceID) bool { return p.Aliases.owns(space) }

func (p *Peer) checkSpaceNameIsFree(name string) error {
	for _, q := range p.Identities() {
		if slices.ContainsFunc(q.catalog.SpacesCalled(name), func(other authority.SpaceID) bool { return q.catalog.Membership(other) == authority.Member }) {
			return schema.Errorf(schema.CodeExists, "you already have a space called %q", name).WithHint("pick another name")
		}
	}
	return nil
}

// ownersKey reads the person's recovery secret, and returns the key of the identity that this peer acts for.
func (p *Peer) ownersKey(secret string) (*identity.Recovery, error) {
	person := p.everyday()
	key, err := person.Devices.OwnRecovery(secret)
	if secret == "" && schema.CodeOf(err) == schema.CodeForbidden {
		return nil, schema.Errorf(schema.CodeForbidden, "nothing was changed: this takes your recovery file or secret, or a stolen device could do it").
			WithHint("pass --recovery-file FILE, or - to type the secret; without it, the operator of a host that is left can run `harborline host release`")
	}
	if err != nil || person == p {
		return key, err
	}
	kept, _ := person.Aliases.table.Lookup(p.device.Person())
	return kept.Open(key)
}
