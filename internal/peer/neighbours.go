package peer

import (
	"context"

	"harborline/internal/app/spaces/neighbours"
	"harborline/internal/base/metered"
)

func (p *Peer) wireNeighbours() {
	p.neighbours = &neighbours.Service{Node: p.node, Self: p.Self, Catalog: p.catalog,
		IsMetered: func(ctx context.Context) bool { return metered.Is(ctx, p.config.interfaceIPs()) }}
	p.Operator.Neighbours, p.Status.Neighbours = p.neighbours, p.neighbours
}
