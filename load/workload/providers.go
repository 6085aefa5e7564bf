package workload

import "fmt"

// ProviderName returns the name of the provider at a place in the workload's list, counted from 1.
func ProviderName(place int) string { return fmt.Sprint("provider-", place) }

// ProviderOf returns a peer's provider, or "" if it has none. Each has a run of community peers, in proportion to its share.
func (w Workload) ProviderOf(peer int) string {
	total := 0.0
	for _, share := range w.Providers {
		total += share
	}
	left := total * (float64(peer) + 0.5) / float64(w.CommunityPeers)
	for i, share := range w.Providers {
		if left -= share; left < 0 {
			return ProviderName(i + 1)
		}
	}
	return ""
}

// Repairs reports whether spaces get new hosts during the run.
func (w Workload) Repairs() bool {
	for _, e := range w.Events {
		if e.Fault().IsFinal() {
			return true
		}
	}
	return false
}

// Fault returns what an event does to each peer that it hits.
func (e Event) Fault() Kind {
	switch {
	case e.Kind != Outage:
		return e.Kind
	case e.ForGood:
		return Destroy
	}
	return Kill
}
