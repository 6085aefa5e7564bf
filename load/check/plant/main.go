// Plant shows that each check can fail. For every bug in bugs.go it builds the
// load tool with that bug in its peers, runs a small workload, and expects the
// bug's check to fail. One more run, with no bug, must pass every check.
//
//	go run ./load/check/plant [-parallel N] [-port FIRST] [-share I -shares N] [BUG...]
//
// A bug exists only as a build overlay in a temporary directory. The product's
// source and binary never hold one.
package main

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/load/check"
	"harborline/load/check/overlay"
)

//go:embed workload.json
var workload []byte

// buildsAtOnce bounds the disk that the builds' caches take.
const buildsAtOnce = 4

// control is the run with nothing planted.
var control = bug{name: "no-bug"}

func main() {
	parallel := flag.Int("parallel", max(2, runtime.NumCPU()/4), "runs at a time")
	port := flag.Int("port", 24000, "the first port to use; each run takes the next 100")
	share := flag.Int("share", 0, "which share of the bugs to plant, counting from 0")
	shares := flag.Int("shares", 1, "how many shares they are dealt into")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	chosen, err := choose(flag.Args())
	if err == nil {
		chosen, err = deal(chosen, *share, *shares)
	}
	if err == nil {
		err = plantAll(ctx, chosen, *parallel, *port)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "plant:", err)
		os.Exit(1)
	}
}

func plantAll(ctx context.Context, chosen []bug, parallel, port int) (err error) {
	root, err := overlay.Root(ctx)
	if err != nil {
		return err
	}
	tools, err := os.MkdirTemp("", "plant")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(tools)) }()
	// The runs are judged by deadlines, so none starts while a compiler is at work.
	if err := buildAll(ctx, root, chosen, tools); err != nil {
		return err
	}
	var wrong atomic.Int32
	var group errgroup.Group
	group.SetLimit(max(1, parallel))
	for i, b := range chosen {
		group.Go(func() error {
			report, err := b.run(ctx, root, filepath.Join(tools, b.name), port+100*i)
			outcome, ok := b.outcome(report, err)
			if !ok {
				wrong.Add(1)
			}
			fmt.Printf("%-28s %s\n", b.name, outcome)
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if n := wrong.Load(); n > 0 {
		return fmt.Errorf("%d of %d runs did not end as they should", n, len(chosen))
	}
	return nil
}

// buildAll builds the load tool with each bug, and puts it in dir under the bug's name.
func buildAll(ctx context.Context, root string, chosen []bug, dir string) error {
	const tool = "./cmd/harborline-load"
	if err := overlay.Prepare(ctx, root, tool); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(buildsAtOnce)
	for _, b := range chosen {
		group.Go(func() error {
			if err := b.build(ctx, root, "-o", filepath.Join(dir, b.name), tool); err != nil {
				return fmt.Errorf("%s: %w", b.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func choose(names []string) ([]bug, error) {
	all := append([]bug{control}, bugs...)
	if len(names) == 0 {
		return all, nil
	}
	var chosen []bug
	for _, name := range names {
		i := slices.IndexFunc(all, func(b bug) bool { return b.name == name })
		if i < 0 {
			return nil, fmt.Errorf("no bug is named %q: see load/check/plant/bugs.go", name)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}

// deal returns one of several shares of the bugs. Those with long runs come first, so that they do not end last.
func deal(all []bug, share, shares int) (dealt []bug, err error) {
	if share < 0 || share >= shares {
		return nil, fmt.Errorf("-share must be at least 0 and less than -shares, which is %d", shares)
	}
	all = slices.Clone(all)
	slices.SortStableFunc(all, func(a, b bug) int { return strings.Compare(needsWorkload[b.name], needsWorkload[a.name]) })
	for i := share; i < len(all); i += shares {
		dealt = append(dealt, all[i])
	}
	return dealt, nil
}

// run plays a workload with the load tool that has the bug, and returns its verdicts.
func (b bug) run(ctx context.Context, root, tool string, port int) (report check.Report, err error) {
	dir, err := os.MkdirTemp("", "plant")
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	file := filepath.Join(dir, "workload.json")
	if name, needed := needsWorkload[b.name]; needed {
		file = filepath.Join(root, "workloads", name)
	} else if err := os.WriteFile(file, workload, 0o600); err != nil {
		return report, err
	}

	var progress bytes.Buffer
	load := exec.CommandContext(ctx, tool, "run", file, "--json", "--port", strconv.Itoa(port))
	load.Dir, load.Stderr, load.WaitDelay = dir, &progress, 30*time.Second
	load.Cancel = func() error { return load.Process.Signal(os.Interrupt) } // so that it stops its peers
	// A failed check is an exit code of 1, so the output decides.
	out, runErr := load.Output()
	var result struct {
		Details map[check.ID]check.Result `json:"check_details"`
	}
	if err := json.Unmarshal(out, &result); err != nil || result.Details == nil {
		return report, fmt.Errorf("no verdicts: %w\n%s", errors.Join(runErr, err), progress.Bytes()[max(0, progress.Len()-1000):])
	}
	return check.Report{Checks: result.Details}, nil
}

// outcome describes a run, and reports whether it ended as it should.
func (b bug) outcome(report check.Report, err error) (string, bool) {
	if err != nil {
		return "ERROR " + err.Error(), false
	}
	if b.caught == "" && report.Passed() {
		return "every check passes", true
	}
	if r := report.Checks[b.caught]; r.Verdict == check.Fail {
		return fmt.Sprintf("caught by %s, %d times: %s", b.caught, r.Violations, r.Notes[0]), true
	}
	text := "MISSED by " + string(b.caught)
	if b.caught == "" {
		text = "FAILED"
	}
	for _, id := range check.IDs() {
		if r := report.Checks[id]; r.Verdict != check.Pass {
			text += fmt.Sprintf("\n    %s: %s %q", id, r.Verdict, r.Notes)
		}
	}
	return text, false
}
