package workload

import (
	"errors"
	"fmt"

	"harborline/internal/identity/memberlist"
)

// problems collects everything that is wrong, so that one attempt shows it all.
type problems []error

func (p *problems) addf(format string, args ...any) { *p = append(*p, fmt.Errorf(format, args...)) }

func within[N ~int | ~float64](p *problems, field string, value, least, most N) {
	if value >= least && value <= most {
		return
	}
	p.addf("%s is %v; it must be from %v to %v", field, value, least, most)
}

// Validate reports every field that is missing or out of range.
func (w Workload) Validate() error {
	p := new(problems)
	within(p, "duration_s", w.Duration, 0.1, maxSeconds)
	within(p, "community_peers", w.CommunityPeers, 1, maxPeers)
	within(p, "replace_after_s", w.ReplaceAfter, 0, maxSeconds)
	within(p, "the count of all destroy and drain events (each takes a spare community peer)", w.Spares(), 0, w.CommunityPeers/2)
	for i, share := range w.Providers {
		within(p, fmt.Sprintf("providers[%d]", i), share, 0.001, maxPeers)
	}
	within(p, "people", w.People, 1, maxPeers)
	within(p, "devices (each person has one)", w.Devices, max(w.People, 1), maxPeers)
	within(p, "spaces", w.Spaces, 1, maxSpaces)
	within(p, "space_size.zipf_s", w.SpaceSize.Zipf, 0, maxZipf)
	within(p, "space_size.min", w.SpaceSize.Min, 1, max(w.People, 1))
	within(p, "space_size.max", w.SpaceSize.Max, max(w.SpaceSize.Min, 1), maxPeers)
	within(p, "groups_per_space.mean", w.Groups.Mean, 0, maxGroups)
	within(p, "groups_per_space.max_depth", w.Groups.MaxDepth, 0, maxDepth)
	within(p, "public_fraction", w.PublicFraction, 0, 1)
	within(p, "preload.documents", w.Preload.Documents, 0, maxOperations)
	within(p, "preload.blobs_per_document", w.Preload.BlobsPerDocument, min(w.Preload.Documents, 1), maxBlobs)
	within(p, "blob_bytes.median", w.BlobBytes.Median, 1, maxBlobBytes)
	within(p, "blob_bytes.sigma", w.BlobBytes.Sigma, 0, maxSigma)
	within(p, "blob_bytes.max", w.BlobBytes.Max, MinBlobBytes, maxBlobBytes)
	within(p, "writes.blobs_per_s", w.Writes.BlobsPerSecond, 0, maxOperations)
	if w.Writes.BlobsPerSecond > 0 {
		within(p, "writes.blobs_per_write", w.Writes.BlobsPerWrite, 1, maxBlobs)
	}
	within(p, "writes.space_zipf_s", w.Writes.SpaceZipf, 0, maxZipf)
	within(p, "writes.document_zipf_s", w.Writes.DocumentZipf, 0, maxZipf)
	within(p, "writes.new_document_fraction", w.Writes.NewDocumentFraction, 0, 1)
	if base := w.Writes.BuildsOn; base != "" && base != Preloaded && base != Latest {
		p.addf("writes.builds_on is %q; it must be %q or %q", base, Preloaded, Latest)
	}
	within(p, "authority.changes_per_s", w.Authority.ChangesPerSecond, 0, maxOperations)
	within(p, "authority.revoke_fraction", w.Authority.RevokeFraction, 0, 1)
	within(p, "online_fraction", w.OnlineFraction, 0, 1)
	if w.Light != nil {
		within(p, "light.every", w.Light.Every, 1, 1_000_000)
		within(p, "light.budget_bytes", float64(w.Light.BudgetBytes), 1, 1e12)
	}
	if w.Typing != nil {
		w.Typing.validate(p)
	}
	within(p, "churn_per_s", w.Churn, 0, maxOperations)
	if w.Links != nil {
		w.Links.validate(p)
	}

	writes := w.Writes.PerSecond() * float64(w.Duration)
	for i, e := range w.Events {
		w.validateEvent(p, fmt.Sprintf("events[%d].", i), e)
		if e.Kind == Burst {
			writes += w.Writes.PerSecond() * (e.Factor - 1) * float64(min(e.For, w.Duration))
		}
		writes += float64(e.Documents)
	}
	if most := max(writes, max(w.Authority.ChangesPerSecond, w.Churn)*float64(w.Duration)); most > maxOperations {
		p.addf("the run has %.0f operations of one kind, and the most is %d; lower the rates or duration_s", most, maxOperations)
	}
	return errors.Join(*p...)
}

func (l *Links) validate(p *problems) {
	within(p, "links.loss_percent", l.LossPercent, 0, maxLossPercent)
	for _, role := range Roles() {
		total := 0.0
		for i, class := range l.Classes(role) {
			prefix := fmt.Sprintf("links.%s[%d].", role, i)
			within(p, prefix+"share", class.Share, 0, maxPeers)
			within(p, prefix+"up_mbit", class.Up, minMbit, maxMbit)
			within(p, prefix+"down_mbit", class.Down, minMbit, maxMbit)
			total += class.Share
		}
		if len(l.Classes(role)) > 0 && total == 0 {
			p.addf("links.%s has no class with a share above 0", role)
		}
	}
}

func (w Workload) validateEvent(p *problems, prefix string, e Event) {
	within(p, prefix+"at_s", e.At, 0, w.Duration)
	leastRank := 0
	switch e.Kind {
	case Burst:
		within(p, prefix+"factor", e.Factor, 1, maxFactor)
	case Import:
		leastRank = 1
		within(p, prefix+"documents", e.Documents, 1, maxOperations)
	case Cascade:
		leastRank = 1
		within(p, prefix+"grants", e.Grants, 1, maxGrants)
		within(p, prefix+"max_depth", e.MaxDepth, 0, maxDepth)
	case Suspend:
		within(p, prefix+"count", e.Count, 1, w.People-1)
		within(p, "members", w.Members, w.People, memberlist.MaxListings)
	case Reconnect, Partition:
		within(p, prefix+"fraction", e.Fraction, 0, 1)
	case Kill, Pause, Wipe:
		if e.Role != Community && e.Role != Device {
			p.addf("%srole is %q; it must be %q or %q", prefix, e.Role, Community, Device)
		}
		within(p, prefix+"count", e.Count, 1, w.Peers(e.Role))
	case Destroy, Drain:
		if e.Role != Community {
			p.addf("%srole is %q; it must be %q", prefix, e.Role, Community)
		}
		within(p, prefix+"count", e.Count, 1, w.CommunityPeers)
	case Upgrade:
		within(p, "the number of events (an upgrade allows no other)", len(w.Events), 1, 1)
		within(p, prefix+"for_s", e.For, 2, w.Duration-e.At)
	case Outage:
		within(p, prefix+"provider (its place in providers)", e.Provider, 1, len(w.Providers))
	default:
		p.addf("%skind is %q; it must be burst, import, reconnect, cascade, suspend, partition, kill, pause, wipe, destroy, drain, outage or upgrade", prefix, e.Kind)
	}
	within(p, prefix+"space_rank", e.SpaceRank, leastRank, w.Spaces)
	switch e.Kind {
	case Burst, Partition, Pause, Destroy, Drain, Outage:
		within(p, prefix+"for_s", e.For, 0.001, maxSeconds)
	default:
		within(p, prefix+"for_s", e.For, 0, maxSeconds)
	}
	if e.ForGood && e.Kind != Outage {
		p.addf("%sfor_good is only for an outage", prefix)
	}
	if e.Kind == Partition && w.partitionsAt(e.At) > MaxPartitions {
		p.addf("%sat_s: more than %d partitions overlap", prefix, MaxPartitions)
	}
}

func (w Workload) partitionsAt(t Seconds) (n int) {
	for _, e := range w.Events {
		if e.Kind == Partition && e.At <= t && t < e.At+e.For {
			n++
		}
	}
	return n
}
