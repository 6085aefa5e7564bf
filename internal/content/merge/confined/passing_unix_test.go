//go:build unix

package confined

import (
	"errors"
	"syscall"
	"testing"

	"harborline/internal/base/sandbox"
	"harborline/internal/content/merge"
)

func TestAMergeThatCannotStartIsNoClash(t *testing.T) {
	old, a, b := []byte(base), []byte(first), []byte(last)
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	} else if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 3, Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	_, _, errFiles := Files(t.Context(), name, old, a, b)
	_, _, errProse := Prose(t.Context(), name, old, a, b, merge.Options{})
	_, _, errCombined := Combined(t.Context(), Replay{})
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{errFiles, errProse, errCombined} {
		if !errors.Is(err, sandbox.ErrPassing) {
			t.Errorf("it ends with %v", err)
		}
	}
	if _, clean, err := Files(t.Context(), name, old, a, b); !clean || err != nil {
		t.Errorf("the next try gives %v, %v", clean, err)
	}
}
