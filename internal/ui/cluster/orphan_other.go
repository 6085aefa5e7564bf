//go:build unix && !linux

package cluster

import "syscall"

// dieWithParent has no equivalent here: a parent that is killed outright leaves its peers running.
func dieWithParent(*syscall.SysProcAttr) {}
