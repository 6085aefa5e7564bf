// Command harborline-bench measures Harborline's main job on real processes,
// through the API, and checks every answer. It can drive any build of
// harborline, so that versions are compared with the same yardstick.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"harborline/tools/bench"
)

func main() {
	var flags struct {
		bench.Options
		JSON bool `help:"Print the figures as one JSON value."`
	}
	cli := kong.Parse(&flags, kong.Description("Measures Harborline's main job on real processes, and checks every answer."))

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	report, err := bench.Run(ctx, flags.Options, func(step string) { fmt.Fprintln(os.Stderr, step) })
	stop()
	cli.FatalIfErrorf(err)
	if flags.JSON {
		cli.FatalIfErrorf(json.NewEncoder(os.Stdout).Encode(report))
		return
	}
	fmt.Print(report)
}
