package clocks

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/identity"
)

// MaxReadings bounds a Date.
const MaxReadings = 16

// Host names a host's clock, by the start of its device's ID.
type Host uint64

// HostOf returns the name of a device's clock.
func HostOf(device identity.DeviceID) Host { return Host(binary.BigEndian.Uint64(device[:])) }

// Run names one start of a host's process. Its clock can be reset only between two.
type Run uint32

// RunOf returns the name of the run that began at some time.
func RunOf(start time.Time) Run { ns := start.UnixNano(); return Run(ns ^ ns>>32) }

// Reading is the latest that a host's clock can have read at some moment, in Unix nanoseconds.
type Reading struct {
	Host Host
	At   int64
	// Run is the one whose clock it goes by.
	Run Run
}

// Date is a moment by the clocks of some hosts. The first reading is the most recent: that of the peer's own
// clock if it is a host. No other device's clock is ever in one, since its error would tell who the device is.
type Date struct {
	Readings []Reading
	// Witness is set if it is by a host that has forgotten nothing. That had not voted for a cut which it did not know of.
	Witness bool
	// Unpledged is set if that host had not given its word for a next roster either.
	Unpledged bool
	// Doubt is how much later any of the clocks can have read, if they have run apart as fast as the lease allows. Zero is unknown.
	Doubt time.Duration
	// Slack is how much earlier any of them can have read, unless it runs slower than the peer's.
	Slack time.Duration
	// Before, unless it is zero, names a cut that had not yet reached the peer. That orders the two with no clock, if the cut cannot have been confirmed without it.
	Before [32]byte
}

// The bits of a date's first byte.
const (
	isWitness = 1 << iota
	hasDoubt
	hasBefore
	hasSlack
	isUnpledged
)

// Add takes a host's reading for the moment when this peer's clock reads now. forAnother is set if another
// peer is to show the date, so that no judge need ever learn how this one's clock has run since.
func (d *Date) Add(host Host, c *Comparison, now time.Time, forAnother bool) {
	var allowed time.Duration
	if forAnother {
		allowed = c.limit(now).Sub(c.Latest(now))
	}
	d.Readings = append(d.Readings, Reading{host, c.Latest(now).Add(allowed).UnixNano(), c.Run})
	d.Doubt, d.Slack = max(d.Doubt, c.Doubt(now)-allowed, 1), max(d.Slack, c.Slack(now)+allowed)
}

// IsZero reports whether it has no reading.
func (d Date) IsZero() bool { return len(d.Readings) == 0 }

// ID names its readings. It is zero if it has none.
func (d Date) ID() (id [32]byte) {
	if d.IsZero() {
		return id
	}
	return sha256.Sum256(Date{Readings: d.Readings}.AppendTo(nil))
}

func (d Date) by(host Host) (Reading, bool) {
	i := slices.IndexFunc(d.Readings, func(r Reading) bool { return r.Host == host })
	if i < 0 {
		return Reading{}, false
	}
	return d.Readings[i], true
}

// AppendTo encodes the date.
func (d Date) AppendTo(b []byte) []byte {
	var flags byte
	if d.Witness {
		flags = isWitness
	}
	if d.Unpledged {
		flags |= isUnpledged
	}
	at := len(b)
	if b = append(b, flags); d.Doubt != 0 {
		b[at] |= hasDoubt
		b = binary.BigEndian.AppendUint64(b, uint64(d.Doubt))
	}
	if d.Before != [32]byte{} {
		b[at] |= hasBefore
		b = append(b, d.Before[:]...)
	}
	if d.Slack != 0 {
		b[at] |= hasSlack
		b = binary.BigEndian.AppendUint64(b, uint64(d.Slack))
	}
	b = append(b, byte(len(d.Readings)))
	for _, r := range d.Readings {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(r.Host)), uint64(r.At))
		b = binary.BigEndian.AppendUint32(b, uint32(r.Run))
	}
	return b
}

// ReadDate decodes one.
func ReadDate(r *flat.Reader) (d Date) {
	flags := r.Uint8()
	if d.Witness, d.Unpledged = flags&isWitness != 0, flags&isUnpledged != 0; flags&hasDoubt != 0 {
		d.Doubt = time.Duration(r.Uint64())
	}
	if flags&hasBefore != 0 {
		d.Before = r.Key()
	}
	if flags&hasSlack != 0 {
		d.Slack = time.Duration(r.Uint64())
	}
	for range r.Uint8() {
		d.Readings = append(d.Readings, Reading{Host(r.Uint64()), int64(r.Uint64()), Run(r.Uint32())})
	}
	return d
}
