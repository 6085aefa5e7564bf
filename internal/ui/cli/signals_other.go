//go:build !unix

package cli

// awaitSentSignals does nothing where a process cannot signal itself.
func awaitSentSignals() {}
