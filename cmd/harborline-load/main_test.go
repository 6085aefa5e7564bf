//go:build unix

package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"harborline/load/check"
	"harborline/load/report"
	"harborline/tools/slow"
)

const (
	smoke = "../../workloads/smoke.json"
	// asCommand makes the test binary act as the command, and so as its own workers.
	asCommand = "HARBORLINE_LOAD_TEST_COMMAND"
)

func TestMain(m *testing.M) {
	if os.Getenv(asCommand) != "" {
		os.Exit(run())
	}
	os.Exit(m.Run())
}

func command(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), asCommand+"=1", "GOMAXPROCS=2")
	return cmd
}

// result is the part of the JSON report that scripts rely on.
type result struct {
	Checks    map[string]string `json:"checks"`
	Details   json.RawMessage   `json:"check_details"`
	Problems  []string          `json:"problems"`
	Saved     figure            `json:"saved_ms"`
	Delivered figure            `json:"delivered_ms"`
	// The workload may revoke an author 250 ms after a write, and shut its device 3 s after, and have a device edit a
	// document that is still on its way. So on a slow machine it makes a few writes fail.
	Excused int `json:"excused_writes"`
}

type figure struct {
	P50, P99, Max float64
	Count, Late   int
}

// expectPass runs a command that prints a report, and expects every check to pass.
func expectPass(t *testing.T, cmd *exec.Cmd) result {
	t.Helper()
	var progress bytes.Buffer
	cmd.Stderr = &progress
	out, failure := cmd.Output()
	var r result
	if err := json.Unmarshal(out, &r); err != nil {
		t.Fatalf("no report (%v): %v\n%s", failure, err, &progress)
	}
	for _, id := range check.IDs() {
		if r.Checks[string(id)] != string(check.Pass) {
			t.Errorf("%s: %s", id, r.Checks[string(id)])
		}
	}
	if failure != nil || r.Saved.Count == 0 || r.Delivered.Count == 0 {
		t.Fatalf("%v, with %d saved and %d delivered\n%s\n%s\n%q", failure, r.Saved.Count, r.Delivered.Count, &progress, r.Details, r.Problems)
	}
	return r
}

func expectEmpty(t *testing.T, dir string) {
	t.Helper()
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("the run left %v behind: %v", left, err)
	}
}

// await reads a command's progress until a line has some text, and discards the rest.
func await(t *testing.T, cmd *exec.Cmd, text string) {
	t.Helper()
	progress, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var seen []string
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if seen = append(seen, lines.Text()); strings.Contains(lines.Text(), text) {
			_ = progress.Close()
			return
		}
	}
	t.Fatalf("the run ended before %q:\n%s", text, strings.Join(seen, "\n"))
}

func TestSmoke(t *testing.T) {
	slow.Test(t)
	dir, page := t.TempDir(), filepath.Join(t.TempDir(), "report.html")
	if r := expectPass(t, command(t, "run", smoke, "--json", "--dir", dir, "--html", page)); r.Saved.Late > min(r.Excused, r.Saved.Count/20) {
		t.Errorf("%d writes were never saved, and the workload accounts for only %d: %q", r.Saved.Late, r.Excused, r.Problems)
	}
	expectEmpty(t, dir)
	if text, err := os.ReadFile(page); err != nil || !bytes.Contains(text, []byte("partition at 9 s")) {
		t.Errorf("the page does not mark the partition: %v", err)
	}
}

func TestTheControlDeliversEveryWriteAndClaimsNoCheck(t *testing.T) {
	slow.Test(t)
	dir := t.TempDir()
	out, err := command(t, "run", smoke, "--control", "--duration", "5s", "--rtt", "20ms", "--json", "--dir", dir).Output()
	var r result
	if err = errors.Join(err, json.Unmarshal(out, &r)); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if r.Saved.Count == 0 || r.Delivered.Count == 0 || r.Saved.Late+r.Delivered.Late > 0 || r.Delivered.P50 < 20 || len(r.Checks) > 0 {
		t.Errorf("saved %+v and delivered %+v, with the checks %v", r.Saved, r.Delivered, r.Checks)
	}
	expectEmpty(t, dir)
}

func TestAnInterruptedRunCleansUp(t *testing.T) {
	dir := t.TempDir()
	cmd := command(t, "run", smoke, "--dir", dir)
	await(t, cmd, "set-up is done")
	if err := cmd.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != exitFailed {
		t.Errorf("the run ended with %v", err)
	}
	expectEmpty(t, dir)
}

func TestMistakesAreExplained(t *testing.T) {
	for want, args := range map[string][]string{
		"no such file":        {"run", "absent.json"},
		"--scale must be":     {"run", smoke, "--scale", "0"},
		"--count how many":    {"run", smoke, "--machines", "127.0.0.%d"},
		"the same --start":    {"run", smoke, "--machines", "127.0.0.1,127.0.0.2", "--summary", "s"},
		"--index is 2":        {"run", smoke, "--index", "2"},
		"empty or repeated":   {"run", smoke, "--machines", "127.0.0.1,127.0.0.1"},
		"neither Unix":        {"run", smoke, "--start", "soon"},
		"is not a summary":    {"merge", smoke},
		"harborline-load --h": {"walk"},
	} {
		cmd := command(t, args...)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != exitUsage || !bytes.Contains(out, []byte(want)) {
			t.Errorf("%v: exit code %d, and no %q in: %s", args, cmd.ProcessState.ExitCode(), want, out)
		}
	}
}

// Three machines share the loopback interface. One is killed in the middle and started again.
func TestSeveralMachines(t *testing.T) {
	if os.Getenv("HARBORLINE_LONG_TESTS") == "" || runtime.GOOS != "linux" {
		t.Skip("takes three minutes, on Linux; set HARBORLINE_LONG_TESTS=1")
	}
	dir, start := t.TempDir(), time.Now().Add(20*time.Second).Unix()
	pattern := fmt.Sprintf("127.%d.%%d.2", 1+rand.IntN(254))
	var summaries []string
	machine := func(i int) *exec.Cmd {
		return command(t, "run", smoke, "--machines", pattern, "--count", "3", "--index", fmt.Sprint(i),
			"--start", fmt.Sprint(start), "--outside-faults", "--dir", dir, "--summary", summaries[i])
	}
	ended := make(chan error)
	finish := func(cmd *exec.Cmd) {
		out, err := cmd.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w\n%s", err, out)
		}
		ended <- err
	}
	for i := range 3 {
		summaries = append(summaries, filepath.Join(t.TempDir(), "summary.json.gz"))
		if i < 2 {
			go finish(machine(i))
		}
	}
	victim := machine(2)
	await(t, victim, "t=5 ")
	if err := victim.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = victim.Wait()
	time.Sleep(2 * time.Second) // its workers stop when their input closes
	go finish(machine(2))
	for range 3 {
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
	}

	for _, path := range summaries {
		if info, err := os.Stat(path); err != nil || info.Size() > report.MaxSummary {
			t.Fatalf("the summary is missing or too large: %v", err)
		}
	}
	expectPass(t, command(t, append([]string{"merge", "--json"}, summaries...)...))
	if out, err := command(t, "merge", summaries[0], summaries[1]).Output(); err == nil || !bytes.Contains(out, []byte("NOT CHECKED")) {
		t.Errorf("two of three summaries gave a verdict: %s", out)
	}
	expectEmpty(t, dir)
}
