//go:build unix

package main

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"syscall"
	"testing"

	"harborline/load/check"
	"harborline/tools/slow"
)

// expectUnfinished reads the report of a run that ended early.
func expectUnfinished(t *testing.T, out []byte, why string) result {
	t.Helper()
	var r struct {
		result
		Passed     bool     `json:"passed"`
		Unfinished []string `json:"unfinished"`
	}
	if err := json.Unmarshal(out, &r); err != nil {
		t.Fatalf("no report: %v", err)
	}
	if r.Passed || !strings.Contains(strings.Join(r.Unfinished, ""), why) {
		t.Errorf("it passes (%v), or does not say %q: %q", r.Passed, why, r.Unfinished)
	}
	for _, id := range check.IDs() {
		if verdict := r.Checks[string(id)]; verdict != string(check.NotChecked) {
			t.Errorf("%s: %s", id, verdict)
		}
	}
	return r.result
}

func TestAnInterruptedRunReportsWhatItHas(t *testing.T) {
	slow.Test(t)
	for _, stage := range []struct {
		line, duration string
		loaded         bool
	}{{"importing authority records", "60s", false}, {"t=5 ", "60s", true}, {"playing the drill", "3s", true}} {
		t.Run(stage.line, func(t *testing.T) {
			dir, out := t.TempDir(), new(bytes.Buffer)
			cmd := command(t, "run", smoke, "--json", "--dir", dir, "--duration", stage.duration)
			cmd.Stdout = out
			await(t, cmd, stage.line)
			if err := cmd.Process.Signal(syscall.SIGTERM); err != nil {
				t.Fatal(err)
			}
			if err := cmd.Wait(); cmd.ProcessState.ExitCode() != exitFailed {
				t.Errorf("the run ended with %v", err)
			}
			expectEmpty(t, dir)
			// Most of a long plan was never begun, and must not count as lost.
			if r := expectUnfinished(t, out.Bytes(), "terminated"); stage.loaded != (r.Saved.Count > 0) || r.Saved.Late > r.Saved.Count/2 {
				t.Errorf("saved %+v", r.Saved)
			}
		})
	}
}

func TestARunThatCannotBeSetUpReportsWhy(t *testing.T) {
	file := t.TempDir() + "/file"
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	out, _ := command(t, "run", smoke, "--json", "--dir", dir, "--data", file, "--html", file+".html").Output()
	expectUnfinished(t, out, "not a directory")
	expectEmpty(t, dir)
}
