package history

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/store"
)

// A version's date is stored with it, and a start reads nothing of an archived version. Until a lease has followed the version,
// that date may be all that shows it to be older than a removal. So it gets an entry of its own for that time.

// maxKeptDates is how many arrivals can wait for a lease and still get such entries. More are a backlog of old work, which its hosts can date.
const maxKeptDates = 4096

func arrivalByRef(a arrival, ref store.Ref) int { return cmp.Compare(a.ref, ref) }

// keepDate comes before an item is archived.
func (as *Arrivals) keepDate(e *Entry) {
	s := as.space
	i, found := slices.BinarySearchFunc(as.recent, e.Ref, arrivalByRef)
	if !found || as.recent[i].id != e.ID || as.recent[i].kept != 0 || len(as.recent) > maxKeptDates || s.n.process.Opening() || s.Hostless() {
		return
	}
	a := &as.recent[i]
	b := binary.BigEndian.AppendUint64(flat.AppendKey(layout.Meta(layout.TagKeptDate, s.id, 128), a.id), uint64(a.ref))
	b = binary.BigEndian.AppendUint64(flat.AppendBool(b, a.afterRevocation), uint64(a.clock.UnixNano()))
	a.kept, _ = s.n.disk.Append(a.date.AppendTo(b)) // On a full disk it lasts as long as the process.
}

// RestoreDate reads such an entry at the start.
func (as *Arrivals) RestoreDate(r *flat.Reader, kept store.Ref) {
	a := arrival{id: r.Key(), ref: store.Ref(r.Uint64()), afterRevocation: r.Bool(), clock: time.Unix(0, int64(r.Uint64())), date: clocks.ReadDate(r)}
	a.now, a.restored, a.kept = as.space.n.process.Now(), true, kept
	as.keptDates = append(as.keptDates, a)
}

// resumeDates puts those that are still needed among the recent arrivals, and drops the rest.
func (as *Arrivals) resumeDates() {
	for _, a := range as.keptDates {
		switch i, found := slices.BinarySearchFunc(as.recent, a.ref, arrivalByRef); {
		case found && as.recent[i].kept == 0:
			as.recent[i].kept = a.kept
		case found:
			as.dropDate(a)
		default:
			as.recent = slices.Insert(as.recent, i, a)
		}
	}
	as.keptDates = nil
}

func (as *Arrivals) dropDate(a arrival) {
	if a.kept != 0 {
		as.space.n.disk.Discard(a.kept)
	}
}
