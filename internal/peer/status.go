package peer

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Status reports on the peer and on every space.
func (p *Peer) Status(ctx context.Context) client.Status {
	traffic, network := p.endpoint.Stats(), p.mesh.Status()
	out := client.Status{
		Ready: p.ctx.Err() == nil, BytesSent: traffic.Sent, BytesReceived: traffic.Received, Spaces: []client.SpaceStatus{},
		Community: p.role == mesh.RoleCommunity, Address: p.Address(), Directory: network.Peers, Attached: network.Attached && p.registered.Load(),
		Outbox: network.Outbox, PID: os.Getpid(), StoreBytes: p.store.Size(), Notices: len(p.pending.Get()),
	}
	for _, status := range p.node.Status() {
		if !p.isCancelled(status.Space) {
			out.Spaces = append(out.Spaces, p.describeStatus(status))
		}
	}
	slices.SortFunc(out.Spaces, func(a, b client.SpaceStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space))
	})
	out.Problems = p.retirementProblems()
	if problem := p.versionProblem(); problem != nil {
		out.Problems = append(out.Problems, problem.Message+": "+problem.Hint)
	}
	// The heads above count as seen, so their cuts must be durable. A failing disk must not hide the status.
	ctx, cancel := p.bound(ctx, time.Second)
	defer cancel()
	if err := cmp.Or(p.diskProblem(), p.node.Seen(ctx)); err != nil {
		out.Problems = append(out.Problems, "cannot write to the disk: "+err.Error())
	}
	out.Problems = append(out.Problems, p.folderProblems()...)
	return out
}

func (p *Peer) describeStatus(status replicate.SpaceStatus) client.SpaceStatus {
	space := status.Space
	out := client.SpaceStatus{
		Space: space.String(), Name: p.lastName(space), State: syncName(status.State), LastSync: p.lastSync(space, status.Freshness),
		Serving: status.Serving, ToReview: status.ToReview,
		Unsaved: status.Unsaved, Removed: status.Membership == authority.Former, Peers: []client.PeerStatus{}, Heads: []string{},
	}
	problem := func(format string, args ...any) { out.Problems = append(out.Problems, fmt.Sprintf(format, args...)) }
	if status.Lease != authority.NoLease {
		out.LeaseSeconds = int(status.Lease)
	}
	if out.State != client.InSync {
		out.Reason = reasons[status.Freshness.State]
	} else if locked := p.lockedDocuments(space); locked > 0 {
		out.State, out.Reason = client.Behind, fmt.Sprintf("%d documents wait for a key, which comes when a colleague's device is online", locked)
	}
	hosts, lateCuts := 0, 0
	if p.node.Graph(space, func(g *authority.Graph) {
		out.Heads, hosts = hexes(g.Heads()), len(g.Hosts())
		out.Pending = describePending(g, status)
		if g.DeviceLevel(p.device.ID(), space.Root()) == authority.Admin {
			lateCuts = len(p.shownLateCuts(g))
		} else {
			out.ToReview = 0
		}
	}) != nil {
		problem("the space has not arrived yet: no peer in its link has been reached and admitted this device; `harborline join --cancel %.12s` gives up", space)
	}
	var names client.Names
	authorOf := p.authorsIn(space)
	for _, other := range status.Peers {
		if !other.Host && !p.showsDevice(space, other.Device) {
			continue
		}
		described := client.PeerStatus{Device: other.Device.String(), Host: other.Host, State: p.peerState(status.State, other), LastSync: other.LastSync}
		if !other.Host && p.role != mesh.RoleCommunity {
			if names == nil {
				names = p.namesIn(space)
			}
			described.Name = names[authorOf(other.Device)]
		}
		out.Peers = append(out.Peers, described)
		switch {
		case other.Host && other.NoRoom:
			problem("the host %.12s has no room for more", other.Device)
		case other.Host && other.Declined:
			problem("the host %.12s does not accept this space", other.Device)
		}
	}
	for _, resource := range status.Incomplete {
		out.Damaged = append(out.Damaged, p.documentName(space, resource))
	}
	if status.Problem != nil {
		problem("%v", status.Problem)
	}
	if hosts == 0 && status.Membership == authority.Member {
		problem("the space has no host, so it syncs only between devices that are online together")
	}
	if status.Freshness.Unproven && !status.Freshness.State.InProgress() && p.role == mesh.RoleCommunity {
		problem("this copy is new or was put back from a backup, so it serves nobody until the other hosts or an admin's device have answered; "+
			"if they are gone for good, see `harborline host release %.12s`", space)
	}
	if out.ToReview > 0 {
		problem("%d records were handed over by someone who had been removed, and have no effect until an admin reviews them; see `harborline late list %.12s`", out.ToReview, space)
	}
	if status.SetAside > 0 && p.role != mesh.RoleCommunity {
		problem("%d versions arrived after their authors lost access, and are set aside for review", status.SetAside)
	}
	if lateCuts > 0 {
		problem("%d cuts were signed by someone who has been removed; see `harborline late list %.12s`", lateCuts, space)
	}
	return out
}

// lockedDocuments counts the documents whose latest version this device cannot read yet.
func (p *Peer) lockedDocuments(space authority.SpaceID) (count int) {
	if p.role != mesh.RoleCommunity {
		for _, id := range p.readableScopes(space) {
			count += p.vault.Locked(vault.Scope{Space: space, ID: id})
		}
	}
	return count
}

// describePending leaves out the adding of a host, which takes nothing from anyone.
func describePending(g *authority.Graph, status replicate.SpaceStatus) (list []client.PendingChange) {
	for _, r := range status.Pending {
		kind := client.PendingRevocation
		switch target, _ := g.Describe(r.Target()); {
		case r.Kind() == authority.KindSetting:
			kind = client.PendingLease
		case !r.IsCut():
			continue
		case r.Kind() == authority.KindRetire:
			kind = client.PendingRetirement
		case target.Level == authority.Hold:
			kind = client.PendingHostRemoval
		}
		list = append(list, client.PendingChange{Record: r.ID().String(), Kind: kind})
	}
	for _, resource := range status.PendingPublic {
		list = append(list, client.PendingChange{Record: resource.String(), Kind: client.PendingPublication})
	}
	return list
}

// documentName returns SCOPE:PATH, or the resource ID if the path cannot be read.
func (p *Peer) documentName(space authority.SpaceID, resource item.ResourceID) string {
	for _, id := range append(p.readableScopes(space), space.Public()) {
		scope := vault.Scope{Space: space, ID: id}
		if entry, err := p.vault.Stat(scope, resource, item.ID{}); err == nil {
			return p.scopePath(scope) + ":" + entry.Path
		}
	}
	return resource.String()
}

func syncName(state replicate.SyncState) client.SyncState {
	switch state {
	case replicate.Synced:
		return client.InSync
	case replicate.Comparing:
		return client.Comparing
	case replicate.Behind:
		return client.Behind
	default:
		return client.Offline
	}
}

// peerState allows for a device comparing with one host and leaving the others alone.
func (p *Peer) peerState(space replicate.SyncState, other replicate.PeerStatus) client.SyncState {
	_, unanswered := p.unanswered.Load(other.Device)
	switch {
	case other.Connected && other.InSync:
		return client.InSync
	case other.Standby, other.Host && space == replicate.Synced && p.role != mesh.RoleCommunity && (other.Connected || !unanswered):
		return client.Standby
	case !other.Connected:
		return client.Offline
	default:
		return client.Comparing
	}
}

// diskProblem tries to write out what is buffered, which fails while the disk is full.
func (p *Peer) diskProblem() error { return p.store.Flush() }

// Health fails if the peer cannot write to its disk.
func (p *Peer) Health() (client.Health, error) {
	if p.diskProblem() != nil { // its text has a path, and strangers may ask
		return client.Health{}, client.Errorf(client.CodeFull, "the disk is full or failing").WithHint("free some space, or check the disk")
	}
	return client.Health{Ready: p.ctx.Err() == nil}, nil
}
