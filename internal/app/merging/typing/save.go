package typing

import (
	"bytes"
	"slices"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Save is a version that is ready to be written.
type Save struct {
	Content, Edits []byte
	Action         document.Action
	// Repeats is the version that an earlier try wrote, or zero.
	Repeats item.ID
}

// Prepare checks an editor's save, and gives it the line ends of its base.
func (s *Story) Prepare(save schema.TypedSave) (Save, error) {
	if _, ok := ToEditor([]byte(save.Text)); !ok || bytes.ContainsRune([]byte(save.Text), '\r') {
		return Save{}, errNotText()
	}
	base, origin, err := s.held(save.Base, save.Origin)
	if err != nil {
		return Save{}, err
	} else if len(base) == 0 || len(save.Update) == 0 || len(save.Caret) > maxCaret {
		return Save{}, schema.Errorf(schema.CodeInvalid, "a save needs a base and an update, and a caret of at most %d bytes", maxCaret)
	}
	r, out := record{Origin: origin, Revises: save.Revises, Caret: save.Caret, Update: save.Update}, Save{Action: document.Joined}
	if !save.Since.IsZero() {
		r.Since, out.Action = save.Since.UnixMilli(), document.Saved
		status, _ := s.settler.Node.SpaceStatus(s.Current.Scope.Space) // the story was loaded from it
		r.Alone = status.State == replicate.Offline || s.age(save.Since) > ownApart
	}
	if save.Whole {
		r.Update = deflate(save.Update)
	} else if r.Depth, err = s.depthAfter(base, origin); err != nil {
		return Save{}, err
	} else if r.whole() {
		return Save{}, schema.Errorf(schema.CodeInvalid, "a save on this base must have the whole state")
	}
	if out.Edits = codec.Marshal(r); len(out.Edits) > document.MaxEdits || len(save.Update) > maxState {
		return Save{}, schema.Errorf(schema.CodeTooLarge, "the record of the edits is over %d KiB", document.MaxEdits>>10).
			WithHint("download your text, and upload it as a file")
	}
	for later := range s.history.NewestFirst() {
		if later.ID == base[0].ID {
			break
		}
		if v := s.version(later.ID); slices.Contains(v.Parents, base[0].ID) && s.open(v) == nil && v.entry.Author == s.settler.Device && v.record != nil &&
			v.record.Since == r.Since && len(v.Parents) == len(base) && bytes.Equal(v.record.Update, r.Update) && s.includes([]*version{v}, base) {
			return Save{Repeats: v.ID}, nil
		}
	}
	if s.Current.Deleted && !save.Revive && s.Current.Action != document.MovedAway { // the vault decides about that
		return Save{}, schema.Errorf(schema.CodeConflict, "%q was deleted", s.Current.Path)
	}
	model := base[0]
	for s.open(model) == nil && model.entry.Deleted && s.firstParent(model) != nil {
		model = s.firstParent(model)
	}
	original, err := s.stored(model)
	out.Content = FromEditor([]byte(save.Text), original)
	return out, err
}

// held reads what an editor says that it holds.
func (s *Story) held(versions []string, originText string) (base []*version, origin item.ID, err error) {
	if len(versions) == 0 {
		return nil, origin, nil
	}
	if origin, err = item.ParseID(originText); err != nil || origin == (item.ID{}) || len(versions) > resolve.MaxHeads {
		return nil, origin, schema.Errorf(schema.CodeInvalid, "a base has at most %d versions, and needs its origin", resolve.MaxHeads)
	}
	for _, text := range versions {
		id, err := item.ParseID(text)
		if err != nil || s.version(id) == nil {
			return nil, origin, vault.ErrNotFound
		}
		base = append(base, s.version(id))
	}
	return base, origin, nil
}

// depthAfter returns the depth of a save on base. It is zero if the save must be whole.
func (s *Story) depthAfter(base []*version, origin item.ID) (depth uint16, _ error) {
	for _, v := range base {
		if err := s.open(v); err != nil || v.record == nil || v.record.Origin != origin || v.record.Depth >= maxDepth {
			return 0, err
		} else if !v.record.whole() && s.underNewKey(v) { // a newcomer may have no key to what it builds on
			return 0, nil
		}
		depth = max(depth, v.record.Depth+1)
	}
	return depth, nil
}
