//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/client"
)

var ctx = context.Background()

// network is one measurement's peers, and what it has found.
type network struct {
	binary, dir string
	peers       []*peer
	hosts       []*peer
	found       []string
}

type peer struct {
	Home, Card string
	PID        int
	api        *client.Client
	binary     string
	// child is set if it has been restarted.
	child *exec.Cmd
}

func (n *network) note(format string, args ...any) {
	n.found = append(n.found, fmt.Sprintf(format, args...))
}

func (n *network) noteTime(what string, since time.Time) {
	n.note("%s %.3f s", what, time.Since(since).Seconds())
}

// start returns the devices.
func (n *network) start(hosts, devices int) []*peer {
	n.dir = must(os.MkdirTemp("", "large"))
	var cluster struct{ Peers []*peer }
	up := exec.Command(n.binary, "--json", "cluster", "up", "--dir", n.dir, "--community", strconv.Itoa(hosts), "--devices", strconv.Itoa(devices))
	check(json.Unmarshal(must(up.Output()), &cluster))
	for _, p := range cluster.Peers {
		p.api, p.binary = client.New(p.Home), n.binary
	}
	n.peers, n.hosts = cluster.Peers, cluster.Peers[:hosts]
	return cluster.Peers[hosts:]
}

func (n *network) stop() {
	for _, p := range n.peers {
		if p.child != nil {
			p.stop()
		}
	}
	check(exec.Command(n.binary, "cluster", "down", "--dir", n.dir).Run())
	check(os.RemoveAll(n.dir))
}

// space makes one on all the hosts, and returns its ID.
func (n *network) space(owner *peer, name string) string {
	args := []string{"space", "create", name}
	for _, host := range n.hosts {
		args = append(args, "--host", host.Card)
	}
	var made struct{ Space string }
	check(json.Unmarshal(owner.run(args...), &made))
	return made.Space
}

func (p *peer) command(args ...string) *exec.Cmd {
	return exec.Command(p.binary, append([]string{"--home", p.Home, "--json"}, args...)...)
}

func (p *peer) run(args ...string) []byte {
	var complaint bytes.Buffer
	command := p.command(args...)
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		panic(args[0] + ": " + complaint.String())
	}
	return out
}

// grant returns the link.
func (p *peer) grant(to *peer, space, level string) string {
	var granted struct{ Link string }
	check(json.Unmarshal(p.run("grant", to.Card, space, "--level", level), &granted))
	return granted.Link
}

func (p *peer) stop() {
	check(must(os.FindProcess(p.PID)).Signal(syscall.SIGTERM))
	if p.child != nil {
		_ = p.child.Wait() // It was told to end.
		p.child = nil
	}
	until("it stops", func() bool { return p.memory("VmRSS") == 0 })
	p.api.Close()
}

func (p *peer) start() {
	p.child = p.command("serve")
	check(p.child.Start())
	p.PID = p.child.Process.Pid
	until("it starts", func() bool { _, err := p.api.Status(ctx); return err == nil })
}

// memory returns a line of the process's status in MB, or zero if it has ended.
func (p *peer) memory(field string) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
	found := regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(status)
	if found == nil {
		return 0
	}
	return must(strconv.Atoi(string(found[1]))) * 1024 / 1e6
}

// disk returns the MB that its home takes.
func (p *peer) disk() (mb float64) {
	check(filepath.WalkDir(p.Home, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil //nolint:nilerr // It has just been removed.
		}
		if info, err := entry.Info(); err == nil {
			mb += float64(512*info.Sys().(*syscall.Stat_t).Blocks) / 1e6
		}
		return nil
	}))
	return mb
}

func (p *peer) status() client.Status { return must(p.api.Status(ctx)) }

func (p *peer) inSync(space string) bool {
	return slices.ContainsFunc(p.status().Spaces, func(s client.SpaceStatus) bool { return s.Space == space && s.State == "in sync" })
}

func (p *peer) reads(scope, path string) bool {
	_, err := p.api.ReadAll(ctx, client.Doc{Scope: scope, Path: path}, "")
	return err == nil
}

func (p *peer) lists(scope string, count int) bool {
	list, _ := p.api.List(ctx, scope, client.ListOptions{})
	return len(list) == count
}

func (p *peer) put(scope, path string, data []byte) error {
	_, err := p.api.Put(ctx, client.Doc{Scope: scope, Path: path}, bytes.NewReader(data), client.WriteOptions{})
	return err
}

// fill has some documents, named by number, take turns to get versions of random bytes.
func (p *peer) fill(scope string, versions, documents, size int) {
	const batch = 25_000
	var group errgroup.Group
	for writers, w := min(4, documents), 0; w < writers; w++ {
		group.Go(func() (err error) {
			for next := w; next < versions && err == nil; {
				_, err = p.api.Import(ctx, scope, func(yield func(client.File, error) bool) {
					for i := 0; i < batch && next < versions; i, next = i+1, next+writers {
						data := make([]byte, size)
						_, err := rand.Read(data)
						if !yield(client.File{Path: strconv.Itoa(next % documents), Size: int64(size), Content: bytes.NewReader(data)}, err) {
							return
						}
					}
				}, client.WriteOptions{Wait: client.Replicated, Timeout: 10 * time.Minute})
			}
			return err
		})
	}
	check(group.Wait())
}

func until(what string, done func() bool) {
	for start := time.Now(); !done(); time.Sleep(min(time.Since(start)/50+time.Millisecond, 200*time.Millisecond)) {
		if time.Since(start) > *patience {
			panic(fmt.Sprintf("not within %v: %s", *patience, what))
		}
	}
}

// worstSave has a device save in a space of its own while something happens.
func (n *network) worstSave(by *peer, during func()) {
	space, done, worst := n.space(by, "other"), make(chan struct{}), make(chan time.Duration)
	check(by.put(space, "draft", []byte("The first save waits for the hosts to take the space.")))
	go func() {
		var longest time.Duration
		for {
			select {
			case <-done:
				worst <- longest
				return
			case <-time.After(5 * time.Millisecond):
				start := time.Now()
				_ = by.put(space, "draft", []byte(rand.Text())) // One that fails has taken its time.
				longest = max(longest, time.Since(start))
			}
		}
	}()
	defer func() { close(done); n.note("worst save elsewhere %d ms", (<-worst).Milliseconds()) }()
	during()
}
