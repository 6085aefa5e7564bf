//go:build !unix

package machine

import (
	"errors"
	"os"
	"os/exec"
)

var errUnsupported = errors.New("a run pauses processes with signals, which this system lacks; use Linux or macOS")

func detach(*exec.Cmd)         {}
func pause(*os.Process) error  { return errUnsupported }
func resume(*os.Process) error { return errUnsupported }
func flushDisks()              {}
func memoryDir() string        { return "" }
