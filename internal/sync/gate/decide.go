// Package gate is the only way out to the network for anything that belongs to
// a space. Decide holds the rules, and a Port owns the connection and asks
// Decide about every message at the moment that it is written.
package gate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
)

// Verdict is the gate's answer about one message.
type Verdict uint8

// The verdicts. The zero value refuses.
const (
	// Drop means that the receiver may not have the message.
	Drop Verdict = iota
	// Wait means that it may, as far as the sender knows, but the sender may not know enough.
	Wait
	// Send means that it goes out now.
	Send
)

// View is what the sender knows about the channel that a message would go out on.
// The zero View lets out nothing about any space.
type View struct {
	// Graph is the sender's records of the space, or nil if it has none.
	Graph *authority.Graph
	// Invited is set if the receiver was named in the link or notice that the
	// sender is following, and so is known to have heard of the space.
	Invited bool
	// Agreed is set if the sender holds every head that the receiver announced,
	// and its own records have gone out first.
	Agreed bool
	// AgreedOnCuts is set if that is so but for a run of grants, which can take nothing away.
	AgreedOnCuts bool
	// Paused is set if the sender knows of records that it lacks.
	Paused bool
	// Parked is set if the space has started rules that the sender does not know.
	Parked bool
	// OwnCuts are the cuts that a parked sender has signed.
	OwnCuts []authority.RecordID
	// Doubted is set if the receiver's appointment as a host is not known to be confirmed.
	Doubted bool
	// Successor is set if the sender is a former member, and the receiver has shown by its lineage that it was made a host since.
	Successor bool
	// Lease is the sender's lease of the space, or nil.
	Lease Lease
	// Editions is nil if the sender stores nothing.
	Editions Editions
	// Hosting is set if the sender is a live host, and Latest has the supported
	// heads of the public document that was asked for. Only a Public needs them.
	Hosting bool
	Latest  []item.ID
}

// Lease is a peer's right to send a space's content to devices. Package freshness decides it.
type Lease interface {
	// Held reports whether the right lasts at this moment.
	Held() bool
}

// Holds reports whether a device may hold a scope.
func Holds(g *authority.Graph, device identity.DeviceID, scope authority.ScopeID) bool {
	return g != nil && g.Membership(device) == authority.Member && g.DeviceLevel(device, scope) >= authority.Hold &&
		(scope != g.Space().Public() || holdsPublic(g, device))
}

// holdsPublic reports whether a member may hold the public scope. That has no key, and tells what was published, by whom,
// and what it said before. So it is for hosts, relays and admins, and for those who read the space's own scope with its history.
// Any other member reads a public document as an outsider does.
func holdsPublic(g *authority.Graph, device identity.DeviceID) bool {
	root := g.Space().Root()
	level := g.DeviceLevel(device, root)
	return level == authority.Hold || level == authority.Admin || g.IsHost(device) || g.MayOpen(device, root, g.Heads(), true)
}

// IsHost reports whether a device is a live host.
func IsHost(g *authority.Graph, device identity.DeviceID) bool {
	return g != nil && g.IsHost(device)
}

// Decide says whether a message may go to a device.
//
// Content, which includes its digests, IDs and keys, goes out only if:
//
//  1. the receiver may hold the scope by the sender's records now, or is a former member's successor;
//  2. the sender holds every authority head that the item cites;
//  3. the two agree about the graph, or for a live write about all of it but a run of grants;
//  4. the sender knows of no records that it lacks, unless this is a live write passing through;
//  5. the receiver is a confirmed host with no key, or the sender holds a lease.
//
// An envelope goes only to hosts and to its addressee, while a live grant opens keys that old.
// One for the owners goes only to hosts and to those who own the space now.
// Of an item that [View.Withholds], only the stub goes.
// Of all content, a relay gets only versions and their parts.
// Records and heads need live membership. A former member gets only the cut
// that removed it and that cut's past, the rosters since, and answers to what it hands over or retires.
// A stranger gets what it would get about a space that does not exist, and
// public documents by a rule of their own.
// A sender that is parked only asks for records. Of its own it sends the cuts that it has signed, with their past.
func Decide(to identity.DeviceID, v View, m protocol.Message) Verdict {
	if v.Parked && !v.leavesParked(m) {
		return Drop
	}
	switch m := m.(type) {
	case *protocol.Hello, *protocol.Beat, *protocol.Ping, *protocol.Pong, *protocol.Fetch,
		*protocol.ReadPublic, *protocol.Absent, *protocol.SetMode, *protocol.Close:
		return Send // These say nothing about any space.
	case *protocol.Renew, *protocol.Renewed:
		return Send // These say only which of the connection's channels have had their records.
	case *protocol.Progress:
		return v.progress(to, m)

	case *protocol.Open:
		if m.Summary != (protocol.Summary{}) {
			return allow(v.Summarises(to))
		}
		return allow(v.Invited || v.known(to))
	case *protocol.Same:
		return allow(v.Summarises(to) && !v.Paused)
	case *protocol.Update:
		return allow(m.Standing == protocol.Declined || v.known(to))
	case *protocol.Heads:
		return allow((m.Standing == 0 || v.known(to)) && v.mayKnow(to, slices.Concat(m.Heads, m.Landmarks, m.BeforeGrants)...))
	case *protocol.Records:
		ids := make([]authority.RecordID, len(m.List))
		for i, r := range m.List {
			ids[i] = r.ID()
		}
		return allow(v.mayKnow(to, ids...))
	case *protocol.Lineage:
		return allow(v.membership(to) == authority.Former && v.isRoster(m.Roster))
	case *protocol.Want, *protocol.WantBlobs, *protocol.WantHistory, *protocol.WantAhead, *protocol.Receipt, *protocol.Dated:
		return allow(v.known(to)) // These repeat IDs that the receiver has named.
	case *protocol.NoBlobs, *protocol.FeedFrom, *protocol.Carry, *protocol.Load, *protocol.Clock, *protocol.Votes, *protocol.Dismiss:
		return allow(v.membership(to) == authority.Member)
	case *protocol.Forward, *protocol.Unforward:
		return allow(v.Graph != nil && v.Graph.IsRelay(to) && v.leased())
	case *protocol.RunKey, *protocol.Motion, *protocol.Approval, *protocol.Election, *protocol.Met:
		return allow(IsHost(v.Graph, to))
	case *protocol.Check:
		return allow(v.mayKnow(to, m.Cuts...) && v.mayKnow(to, m.Changes...))
	case *protocol.Checked: // Even of a record that the receiver has named, it says that the space has it now.
		return allow(v.known(to) && v.mayHearOf(to, m.Kept) && v.mayHearOf(to, m.Confirmed) &&
			(len(m.Unheard) == 0 || v.membership(to) == authority.Member))
	case *protocol.AskWhen:
		return allow(v.known(to) && (!v.Graph.Has(m.Made) || v.mayKnow(to, m.Made)))
	case *protocol.MadeWhen:
		return allow(v.membership(to) == authority.Member)
	case *protocol.Voids: // A former member that has a void record and cannot learn so may never hand over.
		return allow(v.known(to) && !slices.ContainsFunc(m.IDs, func(id authority.RecordID) bool { return !v.Graph.IsVoid(id) }))
	case *protocol.WantVotes: // A former host still has its own.
		return allow(v.membership(to) == authority.Member ||
			v.known(to) && !slices.ContainsFunc(m.After, func(mark votes.Mark) bool { return mark.Voter != to }))

	case *protocol.Item:
		return v.item(to, m.Item, m.Flags&protocol.Live != 0)
	case *protocol.Envelopes:
		verdict := allow(len(m.List) > 0)
		for one := range protocol.Each(m) {
			verdict = min(verdict, Decide(to, v, one))
		}
		return verdict
	case *protocol.Piece:
		return v.item(to, m.Item, true)
	case *protocol.Blob:
		if v.Graph != nil && v.Graph.IsRelay(to) {
			return Drop
		}
		return v.item(to, m.Item, false)
	case *protocol.Public:
		return v.public(m)
	case *protocol.Compare:
		return v.shelf(to, m.Set)
	case *protocol.Compared:
		return v.shelf(to, m.Set)
	case *protocol.Coming:
		return v.Content(to, m.Scope)
	case *protocol.Skip:
		return allow(v.Content(to, m.Scope) == Send) // It is of no use later.
	case *protocol.Hint:
		return v.Content(to, m.Scope)
	case *protocol.Reached:
		return allow(IsHost(v.Graph, to) && v.Content(to, m.Scope) == Send) // It is of no use later.
	case *protocol.Preview:
		return v.Content(to, m.Scope)
	case *protocol.WantPreview:
		return v.Content(to, m.Scope)
	case *protocol.Confirm:
		return v.Content(to, m.Scope)
	case *protocol.Evidence:
		if m.Witnessed != nil { // It names one item, of that scope.
			return v.Content(to, m.Witnessed.Scope)
		} else if !IsHost(v.Graph, to) && !v.standsInForHosts(to) { // It may name items of any scope.
			return Drop
		}
		return v.Content(to, v.Graph.Space().Root())
	case *protocol.WantKeys:
		return v.Content(to, m.Scope)
	}
	return Drop
}

func (v View) leavesParked(m protocol.Message) bool {
	withheld := func(id authority.RecordID) bool { return !v.Graph.Covers(v.OwnCuts, id) }
	switch m := m.(type) {
	case *protocol.Open, *protocol.SetMode, *protocol.Close, *protocol.Update:
		return true
	case *protocol.Heads:
		return len(m.Heads) == 0
	case *protocol.Records:
		return !slices.ContainsFunc(m.List, func(r *authority.Record) bool { return withheld(r.ID()) })
	case *protocol.Voids:
		return !slices.ContainsFunc(m.IDs, withheld)
	}
	return false
}

// standsInForHosts reports whether a device is an owner's, in a space that has no hosts.
func (v View) standsInForHosts(to identity.DeviceID) bool {
	return v.Graph != nil && len(v.Graph.Hosts()) == 0 && v.Graph.IsOwner(to)
}

func allow(ok bool) Verdict {
	if ok {
		return Send
	}
	return Drop
}

func (v View) membership(to identity.DeviceID) authority.Membership {
	if v.Graph == nil {
		return authority.Stranger
	}
	if v.Successor {
		return authority.Member
	}
	return v.Graph.Membership(to)
}

func (v View) known(to identity.DeviceID) bool { return v.membership(to) != authority.Stranger }

// mayKnow reports whether a device may have all of these records.
func (v View) mayKnow(to identity.DeviceID, ids ...authority.RecordID) bool {
	switch v.membership(to) {
	case authority.Member:
		return v.holdsAll(ids)
	case authority.Former:
		removal := v.Graph.Removal(to)
		return !slices.ContainsFunc(ids, func(id authority.RecordID) bool { return !v.Graph.Covers(removal, id) })
	default:
		return len(ids) == 0
	}
}

// mayHearOf is mayKnow for the answer to a check. A device that a space is kept off still retires its person's others there.
func (v View) mayHearOf(to identity.DeviceID, ids []authority.RecordID) bool {
	return v.mayKnow(to, slices.DeleteFunc(slices.Clone(ids), func(id authority.RecordID) bool { return v.Graph.RetiresFromOutside(to, id) })...)
}

func (v View) holdsAll(ids []authority.RecordID) bool {
	return !slices.ContainsFunc(ids, func(id authority.RecordID) bool { return !v.Graph.Has(id) })
}

// Content decides about stored content of a scope in general.
func (v View) Content(to identity.DeviceID, scope authority.ScopeID) Verdict {
	if v.Graph != nil && v.Graph.IsRelay(to) {
		return Drop
	}
	return v.content(to, scope)
}

func (v View) content(to identity.DeviceID, scope authority.ScopeID) Verdict {
	switch {
	case !v.Successor && !Holds(v.Graph, to, scope): // Rule 1.
		return Drop
	case !v.Agreed: // Rule 3.
		return Wait
	case v.Paused: // Rule 4.
		return Wait
	case !v.serves(to, scope): // Rule 5.
		return Wait
	}
	return Send
}

func (v View) serves(to identity.DeviceID, scope authority.ScopeID) bool {
	if v.leased() || v.Successor {
		return true
	}
	if scope == v.Graph.Space().Public() { // Anyone may read that.
		scope = v.Graph.Space().Root()
	}
	return IsHost(v.Graph, to) && !v.Doubted && v.Graph.DeviceLevel(to, scope) == authority.Hold
}

func (v View) leased() bool { return v.Lease != nil && v.Lease.Held() }

// Summarises reports whether a device may be told the digest of all that the two share.
func (v View) Summarises(to identity.DeviceID) bool {
	return !v.Parked && v.membership(to) == authority.Member && v.serves(to, v.Graph.Space().Root())
}

func (v View) item(to identity.DeviceID, it *item.Item, live bool) Verdict {
	if v.Graph == nil || v.Graph.Space() != it.Space || !v.holdsAll(it.Heads) { // Rule 2.
		return Drop
	}
	if it.Kind == item.Envelope && !v.envelope(to, it) {
		return Drop
	}
	if !it.Stub && v.Withholds(to, it) {
		return Drop
	}
	return v.Foresee(to, it.Scope, it.Kind, live)
}

func (v View) envelope(to identity.DeviceID, it *item.Item) bool {
	if it.To == to {
		return delivers(v.Graph, it)
	}
	return v.Successor || IsHost(v.Graph, to) || it.ForOwners() && v.Graph.IsOwner(to)
}

// delivers reports whether an envelope may reach its addressee. One that was made before a
// horizon does not outlast the grants from before it, unless the person's own device made it.
func delivers(g *authority.Graph, envelope *item.Item) bool {
	return !g.Behind(envelope.Scope, envelope.Heads) || g.SamePerson(envelope.Author, envelope.To) ||
		g.MayOpen(envelope.To, envelope.Scope, envelope.Heads, false)
}

func (v View) shelf(to identity.DeviceID, s protocol.Set) Verdict {
	if s.Envelopes && !IsHost(v.Graph, to) {
		return Drop
	}
	return v.Content(to, s.Scope)
}

// isRoster reports whether some bytes are a roster that the sender holds.
func (v View) isRoster(raw []byte) bool {
	id, err := authority.IDOf(raw)
	return err == nil && v.Graph.Has(id) && v.Graph.Record(id).Kind() == authority.KindRoster
}
