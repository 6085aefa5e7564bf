package confined

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/go-json-experiment/json"

	"harborline/internal/content/merge"
	"harborline/internal/content/ytext"
)

// Replay is some concurrent versions, and the steps that an editor would take to reach them.
type Replay struct{ Steps, Heads []Step }

// Step is one version. A typed one has its Update. A plain one, or a head, has its Text and the indexes of the steps that lead to it.
type Step struct {
	Version, Text string
	Update        []byte
	After         []int
}

// Combined returns the text that an editor makes of the heads. It reports false if the steps do not give each one's own text. An error means that it is to be tried again.
func Combined(ctx context.Context, r Replay) (text []byte, ok bool, _ error) {
	out, err := replayJob.ask(ctx, texts{Replay: r})
	return out.Text, err == nil && out.Clean, unanswered(ctx, err)
}

func (r Replay) text() (string, error) {
	edits := make([]ytext.Update, len(r.Steps))
	stateAfter := func(steps []int) (*ytext.Text, error) {
		updates := make([]ytext.Update, len(steps))
		for i, step := range steps {
			updates[i] = edits[step]
		}
		state := new(ytext.Text)
		return state, state.Apply(updates...)
	}
	for i, step := range r.Steps {
		state, err := stateAfter(step.After)
		if err == nil && len(step.Update) > 0 {
			edits[i], err = ytext.Parse(step.Update)
		} else if err == nil {
			edits[i], err = r.derive(state, step)
		}
		if err != nil {
			return "", err
		}
	}
	var all []int
	for _, head := range r.Heads {
		if state, err := stateAfter(head.After); err != nil || state.String() != head.Text {
			return "", ytext.ErrInvalid
		}
		all = append(all, head.After...)
	}
	state, err := stateAfter(all)
	return state.String(), err
}

// derive makes the edits of a plain version as derive does in the web app's replica.js, with the same author.
func (r Replay) derive(state *ytext.Text, step Step) (edits ytext.Update, _ error) {
	var past []string
	for _, i := range step.After {
		past = append(past, r.Steps[i].Version)
	}
	slices.Sort(past)
	before := state.String()
	changes := ytext.Changes(before, merge.Diff(before, step.Text))
	seed, err := json.Marshal([]any{past, before, changes})
	sum := sha256.Sum256(seed)
	for _, c := range slices.Backward(changes) {
		state.Replace(&edits, binary.BigEndian.Uint64(sum[:])>>12, c.Start, c.End, c.Text)
	}
	return edits, err
}
