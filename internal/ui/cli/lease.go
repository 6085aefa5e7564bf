package cli

import (
	"context"
	"time"

	"harborline/client"
)

type leaseCmd struct {
	Space  string `arg:"" complete:"scope"`
	Length string `arg:"" optional:"" help:"Such as 60s, 10m or 72h; or none. Setting it takes an owner."`
	waitingFlags
}

func (leaseCmd) Help() string {
	return "A longer lease lets colleagues sync with each other through an outage. A revocation can then take as long to hold everywhere."
}

func (l leaseCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	lease, err := l.ask(ctx, c)
	return changed(err, func() error {
		return e.result(lease, func() {
			if lease.Seconds == 0 {
				e.say("There is no lease: a disconnected peer serves a removed person until it hears of the removal.")
			} else {
				e.say("The lease is %v: that long after a revocation is confirmed, no peer serves under it.", time.Duration(lease.Seconds)*time.Second)
			}
			if l.Length != "" && lease.Seconds > 0 {
				e.say("A peer that is disconnected now keeps the old length until it hears of this.")
			}
			e.confirmation(lease.Confirmation)
		})
	})
}

func (l leaseCmd) ask(ctx context.Context, c *client.Client) (client.Lease, error) {
	if l.Length == "" {
		return c.Lease(ctx, l.Space)
	}
	req := client.LeaseRequest{Space: l.Space, None: l.Length == "none", Waiting: l.waiting()}
	if !req.None && req.Length.UnmarshalText([]byte(l.Length)) != nil {
		return client.Lease{}, usage("write a number with s, m or h, such as 10m; or none", "%q is not a length of time", l.Length)
	}
	return c.SetLease(ctx, req)
}

func leaseLength(lease client.Lease) string {
	if lease.Seconds == 0 {
		return "none"
	}
	return (time.Duration(lease.Seconds) * time.Second).String()
}
