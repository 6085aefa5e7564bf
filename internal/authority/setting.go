package authority

import (
	"fmt"
	"slices"

	"harborline/internal/identity"
)

// LeaseSeconds is how long a peer may go on serving a space without word from a majority
// of its hosts. A setting record carries it so that every peer sees it. No rule depends on it.
type LeaseSeconds uint32

// The lengths that a lease can have.
const (
	MinLease     LeaseSeconds = 15
	DefaultLease LeaseSeconds = 60
	MaxLease     LeaseSeconds = 30 * 24 * 60 * 60
	// NoLease lets peers serve for as long as they are cut off.
	NoLease LeaseSeconds = 1<<32 - 1
)

func (l LeaseSeconds) valid() bool { return l >= MinLease && l <= MaxLease || l == NoLease }

// setting is a setting record.
type setting struct {
	record *Record
	signer *enrolment
}

func (g *Graph) resolveSetting(r *Record, l links) (*setting, error) {
	by, err := g.authorityOf(r, l)
	if err == nil && !by.owner {
		err = malformed("a setting is made by an owner")
	}
	return &setting{r, by.signer}, err
}

// addSetting keeps only the settings that no other has in its past.
func (g *Graph) addSetting(s *setting) {
	if s.record.Raises() {
		g.raises = append(g.raises, s.record)
		return
	}
	replaces := func(old *setting) bool { return g.Covers([]RecordID{s.record.id}, old.record.id) }
	g.settings = append(slices.DeleteFunc(g.settings, replaces), s)
}

// Lease returns the length of the space's lease: that of the latest setting, or the shortest
// of several made at once. One whose device is retired, or whose seat has ended, can only shorten the default.
func (g *Graph) Lease() LeaseSeconds {
	if len(g.settings) == 0 {
		return DefaultLease
	}
	lease := NoLease
	for _, s := range g.settings {
		if lease = min(lease, s.record.Lease()); s.signer.dead || g.earliest(g.unseaters(s.signer.person, s.record)) != nil {
			lease = min(lease, DefaultLease)
		}
	}
	return lease
}

// LeaseRestsOn reports whether retiring a device would shorten the lease.
func (g *Graph) LeaseRestsOn(device identity.DeviceID) bool {
	return g.Lease() > DefaultLease && slices.ContainsFunc(g.settings, func(s *setting) bool { return s.signer.chain.Contains(device) })
}

// SetLease returns an owner's record that changes the length of the lease.
func (g *Graph) SetLease(signer *identity.Device, lease LeaseSeconds) (*Record, error) {
	d, e, err := g.draft(KindSetting, signer)
	switch {
	case err != nil:
		return nil, err
	case !e.person.owner():
		return nil, forbidden("only an owner can change a space's lease")
	case !lease.valid():
		return nil, fmt.Errorf("%w: a lease lasts from %d seconds to %d days, or for ever", ErrMalformed, MinLease, MaxLease/(24*60*60))
	}
	d.Lease = lease
	return d.Sign(signer)
}
