package authority

import (
	"fmt"
	"slices"

	"harborline/internal/identity"
)

// A rule set after BaseRules begins with a raise: an owner's setting that names the set in place of a lease.
// Its form never changes, so every release can tell that a space has left it behind.
// A record or an item of a later set's form must have a raise to that set in its past.

// BaseRules is the last rule set that needs no raise, since every release that has levels knows it.
const BaseRules = 5

// Raises reports whether a record starts a later rule set, which Rules returns.
func (r *Record) Raises() bool { return r.kind == KindSetting && r.Rules() != 0 }

func (r *Record) checkSetting() error {
	if r.Raises() == (r.fields&hasLease != 0) || r.Raises() && (r.Rules() <= BaseRules || r.Rules() > maxRules) {
		return malformed("a setting has either a lease, or a rule set from %d to %d", BaseRules+1, maxRules)
	}
	return nil
}

const maxRules = 1<<16 - 1

// Raised returns the rule set that has been started, or zero. A raise does not count if its signer
// was cut by a record that had not seen it, so nobody who has been removed can stop a space with one.
func (g *Graph) Raised() (rules uint64) {
	for _, r := range g.raises {
		if len(g.Enders(r)) == 0 {
			rules = max(rules, r.Rules())
		}
	}
	return rules
}

// WouldRaise returns the rule set that a record would start if it were added, or zero.
func (g *Graph) WouldRaise(r *Record) uint64 {
	if !r.Raises() || g.screen(r) != nil || slices.ContainsFunc(r.Past(), func(id RecordID) bool { return !g.Has(id) }) {
		return 0
	}
	if _, err := g.resolveSetting(r, g.linksOf(r)); err != nil || len(g.Enders(r)) > 0 {
		return 0
	}
	return r.Rules()
}

// Raise returns an owner's record that starts a rule set.
func (g *Graph) Raise(signer *identity.Device, rules uint64) (*Record, error) {
	d, e, err := g.draft(KindSetting, signer)
	if err != nil {
		return nil, err
	} else if !e.person.owner() {
		return nil, fmt.Errorf("%w: only an owner can start a rule set", ErrForbidden)
	}
	d.Rules = rules
	return d.Sign(signer)
}
