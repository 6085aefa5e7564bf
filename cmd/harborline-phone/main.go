// Command harborline-phone builds the phone app, or serves it for a trial. It runs in Harborline's source tree.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"harborline/internal/ui/phone"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var commands struct {
		Build buildCmd `cmd:"" help:"Write the app's static files, and print their fingerprint."`
		Try   tryCmd   `cmd:"" help:"Serve the app on this machine with a network of its own, and print its address."`
	}
	line := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)), kong.BindTo(os.Stdout, (*io.Writer)(nil)))
	line.FatalIfErrorf(line.Run())
}

type buildCmd struct {
	Dir string `arg:"" help:"Where to put them."`
}

func (b buildCmd) Run(ctx context.Context, out io.Writer) error {
	site, err := phone.Build(ctx)
	if err == nil {
		err = site.Write(b.Dir)
	}
	if err == nil {
		fmt.Fprintln(out, site.Fingerprint())
	}
	return err
}
