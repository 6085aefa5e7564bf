//go:build !linux

package wire

func stopListening(uintptr) {}
