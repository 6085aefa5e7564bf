package members

import (
	"context"
	"encoding/json"

	"harborline/schema"
)

// NetworkHealth has a keeper's home peer ask every community peer how it is.
func (s *Service) NetworkHealth(ctx context.Context) (out schema.Network, _ error) {
	if s.Membership.Get() == nil {
		return out, schema.Errorf(schema.CodeInvalid, "only a community peer, or a keeper of the list of members, is told how the network is").WithHint("run this on a community peer")
	} else if _, err := s.asKeeper(ctx); err != nil {
		return out, err
	}
	ctx, cancel := s.Life.Bound(ctx, healthWait)
	defer cancel()
	report, err := s.Mesh.PollHealth(ctx)
	if err == nil {
		err = json.Unmarshal(report, &out)
	}
	return out, explain(err)
}
