package peer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/app/visible"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
)

// A record cannot be taken back once it has been added: it is in force here, and on its way to
// other peers. So whatever goes wrong after that is reported as [client.CodeTimeout], which
// means done here and not yet confirmed, and never as a failure.

// doneHere returns what to report of an error that came after a change was made.
func doneHere(err error) error {
	if err == nil || client.CodeOf(err) == client.CodeTimeout {
		return err
	}
	cause := Explain(err)
	return client.Errorf(client.CodeTimeout, "done on this device, but not finished: %s", cause.Message).
		WithHint("%s", cmp.Or(cause.Hint, "`harborline status` shows how far it has come"))
}

// checkWaiting is called before a change, so that a bad wait changes nothing.
func checkWaiting(w client.Waiting) error {
	if w.Timeout < 0 {
		return client.Errorf(client.CodeInvalid, "the timeout %v is negative", time.Duration(w.Timeout))
	}
	return nil
}

// confirmRecords waits until records that take something away in a scope are confirmed.
func (p *Peer) confirmRecords(ctx context.Context, in vault.Scope, w client.Waiting, records ...*authority.Record) (client.Confirmation, error) {
	ids := make([]authority.RecordID, len(records))
	for i, record := range records {
		ids[i] = record.ID()
	}
	return p.confirm(ctx, in, w, func(ctx context.Context) (replicate.Confirmation, error) {
		reached, err := p.node.AwaitConfirmed(ctx, in.Space, ids...)
		// A host has a say until its own dismissal is confirmed.
		reached.Hosts += p.dismissedBy(in.Space, slices.Concat(records, p.pendingIn(in.Space)))
		return reached, err
	})
}

// pendingIn returns this device's records that wait to be confirmed.
func (p *Peer) pendingIn(space authority.SpaceID) []*authority.Record {
	status, _ := p.node.SpaceStatus(space)
	return status.Pending
}

// enders returns those of some cuts that ended one of some grants.
func enders(cuts []*authority.Record, grants []authority.Grant) []*authority.Record {
	return slices.DeleteFunc(slices.Clone(cuts), func(cut *authority.Record) bool {
		return !slices.ContainsFunc(grants, func(grant authority.Grant) bool { return grant.EndedBy != nil && grant.EndedBy.ID == cut.ID() })
	})
}

// confirm makes a change durable, and then waits for what ask reports. Any error is of [client.CodeTimeout].
func (p *Peer) confirm(ctx context.Context, in vault.Scope, w client.Waiting, ask func(context.Context) (replicate.Confirmation, error)) (client.Confirmation, error) {
	// The change is in force, so it must become durable even if the caller has gone.
	if err := p.node.Sync(p.ctx); err != nil {
		now, cancel := p.bound(ctx, 0)
		defer cancel()
		reached, _ := ask(now) // the disk's trouble is the one to report
		return p.describeConfirmation(in.Space, reached), client.Errorf(client.CodeTimeout, "in force on this device, but not yet on its disk: %s", Explain(err).Message).
			WithHint("keep the peer running, and free some disk space; after a restart, check that it still holds")
	}
	patience := cmp.Or(time.Duration(w.Timeout), confirmWait)
	if w.NoWait {
		patience = 0
	}
	ctx, cancel := p.bound(ctx, patience)
	defer cancel()
	reached, err := ask(ctx)
	// The node stops waiting when no peer is in reach, but a host that is restarting is back in a moment.
	for err == nil && !reached.Confirmed && reached.Hosts > 0 && await.Sleep(ctx, confirmRetry) == nil {
		reached, err = ask(ctx)
	}
	out := p.describeConfirmation(in.Space, reached)
	switch {
	case err != nil:
		return out, doneHere(err)
	case out.Confirmed || w.NoWait || out.Hosts == 0 && !p.othersHold(in):
		return out, nil
	}
	short := "no other device has it"
	if out.Hosts > 0 {
		have := len(slices.DeleteFunc(slices.Clone(out.HeldBy), func(h client.Holder) bool { return !h.Host }))
		short = fmt.Sprintf("it has reached %d of the space's %d hosts, and needs more than half", have, out.Hosts)
	}
	return out, client.Errorf(client.CodeTimeout, "done on this device, but not yet confirmed: %s", short).
		WithHint("other peers go on as before until they have it; keep this device online, and `harborline status` shows it as pending until then")
}

func (p *Peer) describeConfirmation(space authority.SpaceID, reached replicate.Confirmation) client.Confirmation {
	out := client.Confirmation{Confirmed: reached.Confirmed, Hosts: reached.Hosts, HeldBy: []client.Holder{}}
	var hosts []identity.DeviceID
	_ = p.node.Graph(space, func(g *authority.Graph) { hosts = slices.Concat(g.Hosts(), g.FormerHosts()) })
	var names client.Names
	personOf := p.authorsIn(space)
	for _, device := range reached.HeldBy {
		holder := client.Holder{Device: device.String(), Host: slices.Contains(hosts, device)}
		if device == p.device.ID() || !p.showsDevice(space, device) {
			continue
		}
		if !holder.Host {
			if names == nil {
				names = p.namesIn(space)
			}
			holder.Name = names[personOf(device)]
		}
		out.HeldBy = append(out.HeldBy, holder)
	}
	return out
}

// othersHold reports whether another device could still pass on what is in a scope or inside it.
// If none could, and there are no hosts, there is nobody to wait for.
func (p *Peer) othersHold(in vault.Scope) bool {
	others, err := inGraph(p, in.Space, func(g *authority.Graph) (bool, error) {
		return slices.ContainsFunc(visible.View{}.Below(g, in.ID), func(scope authority.ScopeID) bool {
			return slices.ContainsFunc(g.Readers(scope), func(reader identity.Chain) bool { return reader.Device() != p.device.ID() })
		}), nil
	})
	return others || err != nil
}
