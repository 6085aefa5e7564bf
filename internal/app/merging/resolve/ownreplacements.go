package resolve

import (
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// To delete a document and put another in its place is, to the user, to edit it. So after a move the saves of both are one run, and the deletion is left out.

// replacement is a document that this device has put in another's place, with its unsent work.
type replacement struct {
	resource item.ResourceID
	run      *ownRun
}

func (j *joiner) isWithheld(r replicate.Revision) bool {
	return j.Node.Writes.Withheld(j.scope.Space, r.ID)
}

// withheldWork returns the withheld run that ends with a version, or nil. If that is a deletion, the run goes on through the document's replacements.
// Only one of those that are still there can become the document, and the rest are spare.
func (j *joiner) withheldWork(tip item.ID) (_ *ownRun, spare []replacement, _ error) {
	run, err := j.ownRunOrDeletion(tip, j.isWithheld)
	if run == nil || run.end == nil {
		return run, nil, err
	}
	ended, live, err := j.ownReplacements()
	if err != nil {
		return nil, nil, err
	} else if len(live) > 0 {
		heir := max(0, slices.IndexFunc(live, func(r replacement) bool { return r.run.last().Path == run.end.Path }))
		ended = append(ended, live[heir])
		spare = slices.Delete(live, heir, heir+1)
	}
	for _, r := range ended {
		for _, save := range r.run.saves {
			save.standsFor = []item.ID{tip}
		}
		run.saves, run.unsent, run.end = append(run.saves, r.run.saves...), append(run.unsent, r.run.unsent...), r.run.end
	}
	if run.replacements = ended; run.isOnlyDeletion() {
		return nil, nil, nil
	}
	return run, spare, nil
}

// ownReplacements returns those that have withheld saves, the earliest first.
func (j *joiner) ownReplacements() (ended, live []replacement, _ error) {
	for _, resource := range j.Vault.Replacements(vault.Doc{Scope: j.scope, Resource: j.resource}) {
		heads := j.Heads(j.scope, resource)
		if len(heads) != 1 {
			continue
		}
		switch run, err := j.joiner(j.ctx, j.scope, resource).ownRun(heads[0], j.isWithheld); {
		case err != nil:
			return nil, nil, err
		case run == nil || len(run.unsent) == 0:
		case run.end == nil:
			live = append(live, replacement{resource, run})
		default:
			ended = append(ended, replacement{resource, run})
		}
	}
	return ended, live, nil
}

// inOwnHistory returns a save under the version that it has in the document which is being merged. For a replacement's, that is the deletion.
func (d *draft) inOwnHistory() *draft {
	own := *d
	own.Version = d.tips()[0]
	return &own
}

// leaveForReview makes spare replacements again beside a moved document, where they wait for review.
func (j *joiner) leaveForReview(spare []replacement, there vault.Entry) (err error) {
	for _, r := range spare {
		beside := &draft{Entry: there}
		beside.Path = r.run.last().Path
		m := j.remaking(r.run, beside)
		var aside vault.Entry
		for _, save := range r.run.kept() {
			if aside, err = m.setAside(remade{loser: save, own: save}, aside); err != nil {
				return err
			}
			m.standIns[save.Version] = aside
		}
		if err := m.dropReplacement(r, aside); err != nil {
			return err
		}
	}
	return nil
}

// dropReplacement is [remaking.dropFor] for one of those. Its remarks follow it.
func (m *remaking) dropReplacement(r replacement, version vault.Entry) error {
	if err := m.Remarks.FollowMove(m.ctx, vault.Doc{Scope: m.scope, Resource: r.resource}, version); err != nil {
		return err
	}
	return (&remaking{m.joiner.joiner(m.ctx, m.scope, r.resource), r.run, m.onto, m.standIns}).dropFor(version)
}
