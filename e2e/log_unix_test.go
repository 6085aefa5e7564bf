//go:build unix

package e2e

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

func TestAHostGoesOnWhenNothingReadsItsLog(t *testing.T) {
	hosts, _ := network(t, 1, 0)
	host := hosts[0]
	stop(host)
	reader, log, err := os.Pipe()
	must(t, err)
	must(t, reader.Close())
	defer log.Close()
	serve := exec.CommandContext(t.Context(), binary(t), "--home", host.Home, "serve", "--log-level", "info")
	serve.Stderr = log // It logs its start before it answers.
	must(t, serve.Start())
	eventually(t, func() error {
		if o := host.try("status"); o.code != 0 {
			return errors.New(o.String())
		}
		return nil
	})
	must(t, serve.Process.Signal(os.Interrupt))
	must(t, serve.Wait())
}
