package resolve

import (
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/phrases"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Not all unsent work is merged with a redacted story: an edit that a deletion or a move leaves behind, a restore, or a draft that was put at the story's path.
// Whatever of it has the words that the redactor named is written again where it is, with blanks.

// basesTried is how many of the latest erased versions are asked for those words, besides the ones that the work was made from.
const basesTried = 4

// blankUnsent does that for a story, and for the documents that are withheld for its sake. It can be repeated.
func (j *joiner) blankUnsent(u replicate.Unsettled) error {
	if len(u.Erased) == 0 {
		return nil
	}
	bases, err := j.erasedBases(u)
	if err != nil {
		return err
	}
	gone, _, err := j.told(bases)
	if err != nil || len(gone) == 0 {
		return err
	}
	_, present := j.splitAtErasure(u)
	for _, id := range present { // A colleague may have put them back.
		if d, text, err := j.loadText(id); err != nil {
			return err
		} else if !j.Node.Writes.Withheld(u.Space, id) && d != nil && !d.Deleted && j.history.Includes([]item.ID{id}, u.Seen) {
			gone = gone.NotIn(text, d.Path)
		}
	}
	_, known, err := j.loadText(bases[0])
	if err != nil {
		return err
	}
	sequels, err := j.withheldSequels()
	if err != nil {
		return err
	}
	err = j.blankRows(gone, nil)
	for _, resource := range sequels {
		err = errors.Join(err, j.joiner(j.ctx, j.scope, resource).blankRows(gone, &known))
	}
	return err
}

// loadText returns no draft for a version that is lost, and no text for one that is none.
func (j *joiner) loadText(id item.ID) (*draft, string, error) {
	d, err := j.load(id)
	if isLost(err) {
		return nil, "", nil
	} else if err != nil {
		return nil, "", err
	}
	text, err := j.text(d)
	if err != nil || !merge.Mergeable(text) {
		return d, "", unlessUnmergeable(err)
	}
	return d, string(text), nil
}

// erasedBases returns the erased versions that unsent work may have its words from, the latest first.
func (j *joiner) erasedBases(u replicate.Unsettled) (bases []item.ID, _ error) {
	erased, used := map[item.ID]bool{}, map[item.ID]bool{}
	for _, id := range u.Erased {
		erased[id] = true
	}
	for r := range j.history.NewestFirst() {
		if erased[r.ID] && (used[r.ID] || len(bases) < basesTried) {
			bases = append(bases, r.ID)
		} else if r.Author == j.Device && j.isWithheld(r) {
			it, err := j.Node.Latest.Item(u.Space, r.ID)
			if err != nil {
				return nil, err
			}
			for _, id := range slices.Concat(it.Parents, it.Needs) {
				used[id] = true
			}
		}
	}
	return bases, nil
}

// withheldSequels returns the unsettled documents that were put at this one's path, directly or in turn.
func (j *joiner) withheldSequels() ([]item.ResourceID, error) {
	after := map[item.Reference][]item.ResourceID{}
	for _, doc := range j.Node.Reader.Documents(j.scope.Space, j.scope.ID) {
		if len(doc.Heads) == 0 || !j.Node.Writes.Withheld(j.scope.Space, doc.Heads[0]) {
			continue
		} else if it, err := j.Node.Latest.Item(j.scope.Space, doc.Heads[0]); err != nil {
			return nil, err
		} else if old := it.RefersTo(); old != nil && !it.InMargin() {
			after[*old] = append(after[*old], doc.Resource)
		}
	}
	all := []item.ResourceID{j.resource}
	for i := 0; i < len(all); i++ {
		all = append(all, after[all[i].Reference()]...)
		delete(after, all[i].Reference())
	}
	return all[1:], nil
}

// blankRows takes some words out of each row of unsent versions. If it is given the text that they may have begun from, it asks about the words that they add.
func (j *joiner) blankRows(gone phrases.List, known *string) error {
	doc, _ := j.Node.Reader.Document(j.scope.Space, j.resource)
	for _, tip := range doc.Heads {
		row, err := j.unsentRow(tip)
		if err != nil {
			return err
		}
		first, blanked := len(row), make([]*draft, len(row))
		for i, save := range slices.Backward(row) {
			_, text, err := j.loadText(save.Version)
			if err != nil {
				return err
			}
			blanked[i] = new(*save)
			if blanked[i].Path = gone.Blanked(save.Path); document.CheckPath(blanked[i].Path) != nil { // A blank can be longer than a name.
				blanked[i].Path = merge.Blank
			}
			if gone.In(text) {
				text = gone.Blanked(text)
				blanked[i].setText([]byte(text))
			}
			if blanked[i].merged || blanked[i].Path != save.Path {
				first = i
			}
			if known != nil && merge.IsProse(save.Path) {
				if err := j.askAbout(blanked[i], merge.AddedWords(*known, text)); err != nil {
					return err
				}
			}
		}
		if first < len(row) {
			if err := j.writeAgain(blanked[first:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// unsentRow returns the withheld saves, renames, restores and deletions that lead to a head and to nothing else, the oldest first.
func (j *joiner) unsentRow(tip item.ID) (row []*draft, _ error) {
	children := map[item.ID]int{}
	for r := range j.history.NewestFirst() {
		for _, parent := range r.Parents {
			children[parent]++
		}
	}
	for r, found := j.history.Find(tip); found && r.Author == j.Device && len(r.Parents) <= 1 && children[r.ID] <= 1; r, found = j.history.Find(r.Parents[0]) {
		if !j.isWithheld(r) || j.hadCopy(j.scope, r.ID) {
			break
		}
		d, err := j.load(r.ID)
		if err != nil {
			return nil, err
		}
		isSave := slices.Contains([]document.Action{document.Saved, document.Placed, document.Renamed, document.Restored}, d.Action)
		if !isPlainDeletion(d) && (!isSave || !d.Marks.Has(document.Mergeable)) {
			break
		} else if row = append(row, d); len(r.Parents) == 0 {
			break
		}
	}
	slices.Reverse(row)
	return row, nil
}

// writeAgain puts the drafts of such a row in the place of its versions. Of a spell of typing it keeps only the end.
func (j *joiner) writeAgain(row []*draft) error {
	run := &ownRun{saves: row}
	for _, save := range row {
		run.unsent = append(run.unsent, save.Version)
	}
	if run.isBeingTyped() {
		return errTooEarly
	}
	began, err := j.Node.Latest.Item(j.scope.Space, row[0].Version)
	if err != nil {
		return err
	}
	m, parents := j.remaking(run, row[0]), began.Parents
	var last vault.Entry
	for _, save := range run.kept() {
		w := vault.Write{Resource: j.resource, Parents: parents, Path: save.Path, Mode: save.Mode, Again: true}
		if len(parents) == 0 { // A second beginning of the same document.
			w = vault.Write{New: true, Seed: began.Nonce, Path: save.Path, Mode: save.Mode, Action: row[0].Action}
		}
		if save.Deleted {
			last, err = j.Vault.RemoveAgain(j.ctx, j.scope, w)
		} else {
			last, err = j.putFor(save, j.scope, w, save)
		}
		if err != nil {
			return err
		}
		parents, m.standIns[save.Version] = []item.ID{last.Version}, last
	}
	return m.dropFor(last)
}
