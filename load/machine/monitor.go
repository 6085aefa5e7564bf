package machine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"harborline/internal/base/await"
	"harborline/load/measure"
	"harborline/load/worker"
	"harborline/load/workload"
)

// account adds what a worker has done since its last report.
func (m *machine) account(p *pack, proc *process, status worker.Status) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delta := status.Counts
	delta.Add(proc.status.Counts, -1)
	for cause, n := range status.Problems {
		m.summary.Problems[cause] += n - proc.status.Problems[cause]
	}
	m.worked.Add(delta, 1)
	earlier := proc.status.Messages
	proc.status = status
	m.short.note(p, status.Short, m.now(), m.plan.End)
	m.paused.note(p, status.Paused, m.now(), m.plan.End)
	// A report covers the time since the one before, so the window is shifted by that much.
	if now := m.now(); now < 0 || now > m.plan.End+worker.StatusEvery {
		return
	}
	usage := m.summary.Roles[p.role]
	usage.Add(delta, 1)
	if usage.Messages == nil {
		usage.Messages = map[string]int64{}
	}
	for kind, n := range status.Messages {
		usage.Messages[kind] += n - earlier[kind]
	}
	p.cpu += delta.CPU
	usage.BusiestCPU, usage.LargestMemory = max(usage.BusiestCPU, p.cpu), max(usage.LargestMemory, status.Memory)
	usage.Memory = max(usage.Memory, m.live(p.role).Memory)
}

// live adds up the latest reports of a role's running workers. The caller holds the lock.
func (m *machine) live(role workload.Role) (sum worker.Status) {
	for _, p := range m.packs {
		if p.role == role && p.process != nil {
			sum.Online += p.process.status.Online
			sum.Unloaded += p.process.status.Unloaded
			sum.Waiting = cmp.Or(sum.Waiting, p.process.status.Waiting)
			sum.Uplink.Wait = max(sum.Uplink.Wait, p.process.status.Uplink.Wait)
			sum.Uplink.Capacity += p.process.status.Uplink.Capacity
			sum.CPU += p.process.status.CPU
			sum.Memory += p.process.status.Memory
		}
	}
	return sum
}

// showProgress prints rates until the load ends.
func (m *machine) showProgress(ctx context.Context) error {
	var before worker.Counts
	for last := max(m.now(), 0); last < m.plan.End; {
		next := min(last.Truncate(progressEvery)+progressEvery, m.plan.End)
		if err := m.sleepUntil(ctx, next); err != nil {
			return err
		}
		m.mu.Lock()
		total := m.summary.Total()
		hosts, devices := m.live(workload.Community), m.live(workload.Device)
		m.mu.Unlock()
		delta, seconds := total, (next - last).Seconds()
		delta.Add(before, -1)
		m.say("t=%-4.0f %5d devices online %7.0f saved/s %8.0f deliveries/s %5.0f changes/s %5d failed %5.1f cores %6.2f GB",
			next.Seconds(), devices.Online, float64(delta.Saved)/seconds, float64(delta.Deliveries)/seconds, float64(delta.Changes)/seconds,
			delta.Failed, delta.CPU.Seconds()/seconds, float64(hosts.Memory+devices.Memory)/1e9)
		before, last = total, next
	}
	return nil
}

// probeDisk times a small write and its fsync, beside the peers' own, throughout the load.
func (m *machine) probeDisk(ctx context.Context) (err error) {
	if err := m.sleepUntil(ctx, 0); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(m.dirs.Data, "fsync-probe"))
	if err != nil {
		return fmt.Errorf("time the disk: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	block := make([]byte, 4096)
	for at := m.now(); at < m.plan.End; at = m.now() {
		began := time.Now()
		_, failure := file.Write(block)
		took := measure.Late
		if failure == nil && file.Sync() == nil {
			took = measure.Millis(time.Since(began))
		}
		m.fsyncs.Add(int32(at.Milliseconds()), took)
		if err := await.Sleep(ctx, probeEvery); err != nil {
			return err
		}
	}
	return nil
}
