package typing

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

var errTooLong = errors.New("the recorded edits are too many to follow")

// CatchUp returns what an editor lacks, but for the description of the document. Listed is what this device lists for it.
func (s *Story) CatchUp(req schema.TypedRequest, listed vault.Entry, authorOf func(identity.DeviceID) string) (schema.Typed, error) {
	if vault.IsInterim(listed.Version) && s.judge(s.heads()) == toSettle {
		return s.showInterim(req, listed)
	} else if origin, _ := item.ParseID(req.Origin); vault.IsInterim(origin) {
		req.Base = nil
	}
	base, origin, err := s.held(req.Base, req.Origin)
	gone := errors.Is(err, vault.ErrNotFound) // which means a reset
	if err != nil && !gone {
		return schema.Typed{}, err
	}
	current := s.version(s.Current.Version)
	text, err := s.textOf(current)
	if err != nil {
		return schema.Typed{}, err
	}
	var out schema.Typed
	if !req.Afresh {
		out, err = s.follow(base, origin, authorOf)
	}
	// Edits that cannot be read must not keep anyone from the text. A missing key is worth waiting for, in an open editor.
	if req.Afresh || err != nil && (len(base) == 0 || !errors.Is(err, vault.ErrNoKey)) {
		out, err = beginAt(current.ID.String()), nil
	}
	out.BaseGone = gone
	if sum := sha256.Sum256(text); !s.Current.Deleted {
		out.Sum = hex.EncodeToString(sum[:])
	}
	return out, err
}

func beginAt(version string) schema.Typed {
	return schema.Typed{Base: []string{version}, Origin: version, Reset: true, Whole: true, Steps: []schema.TypedStep{{Version: version}}}
}

// showInterim gives an editor that cannot settle, as a reader's, the text that settling will give.
func (s *Story) showInterim(req schema.TypedRequest, interim vault.Entry) (schema.Typed, error) {
	text, err := s.textOf(&version{Revision: replicate.Revision{ID: interim.Version}, entry: &interim})
	out, sum := beginAt(interim.Version.String()), sha256.Sum256(text)
	if out.Sum = hex.EncodeToString(sum[:]); slices.Equal(req.Base, out.Base) && !req.Afresh {
		out.Reset, out.Steps = false, []schema.TypedStep{}
	}
	return out, err
}

// follow leads an editor from its base to the heads.
func (s *Story) follow(base []*version, origin item.ID, authorOf func(identity.DeviceID) string) (out schema.Typed, err error) {
	target, verdict := s.company(base)
	out = schema.Typed{Overlap: verdict == joinAndTell || len(base) > 0 && s.isMixed(target[0]), Steps: []schema.TypedStep{}}
	theirs, err := s.originFor(target)
	known, ahead := base, s.includes(target, base)
	// An editor that lacks nothing keeps its origin, unless an erasure has given newcomers another.
	if !ahead || !s.includes(base, target) || err == nil && theirs != origin && origin != target[0].ID {
		if err != nil {
			return out, err
		}
		reset := theirs != origin || len(base) == 0 || !ahead
		if reset {
			known = nil
		}
		p := plan{Story: s, origin: theirs, authorOf: authorOf, placed: map[*version]int{}, steps: out.Steps}
		switch _, err := p.reach(target, known); {
		case err != nil:
			return out, err
		case !p.revealsHidden(known):
			out.Reset, out.Steps, origin = reset, p.steps, theirs
		case len(base) == 1 && len(target) > 1 && slices.Contains(target, base[0]): // It keeps its own text until the heads are merged.
			target = base
		default:
			anew := beginAt(s.Current.Version.String())
			anew.Overlap = out.Overlap
			return anew, nil
		}
	}
	for _, v := range target {
		out.Base = append(out.Base, v.ID.String())
	}
	depth, err := s.depthAfter(target, origin)
	out.Origin, out.Whole = origin.String(), depth == 0 || slices.ContainsFunc(target, s.lacksEdits)
	return out, err
}

// plan is a list of steps being made.
type plan struct {
	*Story
	origin   item.ID
	authorOf func(identity.DeviceID) string

	steps        []schema.TypedStep
	placed       map[*version]int
	plain, bytes int
}

// revealsHidden reports whether the steps would give an editor a version that it lacks, and may not be shown.
func (p *plan) revealsHidden(known []*version) bool {
	for v := range p.placed {
		if p.Shown != nil && !p.Shown(v.ID) && !p.includes(known, []*version{v}) {
			return true
		}
	}
	return false
}

// reach adds the steps that take an editor from known to the tips, and returns their indexes.
func (p *plan) reach(tips, known []*version) (indexes []int, _ error) {
	needed, err := p.needed(tips, known)
	if err != nil {
		return nil, err
	}
	for _, v := range slices.Backward(needed) {
		if _, placed := p.placed[v]; !placed {
			step, err := p.step(v)
			if err != nil {
				return nil, err
			}
			p.placed[v], p.steps = len(p.steps), append(p.steps, step)
		}
		indexes = append(indexes, p.placed[v])
	}
	return indexes, nil
}

// needed returns, latest first, the versions whose edits make up the tips. It leaves out
// what is known, what a whole state among them stands for, and what has another origin. It fails if some are gone.
func (p *plan) needed(tips, known []*version) (needed []*version, err error) {
	holders := slices.Clone(known)
	var afterGaps []*version
	p.walk(tips, known, func(v *version) ancestry.Next {
		var origin item.ID
		if origin, err = p.originOf(v); err != nil {
			return ancestry.Stop
		} else if origin != p.origin && v.ID != p.origin {
			return ancestry.Prune
		}
		if !v.entry.Deleted {
			needed = append(needed, v)
		}
		if v.ID == p.origin || v.record != nil && v.record.whole() {
			holders = append(holders, v)
			return ancestry.Cover
		} else if v.AfterGap {
			afterGaps = append(afterGaps, v)
		}
		return ancestry.Follow
	})
	if err == nil && slices.ContainsFunc(afterGaps, func(v *version) bool { return !p.bridged(v, holders) }) {
		return nil, errGap
	}
	return needed, err
}

func (p *plan) step(v *version) (step schema.TypedStep, err error) {
	step.Version = v.ID.String()
	if v.record == nil || v.ID == p.origin {
		if p.plain++; p.plain > maxPlainSteps {
			return step, errTooLong
		}
		if v.ID != p.origin {
			step.After, err = p.reach(p.find(v.Parents), nil)
		}
		return step, err
	}
	if v.entry.Author != p.settler.Device && len(v.record.Caret) > 0 && p.now.Sub(v.entry.Written) < caretLife {
		step.Caret, step.Author = v.record.Caret, p.authorOf(v.entry.Author)
	}
	step.Update, err = v.record.update()
	if p.bytes += len(step.Update); p.bytes > maxStepBytes {
		return step, errTooLong
	}
	return step, err
}
