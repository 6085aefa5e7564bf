package mesh

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/identity"
)

var errBadListing = errors.New("a directory entry is malformed or not signed by its peer")

// directory is the list of community peers. Readers take a view and need no lock.
type directory struct {
	changed   func(before, after *view) // called with no lock held
	newcomers *rate.Limiter

	current atomic.Pointer[view]
	editing sync.Mutex
	left    *view      // what it listed before a change of network; it needs editing
	merging sync.Mutex // so that news heard from several peers at once is verified once
}

func newDirectory(saved []listing, changed func(before, after *view)) *directory {
	d := &directory{changed: changed, newcomers: rate.NewLimiter(newcomersPerSec, newcomerBurst)}
	d.current.Store(newView(saved))
	return d
}

func (d *directory) view() *view { return d.current.Load() }

// draft is a copy of a view that is being changed.
type draft struct {
	before   *view
	listings []listing // those of before, in place, and then the new ones
	added    map[identity.DeviceID]int
	crowding map[string]int
}

func (e *draft) find(key identity.DeviceID) *listing {
	i, ok := e.before.index(key)
	if !ok {
		if i, ok = e.added[key]; !ok {
			return nil
		}
	}
	return &e.listings[i]
}

// add lists an unknown key if there is room. A newcomer never displaces anyone.
func (e *draft) add(l listing) {
	if e.added == nil {
		e.added, e.crowding = make(map[identity.DeviceID]int), make(map[string]int)
		for i := range e.listings {
			if !e.listings[i].Gone {
				e.crowding[e.listings[i].Advert.Address]++
			}
		}
	}
	if len(e.listings) >= maxListings || (!l.Gone && e.crowding[l.Advert.Address] >= maxPerAddress) {
		return
	}
	if !l.Gone {
		e.crowding[l.Advert.Address]++
	}
	e.added[l.key()] = len(e.listings)
	e.listings = append(e.listings, l)
}

func (d *directory) edit(change func(*draft)) {
	d.editing.Lock()
	before := d.view()
	e := &draft{before: before, listings: slices.Clone(before.listings)}
	change(e)
	if slices.Equal(e.listings, before.listings) {
		d.editing.Unlock()
		return
	}
	after := newView(e.listings)
	d.current.Store(after)
	d.editing.Unlock()
	d.changed(before, after)
}

// merge takes in gossip. It checks the signature of each advert that is new here.
func (d *directory) merge(heard []listing) error {
	d.merging.Lock()
	defer d.merging.Unlock()
	now, known := time.Now(), d.view()
	var news []listing
	for _, l := range heard {
		old := known.find(l.key())
		if old != nil && !l.supersedes(old) {
			continue
		}
		if old == nil && (l.downFor(now) > forgetAfter || d.newcomers.Tokens() < 1) {
			continue
		}
		if !l.wellFormed() || ((old == nil || !l.sameAdvert(old)) && !l.signed()) {
			return errBadListing
		}
		news = append(news, l)
	}
	if len(news) == 0 {
		return nil
	}
	d.edit(func(e *draft) {
		for _, l := range news {
			switch old := e.find(l.key()); {
			case old == nil && d.newcomers.Allow():
				e.add(l)
			case old != nil && l.supersedes(old):
				if l.down() { // nobody signs a death, so its length is not taken on trust
					l.DownSince, l.Gone = now.UnixMilli(), false
				}
				*old = l
			}
		}
	})
	return nil
}

// follow makes some buckets of a device's copy match a community peer's. A device checks a signature
// only to settle two adverts of one key: a false address for any other fails at the handshake.
func (d *directory) follow(buckets bucketSet, heard []listing) (err error) {
	now := time.Now()
	d.edit(func(e *draft) {
		if d.left != nil && d.left.listsAny(heard) {
			err = errLeftNetwork
			return
		}
		listed := make(map[identity.DeviceID]bool, len(heard))
		for _, l := range heard {
			if !l.wellFormed() {
				continue
			}
			if listed[l.key()] = true; !l.Gone {
				l.DownSince = 0 // the outline would never tell of its return
			}
			old := e.find(l.key())
			if old == nil {
				e.add(l)
				continue
			}
			if !l.sameAdvert(old) && (!l.signed() || (!l.supersedes(old) && old.signed())) {
				l.Advert, l.Signature = old.Advert, old.Signature
			}
			*old = l
		}
		// What the peer does not list is kept as a last resort: it may itself have been wiped.
		for i := range e.listings {
			if l := &e.listings[i]; buckets.covers(l) && !listed[l.key()] && !l.Gone {
				l.DownSince, l.Gone = now.UnixMilli(), true
			}
		}
		e.forget(now)
	})
	return err
}

func (e *draft) forget(now time.Time) {
	e.listings = slices.DeleteFunc(e.listings, func(l listing) bool { return l.downFor(now) > forgetAfter })
}

// markDown records that the peer of an advert did not answer.
func (d *directory) markDown(tried *listing) {
	d.edit(func(e *draft) {
		if l := e.find(tried.key()); l != nil && l.sameAdvert(tried) && !l.down() {
			l.DownSince = time.Now().UnixMilli()
		}
	})
}

// age moves peers that stay down to gone, and at last out of the directory.
func (d *directory) age(now time.Time, goneAfter time.Duration) {
	d.edit(func(e *draft) {
		for i := range e.listings {
			l := &e.listings[i]
			l.Gone = l.Gone || l.downFor(now) > goneAfter
		}
		e.forget(now)
	})
}

// setOwn lists this peer itself, whatever the caps.
func (d *directory) setOwn(own listing) {
	d.edit(func(e *draft) {
		if old := e.find(own.key()); old != nil {
			*old = own
		} else {
			e.listings = append(e.listings, own)
		}
	})
}
