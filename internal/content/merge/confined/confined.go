// Package confined does the work of package merge in a [sandbox.Job], since the texts may be an
// outsider's. Each call has a new process, so one that is taken over sees no other document.
//
// If the texts make the process fail, the answer is the one that loses nothing: they do not merge. If the machine does, there is no answer yet.
package confined

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/base/sandbox"
	"harborline/internal/content/merge"
)

// texts is the input of a job.
type texts struct {
	Name       string
	Base, A, B []byte
	// Options are for [merge.Prose].
	Options merge.Options
	// Kept is what A and B came to, and Now what has become of it, for [merge.Choices].
	Kept, Now []byte
	// Replay is for [Combined].
	Replay Replay
}

type merged struct {
	Text  []byte
	Clean bool
	// Verdict is for [Judge].
	Verdict Verdict
}

// Go's strings need not be UTF-8, and here they must come back exactly.
var (
	encoder, _ = cbor.EncOptions{String: cbor.StringToByteString}.EncMode()
	decoder, _ = cbor.DecOptions{
		ByteStringToString: cbor.ByteStringToStringAllowed, FieldNameByteString: cbor.FieldNameByteStringAllowed, MaxArrayElements: merge.MaxText,
	}.DecMode()
)

// job is a function of texts that runs in the sandbox.
type job[Answer any] struct{ sandbox.Job }

func newJob[Answer any](name string, work func(texts) Answer) job[Answer] {
	limits := sandbox.Limits{Time: maxTime, Memory: maxMemory, Output: maxAnswer}
	return job[Answer]{sandbox.NewJob(name, limits, func(input []byte, output io.Writer) error {
		var in texts
		if err := decoder.Unmarshal(input, &in); err != nil {
			return err
		}
		return encoder.NewEncoder(output).Encode(work(in))
	})}
}

func (j job[Answer]) ask(ctx context.Context, in texts) (answer Answer, _ error) {
	output, err := j.Run(ctx, bytes.NewReader(in.encode()))
	if err == nil {
		err = decoder.Unmarshal(output, &answer)
	}
	return answer, err
}

// unanswered returns the error of a job that is worth trying again, or nil.
func unanswered(ctx context.Context, err error) error {
	if ctx.Err() == nil && errors.Is(err, sandbox.ErrPassing) {
		return err
	}
	return ctx.Err()
}

func (in texts) encode() []byte {
	encoded, _ := encoder.Marshal(in) // its fields all have an encoding
	return encoded
}

var (
	mergeJob  job[merged]
	proseJob  job[*merge.Merged]
	diffJob   job[[]merge.Edit]
	choiceJob job[[]merge.Choice]
	movesJob  job[bool]
	replayJob job[merged]
)

func init() {
	mergeJob = newJob("merge", func(in texts) (out merged) {
		out.Text, out.Clean = merge.Files(in.Name, in.Base, in.A, in.B)
		out.Verdict = Verdict{!out.Clean || merge.IsProse(in.Name) && merge.ShareParagraph(in.Base, in.A, in.B), merge.Borders(string(in.Base), string(in.A), string(in.B))}
		return out
	})
	proseJob = newJob("prose", func(in texts) *merge.Merged {
		if out, ok := merge.Prose(in.Name, in.Base, in.A, in.B, in.Options); ok {
			return &out
		}
		return nil
	})
	movesJob = newJob("moves", func(in texts) bool { return merge.Moves(in.Name, in.Base, in.A) })
	diffJob = newJob("diff", func(in texts) []merge.Edit { return merge.Diff(string(in.A), string(in.B)) })
	choiceJob = newJob("choices", func(in texts) []merge.Choice { return merge.Choices(in.Name, in.Base, in.A, in.Kept, in.B, in.Now) })
	replayJob = newJob("replay", func(in texts) merged {
		text, err := in.Replay.text()
		return merged{Text: []byte(text), Clean: err == nil}
	})
}

// Files is [merge.Files]. An error means that it is to be tried again.
func Files(ctx context.Context, name string, base, a, b []byte) (text []byte, clean bool, _ error) {
	out, err := mergeJob.ask(ctx, texts{Name: name, Base: base, A: a, B: b})
	if err != nil {
		return nil, false, unanswered(ctx, err)
	}
	verdicts.Add(keyOf(name, base, a, b), out.Verdict)
	return out.Text, out.Clean, nil
}

// Prose is [merge.Prose]. Its spans are always within its text. An error means that it is to be tried again.
func Prose(ctx context.Context, name string, base, a, b []byte, with merge.Options) (_ merge.Merged, ok bool, _ error) {
	out, err := proseJob.ask(ctx, texts{Name: name, Base: base, A: a, B: b, Options: with})
	if err != nil || out == nil {
		return merge.Merged{}, false, unanswered(ctx, err)
	}
	spans := slices.Concat(out.Spared, out.Shared)
	for _, typed := range out.Typed {
		spans = append(spans, typed.Span)
	}
	if slices.ContainsFunc(spans, func(s merge.Span) bool { return s.Start < 0 || s.End < s.Start || s.End > len(out.Text) }) {
		return merge.Merged{}, false, nil
	}
	return *out, true, nil
}

// verdicts has whether texts clash, and none of the texts. While people type on after a fork, each save asks that several times.
var verdicts, _ = lru.New[[sha256.Size]byte, Verdict](maxVerdicts)

// keyOf is the same whichever side comes first, as the verdict is.
func keyOf(name string, base, a, b []byte) [sha256.Size]byte {
	if bytes.Compare(a, b) > 0 {
		a, b = b, a
	}
	return sha256.Sum256(texts{Name: name, Base: base, A: a, B: b}.encode())
}

// Verdict says how two edits of a text bear on each other.
type Verdict struct {
	// Clash is set if [merge.Files] fails, or the two [merge.ShareParagraph]. Borders is [merge.Borders].
	Clash, Borders bool
}

// Judge compares two edits. Failing all else, they clash.
func Judge(ctx context.Context, name string, base, a, b []byte) Verdict {
	key := keyOf(name, base, a, b)
	if verdict, known := verdicts.Get(key); known {
		return verdict
	}
	out, err := mergeJob.ask(ctx, texts{Name: name, Base: base, A: a, B: b})
	if err != nil {
		return Verdict{true, true}
	}
	verdicts.Add(key, out.Verdict)
	return out.Verdict
}

// Diff is [merge.Diff]. The edits always turn before into after: failing all else, one replaces the whole.
func Diff(ctx context.Context, before, after string) []merge.Edit {
	if before == after {
		return nil
	}
	edits, err := diffJob.ask(ctx, texts{A: []byte(before), B: []byte(after)})
	if err != nil || !turns(edits, before, after) {
		return []merge.Edit{{End: len(before), Text: after}}
	}
	return edits
}

// Choices is [merge.Choices]. The edits are always in order and within now: failing all else, one replaces the whole.
func Choices(ctx context.Context, name string, base, winner []byte, kept, lost, now string) []merge.Choice {
	choices, err := choiceJob.ask(ctx, texts{Name: name, Base: base, A: winner, B: []byte(lost), Kept: []byte(kept), Now: []byte(now)})
	edits := make([]merge.Edit, len(choices))
	for i, choice := range choices {
		edits[i] = choice.Edit
	}
	if _, fit := apply(edits, now); err != nil || !fit {
		return []merge.Choice{{Edit: merge.Edit{End: len(now), Text: lost}}}
	}
	return choices
}

// turns reports whether edits are in order, within before, and make after of it.
func turns(edits []merge.Edit, before, after string) bool {
	made, fit := apply(edits, before)
	return fit && made == after
}

func apply(edits []merge.Edit, before string) (after string, fit bool) {
	var made []byte
	done := 0
	for _, e := range edits {
		if e.Start < done || e.End < e.Start || e.End > len(before) {
			return "", false
		}
		made, done = append(append(made, before[done:e.Start]...), e.Text...), e.End
	}
	return string(made) + before[done:], true
}
