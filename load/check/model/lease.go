package model

import (
	"slices"
	"time"
)

// DefaultLease is the lease of a space whose owners have not chosen one.
const DefaultLease = 60 * time.Second

// Raises reports whether a record is a setting that starts a rule set, and so says nothing of the lease.
func (r *Record) Raises() bool { return r.Kind == Setting && r.Lease == 0 }

// Lease returns for how long a peer with these records may serve without word from the hosts.
// The latest setting counts, or the shortest of several made at once. A retired device's or a former owner's can only shorten the default.
func (v *View) Lease() time.Duration {
	var leases []time.Duration
	for _, n := range v.space.settings {
		replaces := func(later *Node) bool { return later != n && v.Has(later) && v.space.Past([]ID{later.ID}).Has(n) }
		if !v.Has(n) || slices.ContainsFunc(v.space.settings, replaces) {
			continue
		}
		if leases = append(leases, n.Lease); !v.Live(n.signer) || slices.ContainsFunc(v.space.terms, func(t *Node) bool { return v.Has(t) && v.space.endsSeatOf(t, n) }) {
			leases = append(leases, DefaultLease)
		}
	}
	if len(leases) == 0 {
		return DefaultLease
	}
	return slices.Min(leases)
}
