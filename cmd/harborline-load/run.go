package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"harborline/load/machine"
	"harborline/load/report"
	"harborline/load/workload"
)

type runCommand struct {
	File    string        `arg:"" help:"The workload."`
	Seed    *int64        `help:"Replace the workload's seed." placeholder:"N"`
	RTT     time.Duration `name:"rtt" help:"Add this round trip between peers." placeholder:"40ms"`
	Control bool          `help:"Play the writes over a bare tree of relays, with no faults, to show what the tool and the machines allow."`
	output

	UpgradeFrom string `help:"Have each peer run as this earlier build of the tool until the workload upgrades it." placeholder:"PROGRAM" type:"existingfile"`

	Duration   time.Duration `group:"Changing the workload" help:"Replace its duration, and drop the events after it." placeholder:"30s"`
	RateFactor float64       `group:"Changing the workload" default:"1" help:"Multiply its rates of writes and authority changes."`
	Scale      float64       `group:"Changing the workload" default:"1" help:"Multiply its population, data and rates in proportion."`
	BuildsOn   workload.Base `group:"Changing the workload" help:"Have each write keep the other chunks of the 'preloaded' or the 'latest' version." placeholder:"latest"`

	Machines      string `group:"Several machines" help:"Every machine's address, with commas between, or a pattern such as 'name%d'." placeholder:"LIST"`
	Count         int    `group:"Several machines" help:"How many machines a pattern stands for." placeholder:"N"`
	Index         int    `group:"Several machines" help:"This machine's place in the list, from 0." placeholder:"N"`
	Start         string `group:"Several machines" help:"When the load starts, in Unix seconds or RFC 3339. Set-up comes before it." placeholder:"TIME"`
	Summary       string `group:"Several machines" help:"Write this machine's summary here." placeholder:"FILE"`
	HostsApart    bool   `group:"Several machines" help:"Give each community peer one of the first machines to itself."`
	OutsideLinks  bool   `group:"Several machines" help:"Do not limit the community peers' links, because their machines are capped from outside."`
	OutsideFaults bool   `group:"Several machines" help:"Expect the machine to lose power; the same command then resumes the run."`

	Port    int    `group:"Files and ports" default:"10000" help:"The first port to use. Each peer on a machine takes one more."`
	Dir     string `group:"Files and ports" help:"Keep the run's files under this folder (default: a temporary one)." placeholder:"DIR"`
	Data    string `group:"Files and ports" help:"Keep the peers' homes under this folder instead." placeholder:"DIR"`
	Keep    bool   `group:"Files and ports" help:"Do not delete homes, logs and histories at the end."`
	Profile string `group:"Files and ports" help:"Have each process write CPU profiles of set-up, the load and the checks into this folder." placeholder:"DIR"`
	Verbose bool   `group:"Files and ports" help:"Have peers log everything, not only warnings."`
}

func (c *runCommand) Run(ctx context.Context) error {
	options, err := c.options()
	if err != nil {
		return usageError{err}
	}
	summary, err := machine.Run(ctx, options)
	if summary.Format == 0 { // Nothing was begun.
		return err
	}
	return errors.Join(err, c.report(summary))
}

func (c *runCommand) report(summary report.Summary) error {
	if c.Summary != "" {
		packed, err := summary.Encode()
		if err != nil {
			return err
		}
		if err := os.WriteFile(c.Summary, packed, 0o644); err != nil {
			return err
		}
	}
	if summary.Machines > 1 {
		fmt.Fprintf(os.Stderr, "wrote %s; `harborline-load merge` of every machine's summary gives the verdict\n", c.Summary)
		return nil
	}
	return c.present([]report.Summary{summary})
}

func (c *runCommand) options() (o machine.Options, err error) {
	o = machine.Options{
		RoundTrip: c.RTT, RateFactor: c.RateFactor, Control: c.Control, Index: c.Index, Port: c.Port,
		HostsApart: c.HostsApart, OutsideLinks: c.OutsideLinks, OutsideFaults: c.OutsideFaults,
		Dir: c.Dir, DataDir: c.Data, Keep: c.Keep, ProfileDir: c.Profile, Verbose: c.Verbose, Progress: os.Stderr,
	}
	if o.Workload, err = c.workload(); err != nil {
		return o, err
	}
	if c.Machines != "" {
		if o.Hosts, err = machine.ParseHosts(c.Machines, c.Count); err != nil {
			return o, err
		}
	}
	if len(o.Hosts) > 1 && c.Summary == "" {
		return o, errors.New("on several machines, say with --summary where this one's results go")
	}
	if c.Start != "" {
		if o.Start, err = parseTime(c.Start); err != nil {
			return o, err
		}
	}
	for _, path := range []string{c.Summary, c.HTML} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return o, fmt.Errorf("the results could not go to %s; make its folder first: %w", path, err)
		}
	}
	if c.UpgradeFrom != "" {
		o.UpgradeFrom = []string{c.UpgradeFrom, "worker"}
	}
	self, err := os.Executable()
	o.Worker = []string{self, "worker"}
	return o, errors.Join(err, o.Validate())
}

func (c *runCommand) workload() (workload.Workload, error) {
	w, err := workload.Load(c.File)
	if err != nil {
		return w, err
	}
	if !(c.Scale > 0 && c.Scale <= 1000 && c.RateFactor >= 0) {
		return w, errors.New("--scale must be above 0 and at most 1000, and --rate-factor must not be negative")
	}
	if c.Seed != nil {
		w.Seed = *c.Seed
	}
	w.Writes.BuildsOn = cmp.Or(c.BuildsOn, w.Writes.BuildsOn)
	if c.Duration != 0 {
		w = w.Lasting(c.Duration)
	}
	return w.Scaled(c.Scale).Faster(c.RateFactor), nil
}

func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("--start %q is neither Unix seconds nor a time such as 2030-01-31T12:00:00Z", text)
	}
	return t, nil
}
