package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"harborline/client"
)

const pidName = "serve.pid"

// WritePID records this process as the one that serves home, and returns the
// function that removes the record. Call it after taking the home and before
// opening its socket: then the record is right whenever the socket accepts,
// even if the peer is frozen, and [Down] never signals a stranger.
func WritePID(home string) (remove func() error, err error) {
	file := filepath.Join(home, pidName)
	remove = func() error { return os.RemoveAll(file) }
	if err := os.WriteFile(file, []byte(strconv.Itoa(os.Getpid())+"\n"), 0o600); err != nil {
		return remove, errors.Join(err, remove())
	}
	return remove, nil
}

// runningPID returns the process that serves home, if one does. It fails if that could not record itself.
func runningPID(ctx context.Context, home string) (pid int, running bool, err error) {
	c := client.New(home)
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := c.Health(ctx); client.CodeOf(err) == client.CodeNotRunning || errors.Is(err, context.Canceled) {
		return 0, false, ctx.Err()
	}
	text, _ := os.ReadFile(filepath.Join(home, pidName)) // fails to parse below
	pid, err = strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil || pid <= 1 {
		return 0, true, fmt.Errorf("the peer of %s is running but has no %s, so stop it yourself", home, pidName)
	}
	return pid, true, nil
}

// stop ends the peer of home, and reports whether one was running.
func stop(ctx context.Context, home string) (bool, error) {
	pid, running, err := runningPID(ctx, home)
	if !running || err != nil {
		return running, err
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return true, err
	}
	// Windows has no such signal, and its peers are killed. The store is made for that.
	clean := process.Signal(syscall.SIGTERM) == nil && within(ctx, stopTimeout, func() bool {
		resume(process)
		_, err := os.Stat(filepath.Join(home, pidName))
		return err != nil || gone(process)
	})
	if !clean {
		if err := process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return true, fmt.Errorf("stopping the peer of %s: %w", home, err)
		}
	}
	// A process that nobody reaps never goes, but it holds nothing.
	within(ctx, 500*time.Millisecond, func() bool { return gone(process) })
	return true, nil
}

func gone(process *os.Process) bool {
	return errors.Is(process.Signal(syscall.Signal(0)), os.ErrProcessDone)
}

// within reports whether done comes true in time.
func within(ctx context.Context, limit time.Duration, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return Poll(ctx, func() error {
		if done() {
			return nil
		}
		return os.ErrDeadlineExceeded
	}) == nil
}
