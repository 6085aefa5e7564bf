// Package bench measures the main job on a cluster of real processes, with
// encryption, fsync and the gate on. It uses only the API and checks every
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
	"harborline/internal/cluster"
)

// Options are the benchmark's flags.
type Options struct {
	Binary string   `type:"existingfile" help:"The build of harborline to drive (default: build this source tree)."`
	Dir    string   `type:"existingdir" help:"A folder on the disk to measure (default: the temporary folder)."`
	Seed   uint64   `default:"1" help:"Fixes all content and the schedule."`
	Parts  []string `default:"load,pair" enum:"load,pair,folder" help:"load: many writers with revocations flowing. pair: cold sync, edits, reconnect and memory of one reader. folder: cold sync and saves of a synced folder."`

	Duration  time.Duration `default:"10s" group:"load" help:"How long to write."`
	Rate      float64       `default:"500" group:"load" help:"Writes a second."`
	Authority float64       `default:"20" group:"load" help:"Grants and revocations a second."`
	Devices   int           `default:"12" group:"load" help:"Members of the largest space."`
	Spaces    int           `default:"8" group:"load" help:"Spaces; size and traffic fall with rank."`

	Blobs int           `default:"20000" group:"pair" help:"Blobs of the cold sync."`
	Edits int           `default:"500" group:"pair" help:"Edits to time, one at a time."`
	Idle  time.Duration `default:"5s" group:"pair" help:"How long the reader rests before its memory is read."`

	Files int `default:"20000" group:"folder" help:"Files of the cold sync."`
	Saves int `default:"100" group:"folder" help:"Edits, and new files, to time."`
}

// Validate refuses options that would measure nothing.
func (o Options) Validate() error {
	if o.Duration <= 0 || !(o.Rate > 0) || !(o.Authority >= 0) || o.Devices < 2 || o.Spaces < 1 || o.Blobs < 1 || o.Edits < 1 || o.Files < 1 || o.Saves < 1 {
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
	return report, nil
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

func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
