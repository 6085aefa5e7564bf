package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"harborline/client"
	"harborline/internal/identity"
)

// Files that a cluster adds to a home.
const (
	// LogName receives the peer's output.
	LogName     = "serve.log"
	addressName = "cluster.address"
)

// Peer is one process of a cluster. Its methods are for one goroutine at a time.
type Peer struct {
	Name    string `json:"name"`
	Home    string `json:"home"`
	PID     int    `json:"pid"`
	Card    string `json:"card"`
	Person  string `json:"person"`
	Address string `json:"address"`
	// Client stays valid across restarts.
	Client *client.Client `json:"-"`
	// Env is added to the environment of each later Start.
	Env []string `json:"-"`

	opts      Options
	community bool
	bridge    bool
	seed      string // the card with the address, known before the peer has ever run
	process   *os.Process
	exited    chan struct{}
}

func newPeer(opts Options, role string, index int) *Peer {
	name := role + "-" + strconv.Itoa(index)
	home := filepath.Join(opts.Dir, name)
	community := role == "community"
	return &Peer{Name: name, Home: home, Client: client.New(home), opts: opts, community: community, bridge: opts.Bridge && community && index == 0}
}

// PeerAt returns a device that belongs to no cluster, to be run from a home that the caller makes.
func PeerAt(binary, home string) *Peer {
	return &Peer{Name: filepath.Base(home), Home: home, Client: client.New(home), opts: Options{Binary: binary}}
}

// RecoveryFile is beside the home of a device that a cluster made.
func (p *Peer) RecoveryFile() string { return p.Home + ".recovery" }

// command runs the binary on p's home, and decodes its answer.
func (p *Peer) command(ctx context.Context, answer any, args ...string) error {
	cmd := exec.CommandContext(ctx, p.opts.Binary, append([]string{"--home", p.Home, "--json"}, args...)...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("%s: %s: %w: %s", p.Name, args[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return json.Unmarshal(out, answer)
}

// prepare makes the home unless it exists, and settles the peer's address.
func (p *Peer) prepare(ctx context.Context) error {
	args := []string{"id"}
	if _, err := os.Stat(p.Home); errors.Is(err, os.ErrNotExist) {
		args = []string{"init", "--name", p.Name, "--follow-strangers", "--recovery-file", p.RecoveryFile()}
		if p.community {
			args = append(args[:3], "--community")
		} else if err := os.Remove(p.RecoveryFile()); err != nil && !errors.Is(err, os.ErrNotExist) { // of a home that was deleted
			return err
		}
	}
	var id client.Identity
	if err := p.command(ctx, &id, args...); err != nil {
		return err
	}
	file := filepath.Join(p.Home, addressName)
	address, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		var free string
		if free, err = FreeAddress(); err == nil {
			address = []byte(free)
			err = os.WriteFile(file, address, 0o600)
		}
	}
	if err != nil {
		return err
	}
	card, err := identity.ParseCard(id.Card)
	if err != nil {
		return err
	}
	card.Address = string(address)
	p.Person, p.Address, p.seed = id.Person, card.Address, card.String()
	return nil
}

// join starts the peer unless it runs already, and learns its card.
func (p *Peer) join(ctx context.Context, bootstrap []string) error {
	pid, running, err := runningPID(ctx, p.Home)
	if err != nil {
		return err
	}
	if p.PID = pid; !running {
		flags := []string{"--listen", p.Address}
		for _, card := range bootstrap {
			flags = append(flags, "--peer", card)
		}
		if p.bridge {
			address, err := FreeAddress()
			if err != nil {
				return err
			}
			flags = append(flags, "--bridge", address, "--bridge-listen", address)
		}
		if err := p.Start(ctx, flags...); err != nil {
			return err
		}
	}
	id, err := p.Client.Identity(ctx)
	p.Card = id.Card
	return err
}

// Start runs "harborline serve" with flags, and returns once its API answers.
func (p *Peer) Start(ctx context.Context, flags ...string) error {
	log, err := os.OpenFile(filepath.Join(p.Home, LogName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.opts.Binary, append([]string{"--home", p.Home, "serve"}, flags...)...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, processAttributes(p.opts.Detach)
	cmd.Env = append(os.Environ(), p.Env...)
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	p.process, p.PID, p.exited = cmd.Process, cmd.Process.Pid, exited
	go func() {
		_ = cmd.Wait() // the log says why
		close(exited)
	}()
	return p.await(ctx, "start", func(client.Status) bool { return true })
}

// await waits until the peer's status satisfies done, and gives up at once if its process ends.
func (p *Peer) await(ctx context.Context, goal string, done func(client.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	ended := false
	err := Poll(ctx, func() error {
		select {
		case <-p.exited:
			ended = true
			return nil
		default:
		}
		status, err := p.Client.Status(ctx)
		if err == nil && !done(status) {
			return fmt.Errorf("it knows of %d", status.Directory)
		}
		return err
	})
	if ended {
		err = errors.New("its process ended")
	}
	if err == nil {
		return nil
	}
	if last := p.lastLogLines(); last != "" {
		err = fmt.Errorf("%w; it logged: %s", err, last)
	}
	return client.Errorf(client.CodeUnavailable, "%s did not %s: %v", p.Name, goal, err).WithHint("see %s", filepath.Join(p.Home, LogName))
}

func (p *Peer) lastLogLines() string {
	log, _ := os.ReadFile(filepath.Join(p.Home, LogName)) // no log, no lines
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return strings.Join(lines[max(0, len(lines)-2):], " / ")
}

// Stop ends the peer cleanly.
func (p *Peer) Stop(ctx context.Context) error {
	_, err := stop(ctx, p.Home)
	p.Kill()
	return err
}

// Kill ends the process that p started as a crash would, and returns once it is gone.
func (p *Peer) Kill() {
	if p.process != nil {
		_ = p.process.Kill() // it may have ended already
		<-p.exited
		p.process = nil
	}
	p.Client.Close()
}
