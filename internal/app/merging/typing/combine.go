package typing

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// A peer cannot tell a closed editor from a stalled one. So it joins typed versions
// to the very text that an editor would, and it does not matter which of them comes first.

// Combining returns a settler that combines the edits of typed versions before it merges any texts. Slack is that of [Load].
func Combining(plain resolve.Settler, slack time.Duration) resolve.Settler {
	combining := plain
	combining.Combine = func(ctx context.Context, in vault.Scope, resource item.ResourceID) (bool, error) {
		s, err := Load(plain, in, resource, time.Now(), slack)
		if err != nil {
			return false, err
		}
		return s.combine(ctx)
	}
	combining.Combined = func(ctx context.Context, of vault.Doc) ([]byte, error) {
		s, err := Load(plain, of.Scope, of.Resource, time.Now(), slack)
		if err != nil {
			return nil, err
		}
		heads := s.heads()
		if len(heads) < 2 || !slices.ContainsFunc(heads, s.followsTyping) || s.judge(heads) == toSettle {
			return nil, nil
		}
		text, ok, err := s.combined(ctx, heads)
		if !ok {
			return nil, err
		}
		return text, err
	}
	return combining
}

// combine joins heads that an editor may join, and reports whether there were any.
func (s *Story) combine(ctx context.Context) (bool, error) {
	heads := s.heads()
	for _, head := range heads[:min(len(heads), resolve.MaxHeads)] {
		if !s.followsTyping(head) {
			continue
		}
		group, _ := s.company([]*version{head})
		if len(group) < 2 || s.onlyRepeat(group) || slices.ContainsFunc(group, func(v *version) bool { return v.entry.Deleted }) {
			continue
		}
		text, combined, err := s.combined(ctx, group)
		if err != nil {
			return false, err
		} else if combined {
			return true, s.writeJoin(ctx, group, text, false)
		}
	}
	if len(heads) == 2 {
		if text, mixed, ok := s.acrossShare(ctx, heads[0], heads[1]); ok {
			return true, s.writeJoin(ctx, heads, text, mixed)
		}
	}
	return false, nil
}

// writeJoin writes a plain version. If its text is what editors have made of the heads, they derive no edits for it.
func (s *Story) writeJoin(ctx context.Context, heads []*version, text []byte, mixed bool) error {
	original, err := s.stored(heads[0])
	if err == nil {
		w := vault.Write{Resource: s.Current.Resource, Parents: idsOf(heads), Action: document.Joined}
		if mixed {
			w.Edits = codec.Marshal(manner{Mixed: true})
		}
		_, err = s.settler.Vault.Put(ctx, s.Current.Scope, w, bytes.NewReader(FromEditor(text, original)))
	}
	return err
}

// onlyRepeat reports whether some heads are joins that came to one text. A settler sees to it that only one device joins those.
func (s *Story) onlyRepeat(heads []*version) bool {
	first, _ := s.textOf(heads[0]) // the loop meets its error
	return !slices.ContainsFunc(heads, func(v *version) bool {
		text, err := s.textOf(v)
		return err != nil || v.entry.Action != document.Joined || !bytes.Equal(text, first)
	})
}

// combined returns the text that the edits of some versions come to. It reports false if those are gone or do not give the versions' texts.
func (s *Story) combined(ctx context.Context, group []*version) (text []byte, ok bool, _ error) {
	p := plan{Story: s, origin: group[0].origin, authorOf: func(identity.DeviceID) string { return "" }, placed: map[*version]int{}}
	var in confined.Replay
	for _, v := range group {
		steps, errSteps := p.reach([]*version{v}, nil)
		text, errText := s.textOf(v)
		if err := errors.Join(errSteps, errText); errors.Is(err, vault.ErrNoKey) {
			return nil, false, err
		} else if err != nil {
			return nil, false, nil
		}
		in.Heads = append(in.Heads, confined.Step{After: steps, Text: string(text)})
	}
	in.Steps = make([]confined.Step, len(p.steps))
	for v, i := range p.placed {
		step := p.steps[i]
		if in.Steps[i] = (confined.Step{Version: step.Version, Update: step.Update, After: step.After}); len(step.Update) == 0 {
			text, err := s.textOf(v)
			if err != nil {
				return nil, false, nil
			}
			in.Steps[i].Text = string(text)
		}
	}
	text, ok, err := confined.Combined(ctx, in)
	_, editable := ToEditor(text)
	return text, ok && editable, err
}
