package publication

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Earlier releases left a copy up when its original moved to another space. Only a device that is in both can tell the
// copy's admins that the original has ended. So such a copy stays up only while a writer's device watches its original.

// watchTopic, with a public document's ID, holds 1 if its author can follow the original to another space, and 0 once it cannot.
const watchTopic = "watches/"

// watchers returns the devices that say so of a link's original. The one that moved it need not.
func (r Register) watchers(s Standing) map[identity.DeviceID]bool {
	watches, last := map[identity.DeviceID]bool{}, s.Trail.Last()
	for _, doc := range s.Trail.Docs {
		if doc.Scope.Space == s.Space {
			last = doc
		}
	}
	if history := r.Node.Reader.History(last.Scope.Space, last.Resource); len(history) > 0 {
		watches[history[len(history)-1].Author] = true
	}
	notes, _ := r.Vault.Notes(s.Link.Original.Scope, watchTopic+s.Link.Public.String()) // with none, only the mover does
	for _, note := range notes {
		watches[note.Author] = slices.Equal(note.Value, []byte{1})
	}
	return watches
}

// outOfSight reports whether a trail ends with a move that this device cannot follow, or that it was let in too late to read.
func (r Register) outOfSight(t vault.Trail) bool {
	_, err := r.Vault.Stat(t.Last().Scope, t.Last().Resource, item.ID{})
	return t.Fate == vault.FateUnseen && (t.Current.Action == document.MovedAway || errors.Is(err, vault.ErrWithheld))
}

// Abroad returns those of a space's standings whose original an earlier release has moved out of the copy's space.
func (r Register) Abroad(all []Standing) []Standing {
	atHome := map[item.ResourceID]bool{}
	for _, s := range all {
		atHome[s.Link.Public] = atHome[s.Link.Public] || s.Space != s.Link.Original.Scope.Space || s.Trail.Last().Scope.Space == s.Space && (s.Link.Serial != 0 || !r.outOfSight(s.Trail))
	}
	return slices.DeleteFunc(slices.Clone(all), func(s Standing) bool {
		return s.Due || s.Link.Serial != 0 || atHome[s.Link.Public] || slices.ContainsFunc(r.byCopy()[s.Link.Public], func(carried Link) bool {
			t := r.Vault.Trail(carried.Original)
			return t.Fate == vault.FateListed && t.Last().Scope.Space == s.Space
		})
	})
}

// Watch says whether this device watches such an original, if that is news, and reports whether any writer's device does.
// All this device's spaces must be up to date.
func (r Register) Watch(s Standing) (watched bool, err error) {
	me, in, watches := r.Catalog.Device.ID(), s.Link.Original.Scope, r.watchers(s)
	writes := func(device identity.DeviceID) (may bool) {
		_ = r.Node.Graph(in.Space, func(g *authority.Graph) { may = g.DeviceLevel(device, in.ID) >= authority.Write }) // an unknown space gives no rights
		return may
	}
	if follows := !r.outOfSight(s.Trail); follows != watches[me] && writes(me) {
		value := []byte{0}
		if watches[me] = follows; follows {
			value[0] = 1
		}
		_, err = r.Vault.SetNote(in, watchTopic+s.Link.Public.String(), value)
	}
	for device, does := range watches {
		watched = watched || does && writes(device)
	}
	return watched, err
}
