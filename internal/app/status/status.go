// Package status reports on a peer: its status, its health and its metrics.
package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/metrics"
	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/people/access"
	"harborline/internal/app/people/devices"
	"harborline/internal/app/people/invitations"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/joining"
	"harborline/internal/app/spaces/neighbours"
	"harborline/internal/app/status/health"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// Reporter describes a peer and its spaces.
type Reporter struct {
	Device   *identity.Device
	Endpoint *wire.Endpoint
	Mesh     *mesh.Mesh
	Counters *metrics.Counters
	Node     *replicate.Node
	Role     mesh.Role
	Settling *resolve.Watcher
	Store    *store.Store
	Vault    *vault.Vault

	Life       *lifetime.Lifetime
	Self       *self.Self
	Catalog    *catalog.Catalog
	Reach      *dial.Service
	Neighbours *neighbours.Service
	Arrival    *awaitsync.Waiter
	Joining    *joining.Service
	Names      *naming.Resolver
	Access     *access.Service
	Devices    *devices.Service
	Monitor    *health.Monitor

	Invitations *invitations.Service

	// Free returns the room on the home's disk, if that is known.
	Free func() (bytes int64, known bool)
	// FolderProblems has a line for each synced folder that needs the user.
	FolderProblems func() (lines []string)
	// NeverPublic has a line for each publication that came down before it went up.
	NeverPublic func(authority.SpaceID) (lines []string)
	// LateCuts has a line for each copy or publication that a cut has crossed.
	LateCuts func(authority.SpaceID) []string
}

// Report reports on the peer and on every space.
func (r *Reporter) Report(ctx context.Context) schema.Status {
	traffic, network := r.Endpoint.Stats(), r.Mesh.Status()
	out := schema.Status{
		Ready: r.Life.Ctx.Err() == nil, BytesSent: traffic.Sent, BytesReceived: traffic.Received, Spaces: []schema.SpaceStatus{},
		Community: r.Role == mesh.RoleCommunity, Address: r.Self.Address(), Directory: network.Peers, Bridged: network.Bridged, Attached: network.Attached && r.Self.Registered.Load(),
		Version: r.Monitor.Version, Outdated: r.Reach.Outdated(),
		Outbox: network.Outbox, PID: os.Getpid(), StoreBytes: r.Store.Size(), Notices: r.Joining.CountNotices(),
	}
	around := surroundings{attached: network.Attached, mismatch: r.Reach.VersionProblem() != nil}
	out.Neighbours = r.Neighbours.Status()
	out.LacksBBR = out.Community && wire.LacksBBR()
	for _, status := range r.Node.Status() {
		if !r.Arrival.IsCancelled(status.Space) {
			space := r.describeStatus(status)
			if !out.Community {
				space.Obstacle = obstacleOf(status, around)
			}
			out.Spaces = append(out.Spaces, space)
			if isAhead(status) {
				out.Outdated = append(out.Outdated, fmt.Sprintf("the space %s uses rules of a later release", cmp.Or(space.Name, space.Space[:12])))
			}
		}
	}
	slices.SortFunc(out.Spaces, func(a, b schema.SpaceStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space))
	})
	out.Problems = r.Devices.RetirementProblems()
	if network.Expelled {
		out.Problems = append(out.Problems, "the network has expelled this peer: keep it on until `harborline ls` lists nothing, so that it can hand its spaces over")
	}
	if network.Unreachable {
		out.Problems = append(out.Problems, "other community peers cannot dial this one at "+out.Address+", and it listens on "+r.Self.Home.Settings.Get().Listen+
			": open or forward the port, or correct --listen or --advertise")
	}
	if network.BadCertificate != nil {
		out.Problems = append(out.Problems, "no device can use this bridge, so renew its certificate: "+network.BadCertificate.Error())
	}
	if path, lost := r.Mesh.LostMemberList(); lost {
		out.Problems = append(out.Problems, "the list of members in "+path+" is damaged, so this peer knows of no member and no suspension: "+
			"it comes back from any community peer that has it; if none does, restore the file or run `harborline members serve LINK` again")
	}
	if problem := r.Reach.DialProblem(); problem != nil && !network.Attached {
		out.Problems = append(out.Problems, problem.Message+": "+problem.Hint)
	}
	if network.Unadmitted {
		out.Problems = append(out.Problems, "the network is for members only, and has not admitted this peer: "+
			"send the card from `harborline id` to a member's operator, who runs `harborline network admit CARD`")
	}
	if b := r.Node.Budget.Status(); b.Light {
		out.Light = &schema.Light{Budget: b.Limit, Held: b.Held, Whole: b.Whole}
	}
	out.Problems = append(out.Problems, r.Reach.VersionProblems()...)
	// The heads above count as seen, so their cuts must be durable. A failing disk must not hide the status.
	ctx, cancel := r.Life.Bound(ctx, time.Second)
	defer cancel()
	if err := cmp.Or(r.DiskProblem(), r.Node.Seen(ctx)); err != nil {
		out.Problems = append(out.Problems, "cannot write to the disk: "+err.Error())
	}
	out.Problems = append(out.Problems, r.FolderProblems()...)
	return out
}

// isAhead reports whether a space has left this release behind.
func isAhead(status replicate.SpaceStatus) bool {
	return errors.Is(status.Problem, replicate.ErrParked) || errors.Is(status.Problem, replicate.ErrOutdated) || errors.Is(status.Problem, authority.ErrUnknownRules)
}

func (r *Reporter) describeStatus(status replicate.SpaceStatus) schema.SpaceStatus {
	space := status.Space
	out := schema.SpaceStatus{
		Space: space.String(), Name: r.Catalog.LastName(space), State: apitypes.SyncState(status.State), LastSync: r.Arrival.LastSync(space, status.Freshness),
		Serving: status.Serving, ToReview: status.ToReview, AbsentBytes: status.Absent, BytesToCome: status.ToCome,
		Unsaved: status.Unsaved, UnsavedDocuments: status.UnsavedResources, Checking: status.Checking, Removed: status.Membership == authority.Former, Needed: status.Needed, Released: status.Released,
		Peers: []schema.PeerStatus{}, Heads: []string{},
	}
	problem := func(format string, args ...any) { out.Problems = append(out.Problems, fmt.Sprintf(format, args...)) }
	if status.Lease != authority.NoLease {
		out.LeaseSeconds = int(status.Lease)
	}
	var awaited int
	out.Locked, awaited = r.lockedDocuments(space, out.State, problem)
	out.HeldBack = r.heldBack(space, problem)
	switch out.Parked = errors.Is(status.Problem, replicate.ErrParked); {
	case out.Parked:
		out.Reason = status.Problem.Error()
	case status.Needed:
		out.Reason = "this peer is no longer a host, but is still needed: keep it on until most of the hosts have what it holds, and the space leaves `harborline ls`; " +
			"if an owner removed it and the hosts below are gone too, ask an owner to add this peer again, so that it learns of their successors"
	case status.Listed && out.State != schema.InSync:
		out.Reason = "every document is listed and can be read, and their history or content is still arriving"
	case out.State == schema.Offline && status.Freshness.State == freshness.Current: // Only by its own word, as a space's only host is.
		out.Reason, out.LastSync = awaitsync.Reasons[freshness.Offline], time.Time{}
	case out.State != schema.InSync:
		out.Reason = awaitsync.Reason(status.Freshness)
	case awaited > 0:
		out.State, out.Reason = schema.Behind, fmt.Sprintf("%d documents wait for a key, which comes when a colleague's device is online", awaited)
	}
	hosts, lateCuts := 0, 0
	if r.Node.Graph(space, func(g *authority.Graph) {
		out.Heads, hosts = apitypes.IDs(g.Heads()), len(g.Hosts())
		out.Pending = describePending(g, status)
		out.PersonRemoved = out.Removed && r.Role != mesh.RoleCommunity && !invitations.HasAccess(g, r.Device.Person())
		if g.DeviceLevel(r.Device.ID(), space.Root()) == authority.Admin {
			lateCuts = len(r.Access.ShownLateCuts(g))
		} else {
			out.ToReview = 0
		}
	}) != nil && !errors.Is(status.Problem, replicate.ErrDamaged) {
		problem("the space has not arrived yet: no peer in its link has been reached and admitted this device; `harborline join --cancel %.12s` gives up", space)
	}
	var names schema.Names
	authorOf := r.Catalog.AuthorsIn(space)
	for _, other := range status.Peers {
		if !other.Host && !r.Catalog.ShowsDevice(space, other.Device) {
			continue
		}
		described := schema.PeerStatus{Device: other.Device.String(), Host: other.Host, State: r.peerState(status, other), LastSync: other.LastSync}
		if !other.Host && r.Role != mesh.RoleCommunity {
			if names == nil {
				names = r.Names.In(space)
			}
			described.Name = names[authorOf(other.Device)]
		}
		out.Peers = append(out.Peers, described)
		switch {
		case other.Host && other.NoRoom:
			problem("the host %.12s has no room for more", other.Device)
		case other.Overloaded:
			problem("the host %.12s is overloaded, so writes wait on this device and are sent as it catches up", other.Device)
		case other.Host && other.Parked:
			problem("the host %.12s runs a release that is too old for this space, and does not serve it until its operator upgrades", other.Device)
		case other.Host && other.Declined:
			problem("the host %.12s does not accept this space", other.Device)
		}
	}
	for _, resource := range status.Incomplete {
		out.Damaged = append(out.Damaged, r.documentName(space, resource))
	}
	out.Unerased = leftovers.Finder{Catalog: r.Catalog}.In(space)
	if n := len(out.Unerased); n > 0 {
		problem("%d documents still have a text that was erased where they were moved from or to; see `harborline erasures %.12s`", n, space)
	}
	out.Undeleted = leftovers.Finder{Catalog: r.Catalog}.Groups(space)
	if n := len(out.Undeleted); n > 0 {
		problem("%d groups still have documents, though what they are in was deleted; see `harborline erasures %.12s`", n, space)
	}
	if status.Problem != nil && !out.Parked {
		problem("%v", status.Problem)
	}
	if hosts == 0 && status.Membership == authority.Member {
		problem("the space has no host, so it syncs only between devices that are online together")
	}
	out.Problems = append(out.Problems, r.waitsForProof(status)...)
	out.Problems = append(out.Problems, r.NeverPublic(space)...)
	out.Problems = append(out.Problems, r.LateCuts(space)...)
	if n := r.Invitations.Paused(space); n > 0 {
		problem("%d invitations are paused, since this device was put back from a backup and you may have withdrawn them; see `harborline invite list`, and `invite keep` or `invite withdraw` each", n)
	}
	if status.Released {
		problem("this peer serves the space by its own records, which may lack a removal, until it hears from most of the hosts again; no removal can be confirmed meanwhile")
	}
	for _, host := range status.Leaving {
		problem("the dismissed host %.12s is still needed, since most of the hosts do not have all that it holds yet; "+
			"if every host that it knew has gone, add it again until the present hosts have caught up", host)
	}
	if out.ToReview > 0 {
		problem("%d records were signed on a device that had lost access, and have no effect until an admin reviews them; see `harborline inbox late list %.12s`", out.ToReview, space)
	}
	if status.SetAside > 0 && r.Role != mesh.RoleCommunity {
		problem("%d versions arrived after their authors lost access, and are set aside for review", status.SetAside)
	}
	if n := r.Settling.LeftBehindIn(space); n > 0 {
		problem("%d documents were edited while they were being deleted or moved, and those edits are set aside for review; see `harborline inbox set-aside`", n)
	}
	if lateCuts > 0 {
		problem("%d removals were made on a device that has since lost access, and are in force until an admin reviews them; see `harborline inbox late list %.12s`", lateCuts, space)
	}
	return out
}

// lockedDocuments counts the documents whose latest version this device cannot read, and those of them whose key may come.
// Where no other device reads, no key is on its way, and that is a problem instead.
func (r *Reporter) lockedDocuments(space authority.SpaceID, state schema.SyncState, problem func(string, ...any)) (scopes []schema.LockedScope, awaited int) {
	if r.Role == mesh.RoleCommunity || state != schema.InSync && state != schema.Offline {
		return nil, 0
	}
	for _, id := range r.Catalog.ReadableScopes(space) {
		in, alone := vault.Scope{Space: space, ID: id}, false
		locked := r.Vault.Locked(in)
		if locked == 0 {
			continue
		}
		_ = r.Node.Graph(space, func(g *authority.Graph) { alone = g.CountReaders(id, 2) == 1 })
		scopes = append(scopes, schema.LockedScope{Scope: id.String(), Documents: locked, Stranded: alone})
		if alone {
			problem("%d documents of %s are locked, and nobody who is in it has their key; they open with `harborline recover` if you could read them before, or if someone who could is let in again", locked, r.Catalog.ScopePath(in))
		} else {
			awaited += locked
		}
	}
	return scopes, awaited
}

// heldBack counts, by scope, the documents that wait for a writer before this device gets them.
func (r *Reporter) heldBack(space authority.SpaceID, problem func(string, ...any)) map[string]int {
	if r.Role == mesh.RoleCommunity {
		return nil
	}
	counts := map[string]int{}
	for _, id := range r.Catalog.ReadableScopes(space) {
		in := vault.Scope{Space: space, ID: id}
		if n := r.Vault.HeldBack(in); n > 0 {
			counts[id.String()] = n
			problem("%d documents of %s wait for a writer's review, and are not listed here until then", n, r.Catalog.ScopePath(in))
		}
	}
	return counts
}

// describePending leaves out the adding of a host, which takes nothing from anyone.
func describePending(g *authority.Graph, status replicate.SpaceStatus) (list []schema.PendingChange) {
	for _, r := range status.Pending {
		kind := schema.PendingRevocation
		switch target, _ := g.Describe(r.Target()); {
		case r.Lease() != 0:
			kind = schema.PendingLease
		case r.Kind() == authority.KindSuccession:
			kind = schema.PendingOwners
		case !r.IsCut():
			continue
		case r.Kind() == authority.KindRetire:
			kind = schema.PendingRetirement
		case target.Level == authority.Hold:
			kind = schema.PendingHostRemoval
		}
		list = append(list, schema.PendingChange{Record: r.ID().String(), Kind: kind})
	}
	for _, resource := range status.PendingPublic {
		list = append(list, schema.PendingChange{Record: resource.String(), Kind: schema.PendingPublication})
	}
	return list
}

// documentName returns SCOPE:PATH, or the resource ID if the path cannot be read.
func (r *Reporter) documentName(space authority.SpaceID, resource item.ResourceID) string {
	for _, id := range append(r.Catalog.ReadableScopes(space), space.Public()) {
		scope := vault.Scope{Space: space, ID: id}
		if entry, err := r.Vault.Stat(scope, resource, item.ID{}); err == nil {
			return r.Catalog.ScopePath(scope) + ":" + entry.Path
		}
	}
	return resource.String()
}

// peerState allows for a device comparing with one host and leaving the others alone.
func (r *Reporter) peerState(space replicate.SpaceStatus, other replicate.PeerStatus) schema.SyncState {
	unanswered := r.Reach.LastDialFailed(other.Device)
	switch {
	case other.Connected && other.InSync:
		return schema.InSync
	case other.Standby, other.Host && space.Listed && r.Role != mesh.RoleCommunity && (other.Connected || !unanswered):
		return schema.Standby
	case !other.Connected:
		return schema.Offline
	default:
		return schema.Comparing
	}
}

// DiskProblem tries to write out what is buffered, which fails while the disk is full.
func (r *Reporter) DiskProblem() error { return r.Store.Flush() }

// leastRoom is the free space, in bytes, below which a disk counts as full. A little always stays over.
const leastRoom = 1 << 20

// Health fails if the peer cannot write to its disk, or if that is full and no write has met it yet.
func (r *Reporter) Health() (schema.Health, error) {
	if free, known := r.Free(); known && free < leastRoom || r.DiskProblem() != nil { // its text has a path, and strangers may ask
		return schema.Health{}, schema.Errorf(schema.CodeFull, "the disk is full or failing").WithHint("free some space, or check the disk")
	}
	if r.Role == mesh.RoleCommunity && r.Mesh.Status().BadCertificate != nil {
		return schema.Health{}, schema.Errorf(schema.CodeUnavailable, "the bridge's certificate has expired, or is for another name").WithHint("renew it")
	}
	return schema.Health{Ready: r.Life.Ctx.Err() == nil}, nil
}
