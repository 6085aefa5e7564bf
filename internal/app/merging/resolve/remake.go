package resolve

import (
	"bytes"
	"encoding/hex"
	"io"
	"io/fs"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// remaking writes a run's saves again for the present text. Nothing that it writes uses their bytes.
type remaking struct {
	*joiner
	run  *ownRun
	onto *draft
	// standIns has the version that has been written for each save.
	standIns map[item.ID]vault.Entry
}

func (j *joiner) remaking(run *ownRun, onto *draft) *remaking {
	return &remaking{j, run, onto, map[item.ID]vault.Entry{}}
}

// remade is what one save comes to.
type remade struct {
	// joined is the present text with the save's changes. loser is the side that lacks some of its own in that, or nil.
	joined, loser *draft
	// own is joined or, if the save has lost, its own text without what the present one has taken out of their base.
	own *draft
	// listable is set if own has none of that left.
	listable bool
}

func (m *remaking) remake(save *draft) (r remade, err error) {
	if m.onto.Deleted {
		return remade{joined: m.onto, loser: save, own: save}, nil
	} else if r.joined, r.loser, err = m.withEdit(m.onto, m.run.base, save); err != nil {
		return r, err
	} else if err = m.askAbout(r.joined, m.run.unvouched[save.Version]); err != nil || r.loser != save {
		r.own, r.listable = r.joined, true
		return r, err
	}
	r.own = new(*save)
	r.own.asked = asked{words: save.heldOut, unshown: true}
	cuts, err := m.cuts(m.onto, m.run.base, save)
	if err == nil {
		_, err = m.blankFrom(m.run.base, r.own, cuts)
	}
	if err != nil {
		return r, err
	}
	words, _, err := m.wording(r.own)
	r.listable = cuts.In(words) == 0
	return r, err
}

// inPlace writes the saves again where they were, without what has been erased, and merges the last with the present text.
func (m *remaking) inPlace() error {
	if m.onto.Action == document.Mirrored && m.run.end == nil && len(m.onto.tips()) == 1 && m.run.sent == (item.ID{}) { // The other side of a share can take in only what builds on a text that it has.
		if r, err := m.remake(m.run.last()); err != nil {
			return err
		} else if r.loser == nil {
			return m.onTop()
		}
	}
	var r remade
	var side vault.Entry
	parents := m.run.saves[0].Parents
	for _, save := range m.run.kept() {
		var err error
		if r, err = m.remake(save); err != nil {
			return err
		}
		if save.Version == m.run.sent {
			if side, parents = save.Entry, []item.ID{save.Version}; r.loser != save || !r.own.merged || save != m.run.last() {
				continue
			}
		}
		if side, err = m.putFor(save, m.scope, vault.Write{Resource: m.resource, Parents: parents, Path: m.pathOf(save), Mode: save.Mode}, r.own); err != nil {
			return err
		}
		parents, m.standIns[save.Version] = []item.ID{side.Version}, side
	}
	if m.run.end != nil { // It has seen no more than before, so the present text waits for review.
		if with := m.onto.tips(); r.loser == nil && len(with) == 1 {
			if _, err := m.Vault.SetNote(m.scope, remadeTopic+side.Version.String(), with[0][:]); err != nil {
				return err
			}
		}
		end, err := m.Vault.RemoveSeen(m.ctx, m.scope, m.resource, parents)
		if err != nil {
			return err
		}
		return m.dropFor(end)
	}
	w := vault.Write{Resource: m.resource, Parents: append(slices.Clone(m.onto.tips()), side.Version), Path: m.path(), Mode: m.mode(), Time: side.Time, Action: document.Joined}
	var err error
	switch {
	case r.loser == m.onto:
		for _, id := range m.onto.tips() {
			if lost, unread := m.load(id); unread != nil {
				return unread
			} else if _, err := m.saveCopy(lost, m.scope, w.Path); err != nil {
				return err
			}
		}
	case r.loser != nil && r.listable:
		_, err = m.saveCopy(&draft{Entry: side}, m.scope, w.Path)
	case r.loser != nil:
		_, err = m.KeepForReview(m.ctx, side, m.scope, conflictName(w.Path, side.Version))
	}
	if r.loser != nil {
		w.Action = document.Conflicted
	}
	if err != nil {
		return err
	}
	merged, err := m.put(m.scope, w, r.joined)
	if err != nil {
		return err
	} else if r.loser != m.run.last() {
		m.standIns[m.run.last().Version] = merged
	}
	return m.dropFor(merged)
}

// onTop writes the saves again as successors of the present text, wherever that is. Those that clash are the versions of one conflict copy.
func (m *remaking) onTop() error {
	latest, aside := m.onto.Entry, vault.Entry{}
	for _, save := range m.run.kept() {
		r, err := m.remake(save)
		if err == nil && r.loser == save {
			aside, err = m.setAside(r, aside)
		} else if err == nil && r.loser != nil {
			_, err = m.saveCopy(r.loser, latest.Scope, latest.Path)
		}
		if err != nil {
			return err
		} else if same, err := m.same(r.joined, &draft{Entry: latest}); err != nil {
			return err
		} else if !latest.Deleted && (!same || latest.Path != m.path()) {
			w := vault.Write{Resource: latest.Resource, Parents: []item.ID{latest.Version}, Path: m.path(), Mode: m.mode()}
			if latest, err = m.putFor(save, latest.Scope, w, r.joined); err != nil {
				return err
			}
		}
		if m.standIns[save.Version] = latest; r.loser == save {
			m.standIns[save.Version] = aside
		}
	}
	if m.run.end != nil {
		return m.deleteMoved(latest)
	}
	return m.dropFor(latest)
}

// deleteMoved repeats a run's deletion at the new place. If the document has a text there that the deletion had not seen, its latest version waits for review.
func (m *remaking) deleteMoved(latest vault.Entry) error {
	seenAll, err := m.same(m.onto, m.run.base)
	if err == nil && seenAll {
		latest, err = m.Vault.RemoveSeen(m.ctx, latest.Scope, latest.Resource, []item.ID{latest.Version})
	} else if err == nil && !latest.Deleted {
		err = m.Vault.HoldForReview(m.ctx, latest)
	}
	if err != nil {
		return err
	}
	return m.dropFor(latest)
}

// setAside writes a save that has lost as the successor of the one before, or else as a conflict copy. One that is not listable waits for review.
func (m *remaking) setAside(r remade, before vault.Entry) (vault.Entry, error) {
	in, save := m.onto.Scope, r.loser
	if before.Version != (item.ID{}) {
		return m.put(in, vault.Write{Resource: before.Resource, Parents: []item.ID{before.Version}, Mode: save.Mode, Time: save.Time}, r.own)
	}
	w := vault.Write{New: true, Seed: copySeed(save.Version), Path: conflictName(m.onto.Path, save.Version), Mode: save.Mode, Time: save.Time, Action: document.Conflicted}
	if r.listable {
		return m.put(in, w, r.own)
	}
	content, err := m.open(r.own)
	if err != nil {
		return vault.Entry{}, err
	}
	return m.Vault.PutForReview(m.ctx, in, w, content)
}

func conflictName(beside string, version item.ID) string {
	return vault.ConflictName(beside, hex.EncodeToString(version[:4]))
}

// dropFor drops the saves that were never sent. What stands for each is ahead of that in the store: its own stand-in, or the next save's, or else a version.
func (m *remaking) dropFor(version vault.Entry) error {
	if len(m.run.unsent) == 0 {
		return nil
	}
	unsent := m.run.unsent
	for _, r := range slices.Backward(m.run.replacements) { // They are withheld only while the deletion before them is.
		if err := m.dropReplacement(r, version); err != nil {
			return err
		}
		unsent = unsent[:len(unsent)-len(r.run.unsent)]
	}
	if err := m.keepRemarks(); err != nil {
		return err
	}
	for _, id := range slices.Backward(unsent) {
		if own, has := m.standIns[id]; has {
			version = own
		}
		if err := m.noteStandIn(id, version); err != nil {
			return err
		}
	}
	return m.Vault.DropUnsent(m.ctx, vault.Doc{Scope: m.scope, Resource: m.resource}, unsent)
}

func (m *remaking) noteStandIn(id item.ID, version vault.Entry) error {
	save, err := m.load(id)
	if err != nil {
		return err
	}
	same, err := m.same(save, &draft{Entry: version})
	if err != nil {
		return err
	}
	return m.Node.Writes.Remake(id, replicate.Placed{Space: version.Scope.Space, Resource: version.Resource, Version: version.Version, Differs: !same})
}

// keepRemarks gives the comments on those saves another text to rest on.
func (m *remaking) keepRemarks() error {
	if m.onto.Resource != m.resource {
		return m.settleRemarks()
	}
	return m.Remarks.Outlast(m.ctx, m.scope, m.resource, m.run.unsent)
}

// path is the document's from now on. [joiner.carryName] has seen to that of one which has moved.
func (m *remaking) path() string {
	if m.onto.Resource == m.resource {
		return m.pathOf(m.run.last())
	}
	return m.onto.Path
}

// pathOf is that of a save's stand-in.
func (m *remaking) pathOf(save *draft) string {
	return pathAfterErasure(m.run.base.Path, m.onto.Path, save.Path)
}

func (m *remaking) mode() fs.FileMode {
	if m.onto.Mode == m.run.base.Mode {
		return m.run.last().Mode
	}
	return m.onto.Mode
}

// putFor writes a version with the dates of the save that it stands for. By those a copy of the document tells whether it has missed a redaction.
func (j *joiner) putFor(save *draft, in vault.Scope, w vault.Write, d *draft) (vault.Entry, error) {
	content, err := j.open(d)
	if err != nil {
		return vault.Entry{}, err
	}
	w.Time, w.Ask = save.Time, d.ask(w.Path)
	return j.Vault.PutRemade(j.ctx, in, w, save.Written, content)
}

func (j *joiner) put(in vault.Scope, w vault.Write, d *draft) (vault.Entry, error) {
	content, err := j.open(d)
	if err != nil {
		return vault.Entry{}, err
	}
	w.Ask = d.ask(w.Path)
	return j.Vault.Put(j.ctx, in, w, content)
}

func (j *joiner) open(d *draft) (io.Reader, error) {
	if d.merged {
		return bytes.NewReader(d.text), nil
	}
	return j.Vault.Open(d.Scope, d.Resource, d.Version)
}

// kept returns the saves that are made again: the last that was sent, and those after it. Of a spell of typing that is only the end.
func (r *ownRun) kept() (saves []*draft) {
	for i, save := range r.saves {
		typedOn := i+1 < len(r.saves) && len(save.Edits) > 0 && len(r.saves[i+1].Edits) > 0
		if save.Version == r.sent || !typedOn && slices.Contains(r.unsent, save.Version) {
			saves = append(saves, save)
		}
	}
	return saves
}
