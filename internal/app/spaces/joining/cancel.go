package joining

import (
	"context"
	"slices"

	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/schema"
)

// Cancel stops asking for a space that has not arrived.
func (s *Service) Cancel(_ context.Context, req schema.CancelJoinRequest) error {
	prefix := req.Space
	if codec.Mentions(links.Prefix, prefix) {
		link, err := links.Parse(prefix)
		if err != nil {
			return err
		}
		prefix = link.Space.String()
	}
	var awaited []authority.SpaceID
	held := slices.Concat(s.Node.Spaces(), s.Node.AwaitingLostRecords())
	for _, status := range s.Node.Status() {
		if !slices.Contains(held, status.Space) && !s.Arrival.IsCancelled(status.Space) {
			awaited = append(awaited, status.Space)
		}
	}
	found := input.WithPrefix(awaited, prefix)
	switch {
	case len(found) > 1:
		return input.Ambiguous("spaces", prefix, found)
	case len(found) == 0:
		return schema.Errorf(schema.CodeNotFound, "this peer is not waiting for a space %q", input.Clip(prefix)).
			WithHint("give the link, or the ID that `harborline status` shows; to leave a space that has arrived, run `harborline revoke me SPACE`")
	}
	return s.AbandonJoin(found[0])
}

// AbandonJoin stops asking for a space, unless it has arrived.
func (s *Service) AbandonJoin(space authority.SpaceID) error {
	if space == catalog.AnySpace || slices.Contains(s.Node.Spaces(), space) {
		return nil
	}
	// The node keeps its entry for a space for good, so the table says which to leave out of a status.
	if err := s.Cancelled.Put(space, true); err != nil {
		return err
	}
	if err := s.Joined.Delete(space); err != nil {
		return err
	}
	return s.Node.Join(space, nil)
}
