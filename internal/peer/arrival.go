package peer

import (
	"context"
	"errors"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/freshness"
)

// awaitArrival waits while a scope's documents or keys are on their way, as just
// after a grant, unless here says that enough has come. Each has a few seconds.
// Without it a write would fail for want of a key, or make a second document at a taken path.
func (p *Peer) awaitArrival(ctx context.Context, in vault.Scope, here func() bool) {
	p.awaitLevel(ctx, in, authority.Write)
	// In this order: documents come first, and are what makes a key awaited.
	asked := time.Now()
	opening := func() bool {
		return p.node.Freshness(in.Space, in.ID).Opening && time.Since(asked) < freshness.StartWait
	}
	p.waitWhile(ctx, func() bool { return (opening() || p.vault.AwaitsKey(in)) && !here() })
}

// awaitLevel waits while this device lacks a level on a scope, and records that could give it are on their way.
func (p *Peer) awaitLevel(ctx context.Context, in vault.Scope, wanted authority.Level) {
	p.keepLooking(ctx, func() *search {
		if level, err := p.levelIn(in); err == nil && level < wanted {
			return &search{space: in.Space, byID: true}
		}
		return nil
	})
}

// search is something that a request needs, and that more records could supply.
type search struct {
	// space is where it would be, or anySpace.
	space authority.SpaceID
	// byID is set if it takes no names to find.
	byID bool
}

// least is the least lack that could hide what is searched for.
func (s search) least() lack {
	if s.byID {
		return lacksGrant
	}
	return lacksNames
}

// keepLooking repeats look until it misses nothing, or nothing is on its way, for joinWait at most.
// It returns what was missed last, and how the mail stood then.
func (p *Peer) keepLooking(ctx context.Context, look func() *search) (missed *search, mail mesh.Mail) {
	missed = look()
	for asked := time.Now(); missed != nil; {
		// In the order in which things come, so that none slips between two questions.
		before := *missed
		mail = p.checkMail(asked)
		coming := mail == mesh.MailAwaited || p.onItsWay(before.space, before.least())
		if missed = look(); missed == nil || !coming && *missed == before {
			break
		}
		if time.Since(asked) > joinWait || await.Sleep(ctx, arrivalPoll) != nil {
			break
		}
	}
	return missed, mail
}

// onItsWay reports whether records or names are due in a space, or in [anySpace]: since
// a start, or since a link or a notice. It is so for a few seconds after each.
func (p *Peer) onItsWay(space authority.SpaceID, least lack) bool {
	for e := range p.unmet(space, least) {
		if !e.overdue() {
			return true
		}
	}
	if space == anySpace {
		return p.node.Opening() || p.awaitsOffers()
	}
	return p.node.RecordFreshness(space).Opening
}

// awaitsOffers reports whether this is a community peer that has just started with an empty or restored
// store. It has no list of its spaces, and learns of each when another peer connects.
func (p *Peer) awaitsOffers() bool {
	found := p.store.Recovery()
	return p.role == mesh.RoleCommunity && (found.Created || found.Restored || found.Lost > 0) && time.Since(p.started) < joinWait
}

// checkMail reports whether this device has had the notices and the list that its home peers held at a time.
func (p *Peer) checkMail(asOf time.Time) mesh.Mail {
	if p.role != mesh.RoleDevice || len(p.home.Settings.Get().Peers) == 0 {
		return mesh.MailRead
	}
	mail := p.mesh.CheckMail(asOf)
	if mail == mesh.MailOutOfReach && time.Since(p.started) < listPatience { // they may be starting too
		return mesh.MailAwaited
	}
	return mail
}

// awaitSpaces waits, after a start, while spaces may yet appear: from the mail, or from other peers.
func (p *Peer) awaitSpaces() {
	p.waitWhile(p.ctx, func() bool {
		starting := !p.registered.Load() && time.Since(p.started) < joinWait
		return starting && p.checkMail(p.started) == mesh.MailAwaited || p.node.Opening()
	})
}

func (p *Peer) waitWhile(ctx context.Context, waiting func() bool) {
	for waiting() {
		if await.Sleep(ctx, arrivalPoll) != nil {
			return
		}
	}
}

// canBuildOn reports whether the document that a write is for has come, with its key.
func (p *Peer) canBuildOn(in vault.Scope, w vault.Write) bool {
	_, err := p.current(in, w)
	return !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, vault.ErrNoKey)
}
