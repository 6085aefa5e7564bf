package operator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/home"
	"harborline/internal/app/spaces/replacehosts"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Drain empties a community peer. It only tells the network, and each space's hosts then replace the peer.
type Drain struct {
	Device   identity.DeviceID
	Settings *home.File[home.Settings]
	Mesh     *mesh.Mesh
	Node     *replicate.Node

	mu sync.Mutex
	// asked has what each space's spare peers last said.
	asked map[authority.SpaceID]answer
}

// answer is whether any spare peer would host a space.
type answer struct {
	willing bool
	at      time.Time
}

// askSparesEvery is how often they are asked, however often the progress is looked at.
const askSparesEvery = 5 * time.Second

const (
	lostReason = "this peer hosted it and has lost its copy, so it cannot tell whether it is still a host: " +
		"wait for the space's other hosts or an owner to reach it, or ask an owner whether `harborline host list` names it"
	declinedReason = "it counts on this peer as a host, and this peer declines it, as after a restore from a backup that is older than the space: " +
		"take it back with `harborline drain --cancel` and a policy that admits its owners, and then drain again; or, if most of its hosts are well, ask an owner to run `host remove`"
	noHeirReason = "this peer was dismissed, and none of the hosts that it knows is in reach to take over its copy: " +
		"it is looking for their successors; if the space has no hosts left, ask an owner to add one"
)

// Set starts or cancels the drain, and says how far it has got.
func (d *Drain) Set(ctx context.Context, req schema.DrainRequest) (schema.Drain, error) {
	if !d.Settings.Get().Community {
		return schema.Drain{}, schema.Errorf(schema.CodeInvalid, "only a community peer is drained").WithHint("to give up a device, see `harborline device retire`")
	}
	if err := NoteHosted(d.Settings, d.Node); err != nil {
		return schema.Drain{}, err
	}
	err := d.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Policy.Draining, s.Restored = !req.Cancel, s.Restored && !req.AllBack
		return s, nil
	})
	return d.Progress(ctx), err
}

// Progress says what still depends on this peer.
func (d *Drain) Progress(ctx context.Context) schema.Drain {
	out := schema.Drain{Draining: HostingOffer(d.Settings.Get().Policy, 0, false).Hosting == mesh.HostNobody, Stuck: []schema.StuckSpace{}}
	directory := d.Mesh.Directory()
	lost := map[authority.SpaceID]bool{}
	for _, space := range d.Settings.Get().Hosted {
		lost[space] = true
	}
	for _, status := range d.Node.Status() {
		if d.Node.Eraser.Destroyed(status.Space) { // Nothing is left to move, and there may be no owner left to dismiss this peer.
			delete(lost, status.Space)
			continue
		}
		holds, stuck := status.HandingOver || status.Needed, schema.StuckSpace{Space: status.Space.String()}
		var next *recruitment
		_ = d.Node.Graph(status.Space, func(g *authority.Graph) { // A space without its records stays among the lost.
			if status.Membership != authority.Stranger {
				delete(lost, status.Space)
			}
			if g.IsHost(d.Device) || g.IsLearner(d.Device) {
				holds, stuck.Owners = true, apitypes.IDs(g.Owners())
				stuck.Reason, next = d.obstacle(g, status, directory)
			} else if holds && !slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool { return p.Host && p.Connected }) {
				stuck.Owners, stuck.Reason = apitypes.IDs(g.Owners()), noHeirReason
			}
		})
		if next != nil && !d.anyWilling(ctx, status.Space, *next) {
			stuck.Reason = "no other community peer can take it, or will: add one to the network, or ask an owner to run `harborline host remove`"
		}
		if holds {
			out.Spaces, out.Bytes = out.Spaces+1, out.Bytes+status.Bytes
		}
		if stuck.Reason != "" {
			out.Stuck = append(out.Stuck, stuck)
		}
	}
	for _, space := range codec.SortIDs(slices.Collect(maps.Keys(lost))) {
		out.Spaces, out.Stuck = out.Spaces+1, append(out.Stuck, schema.StuckSpace{Space: space.String(), Reason: lostReason})
	}
	declined := d.Node.Declined()
	for _, space := range codec.SortIDs(slices.Collect(maps.Keys(declined))) {
		out.Spaces, out.Stuck = out.Spaces+1, append(out.Stuck, schema.StuckSpace{Space: space.String(), Owners: apitypes.IDs(declined[space]), Reason: declinedReason})
	}
	mail := d.Mesh.MailLeft()
	out.Mailboxes, out.StuckMailboxes = mail.Boxes, mail.Stuck
	out.Restored = d.Settings.Get().Restored
	out.Safe = out.Draining && !out.Restored && out.Spaces == 0 && out.Mailboxes == 0
	return out
}

// recruitment is whom a space's hosts would ask to take this one's place.
type recruitment struct {
	owners []identity.PersonID
	spares []mesh.Entry
}

// obstacle says why a space's hosts cannot replace this one, or else whom they have asked or would ask, until one of those is a host.
func (d *Drain) obstacle(g *authority.Graph, status replicate.SpaceStatus, directory []mesh.Entry) (string, *recruitment) {
	policy, hosts, answering := g.Policy(), len(g.Hosts()), 1
	for _, p := range status.Peers {
		if p.Host && p.Connected {
			answering++
		}
	}
	switch {
	case !g.Replaceable(d.Device) || hosts < authority.MinApprovals:
		return "only an owner can replace this host: ask one to run `harborline host auto`, or `host add` and then `host remove`", nil
	case !g.IsHost(d.Device):
	case 2*answering <= hosts:
		return "too few of its hosts are in reach to agree on a change", nil
	case hosts <= policy.Hosts:
		learners := slices.DeleteFunc(slices.Clone(directory), func(e mesh.Entry) bool { return !g.IsLearner(e.Key) })
		return "", &recruitment{slices.Clone(g.Owners()), append(learners, replacehosts.Spares(directory, g)...)}
	}
	return "", nil
}

func (d *Drain) anyWilling(ctx context.Context, space authority.SpaceID, r recruitment) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if last := d.asked[space]; len(r.spares) == 0 || time.Since(last.at) < askSparesEvery {
		return len(r.spares) > 0 && last.willing
	}
	if d.asked == nil {
		d.asked = map[authority.SpaceID]answer{}
	}
	d.asked[space] = answer{len(d.Mesh.Willing(ctx, r.spares, r.owners, 1)) > 0, time.Now()}
	return d.asked[space].willing
}
