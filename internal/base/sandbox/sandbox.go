// Package sandbox runs a parser of outsiders' files in a process of its own,
// which holds no keys and has caps on time and memory. The process is this same
// program, started again with an empty environment and only two pipes.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
)

// The ways in which a job's process can fail. Its input may cause any of them.
var (
	ErrTime    = errors.New("it took too long to read")
	ErrMemory  = errors.New("it took too much memory to read")
	ErrCrashed = errors.New("the process that reads it failed")
	// ErrRefused is the [ErrCrashed] of a process that gave up by itself, and was not killed.
	ErrRefused = fmt.Errorf("%w", ErrCrashed)
)

// ErrPassing comes with one of those if the machine caused it, and not the input: the process could not start, or was ended before it had had its time on a processor.
var ErrPassing = errors.New("it may work later")

// passing is a failure with [ErrPassing], which reads as the failure alone does.
type passing struct{ error }

func (p passing) Unwrap() []error { return []error{p.error, ErrPassing} }

// notStarted is the failure of a process that never ran.
func notStarted(cause error) error { return passing{fmt.Errorf("%w: %w", ErrCrashed, cause)} }

// marker is the first argument of a job's process. The second is the job's name.
const marker = "--sandboxed-job"

// Job is work that is only ever done in a confined process.
type Job struct {
	name    string
	limits  Limits
	running chan struct{}
	// args are the path and arguments of a [Program].
	args []string
}

// NewJob declares a job, and belongs in an init function. In a process that was
// started for this job it does the work and exits, before main has read a flag
// or a key. So any program or test that imports a job can run it.
func NewJob(name string, limits Limits, work func(input []byte, output io.Writer) error) Job {
	// A browser has the jobs in another module, and the constant lets the linker leave them out of this one.
	if runtime.GOOS != "js" && len(os.Args) == 3 && os.Args[1] == marker && os.Args[2] == name {
		syscall.Exit(serve(limits, work)) // os.Exit would sleep for a second under the race detector
	}
	return Job{name: name, limits: limits, running: make(chan struct{}, maxProcesses)}
}

// Run does the job on all of the input and returns its output, which deserves no
// more trust than the input did.
func (j Job) Run(ctx context.Context, input io.Reader) ([]byte, error) {
	select {
	case j.running <- struct{}{}:
		defer func() { <-j.running }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return j.run(ctx, input)
}
