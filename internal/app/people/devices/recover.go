package devices

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/people/invitations"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// OwnRecovery reads this person's recovery file: the text given, or else one that an earlier version left in the home.
func (s *Service) OwnRecovery(text string) (*identity.Recovery, error) {
	if err := s.Self.CheckUnconfined(); err != nil {
		return nil, err
	}
	if text == "" {
		file, err := os.ReadFile(s.Home.Path(home.RecoveryFile))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, schema.Errorf(schema.CodeForbidden, "this takes your recovery code").
				WithHint("pass --recovery-file FILE, or - to type the secret")
		} else if err != nil {
			return nil, err
		}
		text = string(file)
	}
	recovery, err := input.ParseRecovery(text)
	if err == nil && recovery.Person() != s.Device.Person() {
		return nil, schema.Errorf(schema.CodeInvalid, "that recovery code is another person's").WithHint("give your own, or pick another home with --home")
	}
	return recovery, err
}

// Recover finds the person's spaces, contacts and keys with the recovery key, and
// seals them to this device. The key is in memory only until it returns.
func (s *Service) Recover(ctx context.Context, req schema.RecoveryRequest) (schema.Recovered, error) {
	if err := s.Self.CheckManagesDevices(); err != nil {
		return schema.Recovered{}, err
	}
	recovery, err := s.OwnRecovery(req.Recovery)
	if err != nil {
		return schema.Recovered{}, err
	}
	if err := s.Ledger.CheckRoom(ctx); err != nil {
		return schema.Recovered{}, err
	}
	patience, here := cmp.Or(time.Duration(req.Timeout), recoveryWait), s.hostlessSpaces()
	bounded, cancel := s.Life.Bound(ctx, patience)
	defer cancel()
	if err := s.Mesh.Recover(bounded, recovery); err != nil {
		if obstacle := s.Reach.Obstacle(); obstacle != nil {
			return schema.Recovered{}, obstacle
		}
		return schema.Recovered{}, schema.Errorf(schema.CodeUnavailable, "no community peer has given your list of spaces").
			WithHint("check that you are online, and that the address or invitation is right; pass another with --peer")
	}
	if refusal := s.offCard(); refusal != nil {
		return schema.Recovered{}, refusal.WithHint("run `harborline serve`, %s, and then run this again", refusal.Hint)
	}
	s.Vault.Recover(recovery)
	var spaces []schema.RecoveredSpace
	var keysDue time.Time
	var lost sync.Map
	s.Life.Go(func(context.Context) { s.findLost(bounded, &lost) })
	s.Life.Poll(bounded, patience, func() bool {
		spaces = slices.DeleteFunc(s.recoveredSpaces(here), func(s schema.RecoveredSpace) bool {
			_, isLost := lost.Load(s.Space)
			return isLost && !s.Arrived
		})
		if slices.ContainsFunc(spaces, func(s schema.RecoveredSpace) bool { return !s.Arrived }) {
			keysDue = time.Now().Add(keyWait)
			return false
		}
		return time.Now().After(keysDue) || !slices.ContainsFunc(spaces, func(s schema.RecoveredSpace) bool { return s.Locked })
	})
	s.Vault.Recover(nil)
	if err = cmp.Or(s.recoverName(), s.Joining.RememberSpaces(s.Node.Spaces()), s.Node.Sync(ctx)); err == nil {
		err = ConfirmDevices(s.Home, slices.Collect(maps.Keys(s.ownDevices()))...) // The answer lists them, so they need no announcing.
	}
	if err != nil {
		return schema.Recovered{}, RecoveryStopped(err)
	}
	return schema.Recovered{
		Identity: s.Self.Identity(), Contacts: len(s.Contacts.Table.Get()), Spaces: spaces,
		Others: slices.DeleteFunc(s.List(), func(d schema.Device) bool { return d.This || d.Retired }),
	}, nil
}

// findLost collects the IDs of the awaited spaces that the person has been removed from, until ctx ends.
func (s *Service) findLost(ctx context.Context, lost *sync.Map) {
	for pause := time.Second; await.Sleep(ctx, pause) == nil; pause *= 2 {
		_ = await.Each(ctx, s.Node.Status(), lostAtOnce, func(ctx context.Context, status replicate.SpaceStatus) error { // It fails only with ctx.
			if status.Membership == authority.Stranger && s.Joining.IsLost(ctx, status.Space) {
				lost.Store(status.Space.String(), true)
			}
			return nil
		})
	}
}

// RecoveryStopped returns what to report of an error that came after the person's list.
func RecoveryStopped(err error) error {
	return apitypes.Partly("this device has your list of spaces", err)
}

// hostlessSpaces returns the spaces without hosts that this device has already. They may have nowhere to arrive from.
func (s *Service) hostlessSpaces() []authority.SpaceID {
	return slices.DeleteFunc(s.Node.Spaces(), func(space authority.SpaceID) bool {
		status, _ := s.Node.SpaceStatus(space)
		hostless, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) { return len(g.Hosts()) == 0, nil })
		return !hostless || status.Membership != authority.Member || status.Freshness.Unproven
	})
}

// recoveredSpaces describes the spaces on the person's list, apart from those that they have lost or given up, or that were deleted.
func (s *Service) recoveredSpaces(here []authority.SpaceID) []schema.RecoveredSpace {
	spaces := []schema.RecoveredSpace{}
	for key := range s.Mesh.List() {
		id, listed := strings.CutPrefix(key, ownlist.SpaceEntry+"/")
		space, err := authority.ParseSpaceID(id)
		status, _ := s.Node.SpaceStatus(space)
		if !listed || err != nil || status.Membership == authority.Former || s.Catalog.Deleted(catalog.RootOf(space)) || s.Joining.Arrival.IsCancelled(space) {
			continue
		}
		state := status.Freshness.State
		arrived := status.Membership == authority.Member && (state.Current() || slices.Contains(here, space) && !state.InProgress())
		spaces = append(spaces, schema.RecoveredSpace{
			Space: id, Name: s.Catalog.ScopeNames(space)[space.Root()], Arrived: arrived, Locked: arrived && s.lacksKeys(space),
		})
	}
	slices.SortFunc(spaces, func(a, b schema.RecoveredSpace) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space))
	})
	return spaces
}

// recoverName takes the name that the person's other devices gave in their spaces, if this one has none.
func (s *Service) recoverName() error {
	var name string
	for _, space := range s.Node.Spaces() {
		members := s.Catalog.MembersOf(space)
		_ = s.Node.Graph(space, func(g *authority.Graph) {
			for device, member := range members {
				if person, _ := g.PersonOf(device); person == s.Device.Person() {
					name = max(name, member.Name)
				}
			}
		})
	}
	return s.Home.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Name = cmp.Or(s.Name, name)
		return s, nil
	})
}

// ReplaceKey certifies a new key for this device, hands it every space and key
// that the old one has, and rings Restart. The new key also gets the spaces that were kept off the old one.
func (s *Service) ReplaceKey(ctx context.Context, req schema.RecoveryRequest) (schema.Device, error) {
	return s.ReplaceKeyAfter(ctx, req, func(recovery *identity.Recovery, _ *identity.Device) error {
		if err := s.checkRoomForDevice(); err != nil {
			return err
		}
		// Those spaces' keys are opened with the recovery code, and so must come while it is at hand.
		bounded, cancel := s.Life.Bound(ctx, dial.AskTimeout)
		defer cancel()
		if s.Mesh.Status().Peers+len(s.Home.Settings.Get().Peers) > 0 && s.Mesh.RecoverNotices(bounded, recovery) != nil {
			return schema.Errorf(schema.CodeUnavailable, "nothing was changed, because no community peer answers").WithHint("try again once this device is online")
		}
		return nil
	})
}

// ReplaceKeyAfter is ReplaceKey, with a step that comes before anyone else hears of the new key.
func (s *Service) ReplaceKeyAfter(ctx context.Context, req schema.RecoveryRequest, prepare func(*identity.Recovery, *identity.Device) error) (schema.Device, error) {
	if err := s.Self.CheckManagesDevices(); err != nil {
		return schema.Device{}, err
	}
	recovery, err := s.OwnRecovery(req.Recovery)
	if err != nil {
		return schema.Device{}, err
	}
	if err := s.Ledger.CheckRoom(ctx); err != nil {
		return schema.Device{}, err
	}
	successor := identity.NewDevice(recovery)
	if err := prepare(recovery, successor); err != nil {
		return schema.Device{}, err
	}
	if err := ConfirmDevices(s.Home, append(s.Device.Chain().Devices(), successor.ID())...); err != nil {
		return schema.Device{}, err
	}
	device, err := s.changeKey(ctx, successor)
	if err != nil {
		return device, apitypes.Partly("this device still has its old key; a new one may be listed among your devices, and its invitations may have ended", err)
	}
	return device, nil
}

// changeKey makes a new key known, hands it all that the old one has, and rings Restart.
func (s *Service) changeKey(ctx context.Context, successor *identity.Device) (schema.Device, error) {
	if err := s.ExtendCard(successor.Card()); err != nil {
		return schema.Device{}, err
	}
	for _, space := range s.Node.Spaces() {
		if s.Catalog.Membership(space) != authority.Member {
			continue
		}
		if err := cmp.Or(s.Ledger.EnrolOwnDevices(space), s.Vault.Supply(space, []identity.DeviceID{successor.ID()})); err != nil {
			return schema.Device{}, err
		}
	}
	s.Vault.Drain()
	oldName := ownlist.Key(deviceEntry, s.Device.ID())
	name := s.Mesh.List()[oldName]
	if name != nil {
		s.Life.LogFailure("updating the list", s.Mesh.Set(ownlist.Key(deviceEntry, successor.ID()), name))
		s.Mesh.Delete(oldName)
	}
	// Their acceptances would be sealed to the old key.
	withdrawing := s.Invitations.CloseInvitations(schema.InvitationWithdrawn, func(invitations.Invitation) bool { return true })
	if err := cmp.Or(withdrawing, s.Node.Sync(ctx), s.ListPendingErasures()); err != nil {
		return schema.Device{}, err
	}
	if err := s.Home.SetDevice(successor); err != nil {
		return schema.Device{}, err
	}
	s.Restart.Ring()
	return schema.Device{Device: successor.ID().String(), Name: string(name), This: true}, nil
}

// SetPassphrase sets, changes or removes the home's passphrase. If its files
// have to be sealed or unsealed for that, it rings Restart.
func (s *Service) SetPassphrase(_ context.Context, req schema.PassphraseRequest) error {
	if err := s.Home.SetPassphrase(home.Passphrase(req.Old), home.Passphrase(req.New)); err != nil {
		return err
	}
	if s.Home.Sealed() != (req.New != "") {
		s.Restart.Ring()
	}
	return nil
}

// lacksKeys reports whether a name or a document of a space is locked.
func (s *Service) lacksKeys(space authority.SpaceID) bool {
	return !s.Catalog.KnowsNames(space) ||
		slices.ContainsFunc(s.Catalog.ReadableScopes(space), func(id authority.ScopeID) bool { return s.Vault.Locked(vault.Scope{Space: space, ID: id}) > 0 })
}
