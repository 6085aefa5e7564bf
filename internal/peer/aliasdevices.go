package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"harborline/internal/app/local/alias"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/people/devices"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

var errTooManyKeys = errors.New("the alias has too many keys")

// Recover is [devices.Service.Recover], and then the same for each alias.
func (as *Aliases) Recover(ctx context.Context, req schema.RecoveryRequest) (schema.Recovered, error) {
	if err := as.everyday.addPeers(ctx, req.Peers); err != nil {
		return schema.Recovered{}, err
	}
	out, err := as.everyday.Devices.Recover(ctx, req)
	if err != nil {
		return out, err
	}
	recovery, err := as.everyday.Devices.OwnRecovery(req.Recovery)
	if err != nil {
		return out, err
	}
	as.mu.Lock()
	defer as.mu.Unlock()
	if err := as.learn(); err != nil {
		return out, devices.RecoveryStopped(err)
	}
	all := slices.Collect(maps.Values(as.table.Get()))
	spaces := make([]schema.RecoveredSpace, len(all))
	var recovering sync.WaitGroup
	for i, kept := range all {
		spaces[i].Space = kept.Space.String()
		root, err := kept.Open(recovery)
		if q := as.peerOf(kept.Person); err == nil && (q == nil || as.needsOwnKey(kept, q)) {
			err = as.reseat(kept, root)
		}
		if err != nil {
			as.everyday.life.LogFailure("recovering an alias", err)
			continue
		}
		if spaces[i].NeedsProxy = as.lacksProxy(kept); spaces[i].NeedsProxy {
			continue
		}
		recovering.Go(func() {
			// A space that is not found is reported as not arrived, unless an heir has it.
			q := as.peerOf(kept.Person)
			found, _ := q.Devices.Recover(ctx, schema.RecoveryRequest{Recovery: string(root.Marshal()), Timeout: req.Timeout})
			if len(found.Spaces) > 0 {
				spaces[i] = found.Spaces[0]
			} else if q.hasLostSpace(ctx) {
				spaces[i] = schema.RecoveredSpace{}
			}
		})
	}
	recovering.Wait()
	out.Spaces = append(out.Spaces, slices.DeleteFunc(spaces, func(s schema.RecoveredSpace) bool { return s.Space == "" })...)
	return out, nil
}

// hasLostSpace reports whether an alias has been put out of its space, or the person has given that up.
func (p *Peer) hasLostSpace(ctx context.Context) bool {
	space := p.cover.space
	if membership := p.catalog.Membership(space); membership != authority.Stranger {
		return membership == authority.Former && !p.catalog.PersonHasAccess(space)
	}
	return p.Arrival.IsCancelled(space) || p.Joining.IsLost(ctx, space)
}

// needsOwnKey reports whether this device runs an alias with a key that is retired, that it
// took over from its own earlier key, or that stands further down than it does itself.
func (as *Aliases) needsOwnKey(kept keptAlias, q *Peer) bool {
	own, key := as.everyday.device.Chain(), q.device.Chain()
	return !as.isKeptOff(kept, q) && (q.Contacts.IsRetired(key) || kept.Keys.Holder(key) != own.Device() || key.Len() > own.Len())
}

// reseat has this device run an alias with a new key, which stands directly below the alias's secret.
func (as *Aliases) reseat(kept keptAlias, root *identity.Recovery) error {
	key, err := alias.Issue(alias.Under(root), as.everyday.device.Chain())
	if err != nil {
		return err
	}
	kept.Keys = kept.Keys.With(key)
	if err := errors.Join(as.keep(kept), as.run(kept)); err != nil || as.peerOf(kept.Person) != nil {
		return err
	}
	return errTooManyKeys
}

// retireEverywhere is [devices.Service.Retire], and then the same for the keys of aliases that the device had.
// An alias that fails holds up nothing else.
func (as *Aliases) retireEverywhere(ctx context.Context, req schema.RetireRequest) (schema.Retirement, error) {
	as.mu.Lock()
	defer as.mu.Unlock()
	as.everyday.life.LogFailure("learning of aliases", as.learn())
	everyday := req
	everyday.Reviewed = slices.DeleteFunc(slices.Clone(req.Reviewed), func(text string) bool {
		space, err := authority.ParseSpaceID(text)
		return err == nil && as.owns(space)
	})
	out, err := as.everyday.Devices.Retire(ctx, everyday)
	target, refused := identity.ParseDeviceID(out.Device)
	if refused != nil {
		return out, err
	}
	recovery, _ := as.everyday.Devices.OwnRecovery(req.Recovery) // an alias that needs it says so
	if !req.DryRun {
		as.everyday.salvage(ctx, recovery)
		as.everyday.life.LogFailure("learning of aliases", as.learn())
	}
	for _, kept := range as.table.Get() {
		if as.peerOf(kept.Person) == nil {
			as.everyday.life.LogFailure("starting an alias", as.run(kept))
		}
		space, failure := as.retireFrom(ctx, kept, target, recovery, req)
		if space.Space != "" {
			out.Spaces = append(out.Spaces, space)
		}
		if failure != nil && !req.DryRun {
			err = errors.Join(err, schema.Errorf(apitypes.Error(failure).Code, "the device is retired, but not yet from the source's space %s: %v", as.nameOf(kept), failure).
				WithHint("run this again, with --recovery-file FILE"))
		}
	}
	return out, err
}

func (as *Aliases) retireFrom(ctx context.Context, kept keptAlias, target identity.DeviceID, recovery *identity.Recovery, req schema.RetireRequest) (out schema.SpaceRetirement, err error) {
	keys := kept.Keys.Under(target).Topmost()
	q := as.peerOf(kept.Person)
	if q != nil {
		card := q.Self.Card()
		keys = slices.DeleteFunc(keys, func(k alias.Key) bool { // It went with a key above it, and was reviewed with that.
			return card.Retired(k.Chain) && !slices.ContainsFunc(card.Retirements, func(r identity.Retirement) bool { return r.Device() == k.Chain.Device() })
		})
	}
	if q != nil && as.isKeptOff(kept, q) {
		if !req.DryRun {
			err = retireFromOutside(kept, q, keys, recovery)
		}
		return out, err
	}
	req.Recovery, req.Reviewed = "", slices.DeleteFunc(slices.Clone(req.Reviewed), func(space string) bool { return space != kept.Space.String() })
	if recovery != nil && len(keys) > 0 {
		root, err := kept.Open(recovery)
		if err != nil {
			return out, err
		}
		req.Recovery = string(root.Marshal())
		goesToo := q != nil && slices.ContainsFunc(keys, func(k alias.Key) bool { return q.device.Chain().Contains(k.Chain.Device()) })
		if !req.DryRun && (q == nil || goesToo) {
			if err := as.reseat(kept, root); err != nil {
				return out, err
			}
			q = as.peerOf(kept.Person)
		}
	}
	for _, key := range keys {
		if q == nil {
			return out, schema.Errorf(schema.CodeForbidden, "this device has no key of it")
		}
		req.Device = key.Chain.Device().String()
		err = errors.Join(err, q.Devices.ExtendCard(identity.Card{Devices: []identity.Chain{key.Chain}}))
		done, failure := q.Devices.Retire(ctx, req)
		for _, space := range done.Spaces { // an alias has one
			space.Grants = append(out.Grants, space.Grants...)
			out = space
		}
		err = errors.Join(err, failure)
	}
	return out, err
}

// retireFromOutside retires keys of an alias whose space is kept off this device. A new key would bring the space back.
func retireFromOutside(kept keptAlias, q *Peer, keys alias.Keys, recovery *identity.Recovery) error {
	retire := q.device.Retire
	if recovery != nil {
		root, err := kept.Open(recovery)
		if err != nil {
			return err
		}
		retire = root.Retire
	}
	for _, key := range keys {
		notice, err := retire(key.Chain, q.device.ID())
		if err == nil {
			err = q.Devices.ExtendCard(identity.Card{Retirements: []identity.Retirement{notice}})
		}
		if err != nil {
			return err
		}
	}
	return q.Devices.FinishRetirements(kept.Space)
}

func (as *Aliases) nameOf(kept keptAlias) string {
	if name := as.everyday.holder(kept.Space).catalog.LastName(kept.Space); name != "" {
		return fmt.Sprintf("%q", name)
	}
	return kept.Space.String()[:input.MinIDPrefix]
}

// problems says what the status should about this person's aliases.
func (as *Aliases) problems() (problems []string) {
	own := as.everyday.Self.Card()
	if own.Retired(as.everyday.device.Chain()) {
		return nil
	}
	for _, kept := range as.table.Get() {
		q := as.peerOf(kept.Person)
		if q != nil && as.isKeptOff(kept, q) {
			continue
		}
		if q == nil || q.Contacts.IsRetired(q.device.Chain()) {
			problems = append(problems, "the source's space "+as.nameOf(kept)+
				" is not open on this device: bring the device that linked it online, or run `harborline recover`")
			continue
		}
		card := q.Self.Card()
		for _, notice := range own.Retirements {
			if slices.ContainsFunc(kept.Keys.Under(notice.Device()).Topmost(), func(k alias.Key) bool {
				grants, _ := q.Devices.AtStake(kept.Space, k.Chain)
				awaited := q.catalog.Membership(kept.Space) == authority.Stranger && !q.Joining.WasLost(kept.Space) && !q.Arrival.IsCancelled(kept.Space)
				return len(grants) > 0 || !card.Retired(k.Chain) || awaited
			}) {
				problems = append(problems, fmt.Sprintf("a retirement is unfinished in the source's space %s: run `harborline device retire %.8s`", as.nameOf(kept), notice.Device()))
			}
		}
	}
	problems = slices.Concat(problems, as.exposures(), as.nestProblems(), as.everyday.openSourceProblems())
	slices.Sort(problems)
	return problems
}

// salvage is [devices.Service.Salvage] for a caller who waits.
func (p *Peer) salvage(ctx context.Context, recovery *identity.Recovery) {
	ctx, cancel := p.life.Bound(ctx, salvageWait)
	defer cancel()
	p.Devices.Salvage(ctx, recovery)
}

// findSpaces has each alias that lacks its space look for it on the lists of its retired keys.
func (as *Aliases) findSpaces(ctx context.Context, recovery string) {
	var looking sync.WaitGroup
	for _, q := range as.running() {
		if q.catalog.Membership(q.cover.space) == authority.Stranger {
			root, _ := q.ownersKey(recovery) // Without it, the space may stay pending.
			looking.Go(func() { q.salvage(ctx, root) })
		}
	}
	looking.Wait()
}

// spacesAndAwaited is the node's status, with an alias's space even if it has yet to hear where that is.
func (p *Peer) spacesAndAwaited() []replicate.SpaceStatus {
	all := p.node.Status()
	if p.Self.IsAlias && len(all) == 0 {
		return []replicate.SpaceStatus{{Space: p.cover.space, Membership: authority.Stranger}}
	}
	return all
}

// Retire locks a device out of the spaces of all this person's identities, and only then
// waits for their hosts, so that a space whose hosts are away delays no other. If any space has
// not confirmed it, the result comes with an error of [schema.CodeTimeout]. Asking again waits again.
func (as *Aliases) Retire(ctx context.Context, req schema.RetireRequest) (schema.Retirement, error) {
	if err := input.CheckWaiting(req.Waiting); err != nil {
		return schema.Retirement{}, err
	}
	out, err := as.retireEverywhere(ctx, req)
	if req.DryRun || !as.everyday.Devices.HasRetired(out.Device) {
		return out, err
	}
	var (
		mu        sync.Mutex
		waits     sync.WaitGroup
		unarrived bool
	)
	as.findSpaces(ctx, req.Recovery)
	for _, q := range as.everyday.Identities() {
		for _, status := range q.spacesAndAwaited() {
			if status.Membership == authority.Former && !q.Devices.IsKeptOff(status.Space, q.device.Chain()) || q.Arrival.IsCancelled(status.Space) {
				continue
			}
			waits.Go(func() {
				confirmation, confirmed := q.Devices.ConfirmRetirements(ctx, status, req.Waiting)
				name := cmp.Or(q.catalog.LastName(status.Space), status.Space.String()[:input.MinIDPrefix])
				mu.Lock()
				defer mu.Unlock()
				if i := slices.IndexFunc(out.Spaces, func(s schema.SpaceRetirement) bool { return s.Space == status.Space.String() }); i >= 0 {
					out.Spaces[i].Confirmation = &confirmation
				} else if status.Membership == authority.Former {
					out.Spaces = append(out.Spaces, schema.SpaceRetirement{Space: status.Space.String(), Name: name, Grants: []schema.Grant{}, Confirmation: &confirmation})
				}
				if unarrived = unarrived || status.Membership == authority.Stranger; !confirmed {
					out.Pending = append(out.Pending, name)
				}
			})
		}
	}
	waits.Wait()
	if lost, _ := identity.ParseDeviceID(out.Device); as.everyday.Devices.OwesSalvage(lost) && len(out.Pending) == 0 {
		out.Pending = []string{"any space that only the lost device knew of"}
	}
	if slices.Sort(out.Pending); err == nil && len(out.Pending) > 0 && !req.NoWait {
		hint := "the lost device can go on there until most hosts have heard; keep this one online, and `harborline status` shows it as pending until then"
		if unarrived {
			hint += ". If a space that has not arrived has no hosts left, `harborline join --cancel ID` gives it up"
		}
		err = schema.Errorf(schema.CodeTimeout, "retired on this device, but not yet confirmed in: %s", input.Clip(strings.Join(out.Pending, ", "))).WithHint("%s", hint)
	}
	return out, apitypes.DoneHere(err)
}
