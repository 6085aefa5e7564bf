package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// residentMB returns a process's resident memory.
func residentMB(ctx context.Context, pid int) (float64, error) {
	if mb, err := statusMB(pid, "VmRSS"); err == nil {
		return mb, nil
	}
	out, err := exec.CommandContext(ctx, "ps", "-o", "rss=", "-p", strconv.Itoa(pid)).Output()
	if err != nil {
		return 0, fmt.Errorf("reading a peer's memory: %w", err)
	}
	kib, err := strconv.ParseFloat(strings.TrimSpace(string(out)), 64)
	return kib * 1024 / 1e6, err
}

// peakMB returns the most resident memory that a process has had.
func peakMB(pid int) (float64, error) { return statusMB(pid, "VmHWM") }

func statusMB(pid int, field string) (float64, error) {
	status, err := readProc(pid, "status")
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(status, field+":")
	var kib float64
	_, err = fmt.Sscan(rest, &kib)
	return kib * 1024 / 1e6, err
}

// cpuTime returns a process's user and system time.
func cpuTime(pid int) (time.Duration, error) {
	stat, err := readProc(pid, "stat")
	if err != nil {
		return 0, err
	}
	const tick = 10 * time.Millisecond
	var user, system int64
	_, err = fmt.Sscan(strings.Join(strings.Fields(stat[strings.LastIndex(stat, ")"):])[12:14], " "), &user, &system)
	return time.Duration(user+system) * tick, err
}

func readProc(pid int, name string) (string, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	if err != nil {
		return "", fmt.Errorf("this part needs Linux: %w", err)
	}
	return string(text), nil
}
