//go:build !linux

package wire

func preferBBR(uintptr) {}
