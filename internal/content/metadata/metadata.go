// Package metadata finds what a file carries besides what it shows, and makes a
// copy without it. A file is clean only if all of it was understood. The parsers
// run in a [sandbox.Job], never in the caller's process.
package metadata

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"harborline/internal/base/sandbox"
)

// Edition counts the changes to what [Clean] makes of a file. Copies of different editions cannot be compared by their bytes.
const Edition = 2

// Kind says what a [Finding] gives away.
type Kind string

// The kinds of finding.
const (
	// Author is a person, an account or an organisation.
	Author   Kind = "author"
	Location Kind = "location"
	// Unchecked is a file, or a part of one, that was not understood and so may carry anything.
	Unchecked Kind = "unchecked"
	// Hidden is content that a reader is not shown: a thumbnail, an earlier revision, deleted words.
	Hidden Kind = "hidden"
	// Device is a camera, a printer or a program.
	Device Kind = "device"
	Time   Kind = "time"
	// Detail is any other description: a title, a comment, a path on someone's disk.
	Detail Kind = "detail"
)

// Finding is something in a file that its sender may not mean to show.
type Finding struct {
	Kind Kind
	// Field says where in the file it is.
	Field string
	Value string
}

// Cleaned is the result of [Clean].
type Cleaned struct {
	// Found is what the original gives away.
	Found []Finding
	// Copy is the cleaned file. It is nil if there was nothing that could be removed.
	Copy []byte
	// Left is what Copy gives away, or the original if there is no Copy.
	Left []Finding
}

var inspectJob, cleanJob sandbox.Job

func init() {
	limits := sandbox.Limits{Time: maxTime, Memory: maxMemory, Output: maxAnswer}
	inspectJob = sandbox.NewJob("inspect", limits, func(file []byte, w io.Writer) error { return answer(w, file, false) })
	cleanJob = sandbox.NewJob("clean", limits, func(file []byte, w io.Writer) error { return answer(w, file, true) })
}

// Inspect returns what a file gives away, the worst first. The content decides
// the type, not the name. It fails only if r does or ctx ends: whatever the file
// itself causes is an [Unchecked] finding.
func Inspect(ctx context.Context, r io.Reader, size int64) ([]Finding, error) {
	found, _, err := ask(ctx, inspectJob, r, size)
	return found, err
}

// Clean inspects a file, makes a copy without what can be removed, and inspects
// that copy in a fresh process. It fails as [Inspect] does.
func Clean(ctx context.Context, r io.Reader, size int64) (Cleaned, error) {
	found, cleaned, err := ask(ctx, cleanJob, r, size)
	if err != nil || len(cleaned) == 0 {
		return Cleaned{Found: found, Left: found}, err
	}
	left, err := Inspect(ctx, bytes.NewReader(cleaned), int64(len(cleaned)))
	if err != nil || slices.Equal(left, found) {
		return Cleaned{Found: found, Left: found}, err
	}
	return Cleaned{found, cleaned, left}, nil
}

// answer runs in the sandbox. It writes a line of findings, and then the cleaned copy if there is one.
func answer(w io.Writer, file []byte, wantCopy bool) error {
	found, cleaned := examine(file, wantCopy)
	if err := json.NewEncoder(w).Encode(found); err != nil || !wantCopy || len(found) == 0 || bytes.Equal(cleaned, file) {
		return err
	}
	_, err := w.Write(cleaned)
	return err
}

func ask(ctx context.Context, job sandbox.Job, r io.Reader, size int64) (found []Finding, cleaned []byte, _ error) {
	unchecked := func(reason string) ([]Finding, []byte, error) {
		return []Finding{{Unchecked, "the file", reason}}, nil, nil
	}
	tooLarge := fmt.Sprintf("it is larger than %d MiB", maxFile>>20)
	if size > maxFile {
		return unchecked(tooLarge)
	}
	in := &io.LimitedReader{R: r, N: maxFile + 1}
	output, err := job.Run(ctx, in)
	switch {
	case errors.Is(err, sandbox.ErrTime), errors.Is(err, sandbox.ErrMemory), errors.Is(err, sandbox.ErrCrashed):
		return unchecked(err.Error())
	case err != nil:
		return nil, nil, err
	case in.N == 0:
		return unchecked(tooLarge)
	}
	line, cleaned, _ := bytes.Cut(output, []byte("\n"))
	if len(line) > maxReport || json.Unmarshal(line, &found) != nil {
		return unchecked(sandbox.ErrCrashed.Error())
	}
	return found, cleaned, nil
}
