package protocol

import (
	"encoding/binary"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
)

const datedDomain = "dated receipt"

// Dated goes to the author of some versions, with their Receipt. It is the sender's signed word that it held them at a date.
type Dated struct {
	Date      clocks.Date
	IDs       []item.ID
	Signature [64]byte
}

// Evidence shows a host a Dated, once the author of its items has been cut.
type Evidence struct {
	Signer identity.DeviceID
	// Age is how long ago the date was, by the sender's clock.
	Age   time.Duration
	Dated *Dated
	// Witnessed is set in a space without hosts, if the sender is the signer and had the item before the cut came.
	Witnessed *Witnessed
}

// Witnessed says when a device got an item of some scope, and when it says so, both by its own stopwatch.
type Witnessed struct {
	Scope      authority.ScopeID
	Held, Sent clocks.Moment
}

// RunKey tells a fellow host the key with which the sender's process signs a second copy of each Dated.
type RunKey struct{ Key identity.DeviceID }

// Signer is a device, or a host's run key.
type Signer interface {
	Sign(domain string, msg []byte) [64]byte
}

// SignDated returns a device's word that it held some items at a date.
func SignDated(signer Signer, date clocks.Date, ids []item.ID) *Dated {
	m := &Dated{Date: date, IDs: ids}
	m.Signature = signer.Sign(datedDomain, m.appendBody(nil))
	return m
}

// Verify reports whether a device signed it.
func (m *Dated) Verify(signer identity.DeviceID) bool {
	return identity.Verify(signer, datedDomain, m.appendBody(nil), m.Signature)
}

func (m *Dated) appendBody(b []byte) []byte { return flat.AppendKeys(m.Date.AppendTo(b), m.IDs) }

// AppendTo encodes it.
func (m *Dated) AppendTo(b []byte) []byte { return append(m.appendBody(b), m.Signature[:]...) }

// ReadDated decodes one, and does not verify it.
func ReadDated(r *flat.Reader) *Dated {
	m := &Dated{Date: clocks.ReadDate(r), IDs: flat.Keys[item.ID](r)}
	copy(m.Signature[:], r.Take(len(m.Signature)))
	return m
}

func (*Dated) tag() tag    { return tagDated }
func (*Evidence) tag() tag { return tagEvidence }
func (*RunKey) tag() tag   { return tagRunKey }

func (m *RunKey) encode(b []byte) ([]byte, [][]byte) { return flat.AppendKey(b, m.Key), nil }

func (m *Dated) encode(b []byte) ([]byte, [][]byte) { return m.AppendTo(b), nil }

func (m *Evidence) encode(b []byte) ([]byte, [][]byte) {
	b = m.Dated.AppendTo(binary.BigEndian.AppendUint64(flat.AppendKey(b, m.Signer), uint64(m.Age)))
	if w := m.Witnessed; w != nil {
		b = w.Sent.AppendTo(w.Held.AppendTo(flat.AppendKey(b, w.Scope)))
	}
	return b, nil
}

func (d *decoder) dated() *Dated {
	m := ReadDated(&d.Reader)
	d.limit("clock readings", len(m.Date.Readings), clocks.MaxReadings)
	d.limit("item IDs", len(m.IDs), MaxIDs)
	return m
}

func (d *decoder) evidence() *Evidence {
	m := &Evidence{Signer: d.Key(), Age: time.Duration(d.Uint64()), Dated: d.dated()}
	if d.Len() > 0 {
		m.Witnessed = &Witnessed{Scope: d.Key(), Held: clocks.ReadMoment(&d.Reader), Sent: clocks.ReadMoment(&d.Reader)}
	}
	return m
}
