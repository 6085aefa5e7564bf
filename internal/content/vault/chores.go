package vault

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// owed is the work that one scope has left for Run.
type owed struct {
	queued bool
	// devices are readers to check for missing envelopes. backlog is the rest of a long list, and yields to devices and requests.
	devices, backlog []identity.DeviceID
	// everyone asks for this device's own epochs to go to all readers, and fanOut has those who are left.
	everyone bool
	fanOut   []identity.DeviceID
	requests []request
	// newcomers are the devices that this one admitted last.
	newcomers []identity.DeviceID
	// share asks for the publishing secrets to be sealed to new admins.
	share   bool
	refresh bool
	// bequeath asks for a look at what the owners' recovery keys open, and announce for the news of keys that opened unasked.
	bequeath, announce bool
	// topUp asks for the inventory to be brought up to date, and unlisted for a look at what it lacks for this device.
	topUp, unlisted bool
	// editions asks for the current public versions to be made whole for admins without history.
	editions bool
	// trim are the documents whose salvage may have blobs that nothing uses.
	trim []item.ResourceID
}

// chores is the scopes that have work for Run. Its lock guards every scope's owed.
type chores struct {
	mu    sync.Mutex
	queue []*scope
	wake  await.Bell
}

// later records work for the scope.
func (s *scope) later(add func(*owed)) {
	c := &s.v.chores
	c.mu.Lock()
	defer c.mu.Unlock()
	add(&s.owed)
	if !s.owed.queued {
		s.owed.queued, c.queue = true, append(c.queue, s)
	}
	c.wake.Ring()
}

// Run does the vault's background work, mainly sealing envelopes, until ctx ends.
func (v *Vault) Run(ctx context.Context) {
	var again <-chan time.Time
	for {
		if again == nil && v.rereads.any() {
			again = time.After(rereadEvery)
		}
		select {
		case <-ctx.Done():
			return
		case <-again:
			again = nil
			v.reread()
		case <-v.chores.wake:
			for ctx.Err() == nil && v.step() {
			}
		}
	}
}

// Drain does what Run would, and returns when nothing is left.
func (v *Vault) Drain() {
	for v.step() {
	}
}

// step gives one scope a bounded turn, and reports whether any had work.
func (v *Vault) step() bool {
	c := &v.chores
	c.mu.Lock()
	if len(c.queue) == 0 {
		c.queue = nil
		c.mu.Unlock()
		return false
	}
	s := c.queue[0]
	c.queue[0], c.queue = nil, c.queue[1:]
	work := s.owed
	s.owed = owed{newcomers: work.newcomers}
	c.mu.Unlock()
	if find(v.loaded(s.Space), s.ID) != s {
		return true
	}

	for _, r := range work.requests {
		v.report("answer a request for keys", s.answer(r))
	}
	if work.everyone {
		work.fanOut = s.readers()
	}
	backlog, fanOut := s.coverSome(slices.Concat(work.devices, work.backlog), s.tips), s.coverSome(work.fanOut, s.ownTips)
	if len(backlog)+len(fanOut) > 0 {
		s.later(func(o *owed) { o.backlog, o.fanOut = append(backlog, o.backlog...), fanOut })
	}
	if work.share {
		v.report("share publishing keys", s.sharePublishing())
	}
	if work.bequeath {
		v.report("seal keys to the owners", s.bequeathWhenCurrent())
	}
	if work.announce {
		s.announceUnlocked()
	}
	if work.topUp {
		v.report("list late writes", s.topUp())
	}
	if work.editions {
		v.report("copy public text for a new admin", v.supplyEditions(s.Space))
	}
	if work.unlisted {
		s.askForListings()
	}
	for _, resource := range slices.Compact(work.trim) {
		v.report("trim salvaged blobs", v.trim(s.Scope, resource))
	}
	if work.refresh {
		s.refreshPaths()
	}
	return true
}

// coverSome is cover for one turn's worth of devices, and returns the rest.
func (s *scope) coverSome(devices []identity.DeviceID, tips func() []*tip) (rest []identity.DeviceID) {
	n := min(len(devices), envelopeRun)
	s.v.report("supply keys", s.cover(devices[:n], tips, len(devices) > maxPromptReaders))
	return devices[n:]
}

// report logs a failure of background work. A device that still lacks a key asks again.
func (v *Vault) report(what string, err error) {
	if err != nil && !errors.Is(err, ErrForbidden) {
		v.config.Log.Warn("could not "+what, "error", err)
	}
}

// request is a device asking for the keys of some epochs.
type request struct {
	device identity.DeviceID
	epochs []item.ID
}

// asked keeps the latest request of each device.
func (s *scope) asked(device identity.DeviceID, epochs []item.ID) {
	s.later(func(o *owed) {
		o.requests = slices.DeleteFunc(o.requests, func(r request) bool { return r.device == device })
		if len(o.requests) < envelopeRun {
			o.requests = append(o.requests, request{device, epochs[:min(len(epochs), maxWantedEpochs)]})
		}
	})
}
