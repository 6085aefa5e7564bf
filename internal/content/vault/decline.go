package vault

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Decline ends the review of a set-aside version, and changes nothing else: it
// repeats the current version on top of it. With none, it writes a deletion.
func (v *Vault) Decline(ctx context.Context, in Scope, resource item.ResourceID, id item.ID) (Entry, error) {
	return v.rewrite(ctx, in, resource, func(e *edit) (document.Written, error) {
		if e.locked {
			return document.Written{}, errLocked
		} else if e.damage != nil {
			return document.Written{}, e.damage
		}
		return e.decline(id)
	})
}

func (e *edit) decline(id item.ID) (document.Written, error) {
	if _, err := e.s.item(item.Version, id); err != nil {
		return document.Written{}, err
	}
	e.meta.Deleted, e.yields = e.listed() != nil, e.base.rank() != final
	e.meta.Time, e.meta.Action = e.base.Time, document.Declined
	kept := e.parents[:min(1, len(e.parents))] // Any other parent would be declined with it.
	if slices.Contains(kept, id) {
		return document.Written{}, errUnchanged
	}
	e.others = without(slices.Concat(e.parents[len(kept):], e.others), []item.ID{id})
	e.parents = append(slices.Clip(kept), id)
	dormant := dormantWithin(e.s.v.node.Reader.History(e.s.Space, e.base.item.Resource), e.parents)
	e.parents = append(e.parents, dormant[:min(len(dormant), item.MaxLinks-len(e.parents))]...)
	if e.meta.Deleted {
		return document.Written{Content: e.base.Emptied()}, nil
	}
	return e.repeat(e.base)
}

// dormantWithin returns the latest dormant versions in a history that were made from nothing but some versions and their ancestors.
// Left alone, one would count as soon as the late edit in it has been reviewed.
func dormantWithin(history []replicate.Revision, versions []item.ID) (dormant []item.ID) {
	within := map[item.ID]bool{}
	for _, r := range slices.Backward(history) {
		if within[r.ID] = within[r.ID] || slices.Contains(versions, r.ID); within[r.ID] {
			for _, parent := range r.Parents {
				within[parent] = true
			}
		}
	}
	for _, r := range history {
		if bySupport(r) == standing.Dormant && !within[r.ID] && !slices.ContainsFunc(r.Parents, func(parent item.ID) bool { return !within[parent] }) {
			within[r.ID], dormant = true, append(without(dormant, r.Parents), r.ID)
		}
	}
	return dormant
}

// declinedBy returns the versions in a log that one of its versions has declined, and that still are.
func declinedBy(decline Revision, log []Revision) []item.ID {
	if decline.Action != document.Declined {
		return nil
	}
	return declinedAmong(decline.Parents, log)
}

func declinedAmong(versions []item.ID, log []Revision) (declined []item.ID) {
	for _, r := range log {
		if r.Standing == standing.Declined && slices.Contains(versions, r.Version) {
			declined = append(declined, r.Version)
		}
	}
	return declined
}

// ErrUncoversDeclined is an erasure that would make a declined edit the text before.
var ErrUncoversDeclined = fmt.Errorf("%w: that version has no text, and only records that an edit was declined; erase the edit too, or the whole document", document.ErrInvalid)

// ErrEndsDecline is an erasure after which a declined edit would count again, as any concurrent one does.
var ErrEndsDecline = fmt.Errorf("%w: that version is the only record that an edit was declined; save a new version first, or erase the declined edit", document.ErrInvalid)

// keepDeclined repeats each doomed decline on which a version builds that stays. That one is about to
// get the decline's parents for its own, and would pass for having gone on with them all.
func (x *eraser) keepDeclined(ctx context.Context, doomed map[item.ID]bool) error {
	if !slices.ContainsFunc(x.history, func(r replicate.Revision) bool { return doomed[r.ID] && x.isDecline(r.ID) }) {
		return nil
	}
	var again []item.ID
	var latest item.ID
	log, covered := x.s.standings(x.resource).startingWith(x.history).revisions(x.history), map[item.ID]bool{}
	for _, r := range slices.Backward(log) {
		stays := !doomed[r.Version] && r.Standing.Admitted()
		for _, parent := range r.Parents {
			covered[parent] = covered[parent] || covered[r.Version] || stays
		}
		if stays && !r.Locked && latest == (item.ID{}) {
			latest = r.Version
		}
		switch declined := slices.DeleteFunc(declinedBy(r, log), func(id item.ID) bool { return doomed[id] }); {
		case !doomed[r.Version]:
		case covered[r.Version]:
			again = append(again, declined...)
		case r.Deleted && len(r.Parents) == 1 && len(declined) == 1:
			return ErrUncoversDeclined
		case !r.Deleted && slices.ContainsFunc(declined, func(id item.ID) bool { return !x.s.v.node.Reader.OnlyBuiltOn(x.s.Space, id) }):
			return ErrEndsDecline
		}
	}
	if shown, err := x.s.view(x.resource); err == nil && !doomed[shown.item.ID] {
		latest = shown.item.ID
	}
	for _, id := range again {
		made, err := x.s.v.write(ctx, x.s.Scope, Write{Resource: x.resource, Parents: []item.ID{latest}}, func(e *edit) (document.Written, error) { return e.decline(id) })
		if errors.Is(err, ErrMoved) { // Nothing here is its text any more.
			break
		} else if err != nil {
			return err
		}
		latest, x.history = made.Version, x.s.v.node.Reader.History(x.s.Space, x.resource)
	}
	return nil
}

func (x *eraser) isDecline(id item.ID) bool {
	ver, err := x.s.version(x.resource, id)
	return err == nil && ver.Action == document.Declined
}

// pairDeclines lets a decline expire only together with what it declined. A late edit goes with it. Any other
// is its author's or an admin's to supersede, and the decline stays until then.
func (v *Vault) pairDeclines(in Scope, log []Revision, expired []item.ID) []item.ID {
	inTime := func(id item.ID) bool { return !v.node.Reader.OnlyBuiltOn(in.Space, id) }
	for _, decline := range log {
		declined := declinedBy(decline, log)
		if len(declined) == 0 || !slices.Contains(expired, decline.Version) {
			continue
		}
		for _, r := range slices.Backward(log) {
			if slices.Contains(declined, r.Version) {
				declined = append(declined, declinedAmong(r.Parents, log)...)
			}
		}
		if declined = without(declined, expired); slices.ContainsFunc(declined, inTime) {
			expired = without(expired, []item.ID{decline.Version})
		} else {
			expired = append(expired, declined...)
		}
	}
	return expired
}
