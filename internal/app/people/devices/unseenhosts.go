package devices

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// A space's first hosts rest on one device's signature, so they would end with a retirement that has not seen them.
// Where there may be such hosts, the node puts its signature off. This file decides where, and for how long.

// mayHaveUnseenHosts returns the spaces that have no hosts here, and that a device may have given some.
func (s *Service) mayHaveUnseenHosts(ctx context.Context, target identity.Chain) []authority.SpaceID {
	hostless := func() []authority.SpaceID {
		return slices.DeleteFunc(s.Node.Spaces(), func(space authority.SpaceID) bool { return !s.mayBeFoundedBy(space, target) })
	}
	if !s.hasNetwork() || len(hostless()) == 0 {
		return nil
	}
	if s.Self.Card().Retired(target) { // Its list is no longer merged with this one.
		putOff := s.Node.Cuts.StillPutOff()
		return slices.DeleteFunc(hostless(), func(space authority.SpaceID) bool { return putOff[space] == nil })
	}
	if !s.hasOwnList(ctx) {
		return hostless()
	}
	unsure := func() []authority.SpaceID {
		return slices.DeleteFunc(hostless(), func(space authority.SpaceID) bool { return !s.namesUnknownHosts(s.Mesh.Get(spaceKey(space))) })
	}
	s.Life.Poll(ctx, reviewWait, func() bool { return len(unsure()) == 0 })
	return unsure()
}

func spaceKey(space authority.SpaceID) string { return ownlist.Key(ownlist.SpaceEntry, space) }

func (s *Service) mayBeFoundedBy(space authority.SpaceID, target identity.Chain) (may bool) {
	_ = s.Node.Graph(space, func(g *authority.Graph) { // No retirement is signed in one that has yet to come.
		may = len(g.Hosts()) == 0 && g.IsOwner(s.Device.ID()) && !g.Reviewed(target)
	})
	return may
}

// hasOwnList reports whether a home peer answers now, and has the same list of this person's spaces.
func (s *Service) hasOwnList(ctx context.Context) bool {
	ctx, cancel := s.Life.Bound(ctx, reviewWait)
	defer cancel()
	inStep := func() bool { return s.Self.Registered.Load() && s.Mesh.Published() }
	_, err := s.Mesh.LookupCard(ctx, s.Device.Person())
	agreed := false
	s.Life.Poll(ctx, reviewWait, func() bool { agreed = inStep(); return agreed || err != nil })
	return err == nil && agreed
}

// namesUnknownHosts reports whether an entry of a list names a host that its space's records here do not.
func (s *Service) namesUnknownHosts(entry []byte) (unknown bool) {
	link, _ := links.Unmarshal(entry) // One that cannot be read names nobody.
	_ = s.Node.Graph(link.Space, func(g *authority.Graph) {
		for _, host := range link.Hosts {
			unknown = unknown || g.Membership(host.Key) == authority.Stranger
		}
	})
	return unknown
}

// seekUnseenHosts calls the hosts that a retired device's list names, and has the retirement signed if there are none.
// It reports whether the home peers answered. The recovery key may be nil.
func (s *Service) seekUnseenHosts(ctx context.Context, recovery *identity.Recovery) (answered bool) {
	for space, notices := range s.Node.Cuts.StillPutOff() {
		for _, notice := range notices {
			entries, err := s.Mesh.ListedBy(ctx, notice.Device(), recovery, spaceKey(space))
			if err != nil && !errors.Is(err, mesh.ErrListSealed) {
				return false
			}
			entries = slices.DeleteFunc(append(entries, s.Mesh.Get(spaceKey(space))), func(entry []byte) bool { return !s.namesUnknownHosts(entry) })
			for _, entry := range entries {
				s.Life.LogFailure("calling a space's first hosts", s.Joining.LearnSpace(entry))
			}
			if err == nil && len(entries) == 0 {
				s.Life.Poll(ctx, reviewWait, func() bool { return s.hasCurrentRecords(space) }) // A colleague may know of hosts that were never listed.
				s.Life.LogFailure("finishing a retirement", s.Node.Cuts.SignPutOff(space, notice.Device()))
			}
		}
	}
	return true
}

// KeepSeekingHosts finishes the retirements that were put off. It returns when ctx ends.
func (s *Service) KeepSeekingHosts(ctx context.Context, every time.Duration) {
	for pause := onlineEvery; await.Beat(ctx, pause) == nil; {
		if pause = onlineEvery; len(s.Node.Cuts.StillPutOff()) == 0 {
			pause = putOffEvery
		} else if s.Mesh.Status().Attached && s.seekUnseenHosts(ctx, nil) {
			_ = await.Sleep(ctx, every) // The loop ends with ctx.
		}
	}
}

func (s *Service) putOffProblems() (problems []string) {
	for space, notices := range s.Node.Cuts.StillPutOff() {
		for _, notice := range notices {
			problems = append(problems, fmt.Sprintf("a retirement is pending in %q, since that device may have given it hosts: go online, or give them up with `harborline device retire %.8s --end-unseen-hosts`",
				s.Catalog.ScopeNames(space)[space.Root()], notice.Device()))
		}
	}
	slices.Sort(problems)
	return problems
}
