package authority

import (
	"fmt"
	"strings"

	"harborline/internal/identity"
)

// Names gives the words for people, scopes and dates. Records hold no names.
type Names struct {
	Person func(identity.PersonID) string
	Scope  func(ScopeID) string
	Date   func(EndDate) string
	Team   func(TeamID) string
}

// Text puts the explanation in a sentence or two.
func (e Explanation) Text(n Names) string {
	person, scope := n.Person(e.Person), n.Scope(e.Scope)
	var text string
	switch {
	case e.Owner:
		return person + " is an owner of the space."
	case e.Public && e.Wanted <= Read:
		return "Anyone may read what is published."
	case e.Public && !e.Allowed:
		text = "Only the space's admins may publish, and " + person + " is not one."
	case len(e.Routes) == 0 && e.Level == Hold: // Rule 19.
		text = fmt.Sprintf("%s has hold on %s until the hosts have agreed to go on without it.", person, scope)
	case len(e.Routes) == 0:
		text = fmt.Sprintf("No live grant gives %s access to %s.", person, scope)
	case e.Allowed:
		text = e.Routes[0].Text(n) + "."
	default:
		text = fmt.Sprintf("%s has only %s on %s: %s.", person, e.Level, scope, e.Routes[0].Text(n))
	}
	if e.Unseated {
		text += " " + person + " is no longer an owner."
	}
	if len(e.Ended) > 0 {
		last := e.Ended[len(e.Ended)-1]
		end := "the last day has passed"
		if last.EndedBy.ID != (RecordID{}) {
			end = last.EndedBy.Text(n)
		}
		text += fmt.Sprintf(" %s, but %s.", last.Text(n), end)
	}
	return text
}

// Text tells the route from the owner down, as clauses.
func (r Route) Text(n Names) string {
	var clauses []string
	for _, step := range r.Steps {
		for i := range step.Ancestors {
			clauses = append(clauses, step.Ancestors[len(step.Ancestors)-1-i].Text(n))
		}
		clauses = append(clauses, step.Grant.Text(n))
	}
	return strings.Join(clauses, "; ")
}

// Text tells the grant as a clause.
func (x Grant) Text(n Names) string {
	var audience, sharing string
	if x.To.Scope == (ScopeID{}) {
		audience = n.Person(x.To.Person)
	} else {
		audience = "everyone in " + n.Scope(x.To.Scope)
	}
	if x.Team != (TeamID{}) {
		if sharing = " as a member of the team "; x.CanShare || x.Level == Admin {
			sharing = " as a lead of the team "
		}
		sharing += n.Team(x.Team)
	} else if x.CanShare {
		sharing = " with the right to share it"
	}
	if x.Until != 0 {
		sharing += " until " + n.Date(x.Until)
	}
	return fmt.Sprintf("%s gave %s %s on %s%s", n.Person(x.By), audience, x.Level, n.Scope(x.Scope), sharing)
}

// Text tells, as a clause, how the cut ended a grant.
func (c Cut) Text(n Names) string {
	if c.Kind == KindRetire {
		return "that ended when a device of " + n.Person(c.By) + " was retired"
	}
	if c.Suspended != (identity.PersonID{}) {
		return "that ended when the keepers suspended " + n.Person(c.Suspended)
	}
	if c.Kind == KindSuccession {
		return "that ended with a change of owners"
	}
	return "that ended with a revocation by " + n.Person(c.By)
}
