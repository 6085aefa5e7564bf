package sandbox

import (
	"cmp"
	"context"
	"io"
	"syscall/js"

	"harborline/internal/base/jscall"
)

// run has the browser do the job in a module of its own, whose only system calls read the input and write the output.
func (j Job) run(ctx context.Context, input io.Reader) ([]byte, error) {
	all, err := io.ReadAll(input)
	if err != nil {
		return nil, err
	}
	outcome, err := jscall.Call(ctx, js.Global().Get("runConfined"), map[string]any{
		"args": []any{"parsers", marker, j.name}, "input": jscall.Array(all),
		"time": j.limits.Time.Milliseconds(), "memory": j.limits.Memory, "room": j.limits.Output,
	})
	if err != nil {
		return nil, cmp.Or(ctx.Err(), notStarted(err))
	}
	switch outcome.Get("end").String() {
	case "done":
		return jscall.Bytes(outcome.Get("output")), nil
	case "time":
		return nil, ErrTime
	case "memory":
		return nil, ErrMemory
	}
	return nil, ErrCrashed
}
