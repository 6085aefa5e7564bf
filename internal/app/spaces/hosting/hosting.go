// Package hosting chooses, lists and dismisses a space's hosts and relays.
package hosting

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service manages hosts, by hand and by automatic placement.
type Service struct {
	Device *identity.Device
	Home   *home.Home
	Mesh   *mesh.Mesh
	Node   *replicate.Node
	Role   mesh.Role
	Vault  *vault.Vault

	Life     *lifetime.Lifetime
	Self     *self.Self
	Catalog  *catalog.Catalog
	Contacts *contacts.Book
	Reach    *dial.Service
	Names    *naming.Resolver
	Ledger   *records.Ledger

	// Circle returns, in an alias, the community peers that have to do with the person's other identities.
	Circle func() mesh.Circle
	// OwnersKey reads the person's recovery secret, and returns the key of this identity.
	OwnersKey func(secret string) (*identity.Recovery, error)
}

// HostCard reads a community peer's card or contact name, or asks an address for its card.
func (s *Service) HostCard(ctx context.Context, text string) (identity.Card, error) {
	if address := strings.TrimSpace(text); links.IsDialable(address) {
		ctx, cancel := s.Life.Bound(ctx, dial.AskTimeout)
		defer cancel()
		card, err := s.Mesh.HostCard(ctx, mesh.Seed{Address: address})
		if err != nil {
			return card, schema.Errorf(schema.CodeUnavailable, "no community peer answers at %s: %v", address, err).
				WithHint("check the address, or give the peer's card")
		}
		text = card.String()
	}
	card, err := s.Contacts.Resolve(text)
	if err != nil {
		return card, err
	}
	if len(card.Live()) == 0 {
		return card, schema.Errorf(schema.CodeInvalid, "no device is known for the host %q", input.Clip(text)).
			WithHint("give the card that `harborline id` prints on the community peer")
	}
	s.Reach.LearnAddress(card)
	if _, listed := s.Mesh.Address(card.Live()[0].Device()); !listed {
		return card, schema.Errorf(schema.CodeInvalid, "the host's card has no usable address").
			WithHint("start the community peer with `harborline serve`, then take its card from `harborline id` again")
	}
	return card, nil
}

// IntroduceHosts lets a space's hosts find each other, unless one directory lists them all already.
func (s *Service) IntroduceHosts(ctx context.Context, space authority.SpaceID) {
	hosts, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]identity.DeviceID, error) {
		if !g.IsOwner(s.Device.ID()) {
			return nil, nil
		}
		return codec.SortIDs(slices.Concat(g.Hosts(), g.Appointed())), nil
	})
	if len(hosts) < 2 {
		return
	}
	directory := s.Mesh.Directory()
	if slices.ContainsFunc(hosts, func(host identity.DeviceID) bool {
		return !slices.ContainsFunc(directory, func(entry mesh.Entry) bool { return entry.Key == host })
	}) {
		ctx, cancel := s.Life.Bound(ctx, dial.AskTimeout)
		defer cancel()
		s.Life.LogFailure("introducing hosts to each other", s.Mesh.Introduce(ctx, hosts))
	}
}

// HostRecords returns what makes the peer on a card a host: nothing if it is one.
func (s *Service) HostRecords(g *authority.Graph, card identity.Card) ([]*authority.Record, error) {
	if slices.ContainsFunc(card.Live(), func(chain identity.Chain) bool { return slices.Contains(g.Appointed(), chain.Device()) }) {
		return nil, nil
	}
	_, records, err := g.GrantCard(s.Device, card, authority.Terms{Scope: g.Space().Root(), Level: authority.Hold})
	return records, err
}

// List lists a space's hosts.
func (s *Service) List(space string) ([]schema.Host, error) {
	id, err := s.Names.Space(space)
	if err != nil {
		return nil, err
	}
	return s.describeHosts(id)
}

// describeHosts lists a space's hosts, and those that are to be.
func (s *Service) describeHosts(space authority.SpaceID) ([]schema.Host, error) {
	var devices []identity.DeviceID
	hosts, err := s.describe(space, func(g *authority.Graph) []identity.DeviceID {
		devices = codec.SortIDs(slices.Concat(g.Hosts(), g.Appointed()))
		return devices
	})
	providers := s.Mesh.ProvidersOf(devices)
	for i, p := range providers {
		hosts[i].Provider, hosts[i].Crowded = string(p), p.Count(providers) > 1 && p.Pauses(providers)
	}
	return hosts, err
}

func (s *Service) describe(space authority.SpaceID, which func(*authority.Graph) []identity.DeviceID) ([]schema.Host, error) {
	var devices []identity.DeviceID
	hosts := []schema.Host{}
	err := s.Node.Graph(space, func(g *authority.Graph) {
		devices = which(g)
		for _, device := range devices {
			person, _ := g.PersonOf(device)
			seated, appointed := slices.Contains(g.Hosts(), device), slices.Contains(g.Appointed(), device)
			hosts = append(hosts, schema.Host{Person: person.String(), Device: device.String(), Joining: appointed && !seated, Leaving: seated && !appointed})
		}
	})
	status, _ := s.Node.SpaceStatus(space)
	for i, device := range devices {
		hosts[i].Address, _ = s.Mesh.Address(device)
		for _, other := range status.Peers {
			if other.Device == device {
				hosts[i].Connected, hosts[i].LastSync = other.Connected, other.LastSync
			}
		}
	}
	return hosts, err
}

// Add makes a community peer a host of a space.
func (s *Service) Add(ctx context.Context, req schema.HostRequest) ([]schema.Host, error) {
	space, err := s.Names.Space(req.Space)
	if err != nil {
		return nil, err
	}
	card, err := s.HostCard(ctx, req.Host)
	if err != nil {
		return nil, err
	}
	var refusing []identity.DeviceID
	if owners, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]identity.PersonID, error) { return slices.Clone(g.Owners()), nil }); slices.Contains(owners, s.Device.Person()) {
		refusing = s.Ask(ctx, space, owners, card)
	}
	var added []authority.RecordID
	var first bool
	err = s.Ledger.ChangeDurably(ctx, space, func(g *authority.Graph) ([]*authority.Record, error) {
		records, err := s.HostRecords(g, card)
		first = len(g.Hosts()) == 0
		for _, r := range records {
			added = append(added, r.ID())
		}
		return records, err
	})
	if err == nil && !s.hostsJustLeft(space) {
		ctx, cancel := s.Life.Bound(ctx, seatWait)
		defer cancel()
		_, _ = s.Node.Cuts.AwaitConfirmed(ctx, space, added...) // The list says whether it is still joining.
		err = s.checkCanSeat(space, card)
	}
	if !apitypes.Failed(err) {
		err = cmp.Or(s.CheckTaken(ctx, space, refusing), err)
	}
	if err == nil && first {
		err = s.awaitListed(ctx, space)
	}
	return s.hostsAfter(space, err)
}

// hostsAfter returns a space's hosts with the outcome of a change to them, unless that failed.
func (s *Service) hostsAfter(space authority.SpaceID, outcome error) ([]schema.Host, error) {
	if apitypes.Failed(outcome) {
		return nil, outcome
	}
	hosts, err := s.describeHosts(space)
	return hosts, cmp.Or(outcome, apitypes.DoneHere(err))
}

// Remove dismisses a host, and waits until that is confirmed and the host, if it is in reach, has handed over all that it holds.
// It leaves in place a host that has the last copy.
func (s *Service) Remove(ctx context.Context, req schema.HostRequest) ([]schema.Host, error) {
	if err := input.CheckWaiting(req.Waiting); err != nil {
		return nil, err
	}
	space, err := s.Names.Space(req.Space)
	if err != nil {
		return nil, err
	}
	host, err := s.resolveHost(space, req.Host)
	if err != nil {
		if former, unknown := s.resolveAmong(space, req.Host, (*authority.Graph).HostsWithoutEnd); unknown == nil {
			return s.hostsAfter(space, s.stopWaitingFor(ctx, space, former, req.Waiting))
		}
		return nil, err
	}
	patience := cmp.Or(time.Duration(req.Timeout), handOverWait)
	if req.NoWait {
		patience = 0
	}
	if !s.awaitStatus(ctx, space, patience, func(status replicate.SpaceStatus) bool { return !s.isLastCopy(status, host) }) {
		return nil, schema.Errorf(schema.CodeConflict, "nothing was changed, because the host is still needed: neither this device nor another host in reach holds all of the space").
			WithHint("add a host that has room with `harborline host add`, and try again once it has caught up")
	}
	cuts, err := s.dismiss(space, host)
	if err == nil {
		_, err = s.Ledger.ConfirmRecords(ctx, catalog.RootOf(space), req.Waiting, cuts...)
		if pending, ok := errors.AsType[*schema.Error](err); ok {
			pending.Hint += "; if half of the hosts or more are gone for good, see `harborline host abandon`"
		}
	}
	handedOver := func(status replicate.SpaceStatus) bool {
		return !slices.ContainsFunc(status.Leaving, func(id identity.DeviceID) bool { return id.String() == host.Device })
	}
	if err == nil && !req.NoWait && !s.awaitStatus(ctx, space, patience, handedOver) {
		err = schema.Errorf(schema.CodeTimeout, "the host is dismissed, but is still needed: most of the other hosts do not have all that it holds yet").
			WithHint("it must stay on until `harborline status` no longer says so; check there that the other hosts are up and have room")
	}
	return s.hostsAfter(space, err)
}

// stopWaitingFor gives up a former host that may still serve under a lease of none.
func (s *Service) stopWaitingFor(ctx context.Context, space authority.SpaceID, former schema.Host, w schema.Waiting) error {
	device, _ := identity.ParseDeviceID(former.Device) // describe wrote it
	var cuts []*authority.Record
	err := s.Ledger.Change(space, func(g *authority.Graph) (_ []*authority.Record, err error) {
		cuts, err = records.One(g.GiveUp(s.Device, device))
		return cuts, err
	})
	if err == nil {
		_, err = s.Ledger.ConfirmRecords(ctx, catalog.RootOf(space), w, cuts...)
	}
	return err
}

// isLastCopy reports whether a host may be the only peer in reach that holds all of a space.
// Once dismissed it would hear of no later host, and so could hand over to none.
func (s *Service) isLastCopy(status replicate.SpaceStatus, host schema.Host) bool {
	leaving := func(p replicate.PeerStatus) bool { return p.Host && p.Device.String() == host.Device }
	if host.Device != s.Device.ID().String() {
		holdsSome := func(p replicate.PeerStatus) bool { return leaving(p) && p.Connected && !p.Declined }
		if status.Absent == 0 && !status.Freshness.State.InProgress() && !status.Freshness.HistoryToCome || !slices.ContainsFunc(status.Peers, holdsSome) {
			return false
		}
	} else if status.Membership != authority.Member {
		return false
	}
	return !slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool { return p.Whole && !leaving(p) })
}

// awaitStatus reports whether a space's status passes a test within some time.
func (s *Service) awaitStatus(ctx context.Context, space authority.SpaceID, patience time.Duration, test func(replicate.SpaceStatus) bool) bool {
	ctx, cancel := s.Life.Bound(ctx, patience)
	defer cancel()
	for {
		if status, _ := s.Node.SpaceStatus(space); test(status) {
			return true
		}
		if await.Sleep(ctx, handOverPoll) != nil {
			return false
		}
	}
}

// resolveHost reads the card, contact name, address, or start of the ID of one of a space's hosts or relays,
// which may be one whose dismissal is still pending.
func (s *Service) resolveHost(space authority.SpaceID, text string) (schema.Host, error) {
	pending := s.Ledger.PendingIn(space)
	return s.resolveAmong(space, text, func(g *authority.Graph) []identity.DeviceID {
		return codec.SortIDs(slices.Concat(g.Hosts(), g.Appointed(), records.HostsCutBy(g, pending), g.Relays()))
	})
}

func (s *Service) resolveAmong(space authority.SpaceID, text string, which func(*authority.Graph) []identity.DeviceID) (schema.Host, error) {
	hosts, err := s.describe(space, which)
	if err != nil {
		return schema.Host{}, err
	}
	wanted := strings.TrimSpace(text)
	if card, err := s.Contacts.Resolve(wanted); err == nil {
		wanted = card.Person.String()
	}
	hosts = slices.DeleteFunc(hosts, func(h schema.Host) bool {
		byID := len(wanted) >= input.MinIDPrefix && (strings.HasPrefix(h.Person, wanted) || strings.HasPrefix(h.Device, wanted))
		return !byID && (wanted == "" || wanted != h.Address)
	})
	if len(hosts) != 1 {
		return schema.Host{}, schema.Errorf(schema.CodeNotFound, "%q is not one host of this space", input.Clip(text)).
			WithHint("list the space's hosts, and give one's ID")
	}
	return hosts[0], nil
}

// dismiss cuts hosts at the user's word, and leaves it to the user to name others.
// It returns the new cuts, and those of the same hosts that are still pending.
func (s *Service) dismiss(space authority.SpaceID, hosts ...schema.Host) (cuts []*authority.Record, _ error) {
	if len(hosts) == 0 {
		return nil, nil
	}
	devices := make([]identity.DeviceID, len(hosts))
	for i, host := range hosts {
		devices[i], _ = identity.ParseDeviceID(host.Device) // describeHosts wrote it
	}
	// The note goes first, so that the last host still carries it to the owners' other devices.
	if err := s.ChooseHostsByHand(space, true); err != nil {
		return nil, err
	}
	pending := s.Ledger.PendingIn(space)
	err := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		fresh, err := s.dismissal(g, devices...)
		cuts = append(records.Enders(pending, records.HoldGrants(g, devices)), fresh...)
		return fresh, err
	})
	return cuts, err
}

// ChooseHostsByHand says who picks a space's hosts. Only an owner's word counts, so another's device says nothing.
func (s *Service) ChooseHostsByHand(space authority.SpaceID, byHand bool) error {
	if !s.Catalog.Owns(space) {
		return nil
	}
	if err := s.Catalog.WriteNote(catalog.RootOf(space), note.Placement{ByHand: byHand}); err != nil || !byHand {
		return err
	}
	return s.Ledger.Change(space, s.withdrawPolicy)
}

// ownedSpace is resolveSpace for a choice of hosts.
func (s *Service) ownedSpace(text string) (authority.SpaceID, error) {
	space, err := s.Names.Space(text)
	if err == nil && !s.Catalog.Owns(space) {
		err = schema.Errorf(schema.CodeForbidden, "only an owner chooses a space's hosts").WithHint("`harborline who SPACE` lists the owners")
	}
	return space, err
}

// Auto gives a space the hosts that it lacks, and has them replace each other from now on. One that an owner dismissed is never picked.
func (s *Service) Auto(ctx context.Context, req schema.ScopeRequest) ([]schema.Host, error) {
	space, err := s.ownedSpace(req.Scope)
	if err != nil {
		return nil, err
	}
	var present []identity.DeviceID
	if err := s.Node.Graph(space, func(g *authority.Graph) { present = g.Appointed() }); err != nil {
		return nil, err
	}
	if err := s.place(ctx, space, s.dismissalsSoFar(space), present); err != nil {
		return nil, err
	}
	hosts, err := s.describeHosts(space)
	if err == nil && len(hosts) == 0 {
		err = schema.Errorf(schema.CodeUnavailable, "no community peer that you have not dismissed has agreed to host the space").
			WithHint("check that you are online, or name one with `harborline host add SPACE CARD`")
	}
	if err != nil {
		return nil, err
	}
	return hosts, apitypes.DoneHere(cmp.Or(s.ChooseHostsByHand(space, false), s.Node.Sync(ctx)))
}

// dismissal cuts the hold grants of hosts, and nothing else that their people have.
func (s *Service) dismissal(g *authority.Graph, hosts ...identity.DeviceID) (cuts []*authority.Record, _ error) {
	for _, grant := range records.HoldGrants(g, hosts) {
		if grant.EndedBy == nil {
			cut, err := g.Revoke(s.Device, grant.ID, false)
			if err != nil {
				return nil, err
			}
			cuts = append(cuts, cut)
		}
	}
	return cuts, nil
}
