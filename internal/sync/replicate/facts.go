package replicate

import (
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// facts tells the gate what this node knows about one link.
type facts struct{ link *Link }

func (f facts) OfChannel(number protocol.Channel) gate.View {
	if c := f.link.channels[number]; c != nil {
		return c.view()
	}
	return gate.View{}
}

func (f facts) OfSpace(id authority.SpaceID) gate.View {
	if s := f.link.n.spaces[id]; s != nil {
		for _, c := range s.channels {
			if c.link == f.link && !c.closed {
				return c.view()
			}
		}
	}
	return gate.View{}
}

func (f facts) Rejudged(v gate.View) gate.View {
	if s := f.link.n.spaces[v.Graph.Space()]; s != nil && s.graph != nil {
		v.Graph, v.Parked, v.OwnCuts = s.graph, s.outdated.parked, s.outdated.ownCuts
		v.Hosting = v.Hosting && s.graph.IsHost(s.n.self)
		v.Doubted = s.graph.IsHost(f.link.peer) && s.pending.doubts(f.link.peer)
	}
	return v
}

func (f facts) OfPublic(version *item.Item) gate.View {
	if s := f.link.n.spaces[version.Space]; s != nil {
		return s.publicView(version.Resource)
	}
	return gate.View{}
}

// bundleFacts is facts for a file. Its receiver announces no records, and all of this node's go first.
type bundleFacts struct {
	space *space
	to    identity.DeviceID
}

func (f bundleFacts) OfChannel(protocol.Channel) gate.View {
	s := f.space
	return gate.View{Graph: s.graph, Agreed: true, Paused: s.fresh.Paused(), Parked: s.outdated.parked, Lease: f, Editions: history.Editions{S: &s.Space}}
}

func (f bundleFacts) Held() bool { return lease{f.space}.Held() && !f.space.expiries.bars(f.to) }

func (f bundleFacts) Rejudged(gate.View) gate.View      { return f.OfChannel(0) }
func (bundleFacts) OfSpace(authority.SpaceID) gate.View { return gate.View{} }
func (bundleFacts) OfPublic(*item.Item) gate.View       { return gate.View{} }
