package peer

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/authority"
	"harborline/internal/identity"
)

// ParseRecovery reads the text of a recovery file.
func ParseRecovery(text string) (*identity.Recovery, error) {
	recovery, err := identity.ParseRecovery([]byte(text))
	if err != nil {
		return nil, client.Errorf(client.CodeInvalid, "%v", err).
			WithHint("give the file that `harborline init` wrote, or - and then type the secret that it showed")
	}
	return recovery, nil
}

// ownRecovery reads this person's recovery file: the text given, or else one that an earlier version left in the home.
func (p *Peer) ownRecovery(text string) (*identity.Recovery, error) {
	if text == "" {
		file, err := os.ReadFile(p.home.Path(home.RecoveryFile))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, client.Errorf(client.CodeForbidden, "this takes your recovery file or secret").
				WithHint("pass --recovery-file FILE, or - to type the secret; without it, a device retires only those that it linked")
		} else if err != nil {
			return nil, err
		}
		text = string(file)
	}
	recovery, err := ParseRecovery(text)
	if err == nil && recovery.Person() != p.device.Person() {
		return nil, client.Errorf(client.CodeInvalid, "the recovery file is another person's").WithHint("use your own, or pick another home with --home")
	}
	return recovery, err
}

// Recover finds the person's spaces, contacts and keys with the recovery key, and
// seals them to this device. The key is in memory only until it returns.
func (p *Peer) Recover(ctx context.Context, req client.RecoveryRequest) (client.Recovered, error) {
	if err := p.checkManagesDevices(); err != nil {
		return client.Recovered{}, err
	}
	recovery, err := p.ownRecovery(req.Recovery)
	if err != nil {
		return client.Recovered{}, err
	}
	patience := cmp.Or(time.Duration(req.Timeout), recoveryWait)
	bounded, cancel := p.bound(ctx, patience)
	defer cancel()
	if err := p.mesh.Recover(bounded, recovery); err != nil {
		return client.Recovered{}, client.Errorf(client.CodeUnavailable, "no community peer has given your list of spaces").
			WithHint("check the network, pass the card of a running community peer with --peer, and run this again")
	}
	p.vault.Recover(recovery)
	var spaces []client.RecoveredSpace
	var keysDue time.Time
	p.poll(bounded, patience, func() bool {
		spaces = p.recoveredSpaces()
		if slices.ContainsFunc(spaces, func(s client.RecoveredSpace) bool { return !s.Arrived }) {
			keysDue = time.Now().Add(keyWait)
			return false
		}
		return time.Now().After(keysDue) || !slices.ContainsFunc(spaces, func(s client.RecoveredSpace) bool { return s.Locked })
	})
	p.vault.Recover(nil)
	if err := cmp.Or(p.recoverName(), p.rememberSpaces(p.node.Spaces()), p.node.Sync(ctx)); err != nil {
		return client.Recovered{}, err
	}
	// The answer lists the other devices, so they need no announcing.
	if err := confirmDevices(p.home, slices.Collect(maps.Keys(p.ownDevices()))...); err != nil {
		return client.Recovered{}, err
	}
	return client.Recovered{
		Identity: p.Identity(), Contacts: len(p.contacts.Get()), Spaces: spaces,
		Others: slices.DeleteFunc(p.Devices(), func(d client.Device) bool { return d.This || d.Retired }),
	}, nil
}

// recoveredSpaces describes the spaces on the person's list, apart from those that they have lost.
func (p *Peer) recoveredSpaces() []client.RecoveredSpace {
	spaces := []client.RecoveredSpace{}
	for key := range p.mesh.List() {
		id, listed := strings.CutPrefix(key, spaceEntry+"/")
		space, err := authority.ParseSpaceID(id)
		status, _ := p.node.SpaceStatus(space)
		if !listed || err != nil || status.Membership == authority.Former {
			continue
		}
		arrived := status.Membership == authority.Member && status.Freshness.State.Current()
		spaces = append(spaces, client.RecoveredSpace{
			Space: id, Name: p.scopeNames(space)[space.Root()], Arrived: arrived, Locked: arrived && !p.knowsNames(space),
		})
	}
	slices.SortFunc(spaces, func(a, b client.RecoveredSpace) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space))
	})
	return spaces
}

// recoverName takes the name that the person's other devices gave in their spaces, if this one has none.
func (p *Peer) recoverName() error {
	var name string
	for _, space := range p.node.Spaces() {
		members := p.membersOf(space)
		_ = p.node.Graph(space, func(g *authority.Graph) {
			for device, member := range members {
				if person, _ := g.PersonOf(device); person == p.device.Person() {
					name = max(name, member.Name)
				}
			}
		})
	}
	return p.home.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Name = cmp.Or(s.Name, name)
		return s, nil
	})
}

// ReplaceKey certifies a new key for this device, hands it every space and key
// that the old one has, and asks for a restart: see [Peer.Restart].
func (p *Peer) ReplaceKey(ctx context.Context, req client.RecoveryRequest) (client.Device, error) {
	if err := p.checkManagesDevices(); err != nil {
		return client.Device{}, err
	}
	recovery, err := p.ownRecovery(req.Recovery)
	if err != nil {
		return client.Device{}, err
	}
	successor := identity.NewDevice(recovery)
	if err := cmp.Or(confirmDevices(p.home, append(p.device.Chain().Devices(), successor.ID())...), p.extendCard(successor.Card())); err != nil {
		return client.Device{}, err
	}
	for _, space := range p.node.Spaces() {
		if p.membership(space) != authority.Member {
			continue
		}
		if err := cmp.Or(p.enrolOwnDevices(space), p.vault.Supply(space, []identity.DeviceID{successor.ID()})); err != nil {
			return client.Device{}, err
		}
	}
	p.vault.Drain()
	oldName := entryKey(deviceEntry, p.device.ID())
	name := p.mesh.List()[oldName]
	if name != nil {
		p.logFailure("updating the list", p.mesh.Set(entryKey(deviceEntry, successor.ID()), name))
		p.mesh.Delete(oldName)
	}
	// Their acceptances would be sealed to the old key.
	withdrawing := p.closeInvitations(client.InvitationWithdrawn, func(invitation) bool { return true })
	if err := cmp.Or(withdrawing, p.node.Sync(ctx)); err != nil {
		return client.Device{}, err
	}
	if err := p.home.SetDevice(successor); err != nil {
		return client.Device{}, err
	}
	p.restart.Ring()
	return client.Device{Device: successor.ID().String(), Name: string(name), This: true}, nil
}

// SetPassphrase sets, changes or removes the home's passphrase. If its files
// have to be sealed or unsealed for that, it asks for a restart: see [Peer.Restart].
func (p *Peer) SetPassphrase(_ context.Context, req client.PassphraseRequest) error {
	if err := p.home.SetPassphrase(home.Passphrase(req.Old), home.Passphrase(req.New)); err != nil {
		return err
	}
	if p.home.Sealed() != (req.New != "") {
		p.restart.Ring()
	}
	return nil
}

// Restart receives when the home has a new device key, or has gained or lost its passphrase.
// Whoever runs the peer then closes it and starts it again, with [home.Home.Passphrase].
func (p *Peer) Restart() <-chan struct{} { return p.restart }
