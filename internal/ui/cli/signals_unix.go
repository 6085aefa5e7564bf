//go:build unix

package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// awaitSentSignals returns once the interrupts that were sent to this process have been delivered.
// It sends a harmless signal after them: lower numbers are delivered first.
func awaitSentSignals() {
	marker := make(chan os.Signal, 1)
	signal.Notify(marker, syscall.SIGWINCH)
	defer signal.Stop(marker)
	if syscall.Kill(os.Getpid(), syscall.SIGWINCH) == nil {
		<-marker
	}
}
