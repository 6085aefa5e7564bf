//go:build !linux && !darwin

package wire

// limitUnsent does nothing where the kernel has no TCP_NOTSENT_LOWAT.
func limitUnsent(uintptr) {}
