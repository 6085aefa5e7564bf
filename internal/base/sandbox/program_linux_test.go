//go:build amd64 || arm64

package sandbox

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var shell = NewProgram("bash", Limits{Time: time.Minute, Memory: 1 << 30, Output: 1 << 10})

func TestAProgramHasOnlyItsPipes(t *testing.T) {
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION); errno != 0 {
		if _, err := shell.Run(t.Context(), strings.NewReader(""), "-c", "true"); err == nil {
			t.Error("it ran though the kernel cannot confine it")
		}
		return
	}
	if out, err := shell.Run(t.Context(), strings.NewReader("in\n"), "-c", "read line; echo $line"); string(out) != "in\n" {
		t.Fatalf("it answered %q, %v", out, err)
	}
	secret := filepath.Join(t.TempDir(), "device.key")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || os.WriteFile(secret, []byte("secret\n"), 0o600) != nil {
		t.Fatal("cannot set up", err)
	}
	defer listener.Close()
	for _, try := range []string{
		"read line <" + secret, "echo >>" + secret, "echo >" + secret + ".new", "compgen -G '" + secret + "*' >&2",
		"echo >/dev/tcp/" + strings.Replace(listener.Addr().String(), ":", "/", 1), "kill -0 $$", "(true)",
	} {
		if out, _ := shell.Run(t.Context(), strings.NewReader(""), "-c", try+" && echo done"); len(out) > 0 {
			t.Errorf("it could do %s", try)
		}
		if err := exec.CommandContext(t.Context(), "bash", "-c", try).Run(); err != nil {
			t.Errorf("%s fails even when it is not confined: %v", try, err)
		}
	}
}
