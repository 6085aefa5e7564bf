package cli

import (
	"cmp"
	"context"
	"time"

	"harborline/client"
)

type offlineCmd struct {
	Prepare prepareCmd   `cmd:"" help:"Let colleagues go on syncing with each other while the hosts are out of reach. It takes an owner."`
	Check   readinessCmd `cmd:"" help:"Show whether a space is prepared, and what its devices lack."`
}

type prepareCmd struct {
	Space string `arg:"" complete:"scope"`
	Days  *int   `xor:"days" placeholder:"N" help:"For how long after a device last reached the hosts, from 1 to 30. Default: 14."`
	Off   bool   `xor:"days" help:"Go back to the usual 60 s."`
	Yes   bool   `short:"y" help:"Do not ask about what it costs."`
	waitingFlags
}

func (p prepareCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	req := client.PrepareRequest{Space: p.Space, Off: p.Off, AcceptCost: !p.Off, Waiting: p.waiting()}
	if !p.Off {
		if req.Days = *cmp.Or(p.Days, new(client.DefaultOfflineDays)); req.Days < 1 || req.Days > client.MaxOfflineDays {
			return usage("give 1 to 30 days, or --off", "a space cannot be prepared for %d days", req.Days)
		}
		if _, err := c.Lease(ctx, p.Space); err != nil {
			return err
		}
		if noteOfflineCost(e, req.Days); !p.Yes {
			if err := e.confirm(ctx, "Prepare the space?"); err != nil {
				return err
			}
		}
	}
	ready, err := c.Prepare(ctx, req)
	return changed(err, func() error {
		return e.result(ready, func() {
			if err != nil && !p.Off {
				e.say("The space is not prepared until most of its hosts have this.")
			} else {
				describeReadiness(e, ready)
			}
			e.confirmation(ready.Confirmation)
		})
	})
}

func noteOfflineCost(e *env, days int) {
	e.note("Colleagues will go on syncing with each other for %s without the hosts. %s", count(days, "day"), client.OfflineCost)
}

// offerToPrepare follows the making of a space.
func offerToPrepare(ctx context.Context, e *env, c *client.Client, space client.Space, wanted bool) error {
	if !wanted {
		if len(space.Hosts) > 0 && isTerminal(e.Stderr) {
			e.note("If the internet is shut down, this space stops syncing. To keep it going, run `harborline offline prepare` beforehand.")
		}
		return nil
	}
	noteOfflineCost(e, client.DefaultOfflineDays)
	_, err := c.Prepare(ctx, client.PrepareRequest{Space: space.Space, AcceptCost: true})
	return err
}

type readinessCmd struct {
	Space string `arg:"" complete:"scope"`
}

func (r readinessCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	ready, err := c.Readiness(ctx, r.Space)
	if err != nil {
		return err
	}
	return e.result(ready, func() { describeReadiness(e, ready) })
}

var lackWords = map[client.Lack]string{
	client.LacksLease:   "has not said that it has the lease",
	client.LacksKeys:    "lacks some keys",
	client.LacksContent: "has some documents online only",
}

func describeReadiness(e *env, ready client.Readiness) {
	switch length := time.Duration(ready.LeaseSeconds) * time.Second; {
	case !ready.Prepared:
		e.say("Not prepared: colleagues stop getting each other's changes after %v without the hosts.", length)
	case length == 0:
		e.say("Prepared: colleagues sync with each other for as long as they like, and a removal has no time limit.")
	default:
		e.say("Prepared: colleagues sync with each other for %s without the hosts, and a removal can take as long.", count(int(length.Hours()/24), "day"))
	}
	if len(ready.Devices) == 0 {
		return
	}
	table(e, ready.Devices, "", func(d client.DeviceReadiness) []string {
		words := []string{when(len(d.Lacks) == 0, "ready"), when(!d.Until.IsZero(), "lease until "+timestamp(d.Until))}
		for _, lack := range d.Lacks {
			words = append(words, lackWords[lack])
		}
		return []string{"  " + cmp.Or(d.Name, "-"), short(d.Device) + when(d.This, " (this device)"), marks(words...)}
	})
	if ready.TooLarge {
		e.say("The space has too many devices for each to report. Each colleague can run `harborline offline check` to see their own.")
	} else if len(ready.Devices[0].Lacks) > 0 {
		e.say("A device reports soon after it is online. `harborline offline check` shows this list again.")
	}
}

var obstacleWords = map[client.Obstacle]string{
	client.NoInternet:      "No community peer is in reach, so this device seems to have no internet.",
	client.HostsOutOfReach: "The network answers, but too few of this space's hosts do.",
	client.HostsFull:       "The hosts are in reach, but have no room. An owner can add another.",
	client.UpgradeNeeded:   "This device and the space's hosts need releases that work together.",
}

// describeObstacle says what keeps a space from its hosts, and what still works.
func describeObstacle(e *env, s client.SpaceStatus) {
	if s.Obstacle == "" {
		return
	}
	e.say("  %s", obstacleWords[s.Obstacle])
	switch {
	case s.Obstacle != client.NoInternet && s.Obstacle != client.HostsOutOfReach:
	case s.Serving:
		e.say("  While its lease lasts, this device still syncs with colleagues whom it can reach. `harborline nearby` helps to find them.")
	default:
		e.say("  It sends colleagues nothing, since it has no lease and would not hear of a removal. Your work stays on this device.")
	}
}
