// Next shows that a network can be upgraded while it is in use. It builds the load tool as it is, and as a next release
// with a new message, field and record. It then plays workloads/upgrade.json, in which each peer goes from the one to the other.
//
//	go run ./load/check/next [FLAGS OF harborline-load run]
//
// Every check must pass, no write or change may fail unless its own device was parked or being upgraded, and some peer must have parked.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline/load/check"
	"harborline/load/check/overlay"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := play(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "next:", err)
		os.Exit(1)
	}
}

func play(ctx context.Context, flags []string) (err error) {
	root, err := overlay.Root(ctx)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "next")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	this, next := filepath.Join(dir, "this"), filepath.Join(dir, "next")
	if err := errors.Join(build(ctx, root, nil, this), build(ctx, root, nextRelease, next)); err != nil {
		return err
	}
	load := exec.CommandContext(ctx, next, append([]string{"run", filepath.Join(root, "workloads", "upgrade.json"), "--upgrade-from", this, "--json"}, flags...)...)
	load.Stderr, load.WaitDelay = os.Stderr, 30*time.Second
	load.Cancel = func() error { return load.Process.Signal(os.Interrupt) } // so that it stops its peers
	out, failure := load.Output()
	var r outcome
	if err := json.Unmarshal(out, &r); err != nil {
		return errors.Join(failure, err)
	}
	return errors.Join(failure, r.judge())
}

func build(ctx context.Context, root string, edits []overlay.Edit, program string) error {
	changed, err := overlay.Apply(root, edits)
	if err != nil {
		return fmt.Errorf("%w: update load/check/next/release.go", err)
	}
	const tool = "./cmd/harborline-load"
	if err := overlay.Prepare(ctx, root, tool); err != nil {
		return err
	}
	return overlay.Build(ctx, root, changed, "-o", program, tool)
}

type figure struct{ Count, Late int }

// outcome is the part of the tool's report that counts here.
type outcome struct {
	Checks          map[check.ID]check.Result `json:"check_details"`
	Saved           figure                    `json:"saved_ms"`
	Granted         figure                    `json:"grant_ms"`
	Revoked         figure                    `json:"revoke_ms"`
	Excused         int                       `json:"excused_writes"`
	Problems, Notes []string
}

func (r outcome) judge() (err error) {
	for _, id := range check.IDs() {
		if result := r.Checks[id]; result.Verdict != check.Pass {
			err = errors.Join(err, fmt.Errorf("%s: %s %q", id, result.Verdict, result.Notes))
		}
	}
	if failed := r.Saved.Late - r.Excused + r.Granted.Late + r.Revoked.Late; failed > 0 {
		err = errors.Join(err, fmt.Errorf("%d writes and changes failed: %q", failed, r.Problems))
	}
	if r.Revoked.Count == 0 || !slices.ContainsFunc(r.Notes, func(note string) bool { return strings.Contains(note, "had parked") }) {
		err = errors.Join(err, errors.New("nobody was removed, or no peer parked a space"))
	}
	fmt.Printf("%d writes, of which %d met a device that was parked or being upgraded; %d grants and %d removals\n", r.Saved.Count, r.Excused, r.Granted.Count, r.Revoked.Count)
	return err
}
