package guests

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Keeper tends, in the background, the shares of the scopes that this device administers. Where it may only write, it ends those whose documents have ended.
type Keeper struct {
	service *Service
	slack   time.Duration
	wake    await.Bell
	sums    sums

	mu sync.Mutex
	// watched has each share under its group, its original, and whatever that has become through moves.
	watched map[item.ResourceID][]link
	due     map[link]time.Time
	// asked are those of them about which another device has made a request.
	asked map[link]bool
	// changed has the time at which each shared document, or copy, last got a version.
	changed map[item.ResourceID]time.Time
	// writes has the scopes in which this device is no admin, and so has no work that another could do first.
	writes map[vault.Scope]bool
	// outliving are the shares that only an admin can end, and whose documents have ended.
	outliving map[link]bool
}

// NewKeeper returns a keeper. Pass it every event of the vault through Handle, and call Run. Slack lengthens the pause in typing that it waits for.
func NewKeeper(s *Service, slack time.Duration) *Keeper {
	return &Keeper{service: s, slack: slack, wake: await.NewBell(), watched: map[item.ResourceID][]link{}, due: map[link]time.Time{}, asked: map[link]bool{}, changed: map[item.ResourceID]time.Time{}, writes: map[vault.Scope]bool{}, outliving: map[link]bool{}}
}

// Review looks for shares in a space whose records or notes have changed.
func (k *Keeper) Review(space authority.SpaceID) {
	for _, id := range k.service.Catalog.ReadableScopes(space) {
		team := vault.Scope{Space: space, ID: id}
		level, _ := k.service.Catalog.LevelIn(team) // an unknown space gives no rights
		if level < authority.Write {
			continue
		}
		links := k.service.linksIn(team)
		k.mu.Lock()
		k.writes[team] = level < authority.Admin
		for _, l := range links {
			k.watch(l, l.Resource, item.ResourceID(l.group.ID))
			k.schedule(l, 0)
		}
		k.mu.Unlock()
	}
}

// watch needs the lock.
func (k *Keeper) watch(l link, resources ...item.ResourceID) {
	for _, resource := range resources {
		if !slices.Contains(k.watched[resource], l) {
			k.watched[resource] = append(k.watched[resource], l)
		}
	}
}

func (s *Service) mayTend(team vault.Scope) bool {
	level, _ := s.Catalog.LevelIn(team) // an unknown space gives no rights
	return level == authority.Admin
}

// Handle takes one event of the vault. It never waits.
func (k *Keeper) Handle(e vault.Event) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if name, asked := strings.CutPrefix(e.Topic, askedTopic); asked { // Someone waits, so no device gives way.
		group, _ := item.ParseResourceID(name) // zero has no share
		for _, l := range k.watched[group] {
			k.asked[l] = true
			k.schedule(l, 0)
		}
	}
	for _, l := range slices.Concat(k.watched[e.Resource], k.watched[item.ResourceID(e.Scope.ID)]) {
		k.schedule(l, 0)
		if e.Kind == vault.Readable {
			k.changed[e.Resource] = time.Now()
		}
	}
}

// justChanged reports whether one side of a share has got a version since the last pause. Here too, the share's maker goes first.
func (k *Keeper) justChanged(l link, side item.ResourceID) bool {
	pause := typingPause + k.slack
	if k.service.Device.ID() != l.maker {
		pause += giveWay
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return time.Since(k.changed[side]) < pause
}

// schedule needs the lock. The share's maker goes first, and any other device only once all is quiet. That spares most duplicate work.
func (k *Keeper) schedule(l link, wait time.Duration) {
	if me := k.service.Device.ID(); me != l.maker && !k.writes[l.team] && !k.asked[l] {
		wait += giveWay + giveWay*time.Duration(me[0])/256
	}
	k.due[l] = time.Now().Add(wait)
	k.wake.Ring()
}

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for _, space := range k.service.Node.Spaces() {
		k.Review(space)
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.wake:
		}
		if await.Sleep(ctx, lookEvery) != nil {
			return
		}
		for _, l := range k.takeDue() {
			ctx := vault.WatchReads(ctx, k.service.Vault)
			trail, copies := k.service.Vault.Trail(l.original()), k.service.Vault.CopiesOf(l.original())
			k.mu.Lock()
			k.watch(l, slices.Concat(trail.Resources(), copies)...) // The end of a conflict copy may release a held file.
			all := slices.DeleteFunc(slices.Clone(k.watched[l.Resource]), func(other link) bool { return other.original() != l.original() })
			k.mu.Unlock()
			err := k.service.tend(ctx, l, &k.sums, nil, func(side item.ResourceID) bool { return k.justChanged(l, side) })
			if k.noteOutliving(l); err == nil {
				err = errors.Join(k.service.tellOfOthers(l, all), k.service.tellOfName(l))
			}
			if err == nil || errors.Is(err, errTyping) {
				err = errors.Join(err, k.service.answerRequests(ctx, l))
			}
			if err = errors.Join(err, vault.Overlooked(ctx)); err == nil || ctx.Err() != nil {
				continue
			}
			if !errors.Is(err, errNotCurrent) && !errors.Is(err, errTyping) && !errors.Is(err, vault.ErrNoKey) {
				k.service.Life.LogFailure("tending a share", err)
			}
			k.mu.Lock()
			k.schedule(l, retryAfter)
			k.mu.Unlock()
		}
	}
}

func (k *Keeper) takeDue() (due []link) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for l, at := range k.due {
		if time.Now().Before(at) {
			k.wake.Ring()
		} else {
			due = append(due, l)
			delete(k.due, l)
			delete(k.asked, l)
		}
	}
	return due
}

var errNotCurrent = schema.Errorf(schema.CodeUnavailable, "this device is not up to date").WithHint("try again when `harborline status` shows the space in sync")

// Tend does now, for the shares of one document, what a [Keeper] would do soon. It erases what [Service.Twins] has named, too.
func (s *Service) Tend(ctx context.Context, at locate.Document, named ...item.ID) (err error) {
	for _, l := range s.linksOf(at) {
		err = errors.Join(err, s.tend(ctx, l, new(sums), named, nil))
	}
	return err
}

// tend ends a share whose document has been deleted, moved away or erased, and brings any other into step.
// The copy is erased with the document, wherever that has been moved to since.
func (s *Service) tend(ctx context.Context, l link, known *sums, named []item.ID, justChanged func(item.ResourceID) bool) error {
	if !s.mayTend(l.team) {
		return s.endAsWriter(ctx, l)
	}
	if err := s.turns.Lock(ctx, l.Resource); err != nil {
		return err
	}
	defer s.turns.Unlock(l.Resource)
	trail := s.Vault.Trail(l.original())
	erased, copyErased := trail.Fate == vault.FateErased, s.Node.Eraser.WasErased(l.team.Space, l.group.ID, l.copyID())
	if grants := s.grantsOf(l); len(grants) > 0 && (erased || copyErased || s.wasDeleted(l)) {
		if _, err := s.revoke(l, authority.RecordID{}); err != nil {
			return err
		}
	} else if len(grants) > 0 {
		s.Life.LogFailure("preparing a share's end", s.prepareEnd(l, grants))
	}
	switch {
	case erased:
		return s.eraseCopy(ctx, l, trail.Last())
	case copyErased:
		return nil
	case !s.isCurrent(l):
		return errNotCurrent
	}
	r := s.newRound(ctx, l, known)
	r.named, r.justChanged = named, justChanged
	if err := r.run(item.ID{}); !errors.Is(err, vault.ErrNotFound) {
		return err
	}
	return nil // Its arrival is an event.
}

// isCurrent reports whether this device has all of a share's two scopes.
func (s *Service) isCurrent(l link) bool {
	return s.Node.Freshness(l.team.Space, l.team.ID).State.Current() && s.Node.Freshness(l.team.Space, l.group.ID).State.Current()
}
