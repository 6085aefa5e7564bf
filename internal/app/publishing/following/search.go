package following

import (
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/links"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
)

// A link names the hosts of its day. Once none of them serves the document, the network is asked for their successors.

// staleness is since when no host has served a document, and for how long none had at the last search. The document's lock guards it.
type staleness struct {
	since      time.Time
	searchedAt time.Duration
}

// searchIsDue reports whether to search now for a document that is followed. Each search waits twice as long as the last.
func (s *Service) searchIsDue(resource item.ResourceID) bool {
	value, stale := s.kept.stale.Load(resource)
	if !stale { // Most outages are over by the next attempt.
		return false
	}
	st := value.(*staleness)
	if !s.Mesh.Status().Attached { // This peer is offline, and should not be slow to search once it is back.
		*st = staleness{since: time.Now()}
		return false
	}
	age := time.Since(st.since)
	if st.searchedAt > 0 && age < st.searchedAt+min(max(st.searchedAt, maxFollowPause), maxSearchPause) {
		return false
	}
	st.searchedAt = age
	return true
}

// findHosts returns the community peers that serve a document. The others learn only the prefix of its ID.
func (s *Service) findHosts(ctx context.Context, resource item.ResourceID) []links.Host {
	return s.hostsIn(s.Mesh.AskForPublic(ctx, gate.Prefix(resource[:])), resource)
}

// hostsIn returns the peers whose answers to a search have a document.
func (s *Service) hostsIn(answers mesh.Fingerprints, resource item.ResourceID) (found []links.Host) {
	for key, shown := range answers {
		if len(shown) == 0 || !slices.Contains(shown, gate.FingerprintOf(resource, key)) {
			continue
		} else if address, _ := s.Mesh.Address(key); links.IsDialable(address) {
			found = append(found, links.Host{Key: key, Address: address})
		}
	}
	return found
}

// joinHosts returns as many as a link can hold of the hosts in two lists, those of the first first.
func joinHosts(first, second []links.Host) (hosts []links.Host) {
	for _, host := range slices.Concat(first, second) {
		if len(hosts) < links.MaxLinkHosts && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}
