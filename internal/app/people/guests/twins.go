package guests

import (
	"crypto/sha256"
	"io"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// sums remembers what versions hash to.
type sums struct{ of map[item.ID][sha256.Size]byte }

// twinsOf returns the twins of some versions of the copy. For one that has none, its parents stand in.
func (r *round) twinsOf(versions []item.ID) (twins []item.ID, _ error) {
	wanted, placed := map[item.ID]bool{}, placing{r, ancestry.Of(&r.Node.Reader, r.team.Space, r.Resource), map[item.ID]item.ID{}}
	for _, id := range versions {
		wanted[id] = true
	}
	for _, v := range slices.Backward(r.theirs) {
		if !wanted[v.Version] {
			continue
		}
		twin, err := placed.place(v)
		switch {
		case err != nil:
			return nil, err
		case twin == item.ID{}:
			for _, parent := range v.Parents {
				wanted[parent] = true
			}
		case !slices.Contains(twins, twin) && len(twins) < resolve.MaxHeads:
			twins = append(twins, twin)
		}
	}
	return twins, nil
}

// placing chooses among twins. A text can come twice, as when a name is put in and taken out again.
// Placed on the second, work that was made from the first would seem to know of the cut, and undo it.
type placing struct {
	*round
	history *ancestry.History
	placed  map[item.ID]item.ID
}

// place returns the latest twin of a version of the copy that comes before those of its children.
// Failing that it is the latest of all, or zero.
func (p placing) place(v vault.Revision) (item.ID, error) {
	if twin, known := p.placed[v.Version]; known {
		return twin, nil
	}
	later, err := p.twinsOfChildren(v)
	if err != nil {
		return item.ID{}, err
	}
	twin, found, err := p.twin(v, func(ours vault.Revision) bool {
		if p.onlyAlike(v, ours) {
			return false
		}
		return ours.Standing.Admitted() && !slices.ContainsFunc(later, func(child item.ID) bool { return !p.history.Includes([]item.ID{child}, []item.ID{ours.Version}) })
	})
	if !found && err == nil {
		twin, found, err = p.twin(v, func(ours vault.Revision) bool { return ours.Standing.Admitted() })
	}
	if !found {
		twin = item.ID{}
	}
	p.placed[v.Version] = twin
	return twin, err
}

// onlyAlike reports whether two versions, if they have the same bytes, have them because two people typed the same.
func (r *round) onlyAlike(theirs, ours vault.Revision) bool {
	if theirs.Action == document.Mirrored {
		return r.cameFromCopy(ours)
	}
	return theirs.Typed && (ours.Typed || r.isOtherGuests(ours))
}

// cameFromCopy reports whether a version of the original was taken in from this share. It has then kept its date.
func (r *round) cameFromCopy(ours vault.Revision) bool {
	return ours.Action == document.Mirrored &&
		slices.ContainsFunc(r.theirs, func(v vault.Revision) bool { return v.Action != document.Mirrored && v.Time.Equal(ours.Time) })
}

func (r *round) isOtherGuests(ours vault.Revision) bool {
	return ours.Action == document.Mirrored && !r.cameFromCopy(ours)
}

// twinsOfChildren returns what a version's children were passed on from, or taken in as. One that was taken in has kept its date.
func (p placing) twinsOfChildren(v vault.Revision) (twins []item.ID, err error) {
	for _, child := range p.theirs {
		if !child.Standing.Admitted() || !slices.Contains(child.Parents, v.Version) {
			continue
		}
		var twin item.ID
		var found bool
		if child.Action == document.Mirrored {
			twin, err = p.place(child)
			found = twin != item.ID{}
		} else {
			twin, found, err = p.twin(child, func(ours vault.Revision) bool {
				return ours.Standing.Admitted() && ours.Action == document.Mirrored && ours.Time.Equal(child.Time)
			})
		}
		if err != nil {
			return nil, err
		} else if found {
			twins = append(twins, twin)
		}
	}
	return twins, nil
}

// twin finds the latest of some versions of the original that has the bytes of a version of the copy.
func (r *round) twin(theirs vault.Revision, among func(vault.Revision) bool) (_ item.ID, found bool, _ error) {
	if theirs.Deleted || theirs.Locked {
		return item.ID{}, false, nil
	}
	for _, ours := range slices.Backward(r.ours) {
		if ours.Size != theirs.Size || ours.Deleted || ours.Locked || !among(ours) {
			continue
		}
		if same, err := r.same(ours.Version, theirs.Version); same || err != nil {
			return ours.Version, same, err
		}
	}
	return item.ID{}, false, nil
}

func (r *round) same(ours, theirs item.ID) (bool, error) {
	a, err := r.sum(r.team, r.Resource, ours)
	if err != nil {
		return false, err
	}
	b, err := r.sum(r.group, r.copyID(), theirs)
	return err == nil && a == b, err
}

func (r *round) sum(in vault.Scope, resource item.ResourceID, version item.ID) (sum [sha256.Size]byte, _ error) {
	if sum, known := r.sums.of[version]; known {
		return sum, nil
	}
	content, err := r.Vault.Open(in, resource, version)
	if err != nil {
		return sum, err
	}
	hash := sha256.New()
	if _, err := io.Copy(hash, content); err != nil {
		return sum, err
	}
	if r.sums.of == nil || len(r.sums.of) >= maxSums {
		r.sums.of = map[item.ID][sha256.Size]byte{}
	}
	r.sums.of[version] = [sha256.Size]byte(hash.Sum(nil))
	return r.sums.of[version], nil
}
