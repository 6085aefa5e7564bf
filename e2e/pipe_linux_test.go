package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"harborline/client"
	"harborline/tools/slow"
)

// terminalSaying returns a terminal at which a line has been typed.
func terminalSaying(t *testing.T, line string) *os.File {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Skip("there are no terminals here:", err)
	}
	t.Cleanup(func() { must(t, keyboard.Close()) })
	must(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	must(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	must(t, err)
	t.Cleanup(func() { must(t, terminal.Close()) })
	_, err = keyboard.WriteString(line + "\n")
	must(t, err)
	return terminal
}

func TestAPipeIsNeverReadTwice(t *testing.T) {
	_, people := network(t, 0, 2)
	owner, memo := people[0], prose(2000)
	owner.run("space", "create", "desk", "--no-hosts")
	owner.run("group", "create", "desk/probe")
	owner.grant(people[1], "desk", client.Read, "--quiet")
	owner.put("desk/probe:memo.md", memo, client.Local)
	owner.run("get", "desk/probe:memo.md", "-o", filepath.Join(t.TempDir(), "memo.md"))
	owner.put("desk:memo.md", "the earlier text", client.Local)

	pipe, feed, err := os.Pipe()
	must(t, err)
	defer pipe.Close()
	_, err = feed.WriteString(memo)
	must(t, err)
	must(t, feed.Close())
	put := exec.CommandContext(t.Context(), binary(t), "--home", owner.Home, "put", "/dev/fd/3", "desk:memo.md", "--wait", "local")
	put.Stdin, put.ExtraFiles = terminalSaying(t, "y"), []*os.File{pipe}
	if said, err := put.CombinedOutput(); err == nil {
		t.Errorf("it succeeded: %s", said)
	}
	if got := owner.run("get", "desk:memo.md"); got != "the earlier text" {
		t.Errorf("the document has %d bytes", len(got))
	}
}

func TestAnInterruptedPipelineWritesNothing(t *testing.T) {
	slow.Test(t)
	_, people := network(t, 0, 1)
	owner := people[0]
	owner.run("space", "create", "desk", "--no-hosts")
	owner.put("desk:dump.sql", "the whole dump", client.Local)
	for range 60 {
		put := exec.CommandContext(t.Context(), binary(t), "--home", owner.Home, "put", "-", "desk:dump.sql", "--wait", "local")
		pipe, feed, err := os.Pipe()
		must(t, err)
		put.Stdin = pipe
		must(t, put.Start())
		_, err = feed.WriteString("its first line")
		for unread := 1; err == nil && unread > 0; {
			unread, err = unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ)
		}
		must(t, errors.Join(err, put.Process.Signal(os.Interrupt), feed.Close(), pipe.Close()))
		if put.Wait() == nil || owner.run("get", "desk:dump.sql") != "the whole dump" {
			t.Fatal("the input that was cut off was written")
		}
	}
}
