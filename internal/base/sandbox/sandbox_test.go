package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

var probe, hasty Job

func init() {
	probe = NewJob("probe", Limits{Time: time.Minute, Memory: 128 << 20, Output: 1 << 20}, behave)
	hasty = NewJob("hasty", Limits{Time: 50 * time.Millisecond, Memory: 128 << 20, Output: 1 << 20}, behave)
}

// behave does what its input says, and answers with what came of it.
func behave(input []byte, out io.Writer) (err error) {
	switch verb, argument, _ := strings.Cut(string(input), " "); verb {
	case "echo":
		_, err = io.WriteString(out, argument)
		return err
	case "environment":
		_, err = io.WriteString(out, strings.Join(os.Environ(), " "))
		return err
	case "spin":
		for {
			runtime.Gosched()
		}
	case "grow":
		for kept := [][]byte{}; ; kept = append(kept, bytes.Repeat([]byte{1}, 1<<20)) {
			time.Sleep(time.Millisecond)
		}
	case "flood":
		for err == nil {
			_, err = out.Write(make([]byte, 1<<16))
		}
		return err
	case "panic":
		panic("on purpose")
	case "read":
		_, err = os.ReadFile(argument)
	case "remove":
		err = os.Remove(argument)
	case "dial":
		_, err = net.Dial("tcp", argument)
	case "descriptor":
		var fd uintptr
		_, _ = fmt.Sscan(argument, &fd)
		_, err = os.NewFile(fd, "").ReadAt(make([]byte, 1), 0)
	}
	_, err = fmt.Fprint(out, map[bool]string{true: "allowed", false: "refused"}[err == nil])
	return err
}

func ask(t *testing.T, input string) string {
	t.Helper()
	out, err := probe.Run(t.Context(), strings.NewReader(input))
	if err != nil {
		t.Fatalf("%.20s: %v", input, err)
	}
	return string(out)
}

func TestAJobGetsItsInputAndNoEnvironment(t *testing.T) {
	t.Setenv("HARBORLINE_PASSPHRASE", "secret")
	if long := strings.Repeat("x", 500_000); ask(t, "echo "+long) != long {
		t.Error("the input did not come back")
	}
	if seen := ask(t, "environment"); strings.Contains(seen, "secret") {
		t.Errorf("the job sees %q", seen)
	}
}

func TestAJobThatRunsAwayIsStopped(t *testing.T) {
	for _, c := range []struct {
		job   Job
		input string
		want  error
	}{{hasty, "spin", ErrTime}, {probe, "grow", ErrMemory}, {probe, "flood", ErrMemory}, {probe, "panic", ErrCrashed}} {
		if _, err := c.job.Run(t.Context(), strings.NewReader(c.input)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.input, err, c.want)
		}
	}
}

func TestTheCallersFailuresAreNotBlamedOnTheFile(t *testing.T) {
	broken := errors.New("the disk failed")
	if _, err := probe.Run(t.Context(), io.MultiReader(strings.NewReader("echo half"), iotest.ErrReader(broken))); !errors.Is(err, broken) {
		t.Errorf("a failed read gives %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(20*time.Millisecond, cancel)
	if _, err := probe.Run(ctx, strings.NewReader("spin")); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelling gives %v", err)
	}
}

func TestAJobReachesNoFileAndNoNetwork(t *testing.T) {
	key := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(key, []byte("secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, attempt := range []string{"read " + key, "remove " + key, "dial " + listener.Addr().String()} {
		if got := ask(t, attempt); got != "refused" {
			t.Errorf("%s: %s", attempt, got)
		}
	}
}
