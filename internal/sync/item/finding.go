package item

import (
	"harborline/internal/base/flat"
	"harborline/internal/identity"
)

// Finding is what a Verdict says of one peer's word that it held some versions while their author could still write.
type Finding struct {
	// Disputed is set if that word cannot be ordered against the author's removal. Otherwise it is dated after the removal.
	Disputed bool
	// Holder is that peer, and Date tells its words apart. Date is zero for a word with no date, and both if no peer has given one.
	Holder identity.DeviceID
	Date   [32]byte
}

// The dates of a dispute that was signed only because no judge had ruled: in good time, or on what a bundle brought.
var (
	Unheard  = [32]byte{1}
	InBundle = [32]byte{2}
)

// Provisional reports whether it is such a dispute.
func (f Finding) Provisional() bool { return f.Date == Unheard || f.Date == InBundle }

// MaxFindings bounds those of one Verdict.
const MaxFindings = 128

// Encode returns it as a Verdict's sealed part. Several may follow each other there.
func (f Finding) Encode() []byte {
	return flat.AppendKey(flat.AppendKey(flat.AppendBool(nil, f.Disputed), f.Holder), f.Date)
}

// ParseFindings reads a Verdict's sealed part.
func ParseFindings(b []byte) (list []Finding, ok bool) {
	r := flat.NewReader(b)
	for len(list) == 0 || r.Len() > 0 && len(list) < MaxFindings {
		list = append(list, Finding{Disputed: r.Bool(), Holder: r.Key(), Date: r.Key()})
	}
	return list, r.Done()
}

func isFinding(b []byte) bool { _, ok := ParseFindings(b); return ok }
