package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

// patience is the promised time to converge. A passing test never waits for it.
const patience = 60 * time.Second

// peer is a process of the test's network, driven through the command line.
type peer struct {
	*cluster.Peer
	t *testing.T
}

// network starts community peers and devices, which end with the test. The test runs in parallel with others.
func network(t *testing.T, community, devices int) (hosts, people []*peer) {
	t.Helper()
	t.Parallel()
	c, err := cluster.Up(t.Context(), cluster.Options{Binary: binary(t), Dir: t.TempDir(), Community: community, Devices: devices})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	all := adopt(t, c.Peers())
	return all[:community:community], all[community:]
}

// adopt prepares peers for use by a test, and shows their logs if it fails.
func adopt(t *testing.T, started []*cluster.Peer) []*peer {
	var all []*peer
	for _, p := range started {
		all = append(all, &peer{p, t})
	}
	t.Cleanup(func() {
		for _, p := range all {
			log, _ := os.ReadFile(filepath.Join(p.Home, cluster.LogName))
			if bytes.Contains(log, []byte("goroutine ")) {
				t.Errorf("%s crashed", p.Name)
			}
			if t.Failed() {
				t.Logf("%s:\n%s%s", p.Name, log[max(0, len(log)-4000):], p.try("status").stdout)
			}
		}
	})
	return all
}

// outcome is what a command printed, and its exit code.
type outcome struct {
	stdout, stderr string
	code           int
}

func (o outcome) String() string {
	return fmt.Sprintf("exit %d: %.300s%s", o.code, o.stdout, o.stderr)
}

func harborline(t *testing.T, stdin string, args ...string) outcome {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary(t), args...)
	var stdout, stderr strings.Builder
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatal(err)
	}
	return outcome{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// feed runs a command on p with the given stdin.
func (p *peer) feed(stdin string, args ...string) outcome {
	p.t.Helper()
	return harborline(p.t, stdin, append([]string{"--home", p.Home}, args...)...)
}

// try runs a command that may fail.
func (p *peer) try(args ...string) outcome {
	p.t.Helper()
	return p.feed("", args...)
}

// run runs a command that must succeed, and returns its output.
func (p *peer) run(args ...string) string {
	p.t.Helper()
	o := p.try(args...)
	if o.code != 0 {
		p.t.Fatalf("%s: %.200s: %v", p.Name, strings.Join(args, " "), o)
	}
	return o.stdout
}

// ask runs a command that must succeed, and decodes its JSON.
func ask[T any](p *peer, args ...string) T {
	p.t.Helper()
	return decode[T](p.t, p.run(append([]string{"--json"}, args...)...))
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%v in %.300q", err, text)
	}
	return value
}

// put writes a document and waits for the state.
func (p *peer) put(doc, content string, state client.State) client.Written {
	p.t.Helper()
	o := p.feed(content, "--json", "put", "-", doc, "--wait", string(state), "--timeout", patience.String())
	if o.code != 0 {
		p.t.Fatalf("%s: put %s: %v", p.Name, doc, o)
	}
	w := decode[client.Written](p.t, o.stdout)
	if !w.State.Reached(state) || len(w.Blobs) == 0 {
		p.t.Fatalf("%s: put %s: %v", p.Name, doc, o)
	}
	return w
}

// grant lets who in, and passes no link.
func (p *peer) grant(who *peer, scope string, level client.Level, flags ...string) client.Granted {
	p.t.Helper()
	return ask[client.Granted](p, append([]string{"grant", who.Card, scope, "--level", string(level)}, flags...)...)
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := cluster.Poll(ctx, func() error {
		err := check()
		if err != nil {
			time.Sleep(25 * time.Millisecond) // each check starts a process
		}
		return err
	}); err != nil {
		t.Fatalf("after %v: %v", patience, err)
	}
}

// reads waits until p has the document with this content.
func (p *peer) reads(doc, content string) {
	p.t.Helper()
	eventually(p.t, func() error {
		if o := p.try("get", doc); o.code != 0 || o.stdout != content {
			return fmt.Errorf("%s does not read %s as written: %v", p.Name, doc, o)
		}
		return nil
	})
}

func (p *peer) blobs() []string {
	p.t.Helper()
	return slices.Sorted(slices.Values(ask[[]string](p, "blobs")))
}

// holdsExactly waits until p holds the blobs of these writes and no others.
func (p *peer) holdsExactly(writes ...client.Written) {
	p.t.Helper()
	var want []string
	for _, w := range writes {
		want = append(want, w.Blobs...)
	}
	slices.Sort(want)
	eventually(p.t, func() error {
		if got := p.blobs(); !slices.Equal(got, want) {
			return fmt.Errorf("%s holds %d blobs, and should hold %d or others", p.Name, len(got), len(want))
		}
		return nil
	})
}

func (p *peer) status() client.Status {
	p.t.Helper()
	return ask[client.Status](p, "status")
}

// fetch asks from for the first blob of w, citing a resource.
func (p *peer) fetch(from *peer, w client.Written, resource string) outcome {
	p.t.Helper()
	return p.try("fetch", w.Blobs[0], "--from", from.Card, "--resource", resource)
}

// isServed waits until from gives p the first blob of w.
func (p *peer) isServed(from *peer, w client.Written) {
	p.t.Helper()
	eventually(p.t, func() error {
		if o := p.fetch(from, w, w.Resource); o.code != 0 || o.stdout == "" {
			return fmt.Errorf("%s does not serve %s: %v", from.Name, p.Name, o)
		}
		return nil
	})
}

// isRefused checks that from answers p for a real blob exactly as for a made-up one, whichever resource p cites.
func (p *peer) isRefused(from *peer, w client.Written, alsoCiting ...string) {
	p.t.Helper()
	madeUp := client.Written{Blobs: []string{strings.Repeat("5a", 32)}}
	for _, resource := range append(alsoCiting, w.Resource, "") {
		got, want := p.fetch(from, w, resource), p.fetch(from, madeUp, resource)
		got.stderr = strings.ReplaceAll(got.stderr, w.Blobs[0], madeUp.Blobs[0])
		if got != want || got.code != 1 || got.stdout != "" {
			p.t.Fatalf("%s answers %s for a real hash with\n%v\nand for a made-up one with\n%v", from.Name, p.Name, got, want)
		}
	}
}

// receivedLessThan checks p's traffic since it started, which counts even what it discarded.
func (p *peer) receivedLessThan(limit int) {
	p.t.Helper()
	if got := p.status().BytesReceived; got >= uint64(limit) {
		p.t.Fatalf("%s received %d bytes, and should have received fewer than %d", p.Name, got, limit)
	}
}

// start runs each peer with a plain "harborline serve".
func start(peers ...*peer) {
	for _, p := range peers {
		p.t.Helper()
		if err := p.Start(p.t.Context()); err != nil {
			p.t.Fatal(err)
		}
	}
}

// stop ends each peer cleanly.
func stop(peers ...*peer) {
	for _, p := range peers {
		p.t.Helper()
		if err := p.Stop(p.t.Context()); err != nil {
			p.t.Fatal(err)
		}
	}
}

func kill(peers ...*peer) {
	for _, p := range peers {
		p.Kill()
	}
}

// wipe kills each peer and deletes its store.
func wipe(peers ...*peer) {
	for _, p := range peers {
		p.Kill()
		must(p.t, os.RemoveAll(filepath.Join(p.Home, "store")))
	}
}

// backup copies the store of a stopped peer, and returns the function that puts the copy back.
func (p *peer) backup() (restore func()) {
	store, saved := filepath.Join(p.Home, "store"), p.t.TempDir()
	must(p.t, os.CopyFS(saved, os.DirFS(store)))
	return func() {
		wipe(p)
		must(p.t, os.CopyFS(store, os.DirFS(saved)))
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// prose returns about n bytes of lines that do not compress or repeat.
func prose(n int) string {
	var text strings.Builder
	for text.Len() < n {
		text.WriteString(rand.Text() + " " + rand.Text() + "\n")
	}
	return text.String()
}
