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

// Encode returns it as a Verdict's sealed part.
func (f Finding) Encode() []byte {
	return flat.AppendKey(flat.AppendKey(flat.AppendBool(nil, f.Disputed), f.Holder), f.Date)
}

// ParseFinding reads a Verdict's sealed part.
func ParseFinding(b []byte) (_ Finding, ok bool) {
	r := flat.NewReader(b)
	f := Finding{Disputed: r.Bool(), Holder: r.Key(), Date: r.Key()}
	return f, r.Done()
}

func isFinding(b []byte) bool { _, ok := ParseFinding(b); return ok }
