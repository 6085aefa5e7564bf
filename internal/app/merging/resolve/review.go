package resolve

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Outcome is the version that a decision wrote.
type Outcome struct {
	vault.Entry
	// Copy is the conflict copy that has what did not merge, if anything did not.
	Copy *vault.Entry
}

// Accept takes the changes of a version that was set aside or left behind into
// the current text. Where others have changed the same sentence since, their
// wording stays, and the version is kept whole as a conflict copy.
func (s Settler) Accept(ctx context.Context, in vault.Scope, resource item.ResourceID, version item.ID) (Outcome, error) {
	j := s.joiner(ctx, in, resource)
	accepted, err := j.load(version)
	if err != nil {
		return Outcome{}, err
	}
	current, err := s.Vault.Stat(in, resource, item.ID{})
	var out Outcome
	switch {
	case errors.Is(err, vault.ErrNotFound): // every version is set aside
		out.Entry, err = j.write(accepted, nil, document.Accepted)
		return out, err
	case err != nil:
		return out, err
	case current.Locked:
		return out, vault.ErrNoKey
	case current.Action == document.MovedAway && accepted.Successor == current.Successor: // That very move has been made again, so it adds nothing.
		out.Entry, err = s.Decline(ctx, in, resource, version)
		return out, err
	case current.Action == document.MovedAway:
		return j.carry(current, accepted, true)
	}
	joined, follows := &draft{Entry: current}, []item.ID{current.Version}
	if current.Deleted { // What was changed before the deletion stays changed.
		texts, err := j.deletedTexts(follows, []item.ID{version})
		if follows = current.Heads[:min(len(current.Heads), MaxHeads)]; err != nil {
			return out, err
		} else if len(texts) > 0 && !accepted.Deleted {
			joined = texts[0]
		}
	}
	base, err := j.baseOfDeleted(joined, version)
	if err != nil {
		return out, err
	}
	switch {
	case joined.Deleted:
		joined = accepted
	case accepted.Deleted:
		if same, err := j.same(base, joined); err != nil {
			return out, err
		} else if !same {
			return out, vault.ErrEditedSince
		}
		joined = accepted
	default:
		joined.takeName(base, accepted)
		if kept, err := j.takeAs(accepting, joined, base, accepted, true); err != nil {
			return out, err
		} else if !kept {
			loser := accepted
			if _, removed := j.lostBase(joined.tips(), accepted.tips()); removed && current.Deleted { // What was deleted was made from an erased text.
				joined, loser = new(*accepted), joined
			}
			if err := j.holdBack(joined, base, loser); err != nil {
				return out, err
			}
			made, err := j.saveCopy(loser, in, joined.Path)
			if err != nil {
				return out, err
			}
			out.Copy = &made
		}
	}
	if current.Deleted && !joined.Deleted {
		if err := j.holdBackForerunners(joined); err != nil {
			return out, err
		}
	}
	repeated, err := j.repeatedOn(version)
	if err == nil {
		out.Entry, err = j.write(joined, slices.Concat(follows, []item.ID{version}, repeated), document.Accepted)
	}
	return out, err
}

// Decline ends the review of a version that was set aside or left behind. It stays in the history.
func (s Settler) Decline(ctx context.Context, in vault.Scope, resource item.ResourceID, version item.ID) (vault.Entry, error) {
	if err := s.spareWorkOn(ctx, in, resource, version); err != nil {
		return vault.Entry{}, err
	}
	current, err := s.Vault.Stat(in, resource, item.ID{}) // There is none if all are set aside.
	if vault.Unknown(err) {
		return vault.Entry{}, err
	}
	if current.Action == document.MovedAway {
		return s.declineLeftBehind(ctx, current, version)
	}
	history := ancestry.Of(&s.Node.Reader, in.Space, resource)
	if slices.ContainsFunc(current.Heads, func(head item.ID) bool { // A head that it was made from would be declined with it.
		return head != current.Version && head != version && history.Includes([]item.ID{version}, []item.ID{head})
	}) {
		if err := s.Join(ctx, in, resource, s.Heads(in, resource)); err != nil {
			return vault.Entry{}, err
		}
	}
	return s.Vault.Decline(ctx, in, resource, version)
}

// declineLeftBehind puts back what an edit had blanked where its document is now, and then dismisses it.
func (s Settler) declineLeftBehind(ctx context.Context, moved vault.Entry, version item.ID) (vault.Entry, error) {
	doc := vault.Doc{Scope: moved.Scope, Resource: moved.Resource}
	if err := s.Vault.Reviewing.Lock(ctx, doc); err != nil {
		return vault.Entry{}, err
	}
	defer s.Vault.Reviewing.Unlock(doc)
	if err := s.joiner(ctx, doc.Scope, doc.Resource).recallCuts(moved, version); err != nil && !isLost(err) {
		return vault.Entry{}, err
	}
	return s.dismiss(ctx, moved, version)
}

// dismiss lets the end of a moved document follow a version, which then waits no more.
func (s Settler) dismiss(ctx context.Context, moved vault.Entry, version item.ID) (vault.Entry, error) {
	return s.Vault.Supersede(ctx, moved.Scope, moved.Resource, slices.Compact([]item.ID{moved.Version, version}), moved.Successor)
}

// carry takes an edit that a move left behind to where the document is now. It can be repeated after a crash.
// Unless a person has asked, one that does not merge stays if its conflict copy there could show what has been taken away from someone.
// What it took out goes there all the same.
func (j *joiner) carry(moved vault.Entry, edit *draft, asked bool) (Outcome, error) {
	return j.carryThen(moved, edit, asked, func(Outcome) error { return nil })
}

// carryThen also takes one more step with the result, while the edit still waits.
func (j *joiner) carryThen(moved vault.Entry, edit *draft, asked bool, then func(Outcome) error) (out Outcome, err error) {
	there, found := j.successor(j.ctx, moved)
	if !found || !j.mayWrite(j.Device, there.Scope) {
		return out, vault.ErrOutOfReach
	} else if there.Locked {
		return out, vault.ErrNoKey
	}
	if edit.Deleted {
		return j.carryDeletion(moved, there, edit.Entry)
	} else if erased, err := j.hasOnlyErasedText(moved, there); err != nil {
		return out, err
	} else if erased && !slices.Contains(j.crossed(), edit.Version) {
		return j.supplant(moved, there, edit)
	} else if there, err = j.carryName(moved, there, edit); err != nil {
		return out, err
	}
	base, err := j.baseAfterMove(moved, edit.Version)
	if err != nil {
		return out, err
	}
	current := &draft{Entry: there, standsFor: []item.ID{moved.Version}}
	joined, loser, err := j.withEditAs(accepting, current, base, edit)
	if err != nil {
		return out, err
	}
	if loser == edit && base.Deleted { // The moved text stays as it is.
		if there, err = j.askOnce(moved, there, edit); err != nil {
			return out, err
		}
		joined = &draft{Entry: there}
	}
	undone, _, err := j.bringsBack(edit, base, current)
	if err != nil {
		return out, err
	} else if out.Entry = there; !asked && loser == edit && (there.Deleted || undone > 0 || slices.Contains(j.crossed(), edit.Version) || j.hidesHistory(j.scope)) {
		if owed, _, err := j.cutsOwed(moved, there, edit); owed == nil {
			return out, err
		}
		out.Entry, err = j.update(there, joined)
		return out, err
	} else if loser != nil {
		made, err := j.saveCopy(loser, there.Scope, there.Path)
		if err != nil {
			return out, err
		}
		out.Copy = &made
	}
	if out.Entry, err = j.update(there, joined); err != nil {
		return out, err
	} else if err = then(out); err == nil {
		_, err = j.dismiss(j.ctx, moved, edit.Version)
	}
	return out, err
}

// hasOnlyErasedText reports whether a move crossed the erasure of its text, and no person has changed its copy since.
func (j *joiner) hasOnlyErasedText(moved, there vault.Entry) (bool, error) {
	ends, err := j.Vault.CrossedEnds(vault.Doc{Scope: j.scope, Resource: j.resource})
	return len(ends) > 0 && (there.Deleted && !there.Marks.Has(document.Final) || there.Resource == moved.Successor && len(there.Parents) == 0), err
}

// supplant gives such a copy the text of an edit, even if it has been tidied away. If the mover had edited the erased text, that becomes a conflict copy.
func (j *joiner) supplant(moved, there vault.Entry, edit *draft) (out Outcome, err error) {
	if _, err := j.load(j.Vault.TextOf(vault.Doc{Scope: j.scope, Resource: j.resource}, moved.Version)); err == nil {
		first, err := j.Vault.Stat(there.Scope, there.Resource, j.oldest(vault.Doc{Scope: there.Scope, Resource: there.Resource}))
		if err != nil {
			return out, err
		}
		made, err := j.saveCopy(&draft{Entry: first}, there.Scope, there.Path)
		if err != nil {
			return out, err
		}
		out.Copy = &made
	}
	if there, err = j.copyOnto(there, edit, document.Accepted); err != nil {
		return out, err
	} else if out.Entry, err = j.carryName(moved, there, edit); err == nil {
		_, err = j.dismiss(j.ctx, moved, edit.Version)
	}
	return out, err
}

// update gives another document a draft's content, unless it is deleted, or has that and there is nothing to ask.
func (j *joiner) update(there vault.Entry, d *draft) (vault.Entry, error) {
	if same, err := j.same(d, &draft{Entry: there}); same && len(d.asked.words) == 0 || err != nil || there.Deleted {
		return there, err
	}
	return j.copyOnto(there, d, document.Accepted)
}

// withEdit returns what a moved document comes to with an edit from its old place, and the side that has lost if they clash.
// The current wording stays, unless only the edit's brings no words back.
func (j *joiner) withEdit(current, base, edit *draft) (joined, loser *draft, _ error) {
	return j.withEditAs(repeating, current, base, edit)
}

func (j *joiner) withEditAs(how manner, current, base, edit *draft) (joined, loser *draft, _ error) {
	joined = new(*current)
	if kept, err := j.takeAs(how, joined, base, edit, true); kept || err != nil {
		return joined, nil, err
	} else if !current.Deleted && j.overrules(edit.tips(), current.tips()) { // What was moved has been erased.
		kept := *edit
		err := j.holdBack(&kept, base, current)
		if joined.adopt(&kept); kept.Scope != current.Scope { // Its own versions show nothing about the readers there.
			joined.asked.known, joined.asked.unshown = nil, true
		}
		return joined, current, err
	} else if base.Deleted {
		return joined, edit, j.holdBack(joined, base, edit)
	}
	if undone, _, err := j.bringsBack(joined, base, edit); err != nil {
		return nil, nil, err
	} else if undone == 0 || joined.clearOf == edit.Version {
		if filled, err := j.fillBlanks(current, base, edit); filled != nil || err != nil {
			return filled, nil, err
		}
		return joined, edit, nil
	}
	theirs, err := j.claim(edit, base, current, true)
	if err != nil {
		return nil, nil, err
	} else if exposes, err := j.lastingExposure(joined, base, edit); err != nil {
		return nil, nil, err
	} else if !theirs.harmless && theirs.exposes >= exposes {
		return joined, edit, j.holdBack(joined, base, edit)
	}
	joined.adopt(&theirs.draft)
	return joined, current, nil
}

// fillBlanks merges an edit with a text in which its cuts have been blanked already. It returns nil if they clash all the same.
func (j *joiner) fillBlanks(current, base, edit *draft) (*draft, error) {
	filled, blanked := *current, *base
	cuts, err := j.cuts(edit, base, current)
	if err == nil {
		_, err = j.blankFrom(base, &blanked, cuts)
	}
	if err != nil || !blanked.merged {
		return nil, err
	} else if kept, err := j.takeContent(&filled, &blanked, edit, false); !kept {
		return nil, err
	} else if err := j.askAboutNewNames(&filled, base, current, edit); err != nil { // The blanked base no longer shows that a name has gone.
		return nil, err
	}
	if words, _, err := j.wording(&filled); err != nil || cuts.In(words) > 0 { // They had not been blanked, and that base hid them from the merge.
		return nil, err
	}
	return &filled, nil
}

// carryDeletion deletes a document where it is now, and where any rival move has taken it. One that was only folded into another of its scope takes nothing with it.
func (j *joiner) carryDeletion(moved, there, deletion vault.Entry) (out Outcome, err error) {
	out.Entry = there
	ends := j.EndsOf(vault.Doc{Scope: j.scope, Resource: j.resource})
	ends[moved.Successor] = moved
	for _, end := range ends {
		next, _ := j.Vault.MovedTo(end) // One that leads nowhere has no successor.
		if now, found := j.successor(j.ctx, end); !found || now.Deleted || next.Scope == j.scope || !j.mayWrite(j.Device, now.Scope) ||
			end.Version != moved.Version && !j.mayComeFrom(next, j.resource) {
			continue
		}
		gone, err := j.RemoveCopy(j.ctx, deletion, []item.ID{end.Version}, j.Vault.Trail(next).Last(), j.hasUnseenText(end, deletion))
		if err != nil {
			return out, err
		} else if end.Version == moved.Version {
			out.Entry = gone
		}
	}
	_, err = j.dismiss(j.ctx, moved, deletion.Version)
	return out, err
}

// hasUnseenText reports whether a move took along an edit that a deletion had not seen.
func (j *joiner) hasUnseenText(moved, deletion vault.Entry) bool {
	text := j.Vault.TextOf(vault.Doc{Scope: j.scope, Resource: j.resource}, moved.Version)
	_, isHere := j.history.Find(text)
	return isHere && !j.history.Includes([]item.ID{deletion.Version}, []item.ID{text})
}

// copyOnto writes a draft's content as the successor of a version of another document.
func (j *joiner) copyOnto(parent vault.Entry, d *draft, action document.Action) (vault.Entry, error) {
	w := vault.Write{Resource: parent.Resource, Parents: []item.ID{parent.Version}, Mode: d.Mode, Action: action}
	if d.merged {
		w.Ask = d.ask(parent.Path)
		return j.Vault.Put(j.ctx, parent.Scope, w, bytes.NewReader(d.text))
	}
	content, err := j.Vault.Open(d.Scope, d.Resource, d.Version)
	if err != nil {
		return vault.Entry{}, err
	}
	w.Time = d.Time
	return j.Vault.Put(j.ctx, parent.Scope, w, content)
}
