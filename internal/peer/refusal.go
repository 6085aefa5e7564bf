package peer

import (
	"fmt"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
)

// A device refuses by its own records. Where it knows that they lack something, the refusal
// says what, and has the code of a request that is worth repeating.

// explainSearch returns refusal, with the reason to doubt it if there is one.
func (p *Peer) explainSearch(refusal error, s search, mail mesh.Mail) error {
	if err := p.doubtUnmet(refusal, s.space, s.least()); err != nil {
		return err
	}
	if s.space == anySpace && mail != mesh.MailRead {
		return doubt(refusal, "no home peer has answered, so it may not have heard of a grant")
	}
	if p.role == mesh.RoleCommunity || s.space == anySpace && !s.byID {
		return refusal
	}
	for _, status := range p.node.Status() {
		if (s.space == anySpace || s.space == status.Space) && mayBeOld(status) {
			return doubt(refusal, "%s has not been compared with another peer since the start", p.scopePath(rootOf(status.Space)))
		}
	}
	return refusal
}

func mayBeOld(status replicate.SpaceStatus) bool {
	return status.Membership == authority.Member && status.Freshness.AsOf.IsZero() && len(status.Peers) > 0
}

// doubtUnmet returns refusal with what has not arrived, or nil if nothing is expected.
func (p *Peer) doubtUnmet(refusal error, space authority.SpaceID, least lack) error {
	for e, lacks := range p.unmet(space, least) {
		if space == anySpace && least == lacksNames && e.stale() {
			continue // Or one dead link would keep every mistyped name from being not found.
		}
		switch lacks {
		case lacksSpace:
			return doubt(refusal, "the space %.12s has not arrived: no peer in its link has been reached and admitted this device", e.space).
				WithHint("this peer keeps trying until `harborline join --cancel %.12s`, and `harborline status` shows how far it is", e.space)
		case lacksGrant:
			return doubt(refusal, "a new grant in %s has not arrived", p.scopePath(rootOf(e.space)))
		case lacksNames, lacksNothing:
			return doubt(refusal, "the names in the space %.12s have not arrived", e.space)
		}
	}
	return nil
}

func doubt(refusal error, format string, args ...any) *client.Error {
	return client.Errorf(client.CodeUnavailable, "%s; but %s", Explain(refusal).Message, fmt.Sprintf(format, args...)).
		WithHint("this peer keeps trying, and `harborline status` shows how far it is; try again then")
}
