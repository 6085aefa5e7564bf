//go:build !windows && !darwin

package sandbox

import "os/exec"

// enclose has nothing to do where a process can give up all its rights by itself.
func enclose(*exec.Cmd) (release func(), _ error) { return func() {}, nil }
