package cli

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"harborline/tools/testnet"
)

func TestOpenServesUntilStopped(t *testing.T) {
	p := testnet.Device(t, "Editor")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	args := []string{"--home", p.Config.Home, "--json", "open", "--no-browser"}
	printed, stdout := io.Pipe()
	exit := make(chan int, 1)
	go func() {
		exit <- Main(ctx, Process{Args: args, Stdout: stdout, Stderr: io.Discard})
		_ = stdout.Close()
	}()
	var opened struct{ URL string }
	if err := json.NewDecoder(printed).Decode(&opened); err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = io.Copy(io.Discard, printed) }()
	resp, err := http.Get(opened.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if stop(); resp.StatusCode != http.StatusOK || <-exit != exitDone {
		t.Errorf("the page answered %s, or the command failed", resp.Status)
	}

	p.Stop()
	var stderr strings.Builder
	if code := Main(t.Context(), Process{Args: args, Stdout: io.Discard, Stderr: &stderr}); code != exitFailed || !strings.Contains(stderr.String(), "harborline serve") {
		t.Errorf("with no peer it exits %d and says %q", code, stderr.String())
	}
}
