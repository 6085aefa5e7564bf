package operator

import (
	"context"
	"slices"

	"harborline/internal/app/describe"
	"harborline/internal/app/home"
	"harborline/internal/app/repair"
	"harborline/internal/authority"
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
}

// Set starts or cancels the drain, and says how far it has got.
func (d *Drain) Set(_ context.Context, req schema.DrainRequest) (schema.Drain, error) {
	if !d.Settings.Get().Community {
		return schema.Drain{}, schema.Errorf(schema.CodeInvalid, "only a community peer is drained").WithHint("to give up a device, see `harborline device retire`")
	}
	err := d.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Policy.Draining = !req.Cancel
		return s, nil
	})
	return d.Progress(), err
}

// Progress says what still depends on this peer.
func (d *Drain) Progress() schema.Drain {
	out := schema.Drain{Draining: HostingOffer(d.Settings.Get().Policy, 0).Hosting == mesh.HostNobody, Stuck: []schema.StuckSpace{}}
	directory := d.Mesh.Directory()
	for _, status := range d.Node.Status() {
		holds, stuck := status.HandingOver || status.Needed, schema.StuckSpace{Space: status.Space.String()}
		_ = d.Node.Graph(status.Space, func(g *authority.Graph) { // without its records, a space needs nothing
			if g.IsHost(d.Device) || g.IsLearner(d.Device) {
				holds, stuck.Owners, stuck.Reason = true, describe.IDs(g.Owners()), d.obstacle(g, status, directory)
			}
		})
		if holds {
			out.Spaces, out.Bytes = out.Spaces+1, out.Bytes+status.Bytes
		}
		if stuck.Reason != "" {
			out.Stuck = append(out.Stuck, stuck)
		}
	}
	out.Safe = out.Draining && out.Spaces == 0
	return out
}

// obstacle says why a space's hosts cannot replace this one, or nothing.
func (d *Drain) obstacle(g *authority.Graph, status replicate.SpaceStatus, directory []mesh.Entry) string {
	policy, unwelcome, hosts, answering := g.Policy(), g.Unwelcome(), len(g.Hosts()), 1
	for _, p := range status.Peers {
		if p.Host && p.Connected {
			answering++
		}
	}
	spare := func(e mesh.Entry) bool { return !slices.Contains(unwelcome, e.Key) }
	switch {
	case !g.Replaceable(d.Device) || hosts < authority.MinApprovals:
		return "only an owner can replace this host: ask one to run `harborline host auto`, or `host add` and then `host remove`"
	case !g.IsHost(d.Device):
		return ""
	case 2*answering <= hosts:
		return "too few of its hosts are in reach to agree on a change"
	case len(g.Learners()) == 0 && hosts <= policy.Hosts && !slices.ContainsFunc(repair.Ranking(directory, g.Space(), g.Owners(), policy), spare):
		return "no other community peer can take it: add one to the network, or ask an owner to run `harborline host remove`"
	}
	return ""
}
