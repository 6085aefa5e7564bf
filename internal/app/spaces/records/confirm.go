package records

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/visible"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// ConfirmRecords waits until records that take something away in a scope are confirmed.
func (l *Ledger) ConfirmRecords(ctx context.Context, in vault.Scope, w schema.Waiting, records ...*authority.Record) (schema.Confirmation, error) {
	ids := make([]authority.RecordID, len(records))
	for i, record := range records {
		ids[i] = record.ID()
	}
	return l.confirm(ctx, in, w, func(ctx context.Context) (replicate.Confirmation, error) {
		reached, err := l.Node.Cuts.AwaitConfirmed(ctx, in.Space, ids...)
		// A host has a say until its own dismissal is confirmed.
		reached.Hosts += l.DismissedBy(in.Space, slices.Concat(records, l.PendingIn(in.Space)))
		return reached, err
	})
}

// PendingIn returns this device's records that wait to be confirmed.
func (l *Ledger) PendingIn(space authority.SpaceID) []*authority.Record {
	status, _ := l.Node.SpaceStatus(space)
	return status.Pending
}

// Enders returns those of some cuts that ended one of some grants.
func Enders(cuts []*authority.Record, grants []authority.Grant) []*authority.Record {
	return slices.DeleteFunc(slices.Clone(cuts), func(cut *authority.Record) bool {
		return !slices.ContainsFunc(grants, func(grant authority.Grant) bool { return grant.EndedBy != nil && grant.EndedBy.ID == cut.ID() })
	})
}

// confirm makes a change durable, and then waits for what ask reports. Any error is of [schema.CodeTimeout].
func (l *Ledger) confirm(ctx context.Context, in vault.Scope, w schema.Waiting, ask func(context.Context) (replicate.Confirmation, error)) (schema.Confirmation, error) {
	// The change is in force, so it must become durable even if the caller has gone.
	if err := l.Node.Sync(l.Life.Ctx); err != nil {
		now, cancel := l.Life.Bound(ctx, 0)
		defer cancel()
		reached, _ := ask(now) // the disk's trouble is the one to report
		return l.describeConfirmation(in.Space, reached), schema.Errorf(schema.CodeTimeout, "in force on this device, but not yet on its disk: %s", apitypes.Error(err).Message).
			WithHint("keep the peer running, and free some disk space; after a restart, check that it still holds")
	}
	patience := cmp.Or(time.Duration(w.Timeout), confirmWait)
	if w.NoWait {
		patience = 0
	}
	ctx, cancel := l.Life.Bound(ctx, patience)
	defer cancel()
	reached, err := ask(ctx)
	// The node stops waiting when no peer is in reach, but a host that is restarting is back in a moment.
	for err == nil && !reached.Confirmed && !reached.Void && reached.Hosts > 0 && await.Sleep(ctx, confirmRetry) == nil {
		reached, err = ask(ctx)
	}
	out := l.describeConfirmation(in.Space, reached)
	switch {
	case err != nil:
		return out, apitypes.DoneHere(err)
	case reached.Void:
		return out, schema.Errorf(schema.CodeForbidden, "it has no effect: your right to make it had already ended").WithHint("an admin of the space can accept it, with `harborline inbox late`")
	case out.Confirmed || w.NoWait || out.Hosts == 0 && !l.othersHold(in):
		return out, nil
	}
	if reached.NeedsAdmin {
		return out, schema.Errorf(schema.CodeTimeout, "not yet confirmed: the space's only host obeys it, but would forget it if it were restored from a backup").
			WithHint("one admin's device has to reach the host once; it is waiting for %s", l.nameDevices(in.Space, reached.Unheard))
	} else if len(reached.Unheard) > 0 {
		return out, schema.Errorf(schema.CodeTimeout, "not yet confirmed: %s may not have heard that the space has hosts, or of its shorter lease, and could go on sending", l.nameDevices(in.Space, reached.Unheard)).
			WithHint("each has to reach a host once; if one is lost, retire it, or remove its user and grant them access again; an owner gives up a former host with `harborline host remove`")
	}
	short := "no other device has it"
	if out.Hosts > 0 {
		have := len(slices.DeleteFunc(slices.Clone(out.HeldBy), func(h schema.Holder) bool { return !h.Host }))
		short = fmt.Sprintf("it has reached %d of the space's %d hosts, and needs more than half", have, out.Hosts)
	}
	return out, schema.Errorf(schema.CodeTimeout, "done on this device, but not yet confirmed: %s", short).
		WithHint("other peers go on as before until they have it; keep this device online, and `harborline status` shows it as pending until then")
}

func (l *Ledger) describeConfirmation(space authority.SpaceID, reached replicate.Confirmation) schema.Confirmation {
	out := schema.Confirmation{Confirmed: reached.Confirmed, Hosts: reached.Hosts, HeldBy: []schema.Holder{}}
	var hosts []identity.DeviceID
	_ = l.Node.Graph(space, func(g *authority.Graph) {
		const day = 24 * 60 * 60
		if lease := g.Lease(); lease >= day && lease != authority.NoLease && len(g.Hosts()) > 0 {
			out.LeaseDays = int((lease + day - 1) / day)
		}
		hosts = slices.Concat(g.Hosts(), g.FormerHosts())
	})
	var names schema.Names
	personOf := l.Catalog.AuthorsIn(space)
	for _, device := range reached.HeldBy {
		holder := schema.Holder{Device: device.String(), Host: slices.Contains(hosts, device)}
		if device == l.Device.ID() || !l.Catalog.ShowsDevice(space, device) {
			continue
		}
		if !holder.Host {
			if names == nil {
				names = l.Names.In(space)
			}
			holder.Name = names[personOf(device)]
		}
		out.HeldBy = append(out.HeldBy, holder)
	}
	return out
}

// nameDevices names the first of some devices that this person may be shown.
func (l *Ledger) nameDevices(space authority.SpaceID, devices []identity.DeviceID) string {
	for _, device := range devices {
		if l.Catalog.ShowsDevice(space, device) {
			return fmt.Sprintf("the device %.12s of %s", device, l.Names.In(space).Of(l.Catalog.AuthorsIn(space)(device)))
		}
	}
	return "a device"
}

// othersHold reports whether another device could still pass on what is in a scope or inside it.
// If none could, and there are no hosts, there is nobody to wait for.
func (l *Ledger) othersHold(in vault.Scope) bool {
	others, err := catalog.InGraph(l.Node, in.Space, func(g *authority.Graph) (bool, error) {
		return slices.ContainsFunc(visible.View{}.Below(g, in.ID), func(scope authority.ScopeID) bool {
			return slices.ContainsFunc(g.Readers(scope), func(reader identity.Chain) bool { return reader.Device() != l.Device.ID() })
		}), nil
	})
	return others || err != nil
}

// DismissedBy counts the hosts that some held cuts took away.
func (l *Ledger) DismissedBy(space authority.SpaceID, cuts []*authority.Record) (hosts int) {
	_ = l.Node.Graph(space, func(g *authority.Graph) { hosts = len(slices.DeleteFunc(HostsCutBy(g, cuts), g.IsHost)) })
	return hosts
}

// Dismissed returns the former hosts, and those that are asked to go.
func Dismissed(g *authority.Graph) []identity.DeviceID {
	appointed := g.Appointed()
	return slices.DeleteFunc(slices.Concat(g.FormerHosts(), g.Hosts()), func(host identity.DeviceID) bool { return slices.Contains(appointed, host) })
}

// HostsCutBy returns the hosts that some held cuts took away.
func HostsCutBy(g *authority.Graph, cuts []*authority.Record) []identity.DeviceID {
	if len(cuts) == 0 {
		return nil
	}
	return slices.DeleteFunc(Dismissed(g), func(host identity.DeviceID) bool {
		return len(Enders(cuts, HoldGrants(g, []identity.DeviceID{host}))) == 0
	})
}

// HoldGrants returns the grants, live or dead, that made some devices hosts.
func HoldGrants(g *authority.Graph, hosts []identity.DeviceID) (grants []authority.Grant) {
	for _, host := range hosts {
		person, _ := g.PersonOf(host)
		grants = append(grants, g.GrantsTo(authority.Audience{Person: person})...)
	}
	return slices.DeleteFunc(grants, func(grant authority.Grant) bool { return grant.Level != authority.Hold })
}
