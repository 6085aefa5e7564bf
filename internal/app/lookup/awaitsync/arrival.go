// Package awaitsync makes a request wait for what is on its way, and says how current an answer is.
package awaitsync

import (
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// Waiter knows what this peer expects, and waits for it.
type Waiter struct {
	Cancelled home.Table[authority.SpaceID, bool]
	Home      *home.Home
	Mesh      *mesh.Mesh
	Node      *replicate.Node
	Role      mesh.Role
	Store     *store.Store
	Vault     *vault.Vault

	Life    *lifetime.Lifetime
	Self    *self.Self
	Catalog *catalog.Catalog

	// syncedBefore is from earlier runs, and never changes.
	syncedBefore syncTimes
	expected     expected
}

// AwaitArrival waits while a scope's documents or keys are on their way, as just
// after a grant, unless here says that enough has come. Each has a few seconds.
// Without it a write would fail for want of a key, or make a second document at a taken path.
func (a *Waiter) AwaitArrival(ctx context.Context, in vault.Scope, here func() bool) {
	a.AwaitLevel(ctx, in, authority.Write)
	// In this order: documents come first, and are what makes a key awaited.
	asked := time.Now()
	opening := func() bool {
		return a.Node.Freshness(in.Space, in.ID).Opening && time.Since(asked) < freshness.StartWait
	}
	a.Life.WaitWhile(ctx, func() bool { return (opening() || a.Vault.AwaitsKey(in)) && !here() })
}

// AwaitDocuments follows [Waiter.AwaitArrival] for a write that means to replace whatever is at its path. Unless here says
// that the document has come, it waits as a question would, and refuses if the scope is still being fetched.
func (a *Waiter) AwaitDocuments(ctx context.Context, in vault.Scope, here func() bool) error {
	if here() {
		return nil
	}
	var state freshness.State
	asked := time.Now()
	a.Life.WaitWhile(ctx, func() bool {
		state = a.Node.Freshness(in.Space, in.ID).State
		return state.InProgress() && time.Since(asked) < JoinWait && !here()
	})
	if a.AwaitPaths(); !state.InProgress() || state == freshness.Connecting || here() {
		return nil
	}
	return schema.Errorf(schema.CodeUnavailable, "this peer is still fetching what it missed in %s, and cannot tell whether the document exists", a.Catalog.ScopePath(in)).
		WithHint("nothing was written; try again when `harborline status` shows the space in sync, or make a new document with `put --new`")
}

// AwaitPaths waits until every document that is here can be found by its path. The index of paths follows the node's events.
func (a *Waiter) AwaitPaths() {
	ctx, cancel := context.WithTimeout(a.Life.Ctx, JoinWait)
	defer cancel()
	a.Node.AwaitObserver(ctx)
}

// AwaitLevel waits while this device lacks a level on a scope, and records that could give it are on their way.
func (a *Waiter) AwaitLevel(ctx context.Context, in vault.Scope, wanted authority.Level) {
	a.KeepLooking(ctx, func() *Search {
		if level, err := a.Catalog.LevelIn(in); err == nil && level < wanted {
			return &Search{Space: in.Space, ByID: true}
		}
		return nil
	})
}

// Search is something that a request needs, and that more records could supply.
type Search struct {
	// Space is where it would be, or anySpace.
	Space authority.SpaceID
	// ByID is set if it takes no names to find.
	ByID bool
}

// least is the least lack that could hide what is searched for.
func (s Search) least() lack {
	if s.ByID {
		return lacksGrant
	}
	return lacksNames
}

// KeepLooking repeats look until it misses nothing, or nothing is on its way, for joinWait at most.
// It returns what was missed last, and how the mail stood then.
func (a *Waiter) KeepLooking(ctx context.Context, look func() *Search) (missed *Search, mail mesh.Mail) {
	missed = look()
	for asked := time.Now(); missed != nil; {
		// In the order in which things come, so that none slips between two questions.
		before, looked := *missed, time.Now()
		mail = a.checkMail(asked)
		coming := mail == mesh.MailAwaited || a.onItsWay(before)
		a.AwaitPaths() // Names follow the node's events too.
		if missed = look(); missed == nil || !coming && *missed == before {
			break
		}
		if time.Since(asked) > JoinWait || lifetime.Pause(ctx, looked) != nil {
			break
		}
	}
	return missed, mail
}

// onItsWay reports whether records or names are due in a space, or in [catalog.AnySpace]: since
// a start, or since a link or a notice. It is so for a few seconds after each, and for as long as records are being fetched.
func (a *Waiter) onItsWay(s Search) bool {
	for e := range a.unmet(s.Space, s.least()) {
		if !e.overdue() {
			return true
		}
	}
	for _, status := range a.Node.Status() {
		if status.Freshness.State != freshness.Offline && a.awaitsName(s, status) {
			return true
		}
	}
	if s.Space == catalog.AnySpace {
		return a.Node.Opening() || a.awaitsOffers() || a.fetchesRecords(s)
	}
	return a.Node.RecordFreshness(s.Space).Opening || a.fetchesRecords(s)
}

// searched returns the spaces whose records could have what is missed. A space's name is in none.
func (a *Waiter) searched(s Search) []authority.SpaceID {
	switch {
	case s.Space != catalog.AnySpace:
		return []authority.SpaceID{s.Space}
	case s.ByID:
		return a.Node.Spaces()
	}
	return nil
}

// fetchesRecords reports whether records are on their way to where a search looks, or its one space is about to find out.
func (a *Waiter) fetchesRecords(s Search) bool {
	return slices.ContainsFunc(a.searched(s), func(space authority.SpaceID) bool {
		report := a.Node.RecordFreshness(space)
		soon := report.RecordsLate || report.State == freshness.Connecting && space == s.Space && !a.isAlone()
		return report.State == freshness.FetchingRecords || soon && a.isMembersDevice(space)
	})
}

// isMembersDevice reports whether this is a person's device that a space's peers keep up to date.
func (a *Waiter) isMembersDevice(space authority.SpaceID) bool {
	return a.Role != mesh.RoleCommunity && a.Catalog.Membership(space) == authority.Member
}

// Retry repeats an act that this device's records forbid, once those that it is fetching have come.
func (a *Waiter) Retry(space authority.SpaceID, act func() error) error {
	forbids := func(err error) bool { return err != nil && apitypes.Error(err).Code == schema.CodeForbidden }
	err := act()
	if forbids(err) && a.fetchesRecords(Search{Space: space}) {
		a.AwaitReport(vault.Scope{Space: space, ID: RecordsOnly}, time.Now().Add(JoinWait), func(r freshness.Report) bool { return Settled(r) && !r.RecordsLate })
		err = act()
	}
	if forbids(err) {
		return a.Explain(err, space)
	}
	return err
}

// awaitsOffers reports whether this is a community peer that has just started with an empty or restored
// store. It has no list of its spaces, and learns of each when another peer connects.
func (a *Waiter) awaitsOffers() bool {
	found := a.Store.Recovery()
	return a.Role == mesh.RoleCommunity && (found.Created || found.Restored || found.Lost > 0) && time.Since(a.Life.Started) < JoinWait
}

// checkMail reports whether this device has had the notices and the list that its home peers held at a time.
func (a *Waiter) checkMail(asOf time.Time) mesh.Mail {
	if a.Role != mesh.RoleDevice || len(a.Home.Settings.Get().Peers) == 0 {
		return mesh.MailRead
	}
	mail := a.Mesh.CheckMail(asOf)
	if mail == mesh.MailOutOfReach && time.Since(a.Life.Started) < ListPatience { // they may be starting too
		return mesh.MailAwaited
	}
	return mail
}

// AwaitSpaces waits, after a start, while spaces may yet appear: from the mail, or from other peers.
func (a *Waiter) AwaitSpaces() {
	a.Life.WaitWhile(a.Life.Ctx, func() bool {
		starting := !a.Self.Registered.Load() && time.Since(a.Life.Started) < JoinWait
		return !a.isAlone() && (starting && a.checkMail(a.Life.Started) == mesh.MailAwaited || a.Node.Opening())
	})
}
