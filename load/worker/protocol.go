// Package worker is one process of a load test: it runs a community peer or a
// pack of devices, and makes those devices do their part of the plan.
//
// Its supervisor, on the same machine, writes a Config and then Commands to its
// standard input, and reads a Status a few times a second from its standard
// output, all as lines of JSON. The worker stops when its input closes.
package worker

import (
	"path/filepath"
	"strconv"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/uplink"
	"harborline/load/plan"
	"harborline/load/workload"
)

// Dirs says where a machine keeps its files.
type Dirs struct {
	// Data holds the peers' homes.
	Data string
	// Records holds the tool's observations, the checker's history and logs.
	Records string
}

// Home returns a peer's home.
func (d Dirs) Home(id plan.PeerID) string { return filepath.Join(d.Data, "p"+strconv.Itoa(int(id))) }

// History returns the directory of the checker's journals.
func (d Dirs) History() string { return filepath.Join(d.Records, "history") }

// Config is what a worker needs to start.
type Config struct {
	Dirs
	Workload workload.Workload
	Hosts    []string
	Port     int
	// Apart is how many community peers have a machine to themselves.
	Apart     int
	RoundTrip time.Duration
	// OutsideLinks is set if something else limits the community peers' links.
	OutsideLinks bool
	// Control has a bare tree of relays play the writes, in place of the product.
	Control bool
	// Peers is one community peer, or some devices.
	Peers []plan.PeerID
	// Editors are the people whom the plan's cascades revoke.
	Editors []identity.PersonID
	// Charter starts the list of members, if there is one. Suspended are the people of the plan's suspensions.
	Charter   []byte
	Suspended []identity.PersonID
	// Crashes is set if the process may be killed, and must not buffer its observations.
	Crashes bool
	// Preloaded is set if the peers start with their documents on disk.
	Preloaded bool
	// Profile is a file for a CPU profile of the load.
	Profile string
	// Verbose makes peers log everything, and not only warnings.
	Verbose bool
}

// Command changes the state of the run. Fields that are not set stay as they
// are. The first command starts the peers, so a worker can be made ready ahead of a restart.
type Command struct {
	// Leave stops the devices that miss the preloaded documents.
	Leave bool `json:",omitempty"`
	// Rest ends set-up: the devices that start offline stop.
	Rest bool `json:",omitempty"`
	// Start is when the load starts, by this machine's wall clock as it is now.
	Start time.Time `json:",omitzero"`
	// Down is for how long the machine was down before this first command. The
	// authority changes that it missed are made late, because the plan builds on them.
	Down time.Duration `json:",omitempty"`
	// FreeLinks lifts the limits of the workload's links, which apply from Start.
	FreeLinks bool `json:",omitempty"`
	// Partition replaces the one in force.
	Partition *Partition `json:",omitempty"`
}

// Partition is the argument of link.Fabric.Partition. Without sides the network is whole.
type Partition struct{ Sides []byte }

// Status is a worker's state. Counts run from the start of the process.
type Status struct {
	// Ready is set once its peers first run, and Rested once it has obeyed Rest, and Left Leave.
	Ready, Rested, Left bool
	Online              int
	// Unloaded counts the preloaded documents that its devices still lack.
	Unloaded int64
	// Waiting is one of those documents, if there are any.
	Waiting *Waiting `json:",omitempty"`
	// Short and Paused are set while its community peer has a space that lacks a copy, or a majority. Only a workload that replaces hosts looks.
	Short, Paused bool
	Counts
	Memory int64
	// Uplink is what its community peer knows of its own.
	Uplink uplink.Load `json:",omitzero"`
	// Messages counts those that were sent, by kind.
	Messages map[string]int64 `json:",omitempty"`
	// Problems counts failed operations by their cause.
	Problems map[string]int `json:",omitempty"`
}

// Waiting is a device and a write that has yet to reach it.
type Waiting struct {
	Peer  plan.PeerID
	Write plan.WriteID
}

// Counts are the totals that add up across workers.
type Counts struct {
	Saved      int64 `json:"saved"`
	SavedBlobs int64 `json:"saved_blobs"`
	Failed     int64 `json:"failed"`
	Changes    int64 `json:"changes"`
	Deliveries int64 `json:"deliveries"`
	// Delayed is for how long Delays network writes were held back in all.
	Delayed  time.Duration  `json:"delayed_ns"`
	Delays   int64          `json:"delays"`
	CPU      time.Duration  `json:"cpu_ns"`
	LockWait time.Duration  `json:"lock_wait_ns"`
	Bytes    [Cargoes]int64 `json:"bytes"`
}

// Add adds times the other counts.
func (c *Counts) Add(o Counts, times int64) {
	c.Saved += times * o.Saved
	c.SavedBlobs += times * o.SavedBlobs
	c.Failed += times * o.Failed
	c.Changes += times * o.Changes
	c.Deliveries += times * o.Deliveries
	c.Delayed += time.Duration(times * int64(o.Delayed))
	c.Delays += times * o.Delays
	c.CPU += time.Duration(times * int64(o.CPU))
	c.LockWait += time.Duration(times * int64(o.LockWait))
	for i, bytes := range o.Bytes {
		c.Bytes[i] += times * bytes
	}
}
