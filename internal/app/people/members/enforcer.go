package members

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/replicate"
)

// Enforcer brings suspensions into the spaces that follow the list: those that this peer hosts or owns, and those without hosts that it is in.
//
// It remembers nothing. What it owes follows from the list and the records, so it is the same after a restart, for a host that
// was away or is new, and for a grant that crossed the suspension. It works only when one of the two has changed.
type Enforcer struct {
	Device *identity.Device
	Mesh   *mesh.Mesh
	Node   *replicate.Node
	Life   *lifetime.Lifetime
	Ledger *records.Ledger

	// IsEveryday is set on a person's device, unless it acts as an alias.
	IsEveryday bool
	// Hosted returns the spaces that a community peer has taken on, and not dropped. After a restore it may have nothing else of them.
	Hosted func() []authority.SpaceID
	// IsListedAgain reports whether someone who was suspended is known to be a member now.
	IsListedAgain func(context.Context, identity.PersonID) bool

	// Due has the spaces whose records have changed, and rings when the list has.
	Due *upkeep.Queue

	underWay sync.Map // of debt
	meetings meetings
}

// debt is a suspension that a space lacks.
type debt struct {
	space  authority.SpaceID
	person identity.PersonID
}

// Run returns when ctx ends.
func (e *Enforcer) Run(ctx context.Context) {
	var list memberlist.ID
	var digest uint64
	var suspended map[identity.PersonID]uint64
	for e.Due.Ring(); ; {
		select {
		case <-ctx.Done():
			return
		case <-e.Due.Due():
		}
		changed, fresh := e.Due.Take(e.Node.Spaces), map[identity.PersonID]uint64{}
		e.listFor(changed)
		e.Mesh.SuspensionList(func(l *memberlist.List) {
			if l.Digest(memberlist.Core) == digest {
				return
			}
			now := maps.Collect(l.Suspended())
			for person, number := range now {
				if suspended[person] != number || l.ID() != list {
					fresh[person] = number
				}
			}
			list, digest, suspended = l.ID(), l.Digest(memberlist.Core), now
		})
		if len(fresh) > 0 {
			e.review(e.Node.Spaces(), list, fresh, turnWait)
		}
		if len(suspended) > 0 { // Such a grant is about to be used, so no host waits for another.
			e.review(changed, list, suspended, 0)
		}
	}
}

// turn returns how many others come before this peer in bringing a person's suspension into a space, or -1 if that is not its job.
func (e *Enforcer) turn(g *authority.Graph, person identity.PersonID) int {
	hosts := g.Hosts()
	if at := slices.Index(hosts, e.Device.ID()); at >= 0 {
		return (at + int(person[0])) % len(hosts)
	} else if len(hosts) > 0 && !g.IsOwner(e.Device.ID()) || g.Membership(e.Device.ID()) != authority.Member || person == e.Device.Person() {
		return -1
	} else if g.IsOwner(e.Device.ID()) {
		return 0
	}
	return 1 + int(e.Device.ID()[0]^person[0])%hostlessTurns
}

func (e *Enforcer) review(spaces []authority.SpaceID, list memberlist.ID, suspended map[identity.PersonID]uint64, wait time.Duration) {
	for _, space := range spaces {
		_ = e.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived owes nothing.
			if g.Following() != list || e.turn(g, identity.PersonID{}) < 0 {
				return
			}
			for person, number := range suspended {
				if g.Owes(person, number) && person != e.Device.Person() {
					after := time.Duration(e.turn(g, person)) * wait
					if len(g.Hosts()) > 0 && !g.IsHost(e.Device.ID()) { // Hosts that the network has lost never hear of it.
						after = ownerWait
					}
					e.start(debt{space, person}, after)
				}
			}
		})
	}
}

func (e *Enforcer) start(d debt, after time.Duration) {
	if _, already := e.underWay.LoadOrStore(d, nil); already {
		return
	}
	e.Life.Go(func(ctx context.Context) {
		_ = await.Sleep(ctx, after) // What follows ends with ctx too.
		e.awaitRecords(ctx, d.space)
		if e.underWay.Delete(d); ctx.Err() == nil {
			e.Life.LogFailure("bringing in a suspension", e.bringIn(ctx, d))
		}
	})
}

// awaitRecords waits, since an old copy may lack an owner's word to stop following, or the people whom a lead has added.
// It waits for as long as the space's lease makes that harmless. A peer that goes on serving without its hosts signs on what it has.
func (e *Enforcer) awaitRecords(ctx context.Context, space authority.SpaceID) {
	hosted, _ := catalog.InGraph(e.Node, space, func(g *authority.Graph) (bool, error) { return len(g.Hosts()) > 0, nil })
	if !hosted {
		e.Life.Poll(ctx, recordsWait, func() bool { return awaitsync.Settled(e.Node.RecordFreshness(space)) })
		return
	}
	for ctx.Err() == nil {
		lease, cancel := context.WithTimeout(ctx, leaseWait)
		report := e.Node.AwaitFreshness(lease, space, awaitsync.RecordsOnly, func(r freshness.Report) bool { return r.State.Current() })
		cancel()
		if report.State.Current() {
			return
		} else if status, held := e.Node.SpaceStatus(space); !held || status.Serving || status.Membership != authority.Member {
			return
		}
	}
}

// isUndone reports whether a debt is from before the space followed the list, and its person has been listed again.
func (e *Enforcer) isUndone(ctx context.Context, d debt, number uint64) bool {
	early, _ := catalog.InGraph(e.Node, d.space, func(g *authority.Graph) (bool, error) {
		return g.Owes(d.person, number) && g.OwesFromBeforeFollowing(d.person, number), nil
	})
	return early && e.IsListedAgain(ctx, d.person)
}

func (e *Enforcer) bringIn(ctx context.Context, d debt) error {
	var list memberlist.ID
	var number uint64
	var proof []byte
	e.Mesh.SuspensionList(func(l *memberlist.List) { list, number, proof = l.ID(), l.Suspensions(d.person), l.Prove(d.person) })
	if e.isUndone(ctx, d, number) {
		return nil
	}
	return e.Ledger.Change(d.space, func(g *authority.Graph) ([]*authority.Record, error) {
		if g.Following() != list || !g.Owes(d.person, number) || e.turn(g, d.person) < 0 {
			return nil, nil
		}
		return records.One(g.Suspend(e.Device, d.person, proof))
	})
}

// Exposure says what a suspended person still has in the spaces that this peer hosts.
func (e *Enforcer) Exposure(list memberlist.ID, person identity.PersonID, number uint64) (left mesh.Exposure) {
	lost := func(space authority.SpaceID) bool { // Or put back from a backup.
		return e.Node.RecordFreshness(space).Unproven && !e.Node.Eraser.Destroyed(space)
	}
	if len(e.Node.AwaitingLostRecords()) > 0 || slices.ContainsFunc(e.Hosted(), lost) {
		left |= mesh.Unconfirmed
	}
	for _, space := range e.Node.Spaces() {
		if e.Node.Eraser.Destroyed(space) {
			continue
		}
		var cuts []authority.RecordID
		_ = e.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived is served to nobody.
			if !g.IsHost(e.Device.ID()) {
				return
			} else if slices.Contains(trusteesOf(g), person) {
				left |= mesh.Trusted
			}
			if !g.Knows(person) {
				return
			}
			in := exposureIn(g, list, person, number)
			if left, cuts = left|in, g.SuspensionRecords(person); in&mesh.Unconfirmed != 0 {
				e.start(debt{space, person}, time.Duration(e.turn(g, person))*turnWait) // An earlier try may have failed.
			}
		})
		isCut := func(r *authority.Record) bool { return slices.Contains(cuts, r.ID()) }
		if len(cuts) > 0 && (slices.ContainsFunc(e.Ledger.PendingIn(space), isCut) || e.Node.IsUnheard(space, cuts)) {
			left |= mesh.Unconfirmed
		}
	}
	return left
}

func exposureIn(g *authority.Graph, list memberlist.ID, person identity.PersonID, number uint64) mesh.Exposure {
	reads := func(grant authority.Grant) bool { return grant.EndedBy == nil && grant.Level > authority.Hold }
	switch {
	case slices.Contains(g.Owners(), person):
		if len(g.Owners()) > 1 || slices.ContainsFunc(g.Grants(), func(grant authority.Grant) bool {
			return reads(grant) && grant.To.Person != person && grant.To.Scope == authority.ScopeID{}
		}) {
			return mesh.Owning
		}
	case !slices.ContainsFunc(g.LiveGrantsTo(authority.Audience{Person: person}), reads):
	case g.Following() != list:
		return mesh.Unfollowed
	case g.Owes(person, number):
		return mesh.Unconfirmed
	default:
		return mesh.Regranted
	}
	return 0
}

// trusteesOf returns a space's trustees who are not its owners, in order.
func trusteesOf(g *authority.Graph) (trustees []identity.PersonID) {
	for _, charter := range g.Charters() {
		trustees = append(trustees, charter.Trustees.People...)
	}
	return slices.DeleteFunc(codec.SortIDs(trustees), func(p identity.PersonID) bool { return slices.Contains(g.Owners(), p) })
}
