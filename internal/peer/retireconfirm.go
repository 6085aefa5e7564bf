package peer

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"harborline/internal/app/describe"
	"harborline/internal/app/input"
	"harborline/internal/authority"
	"harborline/schema"
)

// Retire locks a device out of the spaces of all this person's identities, and only then
// waits for their hosts, so that a space whose hosts are away delays no other. If any space has
// not confirmed it, the result comes with an error of [schema.CodeTimeout]. Asking again waits again.
func (p *Peer) Retire(ctx context.Context, req schema.RetireRequest) (schema.Retirement, error) {
	if err := input.CheckWaiting(req.Waiting); err != nil {
		return schema.Retirement{}, err
	}
	out, err := p.RetireWithAliases(ctx, req)
	if req.DryRun || !p.Devices.HasRetired(out.Device) {
		return out, err
	}
	var (
		mu    sync.Mutex
		waits sync.WaitGroup
	)
	for _, q := range p.Identities() {
		for _, status := range q.node.Status() {
			if status.Membership == authority.Former || q.Arrival.IsCancelled(status.Space) {
				continue
			}
			waits.Go(func() {
				confirmation, confirmed := q.Devices.ConfirmRetirements(ctx, status, req.Waiting)
				name := cmp.Or(q.catalog.LastName(status.Space), status.Space.String()[:input.MinIDPrefix])
				mu.Lock()
				defer mu.Unlock()
				if i := slices.IndexFunc(out.Spaces, func(s schema.SpaceRetirement) bool { return s.Space == status.Space.String() }); i >= 0 {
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
		err = schema.Errorf(schema.CodeTimeout, "retired on this device, but not yet confirmed in: %s", input.Clip(strings.Join(out.Pending, ", "))).
			WithHint("the lost device can go on there until most hosts have heard; keep this one online, and `harborline status` shows it as pending until then")
	}
	return out, describe.DoneHere(err)
}
