package document

import (
	"encoding/binary"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// Action is what a version's author did. One that a reader does not know counts as [Saved].
type Action uint8

// The actions.
const (
	// Saved is an edit, a deletion, or an earlier release's rename: the parents show which.
	Saved Action = iota
	// Placed begins a document whose author meant to replace whatever had its path, and found nothing there.
	Placed
	// MovedHere begins a document that came from another scope.
	MovedHere
	// MovedAway is a deletion that is final: the document goes on as another one.
	MovedAway
	// Restored repeats an earlier version.
	Restored
	// Accepted and Declined end the review of a version that was set aside.
	Accepted
	Declined
	// Joined is what concurrent versions came to, with nobody's new words.
	Joined
	// Conflicted is Joined where they did not merge: what it lacks of them is in a conflict copy.
	Conflicted
	// Mirrored repeats a version that was written on the other side of a share with a guest.
	Mirrored
	// Renamed has its first parent's content, which still shows once that parent has been erased.
	Renamed
)

// Provenance is how a private version came about. Its times are by its author's clock.
type Provenance struct {
	Action Action
	// Written is when the version was made.
	Written time.Time
	// Lead is how far the clock of the space's hosts was ahead of its author's, if one was plainly wrong. With [Mirrored], that is the other side's author.
	// Its lowest bit is [UnsureLead].
	Lead time.Duration
	// Since is when the document took its path, in Unix nanoseconds, or zero if that is not known.
	Since int64
	// Successor, with [MovedAway], is the document's new resource.
	// It tells nothing to someone who cannot see the scope that holds it.
	Successor item.ResourceID
	// Origin, with [MovedHere], is the resource that it came from, or zero. It tells as little.
	Origin item.ResourceID
	// Edits is an editor's own record of what was typed. It means nothing here.
	Edits []byte
	Marks Marks
	// Shows, unless zero, is the version of another document whose content stands for this one's. It then has none of its own.
	Shows Shown
	// Asks are what merges up to this version have asked, and nobody has answered.
	Asks []Ask
}

// UnsureLead is set in a lead if only its author's clock speaks for the version's dates.
const UnsureLead time.Duration = 1

// Marks say how a version fares against those that are concurrent with it. Releases up to 0.5.0 set none.
type Marks uint8

// The marks. Their values are among a manifest's flags.
const (
	// Final is a deletion that wins over every edit which had not seen it.
	Final Marks = 1 << (iota + 4)
	// Mergeable is a whole file, which a peer may merge unasked. Chunks that an application cut are its own to merge.
	Mergeable
	// Apart was written out of touch with the other peers, or on a version that was no longer current.
	Apart
	// Unbased was made from a text that its document does not have. Its parents only give it a place in the history.
	Unbased

	allMarks = Final | Mergeable | Apart | Unbased

	// OwnChunks is content that an application cut. Releases up to 0.6.0 left it unmarked.
	// It is stored in the bit of [Final], which only a deletion has.
	OwnChunks Marks = 1
)

func (m Marks) flags() byte {
	if m.Has(OwnChunks) {
		m ^= OwnChunks | Final
	}
	return byte(m)
}

func parseMarks(flags byte) Marks {
	m := Marks(flags) & allMarks
	if m.Has(Final) && flags&flagDeleted == 0 {
		m ^= OwnChunks | Final
	}
	return m
}

// Has reports whether a mark is set.
func (m Marks) Has(mark Marks) bool { return m&mark != 0 }

// Shown is the version that a conflict copy shows. It is in the same scope.
type Shown struct {
	Resource item.ResourceID
	Version  item.ID
	Size     int64
}

// IsZero reports whether there is none.
func (s Shown) IsZero() bool { return s == Shown{} }

func (s Shown) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(flat.AppendKey(flat.AppendKey(b, s.Resource), s.Version), uint64(s.Size))
}

func parseShown(r *flat.Reader) Shown {
	return Shown{Resource: r.Key(), Version: r.Key(), Size: int64(r.Uint64())}
}

// movedHereFrom is how [MovedHere] is stored if it has an origin.
const movedHereFrom = MovedHere | 0x80

// withLead is set in a stored action that [Provenance.Lead] follows.
const withLead Action = 0x40

func (p *Provenance) append(b []byte) []byte {
	action := p.Action
	if action == MovedHere && p.Origin != (item.ResourceID{}) {
		action = movedHereFrom
	}
	if p.Lead == 0 && action&withLead == 0 {
		b = append(b, byte(action))
	} else {
		b = binary.BigEndian.AppendUint64(append(b, byte(action|withLead)), uint64(p.Lead))
	}
	b = binary.BigEndian.AppendUint64(b, uint64(p.Written.UnixNano()))
	b = binary.BigEndian.AppendUint64(b, uint64(p.Since))
	switch action {
	case MovedAway:
		b = flat.AppendKey(b, p.Successor)
	case movedHereFrom:
		b = flat.AppendKey(b, p.Origin)
	default:
	}
	return append(binary.BigEndian.AppendUint32(b, uint32(len(p.Edits))), p.Edits...)
}

func parseProvenance(r *flat.Reader) (p Provenance) {
	if p.Action = Action(r.Uint8()); p.Action&withLead != 0 {
		if p.Lead = time.Duration(r.Uint64()); p.Lead != 0 {
			p.Action &^= withLead
		}
	}
	p.Written, p.Since = time.Unix(0, int64(r.Uint64())), int64(r.Uint64())
	switch p.Action {
	case MovedAway:
		p.Successor = r.Key()
	case movedHereFrom:
		if p.Origin = r.Key(); p.Origin != (item.ResourceID{}) {
			p.Action = MovedHere
		}
	default:
	}
	if n := min(r.Uint32(), MaxEdits+1); n > 0 {
		p.Edits = r.Take(int(n))
	}
	return p
}
