package peer

import (
	"context"
	"errors"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
)

// CancelJoin stops asking for a space that has not arrived.
func (p *Peer) CancelJoin(_ context.Context, req client.CancelJoinRequest) error {
	prefix := req.Space
	if codec.Mentions(linkPrefix, prefix) {
		link, err := ParseLink(prefix)
		if err != nil {
			return err
		}
		prefix = link.Space.String()
	}
	var awaited []authority.SpaceID
	held := p.node.Spaces()
	for _, status := range p.node.Status() {
		if !slices.Contains(held, status.Space) && !p.isCancelled(status.Space) {
			awaited = append(awaited, status.Space)
		}
	}
	found := withPrefix(awaited, prefix)
	switch {
	case len(found) > 1:
		return ambiguous("spaces", prefix, found)
	case len(found) == 0:
		return client.Errorf(client.CodeNotFound, "this peer is not waiting for a space %q", clip(prefix)).
			WithHint("give the link, or the ID that `harborline status` shows; to leave a space that has arrived, run `harborline revoke me SPACE`")
	}
	return p.abandonJoin(found[0])
}

// abandonJoin stops asking for a space, unless it has arrived.
func (p *Peer) abandonJoin(space authority.SpaceID) error {
	if space == anySpace || slices.Contains(p.node.Spaces(), space) {
		return nil
	}
	// The node keeps its entry for a space for good, so the table says which to leave out of a status.
	if err := p.cancelled.Put(space, true); err != nil {
		return err
	}
	if err := p.joined.Delete(space); err != nil {
		return err
	}
	return p.node.Join(space, nil)
}

// isCancel reports whether the caller has given up, as opposed to a deadline passing or the peer stopping.
func isCancel(ctx context.Context) bool { return errors.Is(context.Cause(ctx), context.Canceled) }

// isCancelled reports whether the user gave up on a space that has still not arrived.
func (p *Peer) isCancelled(space authority.SpaceID) bool {
	cancelled, _ := p.cancelled.Lookup(space)
	return cancelled && !slices.Contains(p.node.Spaces(), space)
}
