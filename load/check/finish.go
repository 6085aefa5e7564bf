package check

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/internal/base/await"
)

// Finish checks one machine once the load has ended and every fault is healed.
// The peers must keep running until it returns. It waits for them to converge,
// questions them, plays the drill and replays all histories. An error means
// that the histories could not be read, and the summary then passes nothing.
func Finish(ctx context.Context, run Run) (Summary, error) {
	summary := Summary{Machine: run.Machine, Machines: max(run.Machines, 1), Checks: tally{}}
	err := finish(ctx, &run, &summary)
	if err != nil {
		summary.Checks.gap(err, IDs()...)
	}
	summary.pack()
	return summary, err
}

func finish(ctx context.Context, run *Run, summary *Summary) error {
	m := newMachine(run.Dir)
	run.say("waiting for the peers to converge")
	end, err := settle(ctx, run, m, Patience)
	if err != nil {
		return err
	}
	summary.Checks.add(end.found)
	summary.Checks.add(searchHosts(run))
	summary.Converged, summary.spaces = max(0, time.Unix(0, end.converged).Sub(run.Healed)), end.digests
	// Questioning takes time, and what changed meanwhile must not count as in time.
	if summary.Converged > Patience {
		summary.Checks.fail(ExactHoldings, "holdings still changed %v after healing", summary.Converged.Round(time.Second))
	}
	summary.Whereabouts = end.whereabouts()
	if run.alone() && slices.ContainsFunc(newInventory([]Summary{*summary}).findFates(summary.Whereabouts.Misses), func(u Unread) bool { return u.Fate == Late || u.Fate == AtRisk }) {
		if summary.Sequel, err = awaitSequel(ctx, run, m); err != nil {
			return err
		}
	}

	if !run.alone() {
		// Other machines are still listing what their hosts hold.
		if err := await.Sleep(ctx, time.Until(run.Healed.Add(Patience+5*time.Second))); err != nil {
			return err
		}
	}
	if run.BeforeDrill != nil {
		run.BeforeDrill()
	}
	run.say("playing the drill")
	summary.Checks.add(playDrill(ctx, run, m))

	run.say("replaying the histories")
	if err := m.read(); err != nil {
		return err
	}
	found, leaks := m.judge(run)
	summary.Checks.add(found)
	summary.Exposures = leaks
	return nil
}

// settle questions the peers until they pass or their time is up. A machine
// that sees only part of the network cannot tell that it has converged, so it
// asks once, at the deadline.
func settle(ctx context.Context, run *Run, m *machine, patience time.Duration) (*ending, error) {
	deadline := run.Healed.Add(patience)
	for next := time.Now(); ; {
		if err := m.read(); err != nil {
			return nil, err
		}
		now := time.Now()
		last := !now.Before(deadline)
		if last || run.alone() && now.After(next) && now.Sub(time.Unix(0, m.changed)) >= quiet {
			end, err := collect(ctx, run, m, deadline)
			if err != nil || last || end.found.clean() {
				return end, err
			}
			run.say(fmt.Sprintf("not converged %v after healing: %s", now.Sub(run.Healed).Round(time.Second), end.found.firstNote()))
			next = time.Now().Add(max(2*quiet, now.Sub(run.Healed)/2))
		}
		if err := await.Sleep(ctx, min(quiet/4, time.Until(deadline))); err != nil {
			return nil, err
		}
	}
}

// awaitSequel goes on asking after the run has failed, and says how that ended. It changes no verdict.
func awaitSequel(ctx context.Context, run *Run, m *machine) (string, error) {
	run.say("waiting to see whether the unread versions arrive")
	end, err := settle(ctx, run, m, overtime)
	if err != nil {
		return "", err
	}
	if lost, lacking := end.found.of(NothingLost).Violations, end.found.of(ExactHoldings).Violations; lost+lacking > 0 {
		return fmt.Sprintf("%v after healing there were still %d violations, and %d of %s", overtime, lost, lacking, ExactHoldings), nil
	}
	return fmt.Sprintf("every saved version had reached every permitted peer %v after healing", time.Unix(0, end.converged).Sub(run.Healed).Round(time.Second)), nil
}

func (t tally) firstNote() string {
	for _, id := range IDs() {
		if r := t[id]; r != nil && len(r.Notes) > 0 {
			return r.Notes[0]
		}
	}
	return ""
}
