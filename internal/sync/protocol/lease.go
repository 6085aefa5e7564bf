package protocol

import (
	"encoding/binary"
	"math"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
)

// Renew asks for all the receiver's records, in every space on the connection. The answer is Renewed.
type Renew struct{ Ask uint8 }

// Renewed follows the records that a Renew asked for.
type Renewed struct {
	Ask uint8
	// Clock is what a host's clock reads, in Unix nanoseconds, and Run names its start. Any other peer sends zeros.
	Clock int64
	Run   clocks.Run
	// Usual is the answer for every channel that Except does not list.
	Usual  Renewal
	Except []ChannelRenewal
}

// ChannelRenewal is the answer for one channel.
type ChannelRenewal struct {
	Channel Channel
	Renewal Renewal
}

// Renewal says that the sender is a witness and has sent all its records of a space.
// It is the age of the sender's lease in milliseconds, or one of the values below.
type Renewal uint32

// The renewals that pass no lease on.
const (
	// NoLease is from a sender that has none.
	NoLease Renewal = math.MaxUint32 - 1
	// NotRenewed says nothing at all. It is also the answer to a stranger, and about an unknown space.
	NotRenewed Renewal = math.MaxUint32
)

// RenewalOf rounds a lease's age up.
func RenewalOf(age time.Duration) Renewal {
	return Renewal(min((age+time.Millisecond-1)/time.Millisecond, time.Duration(NoLease)))
}

// Age returns the age of the sender's lease, if it has one.
func (r Renewal) Age() (time.Duration, bool) { return time.Duration(r) * time.Millisecond, r < NoLease }

// Check asks whether records that the receiver has been sent are confirmed. It replaces the last Check.
type Check struct {
	// Changes changed the space's hosts or its lease, and Cuts are the others.
	Cuts, Changes []authority.RecordID
}

// Checked answers a Check, after all the sender's records. More may follow.
type Checked struct {
	// Kept are durable on the sender, and Confirmed on a majority of the hosts.
	Kept, Confirmed []authority.RecordID
	// Unheard are some of the devices that may go on serving those whom the receiver's own cuts removed,
	// since they are not known to have heard that the space has hosts, or of its shorter lease.
	Unheard []identity.DeviceID
}

// Dismiss says that an admin has declined some void records.
type Dismiss struct{ IDs []authority.RecordID }

func (*Renew) tag() tag   { return tagRenew }
func (*Renewed) tag() tag { return tagRenewed }
func (*Check) tag() tag   { return tagCheck }
func (*Checked) tag() tag { return tagChecked }
func (*Dismiss) tag() tag { return tagDismiss }

func (m *Renew) encode(b []byte) ([]byte, [][]byte)   { return append(b, m.Ask), nil }
func (m *Dismiss) encode(b []byte) ([]byte, [][]byte) { return flat.AppendKeys(b, m.IDs), nil }

func (m *Renewed) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(b, m.Ask), uint64(m.Clock)), uint32(m.Run))
	b = binary.BigEndian.AppendUint32(b, uint32(m.Usual))
	b = binary.BigEndian.AppendUint16(b, uint16(len(m.Except)))
	for _, x := range m.Except {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(x.Channel)), uint32(x.Renewal))
	}
	return b, nil
}

func (m *Check) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(flat.AppendKeys(b, m.Cuts), m.Changes), nil
}

func (m *Checked) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(flat.AppendKeys(flat.AppendKeys(b, m.Kept), m.Confirmed), m.Unheard), nil
}

func (d *decoder) checked() *Checked {
	m := &Checked{Kept: d.recordIDs(2 * MaxRecords), Confirmed: d.recordIDs(2 * MaxRecords)}
	m.Unheard = flat.Keys[identity.DeviceID](&d.Reader)
	d.limit("devices", len(m.Unheard), MaxUnheard)
	return m
}

func (d *decoder) renewed() *Renewed {
	m := &Renewed{Ask: d.Uint8(), Clock: int64(d.Uint64()), Run: clocks.Run(d.Uint32()), Usual: Renewal(d.Uint32())}
	for range d.Count(8) {
		m.Except = append(m.Except, ChannelRenewal{Channel(d.Uint32()), Renewal(d.Uint32())})
	}
	return m
}
