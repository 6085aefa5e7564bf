// Package resolve decides what work that was done apart comes to, and writes that
// as new versions: concurrent versions of one document, an edit that was set aside,
// an edit that a move left behind, and two documents that were put at one path.
//
// What does not merge is never dropped: it becomes a conflict copy, which
// shows the version that lost beside its document.
package resolve

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Settler writes as one device. It keeps no state, and is safe for concurrent use.
type Settler struct {
	Vault  *vault.Vault
	Node   *replicate.Node
	Device identity.DeviceID
	// Combine, if set, joins heads by the edits that were typed, and reports whether it has. It comes before any merge of texts.
	Combine func(context.Context, vault.Scope, item.ResourceID) (bool, error)
	// Combined, if set, returns the text that Combine would give all the heads, or nil.
	Combined func(context.Context, vault.Doc) ([]byte, error)
	// Remarks is needed only by a [Watcher].
	Remarks Remarks
}

// Heads returns the concurrent versions of a document that one [Settler.Join] takes.
func (s Settler) Heads(in vault.Scope, resource item.ResourceID) []item.ID {
	found, _ := s.Node.Reader.Document(in.Space, resource)
	if s.crossesErasure(in, resource) { // Earlier versions count as heads too.
		if shown, err := s.Vault.Stat(in, resource, item.ID{}); err == nil {
			found.Heads = shown.Heads
		}
	}
	return found.Heads[:min(len(found.Heads), MaxHeads)]
}

// crossesErasure reports whether a document has a head that was written without knowing of an erasure.
func (s Settler) crossesErasure(in vault.Scope, resource item.ResourceID) bool {
	return s.Node.Eraser.Any(in.Space, in.ID) && len(s.Vault.Crossed(in, resource)) > 0
}

// Delay returns how long heads should have been as they are before this device
// joins them unasked. It spares most duplicate work: the author of the first head
// goes first, then the other authors, then anyone. Duplicates are harmless.
func (s Settler) Delay(in vault.Scope, resource item.ResourceID, heads []item.ID) (delay time.Duration) {
	place := -1
	for i, head := range slices.Backward(heads) {
		entry, _ := s.Vault.Stat(in, resource, head) // one that does not open is nobody's
		if len(entry.Edits) > 0 {
			delay = typingPause
		}
		if entry.Author == s.Device {
			place = i
		}
	}
	if s.lackBase(in, resource, heads) {
		delay += holderPatience
	}
	switch {
	case place == 0:
		return delay
	case place > 0:
		return delay + turn
	}
	return delay + s.othersDelay()
}

// othersDelay is how long this device leaves other people's work to their own devices.
func (s Settler) othersDelay() time.Duration { return 2*turn + turn*time.Duration(s.Device[0])/256 }

// Join writes one version that follows heads, after saving each text that does not merge as a conflict copy.
func (s Settler) Join(ctx context.Context, in vault.Scope, resource item.ResourceID, heads []item.ID) error {
	return s.join(ctx, in, resource, heads, true)
}

// Merge is Join if the document's heads all merge. Otherwise it writes nothing.
func (s Settler) Merge(ctx context.Context, in vault.Scope, resource item.ResourceID) error {
	if heads := s.Heads(in, resource); len(heads) > 1 {
		return s.join(ctx, in, resource, heads, false)
	}
	return nil
}

func (s Settler) join(ctx context.Context, in vault.Scope, resource item.ResourceID, heads []item.ID, copies bool) error {
	if s.Node.Writes.IsUnsettled(in.Space, resource) { // A merge would send what may have to be dropped.
		if err := s.awaitOwnWork(ctx, in, resource); err != nil {
			return err
		} else if heads = s.Heads(in, resource); len(heads) < 2 {
			return nil
		}
	}
	return s.joinNow(ctx, in, resource, heads, copies)
}

func (s Settler) joinNow(ctx context.Context, in vault.Scope, resource item.ResourceID, heads []item.ID, copies bool) error {
	j := s.joiner(ctx, in, resource)
	shown, err := s.Vault.Stat(in, resource, item.ID{})
	switch {
	case err != nil || shown.Deleted || in.ID == in.Space.Public(): // Only a person publishes a text.
		return err
	case shown.Locked:
		return vault.ErrNoKey
	case len(shown.Crossed) > 0:
		heads = shown.Heads[:min(len(shown.Heads), MaxHeads)]
	}
	if s.Combine != nil {
		if combined, err := s.Combine(ctx, in, resource); err != nil {
			return err
		} else if rest := s.Heads(in, resource); combined && len(rest) > 1 {
			return s.joinNow(ctx, in, resource, rest, copies)
		} else if combined || len(shown.Crossed) == 0 && s.joinedMeanwhile(in, resource, heads, rest) {
			return nil
		}
	}
	if j.awaitsTeam(heads) {
		return nil
	}
	joined, losers, err := j.join(heads, 0)
	if err != nil || len(losers) > 0 && !copies {
		return err
	} else if len(shown.Crossed) == 0 && s.joinedMeanwhile(in, resource, heads, s.Heads(in, resource)) {
		return nil // A second join would be one more head for everyone to join.
	}
	if len(losers) == 0 && len(shown.Crossed) == 0 && j.leftToAnother(heads) {
		// If everyone joined heads that need no joining, their versions would be new heads for ever.
		if same, err := j.sameState(joined, &draft{Entry: shown}); same || err != nil {
			return err
		}
	}
	return j.conclude(joined, losers, heads)
}

// joinedMeanwhile reports whether one of the present heads follows all of some earlier ones. Their texts may clash though their edits did not.
func (s Settler) joinedMeanwhile(in vault.Scope, resource item.ResourceID, earlier, present []item.ID) bool {
	return slices.ContainsFunc(present, func(head item.ID) bool {
		return !slices.Contains(earlier, head) && ancestry.Of(&s.Node.Reader, in.Space, resource).Includes([]item.ID{head}, earlier)
	})
}

// conclude saves the losers as conflict copies, and then makes a draft the successor of some versions.
func (j *joiner) conclude(joined *draft, losers []*draft, versions []item.ID) error {
	action := document.Joined
	for _, loser := range losers {
		action = document.Conflicted
		if err := j.keepLoser(loser, joined.Path); err != nil {
			return err
		}
	}
	_, err := j.write(joined, versions, action)
	return err
}

// keepLoser saves a conflict copy. If the loser was made from an erased version, nothing shows which of its words were erased, so the copy waits for review.
func (j *joiner) keepLoser(loser *draft, beside string) (err error) {
	if slices.Contains(j.crossed(), loser.Version) {
		_, err = j.KeepForReview(j.ctx, loser.Entry, j.scope, conflictName(beside, loser.Version))
	} else {
		_, err = j.saveCopy(loser, j.scope, beside)
	}
	return err
}

// write makes a draft the successor of versions.
func (j *joiner) write(d *draft, versions []item.ID, action document.Action) (vault.Entry, error) {
	parents := append([]item.ID{d.Version}, slices.DeleteFunc(slices.Clone(versions), func(id item.ID) bool { return id == d.Version })...)
	w := vault.Write{Resource: j.resource, Parents: parents, Path: d.Path, Mode: d.Mode, Time: d.Time, Action: action}
	switch {
	case d.Deleted:
		return j.Vault.RemoveSeen(j.ctx, j.scope, j.resource, parents)
	case d.merged:
		w.Ask = d.ask(w.Path)
		return j.Vault.Put(j.ctx, j.scope, w, bytes.NewReader(d.text))
	default:
		return j.Vault.Amend(j.ctx, j.scope, w)
	}
}

// leftToAnother reports whether heads that agree are another device's to join. They belong to the author of
// the first that is itself such a join, if it may still write. Other authors may never join anything.
func (j *joiner) leftToAnother(heads []item.ID) bool {
	for _, head := range heads {
		if d, err := j.load(head); err == nil && j.mayWrite(d.Author, j.scope) && j.onlyJoins(d) {
			return d.Author != j.Device
		}
	}
	return false
}

func (s Settler) mayWrite(device identity.DeviceID, in vault.Scope) bool {
	return s.has(authority.Write, device, in)
}

func (s Settler) has(level authority.Level, device identity.DeviceID, in vault.Scope) (has bool) {
	_ = s.Node.Graph(in.Space, func(g *authority.Graph) { has = g.DeviceLevel(device, in.ID) >= level })
	return has
}

// onlyJoins reports whether a version has several parents, and equals one of them. In doubt it does.
func (j *joiner) onlyJoins(d *draft) bool {
	return len(d.Parents) > 1 && slices.ContainsFunc(d.Parents[:min(len(d.Parents), MaxHeads)], func(id item.ID) bool {
		parent, err := j.load(id)
		if err != nil {
			return true
		}
		same, err := j.sameState(d, parent)
		return same || err != nil
	})
}

// copySeed makes the ID of a conflict copy follow from its text's origin, so all the devices that make it make the same one.
func copySeed(origin item.ID) [32]byte {
	return sha256.Sum256(append([]byte("harborline conflict copy"), origin[:]...))
}

// ConflictCopy returns the document that was made of a version which lost a conflict.
func (s Settler) ConflictCopy(in vault.Scope, origin item.ID) (vault.Entry, error) {
	return s.Vault.Stat(in, copyOf(in, origin), item.ID{})
}

// hadCopy reports whether that was ever made.
func (s Settler) hadCopy(in vault.Scope, origin item.ID) bool {
	_, held := s.Node.Latest.Document(in.Space, copyOf(in, origin))
	return held || s.Node.Eraser.WasErased(in.Space, in.ID, copyOf(in, origin))
}

func copyOf(in vault.Scope, origin item.ID) item.ResourceID {
	return item.AnchorOf(in.Space, in.ID).Resource(copySeed(origin))
}

// KeepForReview gives a scope a version of another's whose document has been erased. It waits there like an edit that crossed a deletion.
func (s Settler) KeepForReview(ctx context.Context, version vault.Entry, in vault.Scope, path string) (vault.Entry, error) {
	for _, r := range s.Node.Reader.History(in.Space, copyOf(in, version.Version)) {
		if kept, err := s.Vault.Stat(in, item.ResourceID{}, r.ID); err != nil || !kept.Deleted {
			return kept, err
		}
	}
	content, err := s.Vault.Open(version.Scope, version.Resource, version.Version)
	if err != nil {
		return vault.Entry{}, err
	}
	return s.Vault.PutForReview(ctx, in, vault.Write{New: true, Seed: copySeed(version.Version), Path: path, Time: version.Time, Action: document.Mirrored}, content)
}

// saveCopy shows a losing version beside a path. Only in another scope does that take a copy of its content.
func (j *joiner) saveCopy(loser *draft, in vault.Scope, beside string) (vault.Entry, error) {
	origin, err := j.origin(loser)
	if err != nil {
		return vault.Entry{}, err
	}
	if made, err := j.ConflictCopy(in, origin); err == nil {
		return made, nil
	}
	w := vault.Write{
		New: true, Seed: copySeed(origin), Path: vault.ConflictName(beside, hex.EncodeToString(origin[:4])),
		Mode: loser.Mode, Time: loser.Time, Action: document.Conflicted,
	}
	if w.Ask, err = j.askOfCopy(loser); err != nil {
		return vault.Entry{}, err
	} else if in == loser.Scope {
		return j.Vault.PutCopy(j.ctx, w, loser.Entry)
	}
	content, err := j.Vault.Open(loser.Scope, loser.Resource, loser.Version)
	if err != nil {
		return vault.Entry{}, err
	}
	return j.Vault.Put(j.ctx, in, w, content)
}

// Copy is a version that did not merge, and the conflict copy that has its text.
type Copy struct {
	Of       item.ID
	Document vault.Entry
}

// Copies returns the conflict copies that were made with a version, and that nobody has deleted since.
func (s Settler) Copies(ctx context.Context, version vault.Entry) (copies []Copy) {
	j := s.joiner(ctx, version.Scope, version.Resource)
	for _, parent := range version.Parents[:min(len(version.Parents), MaxHeads)] {
		if d, err := j.load(parent); err == nil {
			origin, _ := j.origin(d) // on failure it is the parent, which has no copy
			if made, err := s.ConflictCopy(version.Scope, origin); err == nil && !made.Deleted {
				copies = append(copies, Copy{parent, made})
			}
		}
	}
	return copies
}

// Clashes counts the texts that were written at the same time as a document's current one, and that it lacks:
// its other heads, and the conflict copies that were made with it.
func (s Settler) Clashes(ctx context.Context, current vault.Entry) (n int) {
	for _, head := range current.Heads[min(1, len(current.Heads)):min(len(current.Heads), MaxHeads)] {
		if other, err := s.Vault.Stat(current.Scope, current.Resource, head); err != nil || !other.Deleted {
			n++
		}
	}
	if len(current.Heads) > 0 && (current.Action == document.Conflicted || current.Action == document.Joined) {
		n += s.joiner(ctx, current.Scope, current.Resource).copiesSinceLastEdit(current.Version)
	}
	return n + max(0, len(current.Heads)-MaxHeads)
}

// copiesSinceLastEdit counts the conflict copies of the joins that lead to a version. Several devices may have joined the same heads.
func (j *joiner) copiesSinceLastEdit(version item.ID) int {
	copies := map[item.ResourceID]bool{}
	j.history.Walk([]item.ID{version}, nil, func(r replicate.Revision) ancestry.Next {
		d, err := j.load(r.ID)
		if err != nil || d.Action != document.Conflicted && d.Action != document.Joined {
			return ancestry.Prune
		} else if d.Action == document.Conflicted {
			for _, made := range j.Copies(j.ctx, d.Entry) {
				copies[made.Document.Resource] = true
			}
		}
		return ancestry.Follow
	})
	return len(copies)
}
