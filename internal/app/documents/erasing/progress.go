package erasing

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// confirm makes erasures durable, and waits for the hosts to carry them out.
func (s *Service) confirm(ctx context.Context, erasures []made, w schema.Waiting) (schema.Erasure, error) {
	failure := s.Node.Sync(s.Life.Ctx) // They must become durable even if the caller has gone.
	patience := cmp.Or(time.Duration(w.Timeout), confirmWait)
	if w.NoWait || failure != nil {
		patience = 0
	}
	if all := s.await(ctx, erasures, patience, func(p replicate.Progress) bool { return p.Confirmed }); all.Confirmed && patience > 0 {
		s.await(ctx, erasures, reportWait, func(p replicate.Progress) bool { return len(p.Waiting) == 0 })
	}
	out := s.report(ctx, erasures)
	switch {
	case failure != nil:
		return out, apitypes.DoneHere(failure)
	case out.Refused:
		outcome := "nothing was erased"
		if slices.ContainsFunc(erasures, func(x made) bool { return !s.progress(ctx, x).Refused }) {
			outcome = "not all of it was erased"
		}
		return out, schema.Errorf(schema.CodeConflict, "%s: a colleague's work on it, or the end of your right to erase, had reached the hosts first", outcome).
			WithHint("ask an admin to erase it")
	case out.Disputed && !w.NoWait:
		return out, schema.Errorf(schema.CodeTimeout, "not yet decided: a colleague's work on it, or the end of your right to erase, stands in the way, and not every host has answered").
			WithHint("it is refused unless one of them has already erased it; `harborline erasures SPACE` shows the outcome")
	case out.Confirmed || w.NoWait:
		return out, nil
	}
	short := "the space has no hosts, so every device of its owners must have seen it, and another device must have erased it"
	if out.Hosts > 0 {
		done := len(slices.DeleteFunc(slices.Clone(out.Done), func(h schema.Holder) bool { return !h.Host }))
		short = fmt.Sprintf("%d of the space's %d hosts have erased it, and it needs more than half", done, out.Hosts)
	}
	return out, schema.Errorf(schema.CodeTimeout, "done on this device, but not yet confirmed: %s", short).
		WithHint("other peers keep it until they hear; keep this device online, and `harborline erasures SPACE` shows how far it has come")
}

func (s *Service) progress(ctx context.Context, x made) replicate.Progress {
	return s.await(ctx, []made{x}, 0, func(replicate.Progress) bool { return true })
}

// report describes some erasures by the space in which they have come least far, with all who have yet to follow in any.
func (s *Service) report(ctx context.Context, erasures []made) schema.Erasure {
	space := erasures[len(erasures)-1].in.Space
	here := slices.DeleteFunc(slices.Clone(erasures), func(x made) bool { return x.in.Space != space })
	out := s.describe(space, s.await(ctx, here, 0, func(replicate.Progress) bool { return true }))
	out.Guests = slices.ContainsFunc(erasures, func(x made) bool {
		return s.Guests.MayOutlast(vault.Doc{Scope: x.in, Resource: s.progress(ctx, x).Resource})
	})
	if len(here) == len(erasures) {
		return out
	}
	rest := s.report(ctx, slices.DeleteFunc(slices.Clone(erasures), func(x made) bool { return x.in.Space == space }))
	if out.Confirmed && !rest.Confirmed {
		out, rest = rest, out
	}
	for _, holder := range rest.Pending {
		same := func(h schema.Holder) bool { return h.Device == holder.Device }
		if out.Done = slices.DeleteFunc(out.Done, same); !slices.ContainsFunc(out.Pending, same) {
			out.Pending = append(out.Pending, holder)
		}
	}
	out.Guests = out.Guests || rest.Guests
	out.Refused, out.Disputed = out.Refused || rest.Refused, out.Disputed || rest.Disputed
	out.KeptFor, out.HostsOnly = append(out.KeptFor, rest.KeptFor...), out.HostsOnly || rest.HostsOnly
	return out
}

// await waits for some erasures, and returns how far they have all come.
func (s *Service) await(ctx context.Context, erasures []made, patience time.Duration, enough func(replicate.Progress) bool) replicate.Progress {
	ctx, cancel := s.Life.Bound(ctx, patience)
	defer cancel()
	all := replicate.Progress{Confirmed: true}
	for _, x := range erasures {
		p, _ := s.Node.Eraser.AwaitErasure(ctx, x.in.Space, x.in.ID, x.id, enough) // With its scope lost, it is unconfirmed.
		p.Confirmed, p.Refused = p.Confirmed && all.Confirmed, p.Refused || all.Refused
		p.Disputed = p.Disputed || all.Disputed
		p.Done, p.Waiting = union(all.Done, p.Done), union(all.Waiting, p.Waiting)
		p.KeptFor = codec.SortIDs(slices.Concat(all.KeptFor, p.KeptFor))
		all = p
	}
	all.Done = slices.DeleteFunc(all.Done, func(device identity.DeviceID) bool { return slices.Contains(all.Waiting, device) })
	return all
}

func union(a, b []identity.DeviceID) []identity.DeviceID { return codec.SortIDs(slices.Concat(a, b)) }

func (s *Service) describe(space authority.SpaceID, p replicate.Progress) schema.Erasure {
	var hosts []identity.DeviceID
	_ = s.Node.Graph(space, func(g *authority.Graph) { hosts = g.Hosts() })
	names, personOf := s.Names.In(space), s.Catalog.AuthorsIn(space)
	holders := func(devices []identity.DeviceID) []schema.Holder {
		list := []schema.Holder{}
		for _, device := range devices {
			if s.Catalog.ShowsDevice(space, device) {
				list = append(list, schema.Holder{Device: device.String(), Name: names[personOf(device)], Host: slices.Contains(hosts, device)})
			}
		}
		return list
	}
	return schema.Erasure{ID: apitypes.ID(p.Erasure), Confirmed: p.Confirmed, Refused: p.Refused, Disputed: p.Disputed, Hosts: p.Hosts,
		Done: holders(p.Done), Pending: holders(p.Waiting), KeptFor: apitypes.IDs(p.KeptFor), HostsOnly: p.HostsOnly,
		Guests: s.Guests.MayOutlast(vault.Doc{Scope: vault.Scope{Space: space, ID: p.Scope}, Resource: p.Resource})}
}

// List returns this person's erasures in a space.
func (s *Service) List(text string) ([]schema.ListedErasure, error) {
	space, err := s.Names.Space(text)
	if err != nil {
		return nil, err
	}
	list := []schema.ListedErasure{}
	erasures, repeated := s.Node.Eraser.Erasures(space), map[string]bool{}
	for _, p := range slices.Backward(erasures) {
		if it, err := s.Vault.ErasureItem(vault.Scope{Space: space, ID: p.Scope}, p.Erasure); err == nil {
			order := string(p.Scope[:]) + string(it.Sealed)
			if repeated[order] && !p.Confirmed && !p.Refused { // A device that took a new key has signed it again.
				continue
			}
			repeated[order] = true
		}
		list = append(list, schema.ListedErasure{
			Scope: p.Scope.String(), ScopePath: s.Catalog.ScopePath(vault.Scope{Space: space, ID: p.Scope}), Erasure: s.describe(space, p),
		})
	}
	slices.Reverse(list)
	return list, nil
}
