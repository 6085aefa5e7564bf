// Audience times one edit from its author, through three hosts, to the last of many readers,
// with Harborline or with Syncthing. Give every machine the same command, apart from its index:
//
//	audience --system syncthing --binary ./syncthing --machines a,h1,h2,h3,r1,r2 --index 4
//
// The first machine is the author and prints the result, the next three are the hosts, and the rest read.
// Set the links from outside, and use a closed network: the machines do not authenticate each other.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	author    = 0
	firstHost = 1
	hostCount = 3
	// firstReader is the index of the first machine that reads.
	firstReader = firstHost + hostCount
	// warmUps are edits that are not timed. The first also waits for every connection.
	warmUps = 5
)

// A system is this machine's peer of the product under test.
type system interface {
	// start runs the peer until ctx ends, and shares one document among all the machines.
	start(ctx context.Context, others *meeting) error
	write(ctx context.Context, content []byte) error
	// await returns once the document reads as content.
	await(ctx context.Context, content []byte) error
}

// A machine is what the flags say about this one and the rest.
type machine struct {
	names       []string
	index, port int
	binary, dir string
	running     sync.WaitGroup
}

func isHost(index int) bool { return index >= firstHost && index < firstReader }

func (m *machine) peerPort(index int) int { return m.port + 1 + index }

// address is where the peer on the machine with that index listens.
func (m *machine) address(index int) string {
	return net.JoinHostPort(m.names[index], strconv.Itoa(m.peerPort(index)))
}

// launch starts the system's program, which lasts as long as ctx.
func (m *machine) launch(ctx context.Context, env []string, args ...string) error {
	cmd := exec.CommandContext(ctx, m.binary, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), os.Stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	m.running.Go(func() { _ = cmd.Wait() }) // it ends by being killed
	return nil
}

// output runs the system's program to its end.
func (m *machine) output(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, m.binary, args...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	return strings.TrimSpace(string(out)), err
}

// A schedule is the edits to make.
type schedule struct {
	edits, size int
	pause       time.Duration
}

func (s schedule) content(edit int) []byte {
	data := make([]byte, s.size)
	_, _ = rand.NewChaCha8([32]byte{byte(edit), byte(edit >> 8)}).Read(data) // it never fails
	return data
}

func main() {
	var m machine
	var s schedule
	name := flag.String("system", "harborline", "harborline or syncthing")
	names := flag.String("machines", "", "all machines' names, with commas")
	hostsEach := flag.Int("hosts-each", hostCount, "how many hosts a Syncthing device connects to")
	limit := flag.Duration("timeout", 10*time.Minute, "when to give up")
	flag.StringVar(&m.binary, "binary", "", "the system's program")
	flag.IntVar(&m.index, "index", 0, "this machine's place in --machines")
	flag.IntVar(&m.port, "port", 7000, "the first port; each machine takes one more")
	flag.IntVar(&s.edits, "edits", 100, "edits to time")
	flag.IntVar(&s.size, "size", 11_000, "random bytes that each edit replaces the document with")
	flag.DurationVar(&s.pause, "pause", 500*time.Millisecond, "from the last delivery to the next edit")
	flag.Parse()
	m.names = strings.Split(*names, ",")
	peer := map[string]system{"harborline": &harborline{machine: &m}, "syncthing": &syncthing{machine: &m, hostsEach: *hostsEach}}[*name]
	if peer == nil || len(m.names) <= firstReader || m.index < 0 || m.index >= len(m.names) || s.edits < 1 {
		log.Fatal("give a known --system, five or more --machines, an --index among them, and some --edits")
	}
	if err := run(&m, peer, s, *limit); err != nil {
		log.Fatal(err)
	}
}

func run(m *machine, peer system, s schedule, limit time.Duration) (err error) {
	if m.dir, err = os.MkdirTemp("", "audience"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer func() {
		cancel()
		m.running.Wait()
		err = errors.Join(err, os.RemoveAll(m.dir))
	}()
	others, err := meet(ctx, m)
	if err != nil {
		return err
	}
	if err := peer.start(ctx, others); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	if _, err := others.share(ctx, "started", ""); err != nil {
		return err
	}
	switch {
	case m.index == author:
		err = s.writeAll(ctx, peer, others, len(m.names)-firstReader)
	case !isHost(m.index):
		err = s.readAll(ctx, peer, others)
	}
	if err != nil {
		return err
	}
	return others.leave(ctx)
}

// writeAll makes each edit once every reader has read the one before, and prints the times.
func (s schedule) writeAll(ctx context.Context, peer system, others *meeting, readers int) error {
	var times []time.Duration
	for edit := range warmUps + s.edits {
		time.Sleep(s.pause)
		content, start := s.content(edit), time.Now()
		if err := peer.write(ctx, content); err != nil {
			return fmt.Errorf("edit %d: %w", edit, err)
		}
		last, err := others.lastRead(ctx, readers)
		if err != nil {
			return fmt.Errorf("edit %d: %w", edit, err)
		}
		times = append(times, last.Sub(start))
	}
	times = times[warmUps:]
	slices.Sort(times)
	at := func(percent int) int64 { return times[(len(times)*percent+99)/100-1].Milliseconds() }
	fmt.Printf("%d edits of %d bytes on the last of %d readers: p50 %d, p99 %d, max %d ms\n", len(times), s.size, readers, at(50), at(99), at(100))
	return nil
}

func (s schedule) readAll(ctx context.Context, peer system, others *meeting) error {
	for edit := range warmUps + s.edits {
		if err := peer.await(ctx, s.content(edit)); err != nil {
			return fmt.Errorf("edit %d: %w", edit, err)
		}
		if err := others.tellRead(ctx); err != nil {
			return err
		}
	}
	return nil
}
