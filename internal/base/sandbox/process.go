//go:build !js

package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"
)

func (j Job) run(ctx context.Context, input io.Reader) ([]byte, error) {
	program, err := executable()
	if err != nil {
		return nil, notStarted(err)
	}
	in, out := &feed{r: input}, &cappedBuffer{room: j.limits.Output}
	cmd := exec.CommandContext(ctx, program, append([]string{marker, j.name}, j.args...)...)
	cmd.Env, cmd.Dir, cmd.Stdout = []string{}, string(os.PathSeparator), out
	cmd.WaitDelay = j.limits.Time // for a process that forked, and left its output open
	release, err := enclose(cmd)
	if err != nil {
		return nil, notStarted(err)
	}
	defer release()
	stdin, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), notStarted(err))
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
		return nil, j.cutShort(ErrTime, cmd.ProcessState)
	case out.room < 0 || cmd.ProcessState.ExitCode() == exitMemory:
		return nil, ErrMemory
	case cmd.ProcessState.ExitCode() == exitFailed:
		return nil, ErrRefused
	case !cmd.ProcessState.Exited():
		return nil, j.cutShort(ErrCrashed, cmd.ProcessState)
	}
	return nil, ErrCrashed
}

// cutShort blames the machine for the end of a process that had computed for less than half of its time, as on a laptop that was shut.
func (j Job) cutShort(failure error, ended *os.ProcessState) error {
	if ended.UserTime()+ended.SystemTime() < j.limits.Time/2 {
		return passing{failure}
	}
	return failure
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
