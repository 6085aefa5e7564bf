package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// Report is the outcome of a whole run.
type Report struct {
	Checks map[ID]Result `json:"checks"`
	// Converged is the time from healing to the last change of anyone's records or documents.
	Converged time.Duration `json:"converged"`
	Exposure  Exposure      `json:"exposure"`
	// CutGrants is how many grants the largest revocation killed, and CutSpread
	// how long it took to be in force on the members linked to its issuer. On
	// several machines these and Exposure see only the issuer's own machine.
	CutGrants int           `json:"cut_grants"`
	CutSpread time.Duration `json:"cut_spread"`
}

// Verdicts returns each check's verdict by its name.
func (r Report) Verdicts() map[string]string {
	verdicts := map[string]string{}
	for id, result := range r.Checks {
		verdicts[string(id)] = string(result.Verdict)
	}
	return verdicts
}

// Passed reports whether every check passed.
func (r Report) Passed() bool {
	return !slices.ContainsFunc(IDs(), func(id ID) bool { return r.Checks[id].Verdict != Pass })
}

// Merge gives the verdicts of a run. No check passes unless every machine has
// contributed exactly one summary.
func Merge(summaries []Summary) Report {
	report := Report{Checks: map[ID]Result{}}
	found := tally{}
	var leaks exposures
	machines := map[int]bool{}
	for _, s := range summaries {
		found.add(s.Checks)
		leaks.add(s.Exposures)
		report.Converged = max(report.Converged, s.Converged)
		machines[s.Machine] = true
	}
	switch {
	case len(summaries) == 0:
	case len(machines) != len(summaries) || len(machines) != summaries[0].Machines:
		found.gap(fmt.Errorf("%d summaries from %d of %d machines", len(summaries), len(machines), summaries[0].Machines), IDs()...)
	case slices.ContainsFunc(summaries, func(s Summary) bool { return s.Unchecked }):
		for _, id := range IDs() {
			found.of(id).Gaps++
		}
	default: // With a summary missing, what its hosts hold would seem lost.
		all, misses := newInventory(summaries), missesOf(summaries)
		if len(summaries) > 1 {
			misses = append(misses, all.unhosted(compareMachines(summaries, all, found), misses)...)
			judgeTraces(summaries, found)
		}
		lost := found.of(NothingLost)
		if lost.noteFates(all.findFates(misses)); summaries[0].Sequel != "" {
			lost.Notes = append(lost.Notes, summaries[0].Sequel)
		}
	}
	for _, id := range IDs() {
		found.of(id).decide()
		report.Checks[id] = *found[id]
	}
	report.Exposure, report.CutGrants, report.CutSpread = leaks.percentiles(), leaks.Reach, leaks.Spread
	return report
}

// compareMachines checks that all machines hold the same of each space, and
// that it is what the authors wrote. It returns the scopes of which it is not.
func compareMachines(summaries []Summary, all *inventory, found tally) (incomplete []binID) {
	bySpace := map[uint64][]spaceDigest{}
	for _, s := range summaries {
		var digests []spaceDigest
		if len(s.Digests) == 0 {
			continue
		}
		if err := cbor.Unmarshal(s.Digests, &digests); err != nil {
			found.gap(fmt.Errorf("the digests of machine %d: %w", s.Machine, err), ExactHoldings, NothingLost)
		}
		for _, d := range digests {
			bySpace[d.Space] = append(bySpace[d.Space], d)
		}
	}
	if len(bySpace) == 0 {
		found.gap(fmt.Errorf("none of %d machines described a space", len(summaries)), ExactHoldings, NothingLost)
	}
	for space, digests := range bySpace {
		for scope, sums := range compareSpace(space, digests, found) {
			if bin := versionsBin(space, scope); !compareScope(space, sums, func() bool { return all.count(bin).onOneHost }, found) {
				incomplete = append(incomplete, bin)
			}
		}
	}
	return incomplete
}

// compareSpace judges the records of a space, and returns its digests by scope.
func compareSpace(space uint64, digests []spaceDigest, found tally) map[uint32][]scopeDigest {
	byScope := map[uint32][]scopeDigest{}
	var first *spaceDigest
	present, agreed := 0, true
	for i, d := range digests {
		for _, scope := range d.Scopes {
			byScope[scope.Scope] = append(byScope[scope.Scope], scope)
		}
		if present += d.Here; d.Here > 0 && first == nil {
			first = &digests[i]
		}
		agreed = agreed && (d.Here == 0 || d.Records == first.Records)
	}
	if first != nil {
		found.expect(agreed, ExactHoldings, "machines hold different records of space %010x", space)
		found.expect(!agreed || present >= first.Members, ExactHoldings, "%d of the %d connected members of space %010x hold it", present, first.Members, space)
	}
	return byScope
}

// compareScope reports whether some machine holds all that was saved. With too many unconfirmed writes the sums cannot tell, and onOneHost decides.
func compareScope(space uint64, digests []scopeDigest, onOneHost func() bool, found tally) (complete bool) {
	var authored uint32
	var held, doubtful []uint32
	for _, d := range digests {
		authored += d.Authored
		doubtful = append(doubtful, d.Doubtful...)
		if d.Holds && !slices.Contains(held, d.Held) {
			held = append(held, d.Held)
		}
	}
	found.expect(len(held) <= 1, ExactHoldings, "machines hold different versions of a scope in space %010x", space)
	if len(held) == 0 {
		held = []uint32{0}
	}
	complete = slices.ContainsFunc(held, func(sum uint32) bool { return isSubsetSum(sum-authored, doubtful) }) || len(doubtful) > maxDoubtful && onOneHost()
	found.expect(complete, NothingLost, "no machine holds all that was saved in a scope of space %010x", space)
	return complete
}

// isSubsetSum reports whether some of the values add up to sum. Of many values
// it tries only runs, since an author's writes arrive in order.
func isSubsetSum(sum uint32, values []uint32) bool {
	if sum == 0 {
		return true
	}
	if len(values) <= maxDoubtful {
		return len(values) > 0 && (isSubsetSum(sum, values[1:]) || isSubsetSum(sum-values[0], values[1:]))
	}
	for i := range values {
		rest := sum
		for _, v := range values[i:] {
			if rest -= v; rest == 0 {
				return true
			}
		}
	}
	return false
}
