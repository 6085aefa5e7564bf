package guests

import (
	"errors"
	"slices"

	"harborline/internal/app/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// An erasure, a restore or a colleague's work from before the share can make a text current that was never meant for its guest.

var earlierDraft = schema.Warning{Kind: schema.WarnHidden, Field: "its text", Value: "it is from before the document was shared, or was made from such a draft"}

// isEarlier reports whether a version of the original has a text that the copy never had, and that comes from before the share:
//
//  1. it was restored, or repeats a version from before the shared one;
//  2. it was written with no knowledge of the share, and not on the shared version;
//  3. a device made it by itself of versions of which one does. If it is just one of them again, only that counts.
//
// What cannot be read counts as earlier. judged has the versions that have been looked at already.
func (r *round) isEarlier(id item.ID, judged map[item.ID]bool) (bool, error) {
	i := slices.IndexFunc(r.ours, func(v vault.Revision) bool { return v.Version == id })
	if judged[id] {
		return false, nil
	} else if judged[id] = true; i < 0 || r.ours[i].Locked {
		return true, nil
	}
	version := r.ours[i]
	if sent, err := r.wasInCopy(version); sent || version.Deleted || err != nil {
		return false, err
	} else if version.Action == document.Restored { // 1
		return true, nil
	}
	past := r.pastOf(r.link)
	if _, repeats, err := r.sameAmongOurs(version, func(old item.ID) bool { return past[old.String()] && old != r.Version }); repeats || err != nil { // 1
		return repeats, err
	} else if unaware, err := r.isUnaware(id); unaware || err != nil { // 2
		return unaware, err
	} else if !slices.Contains([]document.Action{document.Joined, document.Conflicted, document.Renamed}, version.Action) {
		return false, nil
	}
	sources := version.Parents // 3
	if parent, repeats, err := r.sameAmongOurs(version, func(old item.ID) bool { return slices.Contains(sources, old) }); err != nil {
		return false, err
	} else if repeats {
		sources = []item.ID{parent}
	}
	for _, source := range sources {
		if earlier, err := r.isEarlier(source, judged); earlier || err != nil {
			return earlier, err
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

// isUnaware reports whether a version was written with no knowledge of the share, and not on the shared version.
func (r *round) isUnaware(version item.ID) (bool, error) {
	it, err := r.Node.Latest.Item(r.team.Space, version)
	if err != nil {
		return false, err
	}
	knew := false
	_ = r.Node.Graph(r.team.Space, func(g *authority.Graph) { knew = g.Covers(it.Heads, authority.RecordID(r.group.ID)) })
	if knew {
		return false, nil
	}
	history := ancestry.Of(&r.Node.Reader, r.team.Space, r.Resource)
	_, here := history.Find(r.Version)
	return !here || !history.Includes([]item.ID{version}, []item.ID{r.Version}), nil
}
