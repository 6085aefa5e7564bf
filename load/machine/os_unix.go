//go:build unix

package machine

import (
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

var errUnsupported error

// detach gives a worker its own process group. A terminal's interrupt then
// reaches only the supervisor, and if that dies the system ends a paused worker.
func detach(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} }

func pause(p *os.Process) error  { return p.Signal(syscall.SIGSTOP) }
func resume(p *os.Process) error { return p.Signal(syscall.SIGCONT) }

func flushDisks() { syscall.Sync() }

// memoryDir returns a roomy file system in memory, or "".
func memoryDir() string {
	const dir = "/dev/shm"
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) != nil || float64(stat.Bavail)*float64(stat.Bsize) < roomyMemory {
		return ""
	}
	return dir
}
