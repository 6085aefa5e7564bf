package guests

import (
	"slices"

	"harborline/internal/app/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// An erasure, a restore or a colleague's work from before the share can make a text current that was never meant for its guest.

var earlierDraft = schema.Warning{Kind: schema.WarnHidden, Field: "its text", Value: "it is from before the document was shared, or was made from such a draft"}

// isEarlier reports whether a version of the original has a text that the copy never had, and either
// was written with no knowledge of the share and not on the shared version, or repeats a version from before that.
func (r *round) isEarlier(version vault.Entry) (bool, error) {
	for _, v := range r.theirs {
		if v.Deleted || v.Locked || v.Size != version.Size {
			continue
		} else if same, err := r.same(version.Version, v.Version); same || err != nil {
			return false, err
		}
	}
	it, err := r.Node.Latest.Item(r.team.Space, version.Version)
	if err != nil {
		return false, err
	}
	knew := false
	_ = r.Node.Graph(r.team.Space, func(g *authority.Graph) { knew = g.Covers(it.Heads, authority.RecordID(r.group.ID)) })
	history := ancestry.Of(&r.Node.Reader, r.team.Space, r.Resource)
	if _, here := history.Find(r.Version); !knew && (!here || !history.Includes([]item.ID{version.Version}, []item.ID{r.Version})) {
		return true, nil
	}
	past := r.pastOf(r.link)
	for _, old := range slices.Backward(r.ours) {
		if !past[old.Version.String()] || old.Version == r.Version || old.Deleted || old.Locked || old.Size != version.Size {
			continue
		}
		now, err := r.sum(r.team, r.Resource, version.Version)
		if err != nil {
			return false, err
		} else if then, err := r.sum(r.team, r.Resource, old.Version); then == now || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}
