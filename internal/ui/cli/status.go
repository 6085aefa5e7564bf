package cli

import (
	"cmp"
	"context"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/authority"
)

type statusCmd struct{}

func (statusCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	return e.result(status, func() {
		state := "Starting"
		if status.Ready {
			state = "Ready"
		}
		e.say("%s%s. Knows %s. Holds %s; sent %s, received %s.", state, when(status.Address != "", " at "+status.Address),
			count(status.Directory, "community peer"), size(status.StoreBytes), size(int64(status.BytesSent)), size(int64(status.BytesReceived)))
		if status.Bridged {
			e.say("This device reaches community peers through a bridge, since it cannot dial them here.")
		}
		if n := status.Neighbours; n != nil && n.BytesServed+n.BytesFetched > 0 {
			e.say("To catch up, colleagues' devices have had %s from this one, and it has had %s from them.%s",
				size(int64(n.BytesServed)), size(int64(n.BytesFetched)), when(n.Metered, " It serves none on this metered connection."))
		}
		if light := status.Light; light != nil {
			e.say("This is a light device: its spaces take %s, and it has room for %s. It keeps pinned and recent documents, and `harborline ls` marks the others as online only.",
				size(light.Whole), size(light.Budget))
			if light.Held > light.Budget {
				e.say("! It is %s over that, with listings, pinned documents and work that fewer than two hosts have confirmed.", size(light.Held-light.Budget))
			}
		}
		if status.Notices > 0 {
			e.say("! Waiting for your consent: %s. See `harborline inbox notice list`.", count(status.Notices, "grant"))
		}
		if status.LacksBBR {
			e.say("! The congestion control BBR is missing, which slows delivery. Run `modprobe tcp_bbr` as root, and restart the peer.")
		}
		for _, reason := range status.Outdated {
			e.say("! Upgrade harborline %s: %s", status.Version, reason)
		}
		if status.Available != "" {
			e.say("Release %s is available. To get it, run `harborline release install`.", status.Available)
		}
		for _, problem := range status.Problems {
			e.say("! %s", problem)
		}
		for _, space := range status.Spaces {
			describeSpace(e, space)
		}
	})
}

func syncWords(state client.SyncState) string {
	return cmp.Or(map[client.SyncState]string{client.Comparing: "checking for changes", client.Standby: "in reserve"}[state], string(state))
}

// brief writes a length of time without the zeros at its end, such as 72h.
func brief(d time.Duration) string {
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(d.String())
}

func describeSpace(e *env, s client.SpaceStatus) {
	e.say("%s: %s", cmp.Or(s.Name, s.Space), marks(
		when(s.Removed, "removed"),
		when(s.Parked, "parked"),
		when(s.Needed, "still needed"),
		syncWords(s.State),
		when(s.State != client.InSync && !s.LastSync.IsZero(), "last in sync "+ago(s.LastSync)),
		when(s.LeaseSeconds == 0 && len(s.Heads) > 0, "no lease"),
		when(s.LeaseSeconds != 0 && s.LeaseSeconds != int(authority.DefaultLease), "shares for "+brief(time.Duration(s.LeaseSeconds)*time.Second)+" while disconnected"),
		when(s.BytesToCome > 0, size(s.BytesToCome)+" to come"),
		when(s.AbsentBytes > s.BytesToCome, size(s.AbsentBytes-s.BytesToCome)+" online only"),
		when(s.Unsaved > 0, count(s.Unsaved, "unsaved write")),
		when(s.Checking > 0, "checking "+count(s.Checking, "write")+" that it fetched back"),
	))
	if s.Reason != "" && s.State != client.Comparing {
		e.say("  %s", s.Reason)
	}
	describeObstacle(e, s)
	for _, p := range s.Pending {
		e.say("  ! pending: the %s %s is in force here, and not yet confirmed by other peers", p.Kind, short(p.Record))
	}
	if len(s.Peers) > 0 {
		table(e, s.Peers, "", func(p client.PeerStatus) []string {
			return []string{"  " + when(p.Host, "host ") + cmp.Or(p.Name, short(p.Device)), syncWords(p.State), when(!p.LastSync.IsZero(), ago(p.LastSync))}
		})
	}
	for _, doc := range s.Damaged {
		e.say("  ! %s awaits repair", doc)
	}
	for _, problem := range s.Problems {
		e.say("  ! %s", problem)
	}
}
