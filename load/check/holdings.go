package check

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/load/check/model"
)

// readBack is a saved write, and a reader to ask for it.
type readBack struct {
	*write
	reader *witness
	// first is set if another version of its document has been destroyed.
	first bool
}

func blobsOf(items []*content) []key {
	var blobs []key
	for _, c := range items {
		for _, blob := range c.Blobs {
			blobs = append(blobs, keyOf(blob.ID))
		}
	}
	return blobs
}

func (w *witness) expect(blobs []key, required bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if required {
		w.expected = append(w.expected, blobs)
	} else {
		w.optional = append(w.optional, blobs)
	}
}

// judgeItems works out what each scope must hold: every saved write, and
// whatever a permitted peer has. It returns the saved writes to read back.
func (e *ending) judgeItems(s *space, truth *model.View, members, former []standing, digest *spaceDigest, found tally) (reads []readBack) {
	byScope, shaken := map[model.ID][]*content{}, map[item.ResourceID]bool{}
	for _, scope := range truth.Scopes() {
		byScope[scope] = nil // holding nothing of a scope is something to compare too
	}
	for _, c := range s.items {
		if c.Kind.OfDocument() {
			byScope[c.Scope] = append(byScope[c.Scope], c)
		}
	}
	for scope, items := range byScope {
		holders := slices.DeleteFunc(slices.Clone(members), func(st standing) bool { return !truth.Holds(st.Device, scope) })
		readers := slices.DeleteFunc(slices.Clone(holders), func(st standing) bool {
			return truth.DeviceLevel(st.Device, scope) < model.Read || st.Community
		})
		sums := scopeDigest{Scope: uint32(keyOf(scope)), Holds: len(holders) > 0}
		var due []*content
		for _, c := range items {
			held := slices.ContainsFunc(holders, func(st standing) bool { return st.held[c] && st.lists(c) })
			w := e.machine.writes[keyOf(c.ID)]
			// What the workload gave up may be gone, but then from every holder.
			gone := !held && slices.ContainsFunc(holders, func(st standing) bool { return e.machine.excused(c, st.orders, never) })
			saved := w != nil && w.savedAt != never && !gone
			sums.count(c, held, saved, e.machine.peers[keyOf(c.Author)] != nil && !gone)
			if e.machine.givenUp.confirmed[keyOf(c.ID)] {
				judgeErased(c, holders, found)
			} else if gone {
				found.expect(!slices.ContainsFunc(holders, func(st standing) bool { return st.listed[c] }), ExactHoldings, "a peer still lists %v, which is gone", short(c.ID))
			}
			shaken[c.Resource] = shaken[c.Resource] || gone
			if held || saved {
				due = append(due, c)
			}
			if saved {
				e.mu.Lock()
				e.saved[c] = true
				e.mu.Unlock()
			}
			if saved && held {
				found.pass(NothingLost)
			} else if saved && (e.run.alone() || len(holders) > 0) {
				e.failUnread(found, failedRead{c, nil, fmt.Errorf("saved version %v by %v is on no connected permitted peer", short(c.ID), short(c.Author))})
			}
			if saved && len(readers) > 0 {
				reads = append(reads, readBack{w, otherThanAuthor(readers, c), false})
			}
		}
		digest.Scopes = append(digest.Scopes, sums)
		blobs := blobsOf(due)
		for _, st := range holders {
			if st.light { // It must hold every item, and list the blobs of exactly those that it holds whole.
				st.expect(blobsOf(slices.DeleteFunc(slices.Clone(due), func(c *content) bool { return !st.held[c] })), true)
			} else {
				st.expect(blobs, true)
			}
			// A version may add no blob, so the blob lists alone could miss it.
			if i := slices.IndexFunc(due, func(c *content) bool { return !st.held[c] && (!st.light || !st.listed[c]) }); i >= 0 {
				found.fail(ExactHoldings, "peer %v lacks item %v of scope %v in space %v", short(st.Device), short(due[i].ID), short(scope), short(s.id))
			}
		}
		if scope == s.id.Public() {
			for _, st := range former {
				st.expect(blobsOf(items), false) // anyone may hold these
			}
		}
	}
	for i, r := range reads {
		reads[i].first = shaken[e.machine.items[keyOf(r.Version)].Resource]
	}
	return reads
}

func otherThanAuthor(readers []standing, c *content) *witness {
	i := int(keyOf(c.ID) % uint64(len(readers)))
	if readers[i].Device == c.Author {
		i = (i + 1) % len(readers)
	}
	return readers[i].witness
}

// judgeBlobs compares a peer's own list with what it should hold.
func (e *ending) judgeBlobs(w *witness, found tally) {
	expected, optional := slices.Concat(w.expected...), slices.Concat(w.optional...)
	slices.Sort(expected)
	slices.Sort(optional)
	missing := without(slices.Compact(expected), w.blobs)
	extra := without(without(w.blobs, expected), optional)
	switch {
	case len(extra) > 0:
		c := e.machine.accounting(extra[0])
		if c == nil {
			found.fail(NoSideDoor, "peer %v lists blob %016x, which nothing accounts for", short(w.Device), extra[0])
			found.fail(ExactHoldings, "peer %v holds %d blobs too many, such as an orphan", short(w.Device), len(extra))
			return
		}
		found.fail(ExactHoldings, "peer %v holds %d blobs too many, such as one of item %v in scope %v of space %v", short(w.Device), len(extra), short(c.ID), short(c.Scope), short(c.Space))
	case len(missing) > 0:
		found.fail(ExactHoldings, "peer %v lacks %d blobs, such as %016x", short(w.Device), len(missing), missing[0])
	default:
		found.pass(ExactHoldings)
	}
}

func (st standing) noteLosses(truth *model.View) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for scope, c := range st.latest {
		if !truth.Holds(st.Device, scope) {
			st.lost = append(st.lost, c)
		}
	}
}

// judgeErasure looks on a peer's disk for the scopes that it has lost. Its blob
// list would not show them, because a peer stops listing long before it erases.
func judgeErasure(w *witness, found tally) {
	for _, c := range w.lost {
		if file, err := searchHome(w.Home, c.signature()); err != nil {
			found.gap(err, ExactHoldings)
		} else {
			found.expect(file == "", ExactHoldings, "peer %v still has item %v of lost scope %v in space %v on its disk", short(w.Device), short(c.ID), short(c.Scope), short(c.Space))
		}
	}
}

// without returns the elements of a that are not in b. Both are sorted.
func without(a, b []key) (rest []key) {
	for _, k := range a {
		for len(b) > 0 && b[0] < k {
			b = b[1:]
		}
		if len(b) == 0 || b[0] != k {
			rest = append(rest, k)
		}
	}
	return rest
}

// accounting finds an item that lists a blob. It is slow, and only for notes.
func (m *machine) accounting(blob key) *content {
	for _, c := range m.items {
		if slices.ContainsFunc(c.Blobs, func(b item.Blob) bool { return keyOf(b.ID) == blob }) {
			return c
		}
	}
	return nil
}

// readBack reads saved writes through the API, in random order, until all are
// done or the budget is spent.
func (e *ending) readBack(ctx context.Context) tally {
	rand.Shuffle(len(e.reads), func(i, j int) { e.reads[i], e.reads[j] = e.reads[j], e.reads[i] })
	slices.SortStableFunc(e.reads, func(a, b readBack) int { return cmp.Compare(flagIf(b.first, 1), flagIf(a.first, 1)) })
	stop := time.Now().Add(readBudget)
	return inParallel(e.reads, askers(), func(r readBack, found tally) {
		if time.Now().After(stop) {
			return
		}
		content, err := e.read(ctx, r)
		if err != nil {
			err = fmt.Errorf("peer %v cannot read saved version %v: %w", short(r.reader.Device), short(r.Version), err)
			e.failUnread(found, failedRead{e.machine.items[keyOf(r.Version)], r.reader, err})
		} else if r.Sum != [32]byte{} {
			found.expect(sha256.Sum256(content) == r.Sum, IntactContent, "peer %v reads other content than was written as %v", short(r.reader.Device), short(r.Version))
		}
	})
}

func (e *ending) read(ctx context.Context, r readBack) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// Two authors may have made the same path at once, so the resource names the document.
	c := e.machine.items[keyOf(r.Version)]
	return r.reader.Client.ReadAll(ctx, client.Doc{Scope: scopeName(c.space, c.Scope), Resource: c.Resource.String()}, r.Version.String())
}
