// Command harborline-load runs a workload against real peers, measures it and
// checks Harborline's promises. docs/load.md is its manual.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"harborline/load/worker"
)

// The exit codes.
const (
	exitFailed = 1
	exitUsage  = 2
)

var errNotPassed = errors.New("not every check passed")

// usageError is a mistake in the flags or the workload.
type usageError struct{ error }

type commands struct {
	Run    runCommand    `cmd:"" help:"Run a workload, or this machine's share of it. Exits 0 only if every check passes."`
	Merge  mergeCommand  `cmd:"" help:"Join the summaries of a run on several machines into figures and a verdict."`
	Worker workerCommand `cmd:"" hidden:""`
}

type workerCommand struct{}

func (workerCommand) Run(ctx context.Context) error {
	return worker.Run(ctx, os.Stdin, os.Stdout, os.Stderr)
}

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	signal.Ignore(syscall.SIGPIPE) // a closed output must not end the process before it has cleaned up

	parser := kong.Must(&commands{}, kong.Name("harborline-load"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Puts Harborline under load, and checks every promise against the recorded history."))
	command, err := parser.Parse(os.Args[1:])
	if err != nil {
		err = usageError{fmt.Errorf("%w; see `harborline-load --help`", err)}
	} else {
		err = command.Run()
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "harborline-load:", err)
	if _, usage := errors.AsType[usageError](err); usage {
		return exitUsage
	}
	return exitFailed
}
