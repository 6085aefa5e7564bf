package resolve

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// ErrJoinDue is a document whose versions a writer's device has yet to join.
var ErrJoinDue = errors.New("it has versions that were made apart, and that a writer's device has yet to merge")

// JoinDue makes at once the join that a [Watcher] would make soon, if any.
func (s Settler) JoinDue(ctx context.Context, doc vault.Doc) error {
	in, resource := doc.Scope, doc.Resource
	if err := s.awaitOwnWork(ctx, in, resource); err != nil {
		return err
	}
	about, heads, joins := subject{in, resource}, s.Heads(in, resource), s.crossesErasure(in, resource)
	if len(heads) < 2 && !joins {
		return nil
	}
	shown, err := s.Vault.Stat(in, resource, item.ID{})
	if err == nil && !shown.Deleted && !joins {
		joins, err = s.needsJoin(ctx, about, heads, shown.Version)
	}
	switch writes := s.mayWrite(s.Device, in); {
	case err != nil || shown.Deleted:
		return err
	case joins && (!writes || s.AwaitsHolderOfBase(in, resource, heads)):
		return ErrJoinDue
	case joins:
		return s.Join(ctx, in, resource, heads)
	case writes && s.mayMerge(about, heads):
		return s.Merge(ctx, in, resource)
	}
	return nil
}

// Foresee is [vault.Config.Foresee]. It writes nothing.
func (s Settler) Foresee(ctx context.Context, of vault.Doc, heads []item.ID) (text []byte, losers []item.ID, err error) {
	if s.Combined != nil {
		if text, err = s.Combined(ctx, of); text != nil || err != nil {
			return text, nil, err
		}
	}
	j, first := s.joiner(ctx, of.Scope, of.Resource), min(len(heads), MaxHeads)
	if j.awaitsTeam(heads[:first]) {
		return nil, nil, nil
	}
	joined, lost, err := j.join(heads[:first], 0)
	if err != nil {
		return nil, nil, err
	}
	return joined.text, append(versionsOf(lost), heads[first:]...), nil
}

// SideBySide reports whether a document's current version has a concurrent one with another text.
func (s Settler) SideBySide(ctx context.Context, current vault.Entry) (bool, error) {
	j := s.joiner(ctx, current.Scope, current.Resource)
	for _, head := range current.Heads {
		if head == current.Version {
			continue
		}
		other, err := j.load(head)
		if isClosed(err) || err == nil && other.Deleted {
			continue
		} else if err != nil {
			return false, err
		}
		if same, err := j.same(&draft{Entry: current}, other); !same || err != nil {
			return true, err
		}
	}
	return false, nil
}

// needsJoin reports whether some heads are joined unasked, even if that takes a conflict copy.
func (s Settler) needsJoin(ctx context.Context, about subject, heads []item.ID, current item.ID) (bool, error) {
	if s.fromEditor(about, heads) || s.haveOtherPaths(about, heads) || s.baseIsGone(ctx, about, heads, current) {
		return true, nil
	}
	return s.joiner(ctx, about.scope, about.resource).crossesCut(heads)
}

// mayMerge reports whether some heads are merged unasked, if that takes no conflict copy: they are all whole files.
func (s Settler) mayMerge(about subject, heads []item.ID) bool {
	return !slices.ContainsFunc(heads, func(head item.ID) bool {
		entry, err := s.Vault.Stat(about.scope, about.resource, head)
		return err != nil || entry.Deleted || !entry.Marks.Has(document.Mergeable)
	})
}

// haveOtherPaths reports whether some heads differ in their paths. Side by side, the one that is shown could undo the other's rename.
func (s Settler) haveOtherPaths(about subject, heads []item.ID) bool {
	paths := map[string]bool{}
	for _, head := range heads {
		if entry, err := s.Vault.Stat(about.scope, about.resource, head); err == nil && !entry.Deleted {
			paths[entry.Path] = true
		}
	}
	return len(paths) > 1
}

// baseIsGone reports whether the version from which some heads went apart has been removed. Nobody can merge
// those, and until they are joined the one that still has the erased words may be current.
// A head that the remover had seen stays behind the current one, unless it is the remover's own. A copy of it would only list the erased words again.
func (s Settler) baseIsGone(ctx context.Context, about subject, heads []item.ID, current item.ID) bool {
	j := s.joiner(ctx, about.scope, about.resource)
	return slices.ContainsFunc(heads[1:], func(head item.ID) bool {
		lost, byHead := j.lostBase(heads[:1], []item.ID{head})
		return lost && (byHead || heads[0] != current || !j.removerSaw(heads[:1], []item.ID{head}))
	})
}

// fromEditor reports whether one of heads was typed, or is a join or an accepted edit that another device made at the same time as this one.
func (s Settler) fromEditor(about subject, heads []item.ID) bool {
	return slices.ContainsFunc(heads, func(head item.ID) bool {
		entry, _ := s.Vault.Stat(about.scope, about.resource, head) // one that does not open is not known to be either
		return len(entry.Edits) > 0 || entry.Action == document.Joined || entry.Action == document.Conflicted || entry.Action == document.Accepted
	})
}
