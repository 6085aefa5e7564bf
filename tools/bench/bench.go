// Package bench measures the main job on a cluster of real processes, with
// encryption, fsync and the gate on. It checks every
// answer: a wrong or missing one fails the run instead of improving a figure.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

// Options are the benchmark's flags.
type Options struct {
	Binary string   `type:"existingfile" help:"The build of harborline to drive (default: build this source tree)."`
	Dir    string   `type:"existingdir" help:"A folder on the disk to measure (default: the temporary folder)."`
	Seed   uint64   `default:"1" help:"Fixes all content and the schedule."`
	Parts  []string `default:"load,pair" enum:"load,pair,folder,rsync,import,host,relay,reconnect,ops,commands,growth" help:"load: many writers with revocations flowing. pair: cold sync, edits, reconnect and memory of one reader. folder: cold sync and saves of a synced folder. rsync: the same blobs as files. import: edits beside a large import and a reader that never reads. host: memory and restart of a full host. relay: one core of a host. reconnect: bytes and round trips with nothing missing. ops: each operation through each interface. commands: everyday commands in a small space and a large one, beside a busy one. growth: each operation in a space of one age and of ten times it."`

	Duration  time.Duration `default:"10s" group:"load" help:"How long to write."`
	Rate      float64       `default:"500" group:"load" help:"Writes a second."`
	Authority float64       `default:"20" group:"load" help:"Grants and revocations a second."`
	Devices   int           `default:"12" group:"load" help:"Members of the largest space."`
	Spaces    int           `default:"8" group:"load" help:"Spaces; size and traffic fall with rank."`

	Blobs       int           `default:"20000" group:"pair" help:"Blobs of the cold sync."`
	Edits       int           `default:"500" group:"pair" help:"Edits to time, one at a time."`
	Idle        time.Duration `default:"5s" group:"pair" help:"How long the reader rests before its memory is read."`
	PerDocument int           `default:"30" group:"pair" help:"Blobs in each document of the cold sync."`

	ImportMB int `default:"2000" name:"import-mb" group:"import" help:"The size of the imported file."`

	HostBlobs   int `default:"1500000" group:"host" help:"Blobs that the host holds."`
	Connections int `default:"2000" group:"host" help:"Devices connected to it."`
	PerVersion  int `default:"4" group:"host" help:"Blobs in each version, here and in relay."`

	Deliveries float64 `default:"40000" group:"relay" help:"Blob deliveries a second to ask for, over --duration and --spaces."`
	FanOut     int     `default:"8" group:"relay" help:"Readers of each write."`
	HostCPU    string  `name:"host-cpu" placeholder:"N" group:"relay" help:"Pin the host to this CPU with taskset."`

	EditorSpaces int `default:"500" group:"reconnect" help:"Spaces of the busy editor."`

	LargeMB   int `default:"1000" name:"large-mb" group:"ops" help:"The size of the largest document."`
	Documents int `default:"20000" group:"ops" help:"Documents in the large scope, here and in commands."`
	Versions  int `default:"10000" group:"ops" help:"Versions in the long history."`

	Age int `default:"50000" group:"growth" help:"Past versions in the older space, which has also had a fiftieth as many removals."`

	Files int `default:"20000" group:"folder" help:"Files of the cold sync."`
	Saves int `default:"100" group:"folder" help:"Edits, and new files, to time."`
}

// Validate refuses options that would measure nothing.
func (o Options) Validate() error {
	if o.Duration <= 0 || !(o.Rate > 0) || !(o.Authority >= 0) || !(o.Deliveries > 0) || o.Devices < 2 ||
		min(o.Spaces, o.Blobs, o.Edits, o.PerDocument, o.ImportMB, o.HostBlobs, o.Connections, o.PerVersion, o.FanOut, o.EditorSpaces, o.LargeMB, o.Documents, o.Versions, o.Age, o.Files, o.Saves) < 1 {
		return errors.New("--devices must be 2 or more, and the other figures positive")
	}
	return nil
}

const (
	hosts = 3
	// patience bounds every wait. Reaching it fails the run.
	patience = 2 * time.Minute
)

// run is the state that the parts share.
type run struct {
	Options
	step func(string)
}

// Run measures, telling step what it is doing.
func Run(ctx context.Context, opts Options, step func(string)) (report Report, err error) {
	if opts.Dir, err = os.MkdirTemp(opts.Dir, "harborline-bench"); err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(opts.Dir)) }()
	if opts.Binary == "" {
		step("building harborline")
		if opts.Binary, err = cluster.Build(ctx, opts.Dir); err != nil {
			return report, err
		}
	}
	r := run{opts, step}
	report.Seed = opts.Seed
	if slices.Contains(opts.Parts, "load") {
		if report.Load, err = r.load(ctx); err != nil {
			return report, fmt.Errorf("load: %w", err)
		}
	}
	if slices.Contains(opts.Parts, "pair") {
		if report.Pair, err = r.pair(ctx); err != nil {
			return report, fmt.Errorf("pair: %w", err)
		}
	}
	if slices.Contains(opts.Parts, "folder") {
		if report.Folder, err = r.folder(ctx); err != nil {
			return report, fmt.Errorf("folder: %w", err)
		}
	}
	for _, name := range opts.Parts {
		if measure := listedParts()[name]; measure != nil {
			part := Part{Name: name}
			if err := measure(r, ctx, &part); err != nil {
				return report, fmt.Errorf("%s: %w", name, err)
			}
			report.Parts = append(report.Parts, part)
			if err := os.RemoveAll(filepath.Join(r.Dir, name)); err != nil {
				return report, err
			}
		}
	}
	return report, nil
}

// listedParts are those whose result is a list of figures. Each works in a folder of its name.
func listedParts() map[string]func(run, context.Context, *Part) error {
	return map[string]func(run, context.Context, *Part) error{
		"rsync": run.rsync, "import": run.largeImport, "host": run.fullHost, "relay": run.relay, "reconnect": run.reconnects, "ops": run.ops, "commands": run.commands, "growth": run.growth,
	}
}

func (r run) cluster(ctx context.Context, name string, devices int) (*cluster.Cluster, error) {
	return cluster.Up(ctx, cluster.Options{Binary: r.Binary, Dir: filepath.Join(r.Dir, name), Community: hosts, Devices: devices})
}

func poll(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return cluster.Poll(ctx, check)
}

// inSync waits until p reports that it holds spaces, all of them in sync.
func inSync(ctx context.Context, p *cluster.Peer) error {
	return poll(ctx, func() error {
		status, err := p.Client.Status(ctx)
		if err != nil {
			return err
		}
		if len(status.Spaces) == 0 || slices.ContainsFunc(status.Spaces, func(s client.SpaceStatus) bool { return s.State != client.InSync }) {
			return fmt.Errorf("%s is not in sync", p.Name)
		}
		return nil
	})
}
