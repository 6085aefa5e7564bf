package resolve

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A verdict can be overturned, so each repair of a copy is noted, and is undone once the work counts.
// Words that have been taken out since, of the copy or of any text that it came from, stay out.

// Counts reports whether a version is known to count, with all that it was written on.
func (s Settler) Counts(ctx context.Context, doc vault.Doc, version item.ID) (bool, error) {
	j, standings := s.joiner(ctx, doc.Scope, doc.Resource), s.Vault.Standings(doc.Scope, doc.Resource)
	if !standings.Of(version).Admitted() {
		return false, nil
	}
	for r, found := j.history.Find(version); found && len(r.Parents) > 0; r, found = j.history.Find(r.Parents[0]) {
		if is := standings.Of(r.Parents[0]); is.SetAside() || is == standing.Declined {
			return false, nil
		}
	}
	dismissed, err := j.wasDismissed(version)
	return !dismissed && err == nil, err
}

// wasDismissed reports whether [Settler.dismiss] has ended a review that may bear on a version. What it follows waits no more, whatever the verdict.
func (j *joiner) wasDismissed(version item.ID) (bool, error) {
	log, err := j.Vault.Log(j.scope, j.resource)
	ends := map[item.ID]bool{}
	for _, r := range log {
		if r.Action != document.MovedAway || len(r.Parents) == 0 {
			continue
		} else if ends[r.Parents[0]] && (len(r.Parents) == 1 || !j.history.Includes(r.Parents[:1], []item.ID{version})) {
			return true, err
		}
		ends[r.Version] = true
	}
	return false, err
}

// Repair is one that has been noted for a copy.
type Repair struct {
	copylink.Repair
	Of copylink.Repaired
}

// Repairs returns those of a copy, wherever it has been. Only a reader of the original is believed: anyone else could test guesses at its words.
func (s Settler) Repairs(original, copied vault.Doc) (all []Repair, failed error) {
	readsOriginal := func(device identity.DeviceID) (reads bool) {
		_ = s.Node.Graph(original.Scope.Space, func(g *authority.Graph) { // an unknown space gives no rights
			reads = g.DeviceLevel(device, original.Scope.ID) >= authority.Read
		})
		return reads
	}
	for _, place := range s.Vault.Trail(copied).Docs {
		of := copylink.Repaired{Copy: place, Original: original}
		noted, err := of.Repairs(s.Vault, readsOriginal)
		for _, r := range noted {
			all = append(all, Repair{r, of})
		}
		failed = errors.Join(failed, err)
	}
	return all, failed
}

// noteRepair records the version that has taken this document's late work out of another, if that took one.
func (j *joiner) noteRepair(before, after vault.Entry) error {
	if after.Version == before.Version {
		return nil
	}
	of := copylink.Repaired{Copy: vault.Doc{Scope: before.Scope, Resource: before.Resource}, Original: vault.Doc{Scope: j.scope, Resource: j.resource}}
	return of.Record(j.Vault, j.Device, copylink.Repair{Version: after.Version})
}

// GiveBack undoes a repair. sources are the texts through which the copy came from the original. It can be repeated after a crash.
func (s Settler) GiveBack(ctx context.Context, r Repair, sources []Taken) error {
	j, trail := s.joiner(ctx, r.Of.Copy.Scope, r.Of.Copy.Resource), s.Vault.Trail(r.Of.Copy)
	if !s.mayWrite(s.Device, j.scope) {
		return nil
	} else if trail.Current.Locked {
		return vault.ErrNoKey
	}
	repair, err := j.load(r.Version)
	if err != nil || len(repair.Parents) == 0 { // It may be on its way, and is looked at when it comes.
		return unlessLost(err)
	}
	before, err := j.load(repair.Parents[0])
	if err != nil {
		return unlessLost(err)
	}
	lost, err := s.lostSince(ctx, sources, trail)
	switch {
	case err != nil || lost.whole:
		return err
	case repair.Deleted:
		err = j.release(trail.Current, repair, before, lost.cuts)
	case trail.Fate == vault.FateListed:
		err = j.reinstate(trail, repair, before, lost.cuts)
	}
	if err != nil {
		return err
	}
	return r.Of.Record(s.Vault, s.Device, copylink.Repair{Version: r.Version, Undone: true})
}

func unlessLost(err error) error {
	if isLost(err) {
		return nil
	}
	return err
}

// lostSince returns what the sources of a copy have lost since they were taken.
func (s Settler) lostSince(ctx context.Context, sources []Taken, copied vault.Trail) (Missed, error) {
	lost := Missed{cuts: merge.Cuts{}}
	for _, t := range sources {
		trail := s.Vault.Trail(t.Original)
		if trail.Fate == vault.FateErased || s.Vault.ErasedAlong(trail, t.Version) {
			return MissedAll, nil
		}
		moved := slices.IndexFunc(trail.Docs, func(doc vault.Doc) bool { return slices.Contains(copied.Docs, doc) })
		if moved >= 0 { // From there on it is the copy itself.
			trail = vault.Trail{Docs: trail.Docs[:moved]}
		} else if missed, err := s.Missed(ctx, t); err != nil || missed.whole {
			return MissedAll, err
		}
		cuts, err := s.cutsSince(ctx, trail, t.Seen)
		if err != nil {
			return MissedAll, err
		}
		lost.cuts.Add(cuts)
	}
	return lost, nil
}

// cutsSince returns what edits that count have taken out along a trail since some versions, and its present text lacks.
func (s Settler) cutsSince(ctx context.Context, trail vault.Trail, seen []item.ID) (merge.Cuts, error) {
	all := merge.Cuts{}
	for _, doc := range trail.Docs {
		j, standings := s.joiner(ctx, doc.Scope, doc.Resource), s.Vault.Standings(doc.Scope, doc.Resource)
		now, _ := s.Node.Reader.Document(doc.Scope.Space, doc.Resource)
		var steps []step
		j.history.Walk(now.Heads, seen, func(r replicate.Revision) ancestry.Next {
			for _, parent := range r.Parents {
				if standings.Of(r.ID) != standing.Declined {
					steps = append(steps, step{parent, r.ID})
				}
			}
			return ancestry.Follow
		})
		for _, taken := range steps {
			cuts, err := j.cutsOfStep(taken)
			if all.Add(cuts); unlessLost(err) != nil {
				return nil, err
			}
		}
		if doc == trail.Last() && trail.Fate == vault.FateListed {
			words, _, err := j.wording(&draft{Entry: trail.Current})
			all.Spare(words)
			return all, err
		}
	}
	return all, nil
}

// release ends the review of a copy that a repair deleted. It goes on waiting for a person if it has words that are to stay out.
func (j *joiner) release(current vault.Entry, repair, before *draft, out merge.Cuts) error {
	words, _, err := j.wording(before)
	if err != nil || out.In(words) > 0 || !current.Deleted || !slices.Contains(current.Heads, repair.Version) {
		return err
	}
	var held item.ID
	for _, id := range current.LeftBehind {
		waiting, err := j.load(id)
		if err != nil {
			return err
		} else if same, err := j.same(waiting, before); err != nil || !same { // A colleague's edit has crossed the deletion, and may be a redaction.
			return err
		}
		held = id
	}
	if held == (item.ID{}) {
		return nil
	}
	_, err = j.Accept(j.ctx, j.scope, j.resource, held)
	return err
}

// reinstate gives a copy what a repair took out of it. If that does not merge, or the copy has gone to new readers, the earlier text becomes a conflict copy.
func (j *joiner) reinstate(trail vault.Trail, repair, before *draft, out merge.Cuts) error {
	own, errOwn := j.cutsSince(j.ctx, trail, []item.ID{repair.Version})
	text := &draft{Entry: trail.Current}
	now, _, err := j.wording(text)
	if err := errors.Join(errOwn, err); err != nil {
		return err
	}
	out.Add(own)
	out.Spare(now)
	base, earlier := new(*repair), new(*before)
	_, errBase := j.keepOut(base, out)
	free, err := j.keepOut(earlier, out)
	if err := errors.Join(errBase, err); err != nil || !free {
		return err
	}
	if j.mayMend(trail.Current) && !j.Widens(j.scope, trail.Current.Scope) {
		if merged, err := j.mergeContent(text, base, earlier); err != nil {
			return err
		} else if merged {
			_, err = j.update(trail.Current, text)
			return err
		}
	}
	if !earlier.merged {
		_, err = j.saveCopy(before, j.scope, before.Path)
		return err
	}
	w := vault.Write{
		New: true, Seed: sha256.Sum256(repair.Version[:]), Path: vault.ConflictName(before.Path, repair.Version.String()[:8]),
		Mode: before.Mode, Time: before.Time, Action: document.Conflicted,
	}
	if w.Ask, err = j.askOfCopy(before); err == nil {
		_, err = j.Vault.Put(j.ctx, j.scope, w, bytes.NewReader(earlier.text))
	}
	return err
}

// keepOut blanks some words wherever a draft has them, and reports whether it is free of them. Only prose can be blanked.
func (j *joiner) keepOut(d *draft, out merge.Cuts) (free bool, _ error) {
	if words, _, err := j.wording(d); err != nil || out.In(words) == 0 {
		return err == nil, err
	}
	content, err := j.text(d)
	if err != nil || !merge.IsProse(d.Path) || !merge.Mergeable(content) {
		return false, unlessUnmergeable(err)
	}
	d.setText([]byte(out.Blanked(string(content))))
	return true, nil
}
