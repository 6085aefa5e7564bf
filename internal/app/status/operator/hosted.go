package operator

import (
	"slices"

	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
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

// NoteRestored follows the opening of the store. Only a peer that has run before remembers where it listened, and a new home has the store's directory.
func NoteRestored(settings *home.File[home.Settings], found store.Recovery, dirWasGone bool) error {
	old := settings.Get()
	if lost := found.Restored || found.Created && (old.Listen != "" || dirWasGone); !old.Community || old.Restored || !lost {
		return nil
	}
	return settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Restored = true
		return s, nil
	})
}

// TakesOn reports whether the peer takes a space that names it as a host. After a restore that may be one of its own, which a drain must not refuse.
func TakesOn(settings home.Settings, owners []identity.PersonID) bool {
	policy := settings.Policy
	policy.Draining = policy.Draining && !settings.Restored
	return Admits(policy, owners)
}
