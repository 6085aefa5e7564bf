package guests

import (
	"slices"

	"harborline/internal/app/merging/moves"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A guest's device keeps the texts that it was sent, to merge edits on, and shows only the current one.
// The team's earlier texts are destroyed wherever no edit can need them.

// dropSuperseded does that. It is left to a round in the background.
func (r *round) dropSuperseded() error {
	if r.justChanged == nil || len(r.grantsOf(r.link)) == 0 {
		return nil
	}
	var err error
	if r.theirs, err = r.Vault.Log(r.group, r.copyID()); err != nil {
		return err
	} else if r.guestHasCome() {
		return r.eraseOldConflictCopies()
	}
	heads := idsOf(r.heads())
	earlier := idsOf(r.theirs)
	if earlier = slices.DeleteFunc(earlier, func(id item.ID) bool { return slices.Contains(heads, id) }); len(earlier) == 0 || len(heads) != 1 {
		return nil
	} else if r.Node.Writes.State(r.group.Space, heads[0]) < replicate.Saved && !moves.IsAlone(r.Node, r.Device.ID(), r.group) {
		return errNotCurrent // The erasure could overtake it.
	}
	return r.Vault.ThinVersions(r.ctx, vault.Doc{Scope: r.group, Resource: r.copyID()}, earlier)
}

// guestHasCome reports whether anyone but the team's admins may have fetched the copy. A device says who it is as it joins.
func (r *round) guestHasCome() (come bool) {
	members := r.Catalog.MembersOf(r.team.Space)
	err := r.Node.Graph(r.team.Space, func(g *authority.Graph) {
		for device := range members {
			level := g.DeviceLevel(device, r.group.ID)
			come = come || level >= authority.Read && level < authority.Admin
		}
		come = come || slices.ContainsFunc(r.theirs, func(v vault.Revision) bool { return g.DeviceLevel(v.Author, r.group.ID) < authority.Admin })
	})
	return come || err != nil || len(r.Node.Reader.Documents(r.group.Space, r.group.ID)) > 1
}

// eraseOldConflictCopies erases those that a guest's device made of a text of the team's, once the team has sent a later one,
// and those of the guest's own edit, once the team has dealt with that.
func (r *round) eraseOldConflictCopies() error {
	if len(r.Node.Reader.Documents(r.group.Space, r.group.ID)) < 2 {
		return nil
	}
	replaced, clashed := map[item.ID]bool{}, map[item.ID]bool{}
	var sources []item.ID
	for _, v := range slices.Backward(r.theirs) {
		if v.Action == document.Mirrored && replaced[v.Version] && clashed[v.Version] {
			sources = append(sources, v.Version)
		} else if v.Action != document.Mirrored && clashed[v.Version] {
			if done, err := r.wasDealtWith(v); err != nil {
				return err
			} else if done {
				sources = append(sources, v.Version)
			}
		}
		byTeam := v.Standing.Admitted() && (v.Action == document.Mirrored || v.Deleted)
		for _, parent := range v.Parents {
			replaced[parent] = replaced[parent] || replaced[v.Version] || byTeam
			clashed[parent] = clashed[parent] || v.Action == document.Conflicted
		}
	}
	return r.eraseConflictCopiesOf(sources)
}

// wasDealtWith reports whether the team has a guest's edit that has a conflict copy, and nothing there waits for a decision on it.
func (r *round) wasDealtWith(v vault.Revision) (bool, error) {
	if copies, _, err := r.conflictCopies([]item.ID{v.Version}); len(copies) == 0 {
		return false, err
	}
	ours, found, err := r.twin(v, func(ours vault.Revision) bool { return ours.Action == document.Mirrored })
	return found && r.Vault.Standings(r.team, r.Resource).Of(ours) == standing.Counts && !slices.Contains(r.Vault.Rivals(r.original()), ours), err
}
