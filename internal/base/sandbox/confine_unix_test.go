//go:build unix

package sandbox

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAJobInheritsNoDescriptor(t *testing.T) {
	file, err := os.Open("sandbox.go")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	fd, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD, 100) // not close-on-exec, like one that a shell passed in
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(fd) }()
	if got := ask(t, fmt.Sprint("descriptor ", fd)); got != "refused" {
		t.Errorf("reading the parent's file is %s", got)
	}
}
