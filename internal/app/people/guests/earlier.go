package guests

import (
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// An erasure, a restore or a colleague's work from before the share can make a text current that was never meant for its guest.

var earlierDraft = schema.Warning{Kind: schema.WarnHidden, Field: "its text", Value: "it is from before the document was shared or its author had heard of that, or was made from such a draft"}

// drafts judges the versions of the original.
type drafts struct {
	*round
	// past has the shared version and all that it builds on.
	past   map[string]bool
	judged map[draft]bool
}

// draft is a version. It is vetted if someone who knew of the share has built on it.
type draft struct {
	id     item.ID
	vetted bool
}

// isEarlier reports whether a version of the original has a text that the copy never had, and that comes from before the share:
//
//  1. it was restored, or repeats a version from before the shared one;
//  2. it is a file from someone who had not heard of the share, so that the guard could not ask about its guest;
//  3. it was made of a version that does. If it is just one of its parents again, only that counts.
//
// A merge with no conflict keeps each side's cuts. So once it is vetted, a side does not count if the others have cut what made it earlier.
// What cannot be read counts as earlier, and so does an erased version that the guest is not known to have had.
func (r *round) isEarlier(id item.ID) (bool, error) {
	return (&drafts{r, r.pastOf(r.link), map[draft]bool{}}).isEarlier(draft{id: id})
}

func (ds *drafts) isEarlier(d draft) (earlier bool, err error) {
	earlier, known := ds.judged[d]
	if !known {
		earlier, err = ds.judge(d)
		ds.judged[d] = earlier
	}
	return earlier, err
}

func (ds *drafts) judge(d draft) (bool, error) {
	i := slices.IndexFunc(ds.ours, func(v vault.Revision) bool { return v.Version == d.id })
	if d.id == ds.Version {
		return false, nil
	} else if i < 0 || ds.ours[i].Locked {
		return true, nil
	}
	version := ds.ours[i]
	if sent, err := ds.wasInCopy(version); sent || version.Deleted || err != nil {
		return false, err
	} else if version.Action == document.Restored { // 1
		return true, nil
	}
	if _, repeats, err := ds.sameAmongOurs(version, func(old item.ID) bool { return ds.past[old.String()] && old != ds.Version }); repeats || err != nil { // 1
		return repeats, err
	}
	knew, err := ds.knewOfShare(d.id)
	if err != nil {
		return false, err
	} else if version.AfterGap && knew {
		if written, err := ds.Vault.Stat(ds.team, ds.Resource, d.id); err != nil || ds.followsGuestsText(written) {
			return false, err
		}
	}
	if version.AfterGap && ds.Node.Eraser.FollowsErased(ds.team.Space, ds.team.ID, ds.Resource, d.id) {
		return true, nil
	}
	sources := version.Parents // 3
	if !slices.Contains([]document.Action{document.Joined, document.Conflicted, document.Renamed, document.Mirrored}, version.Action) {
		if !knew && !version.Typed { // 2
			return true, nil
		}
		d.vetted = d.vetted || knew
	} else if parent, repeats, err := ds.sameAmongOurs(version, func(old item.ID) bool { return slices.Contains(sources, old) }); err != nil {
		return false, err
	} else if repeats {
		sources = []item.ID{parent}
	}
	var earlier, others []item.ID
	for _, source := range sources {
		if is, err := ds.isEarlier(draft{source, d.vetted}); err != nil {
			return false, err
		} else if is {
			earlier = append(earlier, source)
		} else {
			others = append(others, source)
		}
	}
	if len(earlier) == 0 || len(others) == 0 || !d.vetted || version.Action != document.Joined {
		return len(earlier) > 0 || len(others) == 0, nil
	}
	cut, err := ds.areCutBy(earlier, others)
	return !cut, err
}

// followsGuestsText reports whether a version was made from the shared one, or only from those that were last passed on. They may have been erased since.
func (r *round) followsGuestsText(written vault.Entry) bool {
	return slices.Contains(written.Parents, r.Version) ||
		len(written.Parents) > 0 && !slices.ContainsFunc(written.Parents, func(parent item.ID) bool { return !r.wasPassedOn(r.link, parent) })
}

// areCutBy reports whether some sides of a merge are earlier only through the base that they share with the others, and have brought nothing back since.
func (ds *drafts) areCutBy(earlier, others []item.ID) (bool, error) {
	history := ancestry.Of(&ds.Node.Reader, ds.team.Space, ds.Resource)
	own := map[item.ID]bool{}
	history.Walk(earlier, others, func(v replicate.Revision) ancestry.Next {
		own[v.ID] = true
		return ancestry.Follow
	})
	if slices.ContainsFunc(ds.ours, func(v vault.Revision) bool { return own[v.Version] && (v.Locked || v.Action == document.Restored) }) {
		return false, nil
	}
	for _, base := range history.Bases(earlier, others) {
		if is, err := ds.isEarlier(draft{base, true}); is || err != nil {
			return is, err
		}
	}
	return false, nil
}

// wasInCopy reports whether the copy has had the bytes of a version of the original.
func (r *round) wasInCopy(ours vault.Revision) (bool, error) {
	for _, v := range slices.Backward(r.theirs) {
		if v.Deleted || v.Locked || v.Size != ours.Size {
			continue
		} else if same, err := r.same(ours.Version, v.Version); same || err != nil {
			return same, err
		}
	}
	return false, nil
}

// sameAmongOurs finds one of some versions of the original that has the bytes of another.
func (r *round) sameAmongOurs(version vault.Revision, among func(item.ID) bool) (_ item.ID, found bool, _ error) {
	for _, other := range slices.Backward(r.ours) {
		if other.Size != version.Size || other.Deleted || other.Locked || !among(other.Version) {
			continue
		}
		a, errA := r.sum(r.team, r.Resource, version.Version)
		b, errB := r.sum(r.team, r.Resource, other.Version)
		if err := errors.Join(errA, errB); err != nil || a == b {
			return other.Version, err == nil, err
		}
	}
	return item.ID{}, false, nil
}

// knewOfShare reports whether a version's author had the share's record.
func (r *round) knewOfShare(version item.ID) (knew bool, _ error) {
	it, err := r.Node.Latest.Item(r.team.Space, version)
	if err != nil {
		return false, err
	}
	err = r.Node.Graph(r.team.Space, func(g *authority.Graph) { knew = g.Covers(it.Heads, authority.RecordID(r.group.ID)) })
	return knew, err
}
