package vault

import (
	"context"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Times and counts of thinning.
const (
	// thinAfter is how old a save is before its author's device thins it, and thinOthersAfter before an admin's does.
	thinAfter       = 10 * time.Minute
	thinOthersAfter = time.Hour
	// datingSlack is how much earlier than this device noted a save it may believe that save's own date. Its notes are a minute or so apart.
	datingSlack = 2 * time.Minute
	// LeastThinned is the fewest saves that are worth an erasure, and leastOfOpenSpell that for a spell which goes on.
	LeastThinned     = 8
	leastOfOpenSpell = 500
	// thinPage is how many versions are looked at for typing, at the least.
	thinPage = 64
)

// Retention says which versions a device thins.
type Retention struct {
	// Now is by this device's clock. It counts only as far as another peer's agrees.
	Now time.Time
	// KeepFor, unless zero, is how long any version is kept once it has been superseded.
	KeepFor time.Duration
	// Settled, if known, is how many versions the document had when it last had nothing to thin.
	Settled int
	// Before, if set, is called before versions of a document are erased. If it fails they stay.
	Before func(ctx context.Context, in Scope, resource item.ResourceID, doomed []item.ID) error
}

// Thin erases the versions of a document that retention does not keep. It returns how many, and
// whether time alone will make more of them due.
//
// Dates and the marks of typing are their authors' claims. So a version's age counts from when this device had it, and it
// goes only on the word of its own author's later work, or an admin's: nothing that another writer signs makes it superseded.
func (v *Vault) Thin(ctx context.Context, in Scope, resource item.ResourceID, policy Retention) (thinned int, more bool, _ error) {
	doc, _ := v.node.Reader.Document(in.Space, resource)
	if len(doc.Heads) != 1 || doc.SetAside > 0 || doc.Damaged {
		return 0, true, nil // A merge or a review may need any of them.
	}
	if v.node.Writes.State(in.Space, doc.Heads[0]) < replicate.Saved {
		return 0, true, nil // The erasure could overtake it, and leave the document on this disk alone.
	}
	if err := v.node.Eraser.MayThin(in.Space); err != nil {
		return 0, true, err
	}
	log, err := v.logToThin(in, resource, doc.Versions, policy)
	if err != nil {
		return 0, false, err
	}
	h, versions := v.authorship(in, log), make([]item.ID, len(log))
	for i, r := range log {
		versions[i] = r.Version
	}
	lead, compared := v.node.ClockLead(in.Space)
	if compared {
		h.held, compared = v.node.Reader.HeldBy(in.Space, versions)
	}
	if !compared {
		return 0, true, nil
	}
	now := policy.Now.Add(-lead)
	doomed, more := h.supersededSaves(now)
	if policy.KeepFor > 0 {
		doomed = append(doomed, h.expired(now.Add(-policy.KeepFor))...)
	}
	if doomed = codec.SortIDs(doomed); len(doomed) == 0 {
		return 0, more, nil
	}
	if policy.Before != nil {
		if err := policy.Before(ctx, in, resource, doomed); err != nil {
			return 0, true, err
		}
	}
	_, err = v.erasing(ctx, in, resource, func(x *eraser) error {
		x.optional = true
		return x.eraseVersions(item.Thinned, doomed)
	})
	return len(doomed), more, err
}

// logToThin returns as much of the end of a history as can have something to thin. Without a limit that is what is new,
// and all of the typing that leads up to it, so the cost does not grow with the rest.
func (v *Vault) logToThin(in Scope, resource item.ResourceID, versions int, policy Retention) (log []Revision, _ error) {
	if policy.KeepFor > 0 {
		return v.Log(in, resource)
	}
	fresh := 0
	if policy.Settled > 0 {
		fresh = versions - policy.Settled
	}
	read, wanted := map[item.ID]bool{}, map[item.ID]bool{}
	for before, size := (item.ID{}), thinPage; ; before, size = log[0].Version, max(thinPage, len(log)) {
		page, err := v.LogBefore(in, resource, before, size)
		if err != nil {
			return nil, err
		}
		for _, r := range slices.Backward(page) {
			read[r.Version] = true
			delete(wanted, r.Version)
			for _, parent := range r.Parents {
				if r.Typed && !read[parent] {
					wanted[parent] = true
				}
			}
		}
		if log = append(page, log...); len(page) < size || len(wanted) == 0 && len(log) >= fresh && !slices.ContainsFunc(log[:thinPage/2], isTyped) {
			return log, nil
		}
	}
}

func isTyped(r Revision) bool { return r.Typed }

// authorship is a history, oldest first, with who is behind each version.
type authorship struct {
	log   []Revision
	place map[item.ID]int
	// held has by when this device had each version.
	held []time.Time
	// person numbers each version's author, and admin says whether that device is one now.
	person []int
	admin  []bool
	// me is this device, with its person's number and whether it is an admin.
	me       identity.DeviceID
	myPerson int
	iAmAdmin bool
}

func (v *Vault) authorship(in Scope, log []Revision) *authorship {
	h := &authorship{log: log, place: make(map[item.ID]int, len(log)), me: v.me}
	type author struct {
		person int
		admin  bool
	}
	authors, people := map[identity.DeviceID]author{}, map[identity.PersonID]int{}
	look := func(device identity.DeviceID) author {
		a, known := authors[device]
		if !known {
			_ = v.node.Graph(in.Space, func(g *authority.Graph) {
				person, _ := g.PersonOf(device)
				if people[person] == 0 {
					people[person] = len(people) + 1
				}
				a = author{people[person], g.DeviceLevel(device, in.ID) == authority.Admin}
			})
			authors[device] = a
		}
		return a
	}
	h.myPerson, h.iAmAdmin = look(v.me).person, look(v.me).admin
	for i, r := range log {
		a := look(r.Author)
		h.place[r.Version], h.person, h.admin = i, append(h.person, a.person), append(h.admin, a.admin)
	}
	return h
}

// savedAt returns a save's own date, as far as that fits when this device had it.
func (h *authorship) savedAt(i int) time.Time {
	return h.held[i].Add(-min(max(h.held[i].Sub(h.log[i].Written), 0), datingSlack))
}

// supersededSaves returns the saves of typing that are due: those within a spell on
// which their own author typed on, with nobody else's changes coming in between.
func (h *authorship) supersededSaves(now time.Time) (due []item.ID, more bool) {
	typedOn, from := make([]bool, len(h.log)), 0
	for i, r := range h.log {
		if len(r.Parents) == 1 {
			if at, held := h.place[r.Parents[0]]; held && h.person[at] == h.person[i] {
				typedOn[at] = true
			}
		}
		if !h.iAmAdmin && h.person[i] != h.myPerson {
			from = i + 1 // Hosts refuse a writer's erasure of what a colleague's version may use.
		}
	}
	open := 0
	for i, spell := range Spells(h.log) {
		r, wait := h.log[i], thinAfter
		if r.Author != h.me {
			wait = thinOthersAfter
		}
		switch {
		case i < from || !r.Typed || !typedOn[i] || spell == r.Version:
		case now.Sub(h.savedAt(i)) < wait:
			more = true
		default:
			if due = append(due, r.Version); now.Sub(h.savedAt(h.place[spell])) < wait {
				open++
			}
		}
	}
	if len(due) < LeastThinned || open == len(due) && open < leastOfOpenSpell {
		return nil, more || open > 0
	}
	return due, more
}

// expired returns the versions that their own author or an admin superseded before some time.
func (h *authorship) expired(before time.Time) (due []item.ID) {
	const byAdmin, people = 1, 64
	// supersededBy has a bit for each person with a descendant that is old enough. Beyond the bits, only an admin's counts.
	supersededBy := make([]uint64, len(h.log))
	for i, r := range slices.Backward(h.log) {
		var own uint64
		if h.person[i] < people {
			own = 1 << h.person[i]
		}
		if supersededBy[i]&(own|byAdmin) != 0 && !r.Locked && h.held[i].Before(before) {
			due = append(due, r.Version)
		}
		passed := supersededBy[i]
		if !r.Locked && !r.Deleted && h.held[i].Before(before) { // A deletion can still be undone.
			if passed |= own; h.admin[i] {
				passed |= byAdmin
			}
		}
		for _, parent := range r.Parents {
			if at, held := h.place[parent]; held {
				supersededBy[at] |= passed
			}
		}
	}
	return due
}
