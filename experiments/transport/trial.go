//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A trial is what the flags ask for.
type trial struct {
	address                   string
	size, connections, writes int
	idle                      time.Duration
}

// afterIdling times writes that each follow a pause. A connection's first is given apart.
func (t trial) afterIdling(ctx context.Context) error {
	return t.compare(ctx, "later writes", t.writes, func(link) error { return nil })
}

// afterMoving times one write that starts with a change of network.
func (t trial) afterMoving(ctx context.Context) error {
	return t.compare(ctx, "after moving", 1, func(l link) error { return l.move(ctx) })
}

// compare runs all kinds at once, so that they meet the same conditions. Each link makes
// a first write, and then count more whose time includes prepare.
func (t trial) compare(ctx context.Context, label string, count int, prepare func(link) error) error {
	all := kinds()
	times := make([][][]time.Duration, len(all)) // by kind, link and write
	group, ctx := errgroup.WithContext(ctx)
	for k, kind := range all {
		times[k] = make([][]time.Duration, t.connections)
		for c := range t.connections {
			group.Go(func() (err error) {
				if times[k][c], err = t.timeWrites(ctx, kind, count, prepare); err != nil {
					return fmt.Errorf("%s: %w", kind.name, err)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("%-34s %-32s %s\n", "p50 / p90 / p99 in ms", "first write", label)
	for k, kind := range all {
		var first, later []time.Duration
		for _, ofLink := range times[k] {
			first, later = append(first, ofLink[0]), append(later, ofLink[1:]...)
		}
		fmt.Printf("%-34s %-32s %s\n", kind.name, percentiles(first), percentiles(later))
	}
	return nil
}

func (t trial) timeWrites(ctx context.Context, kind kind, count int, prepare func(link) error) ([]time.Duration, error) {
	time.Sleep(rand.N(t.idle))
	l, err := kind.dial(ctx, t.address)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	var times []time.Duration
	for i := range 1 + count {
		time.Sleep(t.idle/2 + rand.N(t.idle))
		start := time.Now()
		if i > 0 {
			if err := prepare(l); err != nil {
				return nil, err
			}
		}
		if _, err := send(l, t.size); err != nil {
			return nil, err
		}
		times = append(times, time.Since(start))
	}
	return times, nil
}

// inBulk sends writes without a pause on one link of each kind in turn, and gives the speed and the CPU time.
func (t trial) inBulk(ctx context.Context) error {
	for _, kind := range kinds() {
		if err := t.flood(ctx, kind); err != nil {
			return fmt.Errorf("%s: %w", kind.name, err)
		}
	}
	return nil
}

func (t trial) flood(ctx context.Context, kind kind) error {
	l, err := kind.dial(ctx, t.address)
	if err != nil {
		return err
	}
	defer l.Close()
	before, err := send(l, 0)
	if err != nil {
		return err
	}
	start, own, after := time.Now(), cpuTime(), before
	for range t.writes {
		if after, err = send(l, t.size); err != nil {
			return err
		}
	}
	gigabytes := float64(t.size) * float64(t.writes) / 1e9
	fmt.Printf("%-34s %7.1f Mbit/s, CPU-s/GB: sender %.1f, receiver %.1f\n", kind.name,
		8000*gigabytes/time.Since(start).Seconds(), (cpuTime()-own).Seconds()/gigabytes, (after-before).Seconds()/gigabytes)
	return nil
}

func percentiles(times []time.Duration) string {
	slices.Sort(times)
	at := func(percent int) int64 { return times[(len(times)*percent+99)/100-1].Milliseconds() }
	return fmt.Sprintf("%d / %d / %d (of %d)", at(50), at(90), at(99), len(times))
}
