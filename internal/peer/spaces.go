package peer

import (
	"slices"

	"harborline/internal/authority"
	"harborline/schema"
)

func (p *Peer) checkSpaceNameIsFree(name string) error {
	for _, q := range p.Identities() {
		if slices.ContainsFunc(q.catalog.SpacesCalled(name), func(other authority.SpaceID) bool { return q.catalog.Membership(other) == authority.Member }) {
			return schema.Errorf(schema.CodeExists, "you already have a space called %q", name).WithHint("pick another name")
		}
	}
	return nil
}
