// Package machine runs one machine's share of a load test: it starts the
// workers, sets the network up, causes the faults, and sums up what happened.
// A run on one machine is a run in which that share is everything.
package machine

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"harborline/load/workload"
)

// Options describes a machine's part in a run.
type Options struct {
	Workload workload.Workload
	// RoundTrip is added between any two peers.
	RoundTrip time.Duration
	// RateFactor is what the workload's rates have been multiplied by. It picks the targets.
	RateFactor float64
	// Control has a bare tree of relays play the writes, with no faults and no checks.
	Control bool

	// Hosts are the addresses of all machines, and Index is this one's. Without
	// any, the run keeps to this machine's loopback interface.
	Hosts []string
	Index int
	// HostsApart gives each community peer one of the first machines to itself.
	HostsApart bool
	// OutsideLinks leaves it to something else to limit the community peers' links.
	OutsideLinks bool
	// Port is the first of the ports that each machine uses.
	Port int
	// Start is when the load starts, by the first machine's clock. If it is zero,
	// which only one machine allows, the load starts when set-up is done.
	Start time.Time
	// OutsideFaults prepares for the whole machine to stop without warning, and
	// resumes a run that is found in Dir.
	OutsideFaults bool

	// Dir holds the run's records, and DataDir the peers' homes, each in a new
	// folder that is deleted at the end unless Keep is set.
	Dir, DataDir string
	Keep         bool
	// ProfileDir receives a CPU profile from each worker.
	ProfileDir string
	Verbose    bool

	// Worker is the command that calls worker.Run.
	Worker []string
	// UpgradeFrom is the same for an earlier release, which a peer runs until its upgrade.
	UpgradeFrom []string
	Progress    io.Writer
}

// ParseHosts reads a list of addresses with commas between them, or a pattern
// in which %d stands for each index below count.
func ParseHosts(text string, count int) ([]string, error) {
	hosts := strings.Split(text, ",")
	switch pattern := strings.Contains(text, "%d"); {
	case pattern && (count < 1 || count > maxMachines):
		return nil, fmt.Errorf("%q is a pattern; say with --count how many machines there are, from 1 to %d", text, maxMachines)
	case pattern:
		hosts = make([]string, count)
		for i := range hosts {
			hosts[i] = strings.ReplaceAll(text, "%d", fmt.Sprint(i))
		}
	case count != 0 && count != len(hosts):
		return nil, fmt.Errorf("--count is %d, but --machines lists %d; drop --count or use a pattern such as 'name%%d'", count, len(hosts))
	}
	if sorted := slices.Sorted(slices.Values(hosts)); sorted[0] == "" || len(slices.Compact(sorted)) != len(hosts) {
		return nil, errors.New("--machines has an empty or repeated address; list each machine once")
	}
	return hosts, nil
}

// Validate reports what is wrong with the options, in terms of the command's flags.
func (o Options) Validate() error {
	switch machines := max(len(o.Hosts), 1); {
	case errUnsupported != nil:
		return errUnsupported
	case o.Index < 0 || o.Index >= machines:
		return fmt.Errorf("--index is %d; with %d machines it must be from 0 to %d", o.Index, machines, machines-1)
	case (o.UpgradeFrom != nil) != slices.ContainsFunc(o.Workload.Events, func(e workload.Event) bool { return e.Kind == workload.Upgrade }):
		return errors.New("--upgrade-from and an upgrade event go together")
	case o.RoundTrip < 0:
		return errors.New("--rtt must not be negative")
	case o.Control && o.OutsideFaults:
		return errors.New("--control survives no fault; leave out --outside-faults")
	case o.apart() >= machines:
		return fmt.Errorf("--hosts-apart needs a machine for each of the %d community peers, and at least one more for the devices", o.apart())
	case o.Start.IsZero() && (len(o.Hosts) > 1 || o.OutsideFaults):
		return errors.New("give every machine the same --start, far enough ahead for set-up")
	case o.OutsideFaults && (o.Dir == "" || len(o.Hosts) == 0):
		return errors.New("--outside-faults needs --dir and --machines, so that a restarted machine finds its files and its address")
	}
	return o.Workload.Validate()
}

// apart is how many peers have a machine to themselves.
func (o Options) apart() int {
	if o.HostsApart {
		return o.Workload.CommunityPeers
	}
	return 0
}

// privateLoopback returns a loopback address that other runs are unlikely to
// use at the same time. Only Linux answers on all of 127/8.
func privateLoopback() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
}
