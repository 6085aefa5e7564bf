package peer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"harborline/internal/app/alias"
	"harborline/internal/app/describe"
	"harborline/internal/app/input"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// RecoverWithAliases is [Peer.Recover], and then the same for each alias.
func (p *Peer) RecoverWithAliases(ctx context.Context, req schema.RecoveryRequest) (schema.Recovered, error) {
	out, err := p.Devices.Recover(ctx, req)
	if err != nil {
		return out, err
	}
	recovery, err := p.Devices.OwnRecovery(req.Recovery)
	if err != nil {
		return out, err
	}
	p.aliases.mu.Lock()
	defer p.aliases.mu.Unlock()
	if err := p.learnAliases(); err != nil {
		return out, err
	}
	all := slices.Collect(maps.Values(p.aliases.table.Get()))
	spaces := make([]schema.RecoveredSpace, len(all))
	var recovering sync.WaitGroup
	for i, kept := range all {
		spaces[i].Space = kept.Space.String()
		root, err := kept.Open(recovery)
		if q := p.aliases.peerOf(kept.Person); err == nil && (q == nil || q.device.Chain().Len() > p.device.Chain().Len() || q.Contacts.IsRetired(q.device.Chain())) {
			err = p.reseat(kept, root)
		}
		if err != nil {
			p.life.LogFailure("recovering an alias", err)
			continue
		}
		recovering.Go(func() {
			// A space that is not found is reported as not arrived.
			found, _ := p.aliases.peerOf(kept.Person).Devices.Recover(ctx, schema.RecoveryRequest{Recovery: string(root.Marshal()), Timeout: req.Timeout})
			if len(found.Spaces) > 0 {
				spaces[i] = found.Spaces[0]
			}
		})
	}
	recovering.Wait()
	out.Spaces = append(out.Spaces, spaces...)
	return out, nil
}

// reseat has this device run an alias with a new key, which stands directly below the alias's secret.
func (p *Peer) reseat(kept keptAlias, root *identity.Recovery) error {
	key, err := alias.Issue(alias.Under(root), p.device.Chain())
	if err != nil {
		return err
	}
	kept.Keys = kept.Keys.With(key)
	if err := errors.Join(p.keepAlias(kept), p.runAlias(kept)); err != nil || p.aliases.peerOf(kept.Person) != nil {
		return err
	}
	return errors.New("the alias has too many keys")
}

// RetireWithAliases is [Peer.RetireDevice], and then the same for the keys of aliases that the device had.
// An alias that fails holds up nothing else.
func (p *Peer) RetireWithAliases(ctx context.Context, req schema.RetireRequest) (schema.Retirement, error) {
	p.aliases.mu.Lock()
	defer p.aliases.mu.Unlock()
	p.life.LogFailure("learning of aliases", p.learnAliases())
	everyday := req
	everyday.Reviewed = slices.DeleteFunc(slices.Clone(req.Reviewed), func(text string) bool {
		space, err := authority.ParseSpaceID(text)
		return err == nil && p.aliases.owns(space)
	})
	out, err := p.Devices.Retire(ctx, everyday)
	target, refused := identity.ParseDeviceID(out.Device)
	if refused != nil {
		return out, err
	}
	recovery, _ := p.Devices.OwnRecovery(req.Recovery) // an alias that needs it says so
	for _, kept := range p.aliases.table.Get() {
		space, failure := p.retireFromAlias(ctx, kept, target, recovery, req)
		if space.Space != "" {
			out.Spaces = append(out.Spaces, space)
		}
		if failure != nil && !req.DryRun {
			err = errors.Join(err, schema.Errorf(describe.Error(failure).Code, "the device is retired, but not yet from the source's space %s: %v", p.aliasName(kept), failure).
				WithHint("run this again, with --recovery-file FILE"))
		}
	}
	return out, err
}

func (p *Peer) retireFromAlias(ctx context.Context, kept keptAlias, target identity.DeviceID, recovery *identity.Recovery, req schema.RetireRequest) (out schema.SpaceRetirement, err error) {
	keys := kept.Keys.Under(target).Topmost()
	q := p.aliases.peerOf(kept.Person)
	req.Recovery, req.Reviewed = "", slices.DeleteFunc(slices.Clone(req.Reviewed), func(space string) bool { return space != kept.Space.String() })
	if recovery != nil && len(keys) > 0 {
		root, err := kept.Open(recovery)
		if err != nil {
			return out, err
		}
		req.Recovery = string(root.Marshal())
		goesToo := q != nil && slices.ContainsFunc(keys, func(k alias.Key) bool { return q.device.Chain().Contains(k.Chain.Device()) })
		if !req.DryRun && (q == nil || goesToo) {
			if err := p.reseat(kept, root); err != nil {
				return out, err
			}
			q = p.aliases.peerOf(kept.Person)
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

func (p *Peer) aliasName(kept keptAlias) string {
	if name := p.holder(kept.Space).catalog.LastName(kept.Space); name != "" {
		return fmt.Sprintf("%q", name)
	}
	return kept.Space.String()[:input.MinIDPrefix]
}

// aliasProblems says what the status should about this person's aliases.
func (p *Peer) aliasProblems() (problems []string) {
	own := p.Self.Card()
	if own.Retired(p.device.Chain()) {
		return nil
	}
	for _, kept := range p.aliases.table.Get() {
		q := p.aliases.peerOf(kept.Person)
		if q == nil || q.Contacts.IsRetired(q.device.Chain()) {
			problems = append(problems, "the source's space "+p.aliasName(kept)+
				" is not open on this device: bring the device that linked it online, or run `harborline recover`")
			continue
		}
		card := q.Self.Card()
		for _, notice := range own.Retirements {
			if slices.ContainsFunc(kept.Keys.Under(notice.Device()).Topmost(), func(k alias.Key) bool {
				grants, _ := q.Devices.AtStake(kept.Space, k.Chain)
				return len(grants) > 0 || !card.Retired(k.Chain)
			}) {
				problems = append(problems, fmt.Sprintf("a retirement is unfinished in the source's space %s: run `harborline device retire %.8s`", p.aliasName(kept), notice.Device()))
			}
		}
	}
	slices.Sort(problems)
	return problems
}
