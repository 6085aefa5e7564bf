package peer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborline/internal/app/local/alias"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/people/owners"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// inherit takes a source's space over. It runs the standby owner for as long as it takes to put the old
// alias out and give a new one the keys. The new one then puts the standby out, which voids the shares.
// If it is interrupted, the same shares finish it.
func (as *Aliases) inherit(ctx context.Context, estate owners.Estate, w schema.Waiting) (_ schema.OwnerChange, err error) {
	space := estate.Link.Space
	if err := cmp.Or(as.everyday.Self.CheckManagesDevices(), as.everyday.Self.CheckMeetsSources()); err != nil {
		return schema.OwnerChange{}, err
	}
	if as.everyday.catalog.Membership(space) != authority.Stranger {
		return schema.OwnerChange{}, schema.Errorf(schema.CodeExists, "you are or were in that space under your everyday key, so an alias would hide nothing").WithHint("have the trustees pass it to someone else")
	}
	visitor := newKeptAlias(alias.Alias{Person: estate.Key.Person(), Space: space}, nil)
	defer func() { err = errors.Join(err, as.nest.DestroyHome(visitor.Home)) }()
	standby, err := as.start(visitor, estate.Device)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	defer func() { err = errors.Join(err, standby.Close()) }()
	if err := standby.enter(ctx, estate, w); schema.CodeOf(err) == schema.CodeForbidden {
		return schema.OwnerChange{}, schema.Errorf(schema.CodeForbidden, "those shares are void: the space has other trustees by now, or has been taken over already")
	} else if err != nil {
		return schema.OwnerChange{}, err
	}
	heir, card, err := as.heirTo(ctx, space)
	if err != nil {
		return schema.OwnerChange{}, err
	}
	both := authority.Charter{
		Owners:   []identity.PersonID{estate.Key.Person(), card.Person},
		Trustees: authority.Quorum{People: []identity.PersonID{estate.Key.Person()}, Need: 1},
	}
	if _, err := standby.Owners.Decree(ctx, space, both, []identity.Card{card}, estate.Key, schema.Waiting{Timeout: w.Timeout}); err != nil {
		return schema.OwnerChange{}, unfinishedTakeover(err)
	}
	if err := heir.enter(ctx, estate, w); err != nil {
		return schema.OwnerChange{}, unfinishedTakeover(err)
	}
	return heir.Owners.Decree(ctx, space, authority.Charter{Owners: []identity.PersonID{card.Person}}, nil, estate.Key, w)
}

func unfinishedTakeover(cause error) error {
	return schema.Errorf(schema.CodeUnavailable, "the takeover has begun, and is not finished: %s", apitypes.Error(cause).Message).
		WithHint("run this again with the same shares, when the space's hosts are in reach")
}

// enter joins a source's space, and waits until this identity has all of it and can read it.
func (p *Peer) enter(ctx context.Context, estate owners.Estate, w schema.Waiting) error {
	link, space := estate.Link, estate.Link.Space
	link.Grant = new(authority.RecordID(space)) // so that the join ends as soon as it hears that this identity is out
	if _, err := p.Joining.JoinSpace(ctx, link, schema.JoinRequest{Timeout: w.Timeout}, false); err != nil {
		return err
	}
	reads := func() bool {
		status, _ := p.node.SpaceStatus(space)
		return status.Freshness.State.Current() && p.catalog.KnowsNames(space) && p.vault.Locked(catalog.RootOf(space)) == 0
	}
	if p.life.Poll(ctx, cmp.Or(time.Duration(w.Timeout), awaitsync.JoinWait), reads); !reads() {
		return schema.Errorf(schema.CodeUnavailable, "the space has not all arrived from its hosts").WithHint("run this again, with a longer --timeout if it is large")
	}
	return nil
}

// heirTo runs this person's alias for a space, which it makes if there is none.
func (as *Aliases) heirTo(ctx context.Context, space authority.SpaceID) (*Peer, identity.Card, error) {
	as.everyday.life.Poll(ctx, awaitsync.ListPatience, as.everyday.Self.Registered.Load) // for this person's other devices
	as.mu.Lock()
	defer as.mu.Unlock()
	if q := as.everyday.holder(space); q != as.everyday {
		return q, q.Self.Card(), nil
	}
	if as.owns(space) {
		return nil, identity.Card{}, schema.Errorf(schema.CodeUnavailable, "another of your devices has an alias in that space").WithHint("run this there")
	}
	made, keys, err := alias.New(as.pickSeed(), as.everyday.Self.Card().Unconfined())
	if err = cmp.Or(as.checkRoom(space.String()), err); err != nil {
		return nil, identity.Card{}, err
	}
	made.Space = space
	kept := newKeptAlias(made, keys)
	if err = as.keep(kept); err == nil {
		err = as.run(kept)
	}
	return as.peerOf(made.Person), identity.Card{Person: made.Person, Devices: keys.Chains()}, err
}
