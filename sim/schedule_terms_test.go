package sim

import (
	"testing"

	"harborline/internal/authority"
	"harborline/tools/slow"
)

// changeTerms now and then has someone give another new terms: a lower level, no right to invite, or a distant last day.
func (r *schedule) changeTerms() {
	w := r.w
	by, to := pick(w, []*peer{r.owner, pick(w, r.people)}), pick(w, r.people[1:])
	terms := authority.Terms{
		Scope: pick(w, r.scopes[:3]), Level: pick(w, []authority.Level{authority.Read, authority.Write, authority.Admin}),
		CanShare: w.rand.IntN(2) == 0, Until: pick(w, []authority.EndDate{0, 4_000_000_000, 4_100_000_000}), Replaces: true,
	}
	if w.rand.IntN(4) > 0 || !by.running() {
		return
	}
	_, err := r.change(by, func(g *authority.Graph) ([]*authority.Record, error) {
		grant, all, err := g.GrantCard(by.device, to.device.Card(), terms)
		if err != nil {
			return nil, err
		}
		cuts, err := g.Replace(by.device, grant, all[len(all)-1])
		if err == nil && len(cuts) == 0 {
			err = authority.ErrNotFound // They have no more than that.
		}
		return append(all, cuts...), err
	})
	if err == nil {
		w.logf("%s gives %s new terms: %v on %.6s", by, to, terms.Level, terms.Scope)
	}
}

func TestFaultSchedulesWithNewTerms(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		runSchedule(t, seed, "", func(t *testing.T) {
			r := newSchedule(t, seed, 0, pace(seed%2))
			r.alsoAct = r.changeTerms
			r.play()
		})
	}
}
