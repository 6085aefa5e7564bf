package peer

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
)

// Retire locks a device out of the spaces of all this person's identities, and only then
// waits for their hosts, so that a space whose hosts are away delays no other. If any space has
// not confirmed it, the result comes with an error of [client.CodeTimeout]. Asking again waits again.
func (p *Peer) Retire(ctx context.Context, req client.RetireRequest) (client.Retirement, error) {
	if err := checkWaiting(req.Waiting); err != nil {
		return client.Retirement{}, err
	}
	out, err := p.RetireWithAliases(ctx, req)
	if req.DryRun || !p.hasRetired(out.Device) {
		return out, err
	}
	var (
		mu    sync.Mutex
		waits sync.WaitGroup
	)
	for _, q := range p.Identities() {
		for _, status := range q.node.Status() {
			if status.Membership == authority.Former || q.isCancelled(status.Space) {
				continue
			}
			waits.Go(func() {
				confirmation, confirmed := q.confirmRetirements(ctx, status, req.Waiting)
				name := cmp.Or(q.lastName(status.Space), status.Space.String()[:minIDPrefix])
				mu.Lock()
				defer mu.Unlock()
				if i := slices.IndexFunc(out.Spaces, func(s client.SpaceRetirement) bool { return s.Space == status.Space.String() }); i >= 0 {
					out.Spaces[i].Confirmation = &confirmation
				}
				if !confirmed {
					out.Pending = append(out.Pending, name)
				}
			})
		}
	}
	waits.Wait()
	if slices.Sort(out.Pending); err == nil && len(out.Pending) > 0 && !req.NoWait {
		err = client.Errorf(client.CodeTimeout, "retired on this device, but not yet confirmed in: %s", clip(strings.Join(out.Pending, ", "))).
			WithHint("the lost device can go on there until most hosts have heard; keep this one online, and `harborline status` shows it as pending until then")
	}
	return out, doneHere(err)
}

func (p *Peer) hasRetired(device string) bool {
	return slices.ContainsFunc(p.Devices(), func(d client.Device) bool { return d.Device == device && d.Retired })
}

// confirmRetirements waits for the retirements that are pending in a space. One that has not arrived cannot have them yet.
func (p *Peer) confirmRetirements(ctx context.Context, status replicate.SpaceStatus, w client.Waiting) (_ client.Confirmation, confirmed bool) {
	if status.Membership != authority.Member {
		return client.Confirmation{HeldBy: []client.Holder{}}, false
	}
	pending := slices.DeleteFunc(slices.Clone(status.Pending), func(r *authority.Record) bool { return r.Kind() != authority.KindRetire })
	if w.NoWait { // to learn whether it is confirmed all the same
		w = client.Waiting{Timeout: 1}
	}
	confirmation, err := p.confirmRecords(ctx, rootOf(status.Space), w, pending...)
	return confirmation, err == nil
}
