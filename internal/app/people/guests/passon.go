package guests

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/typing"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// heldVersion is a version of the original that waits for consent.
type heldVersion struct {
	version  item.ID
	warnings []schema.Warning
	// undecided is set if it waits for the end of a clash, which takes no new version.
	undecided bool
}

// passOn writes the original's current text into the copy.
func (r *round) passOn(agreed item.ID, settled map[item.ID]bool) error {
	heads := r.heads()
	if len(heads) == 0 {
		return nil
	}
	original, err := r.successorOf(heads)
	if errors.Is(err, vault.ErrSetAside) && !errors.Is(err, vault.ErrDisputed) {
		return r.leaveNoText(heads)
	} else if err == nil && original == nil {
		if err = r.join(r.team, r.Resource, r.settler().Heads(r.team, r.Resource)); err == nil {
			original, err = r.successorOf(heads)
		}
	}
	if err != nil || original == nil || r.wasDeleted(r.link) { // The deletion may have come during the round.
		return err
	}
	inStep := true
	for _, head := range heads {
		if inStep = inStep && !head.Deleted && head.Path == titleOf(original.Entry) && head.Size == original.Entry.Size; inStep {
			if inStep, err = r.same(original.Entry.Version, head.Version); err != nil {
				return err
			}
		}
	}
	if inStep {
		r.held.Delete(r.group)
		return errors.Join(r.tellOfText(original.Entry), r.join(r.group, r.copyID(), idsOf(heads))) // Two devices may have passed the same text on.
	}
	if waits, err := r.lateEditAwaitsPause(settled); err != nil {
		return err
	} else if waits {
		return errTyping
	}
	if original.Entry.Version != agreed {
		if held, err := r.holdBack(original.Entry); err != nil {
			return err
		} else if held {
			return errors.Join(r.takeBack(original.Entry, heads), r.tellOfHold(r.link, true))
		}
	}
	r.held.Delete(r.group)
	w := vault.Write{Resource: r.copyID(), Parents: idsOf(heads), Path: titleOf(original.Entry), Action: document.Mirrored}
	sent, err := r.twinsOf(w.Parents)
	if err == nil { // Without them nothing is claimed of the typing.
		w.Edits = typing.Passed(r.settler(), r.original(), original.Entry.Version, sent)
	}
	if err := r.checkNotOvertaken(original.Entry.Version, sent, settled); err != nil {
		return err
	} else if _, err := r.Vault.Put(r.ctx, r.group, w, original); err != nil {
		return err
	}
	return r.tellOfText(original.Entry)
}

// successorOf opens the original's current version, unless that is concurrent with the twins of some versions of the copy.
// Written on top of those, it would take their words away.
func (r *round) successorOf(theirs []vault.Revision) (*vault.Reader, error) {
	current, err := r.Vault.Open(r.team, r.Resource, item.ID{})
	if err == nil {
		err = r.loadOurs() // It may be newer than the round.
	}
	if err != nil || len(current.Entry.Heads) < 2 {
		return current, err
	}
	included := map[item.ID]bool{current.Entry.Version: true}
	for _, v := range slices.Backward(r.ours) {
		for _, parent := range v.Parents {
			included[parent] = included[parent] || included[v.Version]
		}
	}
	for _, v := range theirs {
		_, within, errWithin := r.twin(v, func(ours vault.Revision) bool { return included[ours.Version] && !r.onlyAlike(v, ours) })
		_, beside, errBeside := r.twin(v, func(ours vault.Revision) bool { return !included[ours.Version] && ours.Standing.Admitted() })
		if err := errors.Join(errWithin, errBeside); err != nil || beside && !within {
			return nil, err
		}
	}
	return current, nil
}

// holdBack reports whether a version is undecided or an earlier draft, or has metadata that the copy's latest text lacks.
func (r *round) holdBack(version vault.Entry) (bool, error) {
	if doubts := r.settler().Doubts(r.ctx, version); len(doubts) > 0 {
		r.held.Store(r.group, heldVersion{version: version.Version, warnings: doubts, undecided: true})
		return true, nil
	}
	if held, is := r.held.Load(r.group); is && held.(heldVersion).version == version.Version && !held.(heldVersion).undecided {
		return true, nil
	}
	if earlier, err := r.isEarlier(version.Version); err != nil {
		return false, err
	} else if earlier {
		r.held.Store(r.group, heldVersion{version: version.Version, warnings: []schema.Warning{earlierDraft}})
		return true, nil
	}
	found, err := r.examine(r.ctx, version)
	if err != nil || len(found) == 0 {
		return false, err
	}
	for _, v := range slices.Backward(r.theirs) {
		if v.Deleted || !v.Standing.Admitted() || v.Locked {
			continue
		}
		known, err := r.examine(r.ctx, vault.Entry{Scope: r.group, Resource: r.copyID(), Version: v.Version})
		if err != nil {
			return false, err
		}
		found = slices.DeleteFunc(found, func(w schema.Warning) bool { return slices.Contains(known, w) })
		break
	}
	if len(found) > 0 {
		r.held.Store(r.group, heldVersion{version: version.Version, warnings: found})
	}
	return len(found) > 0, nil
}

// examine returns what a version would tell a new reader besides its words.
func (s *Service) examine(ctx context.Context, version vault.Entry) ([]schema.Warning, error) {
	content, err := s.Vault.Open(version.Scope, version.Resource, version.Version)
	if err != nil {
		return nil, err
	}
	return s.Disclosure.Guard().Findings(ctx, content)
}
