package vault

import (
	"bytes"
	"context"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/blame"
	"harborline/internal/content/document"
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
	// maxBlamed is the longest text in which it is followed who typed what. No editor saves a longer one.
	maxBlamed = 2 << 20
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
// Where people typed together, what one took out of another's typing stays too.
func (v *Vault) Thin(ctx context.Context, in Scope, resource item.ResourceID, policy Retention) (thinned int, more bool, _ error) {
	doc, _ := v.node.Reader.Document(in.Space, resource)
	if len(doc.Heads) != 1 || doc.SetAside > 0 || doc.Damaged || len(doc.Unseen) > 0 && len(v.Crossed(in, resource)) > 0 {
		return 0, true, nil // A merge or a review may need any of them.
	}
	if v.node.Writes.State(in.Space, doc.Heads[0]) < replicate.Saved {
		return 0, true, nil // The erasure could overtake it, and leave the document on this disk alone.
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
	doomed, more := h.supersededSaves(now, func(r Revision) ([]byte, error) { return v.textToBlame(in, resource, r) })
	if policy.KeepFor > 0 {
		doomed = append(doomed, v.pairDeclines(in, log, h.expired(now.Add(-policy.KeepFor)))...)
	}
	if len(doomed) > 0 {
		awaited, err := v.awaitedByAsks(Doc{in, resource})
		if err != nil {
			return 0, true, err
		}
		doomed = without(doomed, awaited)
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
		return x.eraseVersions(ctx, item.Thinned, doomed)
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

// supersededSaves returns the saves of typing that are due: those within a spell, on which their own author typed on.
func (h *authorship) supersededSaves(now time.Time, read func(Revision) ([]byte, error)) (due []item.ID, more bool) {
	// From alone on, the history is one person's.
	alone := len(h.log)
	for alone > 0 && h.person[alone-1] == h.person[len(h.log)-1] {
		alone--
	}
	saves, spells := h.saves(), Spells(h.log)
	typedOn, typedIn, disputed := h.typedOn(saves, spells), map[item.ID]bool{}, map[item.ID]bool{}
	for i, r := range h.log {
		for _, parent := range r.Parents {
			disputed[parent] = disputed[parent] || r.Action == document.Conflicted || r.Action == document.Accepted
		}
		typedIn[spells[i]] = typedIn[spells[i]] || r.Author == h.me
	}
	inOpenSpell := make([]bool, len(h.log))
	for i, r := range h.log {
		wait := thinOthersAfter
		if r.Author == h.me || i < alone && typedIn[spells[i]] {
			wait = thinAfter
		}
		switch {
		case !h.iAmAdmin && (i < alone || h.person[i] != h.myPerson): // Hosts refuse a writer's erasure of what a colleague's version may use.
		case !r.Typed || !typedOn[i] || spells[i] == r.Version:
		case disputed[r.Version]: // A conflict copy may show it.
		case now.Sub(h.savedAt(i)) < wait:
			more = true
		default:
			saves[i].Doomed, inOpenSpell[i] = true, now.Sub(h.savedAt(h.place[spells[i]])) < wait
		}
	}
	worthErasing := func() (due []item.ID) {
		open := 0
		for i, save := range saves {
			if save.Doomed {
				if due = append(due, h.log[i].Version); inOpenSpell[i] {
					open++
				}
			}
		}
		if len(due) < LeastThinned || open == len(due) && open < leastOfOpenSpell {
			due, more = nil, more || open > 0
		}
		return due
	}
	if due = worthErasing(); len(due) == 0 || !slices.ContainsFunc(saves[:alone], func(s blame.Save) bool { return s.Doomed }) {
		return due, more // No colleague's save goes, so all their typing stays.
	}
	blame.Reprieve(saves, func(i int) ([]byte, error) { return read(h.log[i]) })
	due = worthErasing()
	return due, more
}

// saves returns the shape of the history.
func (h *authorship) saves() []blame.Save {
	saves := make([]blame.Save, len(h.log))
	for i, r := range h.log {
		saves[i] = blame.Save{Person: h.person[i], AfterGap: r.AfterGap}
		for _, parent := range r.Parents {
			if at, held := h.place[parent]; held {
				saves[i].Parents = append(saves[i].Parents, at)
			}
		}
	}
	return saves
}

// typedOn reports, for each save, whether a later one of the same spell and person builds on it.
func (h *authorship) typedOn(saves []blame.Save, spells []item.ID) []bool {
	typedOn, builders := make([]bool, len(saves)), make([]uint64, len(saves))
	for i, save := range slices.Backward(saves) {
		own := h.bitOf(i)
		typedOn[i] = typedOn[i] || builders[i]&own != 0
		for _, parent := range save.Parents {
			if spells[parent] == spells[i] {
				builders[parent] |= builders[i] | own
				typedOn[parent] = typedOn[parent] || h.person[parent] == h.person[i]
			}
		}
	}
	return typedOn
}

// bitOf returns a bit that stands for a version's person, or none if there are too many people. The lowest is nobody's.
func (h *authorship) bitOf(i int) uint64 { return 1 << h.person[i] }

func (v *Vault) textToBlame(in Scope, resource item.ResourceID, r Revision) ([]byte, error) {
	if r.Locked || r.Deleted || r.Size > maxBlamed {
		return nil, ErrNotFound
	}
	content, err := v.Open(in, resource, r.Version)
	if err != nil {
		return nil, err
	}
	text := bytes.NewBuffer(make([]byte, 0, r.Size))
	_, err = content.WriteTo(text)
	return text.Bytes(), err
}

// expired returns the versions that their own author or an admin superseded before some time.
func (h *authorship) expired(before time.Time) (due []item.ID) {
	const byAdmin = 1
	// supersededBy has a bit for each person with a descendant that is old enough. Beyond the bits, only an admin's counts.
	supersededBy := make([]uint64, len(h.log))
	for i, r := range slices.Backward(h.log) {
		own := h.bitOf(i)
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
