package peer

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/note"
	"harborline/internal/app/visible"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
)

// upkeep collects the spaces that have changed, for one goroutine to look after.
type upkeep struct {
	wake await.Bell

	mu     sync.Mutex
	all    bool
	spaces map[authority.SpaceID]bool

	// introduced holds the scopes in which this device has said who and where
	// it is. Only the upkeep goroutine uses it.
	introduced map[authority.ScopeID]bool
	// attachedAt is the time of the last review, if a home peer was attached then.
	attachedAt time.Time
}

func (u *upkeep) mark(space authority.SpaceID) {
	u.mu.Lock()
	if u.spaces == nil {
		u.spaces = map[authority.SpaceID]bool{}
	}
	u.spaces[space] = true
	u.mu.Unlock()
	u.wake.Ring()
}

func (u *upkeep) markAll() {
	u.mu.Lock()
	u.all = true
	u.mu.Unlock()
	u.wake.Ring()
}

func (p *Peer) takeMarked() []authority.SpaceID {
	u := &p.upkeep
	u.mu.Lock()
	all, spaces := u.all, u.spaces
	u.all, u.spaces = false, nil
	u.mu.Unlock()
	if all {
		return p.node.Spaces()
	}
	return slices.Collect(maps.Keys(spaces))
}

// runUpkeep does a device's background work: after each change, and at intervals.
func (p *Peer) runUpkeep(ctx context.Context) {
	p.upkeep.introduced = map[authority.ScopeID]bool{}
	p.reportRecoveryFile()
	placement := newPlacement(p)
	jittered := func() time.Duration { return p.config.ReviewEvery/2 + rand.N(p.config.ReviewEvery) }
	review := time.NewTimer(jittered())
	defer review.Stop()
	timesSaved := time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-review.C:
			placement.review(ctx)
			p.logFailure("closing invitations", p.closeExpiredInvitations())
			p.reportRecoveryFile()
			if p.hasMoved() {
				clear(p.upkeep.introduced)
			}
			for _, space := range p.node.Spaces() {
				p.logFailure("introducing this device", p.introduce(space))
				p.introduceHosts(ctx, space)
			}
			if time.Since(timesSaved) > saveSyncTimesEvery {
				p.saveSyncTimes()
				timesSaved = time.Now()
			}
			review.Reset(jittered())
			continue
		case <-p.upkeep.wake:
		}
		spaces := p.takeMarked()
		for _, space := range spaces {
			p.logFailure("finishing retirements", p.finishRetirements(space))
			p.logFailure("enrolling this person's devices", p.enrolOwnDevices(space))
			p.logFailure("withdrawing public copies", p.withdrawDue(ctx, space))
			p.logFailure("introducing this device", p.introduce(space))
		}
		p.logFailure("remembering spaces", p.rememberSpaces(spaces))
		p.logFailure("reviewing notices", p.reviewNotices())
		_ = await.Sleep(ctx, upkeepPause) // the loop ends with ctx
	}
}

// introduce tells the readers of each scope this person's name and this
// device's addresses. It waits for the scope's name, which shows that the key has come.
func (p *Peer) introduce(space authority.SpaceID) error {
	if p.role != mesh.RoleDevice {
		return nil
	}
	for _, id := range p.readableScopes(space) {
		scope := vault.Scope{Space: space, ID: id}
		if p.upkeep.introduced[id] || len(p.nameNote(scope).Path) == 0 {
			continue
		}
		// To speak up in a scope that was given to a group would tell its readers who is in that group.
		if direct, _ := inGraph(p, space, func(g *authority.Graph) (bool, error) {
			return visible.GivenDirectly(g, p.device.Person(), id), nil
		}); !direct {
			continue
		}
		if member := p.introduction(scope); member.Name != "" || len(member.Addresses) > 0 {
			if err := p.writeNote(scope, member); err != nil {
				return err
			}
		}
		p.upkeep.introduced[id] = true
		p.lastName(space) // read while it still can be
	}
	return nil
}

// introduction says less in a large scope, where each note goes to every reader.
func (p *Peer) introduction(scope vault.Scope) (member note.Member) {
	var readers int
	var admin bool
	_ = p.node.Graph(scope.Space, func(g *authority.Graph) {
		readers = len(g.Readers(scope.ID))
		admin = g.DeviceLevel(p.device.ID(), scope.ID) == authority.Admin
	})
	if admin || readers <= maxNamedDevices {
		member.Name = p.home.Settings.Get().Name
	}
	device := p.device.ID()
	lot := sha256.Sum256(slices.Concat(scope.ID[:], device[:]))
	drawn := float64(binary.BigEndian.Uint32(lot[:]))/math.MaxUint32*float64(readers) <= hintSample
	if addresses := p.ownAddresses(); (admin || drawn) && !p.isDiscreet(scope) && allDialable(addresses) {
		member.Addresses = addresses
	}
	return member
}
