package operator

import (
	"slices"

	"harborline/internal/app/home"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/sync/replicate"
)

// NoteHosted writes down which spaces a community peer has taken on. A narrower policy is for new spaces only,
// so the peer must know these again once its store has been lost. It is due at each start, before each change of policy,
// and whenever a space comes or goes: a drain must not take a lost store for an empty one.
func NoteHosted(settings *home.File[home.Settings], node *replicate.Node) error {
	old := settings.Get()
	if !old.Community {
		return nil
	}
	hosted := slices.Clone(old.Hosted) // A restored peer has yet to get some of them back.
	for _, status := range node.Status() {
		hosted = slices.DeleteFunc(hosted, func(space authority.SpaceID) bool {
			return space == status.Space && status.Membership == authority.Former
		})
		if status.Membership == authority.Member {
			hosted = append(hosted, status.Space)
		}
	}
	if hosted = slices.Compact(codec.SortIDs(hosted)); slices.Equal(hosted, old.Hosted) {
		return nil
	}
	return settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Hosted = hosted
		return s, nil
	})
}
