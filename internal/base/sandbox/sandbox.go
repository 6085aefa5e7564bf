// Package sandbox runs a parser of outsiders' files in a process of its own,
// which holds no keys and has caps on time and memory. The process is this same
// program, started again with an empty environment and only two pipes.
package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// The ways in which a job's process can fail. Its input may cause any of them.
var (
	ErrTime    = errors.New("it took too long to read")
	ErrMemory  = errors.New("it took too much memory to read")
	ErrCrashed = errors.New("the process that reads it failed")
)

// marker is the first argument of a job's process. The second is the job's name.
const marker = "--sandboxed-job"

// Job is work that is only ever done in a confined process.
type Job struct {
	name    string
	limits  Limits
	running chan struct{}
}

// NewJob declares a job, and belongs in an init function. In a process that was
// started for this job it does the work and exits, before main has read a flag
// or a key. So any program or test that imports a job can run it.
func NewJob(name string, limits Limits, work func(input []byte, output io.Writer) error) Job {
	if len(os.Args) == 3 && os.Args[1] == marker && os.Args[2] == name {
		syscall.Exit(serve(limits, work)) // os.Exit would sleep for a second under the race detector
	}
	return Job{name, limits, make(chan struct{}, maxProcesses)}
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
	program, err := executable()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCrashed, err)
	}
	in, out := &feed{r: input}, &cappedBuffer{room: j.limits.Output}
	cmd := exec.CommandContext(ctx, program, marker, j.name)
	cmd.Env, cmd.Dir, cmd.Stdout = []string{}, string(os.PathSeparator), out
	cmd.WaitDelay = j.limits.Time // for a process that forked, and left its output open
	release, err := enclose(cmd)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCrashed, err)
	}
	defer release()
	stdin, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", ErrCrashed, err))
	}
	// The clock starts once the input is in, since fetching that may be slow.
	_, _ = io.Copy(stdin, in) // a process that stops reading shows in its exit code
	_ = stdin.Close()
	deadline := time.AfterFunc(j.limits.Time, func() { _ = cmd.Process.Kill() })
	err = cmd.Wait()
	inTime := deadline.Stop()
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case in.err != nil:
		return nil, in.err
	case err == nil:
		return out.kept.Bytes(), nil
	case !inTime || cmd.ProcessState.ExitCode() == exitTime:
		return nil, ErrTime
	case out.room < 0 || cmd.ProcessState.ExitCode() == exitMemory:
		return nil, ErrMemory
	}
	return nil, ErrCrashed
}

func executable() (string, error) {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe", nil // still this version after an upgrade has replaced the file
	}
	return os.Executable()
}

// feed remembers a failure to read the input, which is the caller's and not the job's.
type feed struct {
	r   io.Reader
	err error
}

func (f *feed) Read(p []byte) (int, error) {
	n, err := f.r.Read(p)
	if err != nil && err != io.EOF {
		f.err = err
	}
	return n, err
}

type cappedBuffer struct {
	kept bytes.Buffer
	room int64
}

func (b *cappedBuffer) Write(p []byte) (int, error) {
	if b.room -= int64(len(p)); b.room < 0 {
		return 0, ErrMemory
	}
	return b.kept.Write(p)
}
