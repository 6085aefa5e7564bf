// Command harborline runs a peer of the Harborline document network, and drives one from the shell.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	_ "harborline/internal/base/headroom" // cli.Main takes over from it.
	"harborline/internal/ui/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop. A second one gets the default treatment.
	context.AfterFunc(ctx, stop)
	if !signal.Ignored(syscall.SIGHUP) { // A terminal that closes sends it more than once.
		ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	os.Exit(cli.Main(ctx, cli.Process{
		Args:   os.Args[1:],
		Stdin:  os.Stdin,
		Stdout: os.Stdout,
		Stderr: os.Stderr,
	}))
}
