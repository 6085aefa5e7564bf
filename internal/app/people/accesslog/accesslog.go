// Package accesslog tells a space's admins who granted and removed whom and when, and who could read on a given day.
package accesslog

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service reads the history of access.
type Service struct {
	Node    *replicate.Node
	Vault   *vault.Vault
	Catalog *catalog.Catalog
	Names   *naming.Resolver
	Clerk   *Clerk

	// ForSource is set for an alias. The trustees of a source's space are one standby owner in its records.
	ForSource bool

	// History lists a document's versions, the newest first.
	History func(schema.Doc) ([]schema.Version, error)
	// GuestGroups lists the groups in which guests have, or had, a copy of a document.
	GuestGroups func(schema.Doc) ([]authority.ScopeID, error)
	// GuestGroupsIn does so for all the documents of a scope.
	GuestGroupsIn func(vault.Scope) []authority.ScopeID
}

// question is a space's history, as of a question about one of its scopes.
type question struct {
	scope vault.Scope
	line  timeline
	names schema.Names
	fresh schema.Freshness
	// forSource is [Service.ForSource].
	forSource bool
}

func (s *Service) ask(ctx context.Context, target string) (q question, err error) {
	if q.scope, q.fresh, err = s.Names.Target(target); err != nil {
		return q, err
	}
	space := q.scope.Space
	q.forSource = s.ForSource
	if level, _ := s.Catalog.LevelIn(catalog.RootOf(space)); level < authority.Admin {
		return q, schema.Errorf(schema.CodeForbidden, "only an admin of the space sees its history of access").WithHint("`harborline who` shows who has access now")
	}
	pending := s.Clerk.Pending(space) // before the notes, which get the time as a cut leaves these
	s.Clerk.Flush()
	var void []authority.RecordID
	records, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]*authority.Record, error) {
		void = g.Void()
		records := make([]*authority.Record, g.Len())
		for i := range records {
			records[i] = g.At(i)
		}
		return records, nil
	})
	if err != nil {
		return q, err
	}
	said, err := s.claims(space, records)
	if err != nil {
		return q, err
	}
	q.line, q.names = newTimeline(records, said.made), s.Names.In(space)
	for _, m := range q.line {
		m.void, m.pendingUntil, m.expiry = slices.Contains(void, m.ID()), said.of(m.Record).last, said.isExpiry(m.Record)
		if pending[m.ID()] {
			m.pendingUntil = never
		}
	}
	return q, s.Node.Seen(ctx)
}

// Log yields the changes of access to a scope and the groups inside it, the oldest first.
func (s *Service) Log(ctx context.Context, target string) (iter.Seq2[schema.AccessChange, error], schema.Freshness, error) {
	q, err := s.ask(ctx, target)
	return q.changes, q.fresh, err
}

func (q question) changes(yield func(schema.AccessChange, error) bool) {
	g, err := authority.New(q.line[0].Record)
	if err != nil {
		yield(schema.AccessChange{}, err)
		return
	}
	for _, m := range q.line[1:] {
		var before []authority.Charter
		if m.Kind() == authority.KindSuccession {
			before = g.Charters()
		}
		if err := m.addTo(g); err != nil {
			yield(schema.AccessChange{}, err)
			return
		} else if !isLogged(m.Record) || m.expiry && len(g.EndedBy(m.ID())) == 0 { // Several peers may each end one grant.
			continue
		}
		// Admins come from the scopes above, and readers through any group.
		changed, lost := scopeOf(g, m.Record), lostBy(g, m.Record, q.scope.ID)
		concerns := within(g, changed, q.scope.ID) || within(g, q.scope.ID, changed) || len(lost) > 0
		if concerns && !yield(q.withLosses(q.describe(g, m, before), lost), nil) {
			return
		}
	}
}

// within reports whether one scope is at or below another.
func within(g *authority.Graph, scope, top authority.ScopeID) bool {
	for more := true; more && scope != top; {
		scope, more = g.Parent(scope)
	}
	return scope == top
}

// lostBy returns the people whom the record that was added last stopped from reading a scope, or one inside it.
func lostBy(g *authority.Graph, r *authority.Record, top authority.ScopeID) (lost []identity.PersonID) {
	for _, loss := range g.Outcome([]*authority.Record{r}).Losses {
		if loss.Before >= authority.Read && loss.After < authority.Read && within(g, loss.Scope, top) {
			lost = append(lost, loss.Person)
		}
	}
	return slices.Compact(lost)
}

func (q question) withLosses(change schema.AccessChange, lost []identity.PersonID) schema.AccessChange {
	lost = slices.DeleteFunc(lost, func(person identity.PersonID) bool { return person.String() == change.Person })
	if len(lost) > 0 {
		change.Lost = apitypes.IDs(lost)
		change.Text += ". With that, " + q.list(lost) + " lost access"
	}
	return change
}

func (q question) list(people []identity.PersonID) string {
	var names []string
	for _, person := range people[:min(len(people), maxNamed)] {
		names = append(names, q.names.Of(person.String()))
	}
	if len(people) > maxNamed {
		names = append(names, fmt.Sprintf("and %d more", len(people)-maxNamed))
	}
	return strings.Join(names, ", ")
}

// describeSuccession tells how a charter differs from those before it.
func (q question) describeSuccession(before []authority.Charter, now authority.Charter, signer identity.PersonID) string {
	if q.forSource && slices.Contains(before[0].Owners, signer) && slices.Contains(now.Owners, signer) {
		if len(now.Trustees.People) == 0 {
			return "The trustees were dismissed"
		}
		return "New trustees were named"
	}
	var clauses []string
	owners := slices.ContainsFunc(before, func(c authority.Charter) bool { return !slices.Equal(c.Owners, now.Owners) })
	trustees := slices.ContainsFunc(before, func(c authority.Charter) bool {
		return c.Trustees.Need != now.Trustees.Need || !slices.Equal(c.Trustees.People, now.Trustees.People)
	})
	if owners || !trustees {
		clauses = append(clauses, "The owners became "+q.list(now.Owners))
	}
	if trustees && len(now.Trustees.People) == 0 {
		clauses = append(clauses, "The trustees were dismissed")
	} else if trustees {
		clauses = append(clauses, fmt.Sprintf("The trustees became %s, of whom %d must approve a change of owners", q.list(now.Trustees.People), now.Trustees.Need))
	}
	return strings.Join(clauses, ". ")
}

// describe tells of the record that was added last. For a succession, before has the charters until then.
func (q question) describe(g *authority.Graph, m *moment, before []authority.Charter) schema.AccessChange {
	words, signer := apitypes.Words(q.names), m.Chain().Person()
	if person, known := g.PersonOf(m.Signer()); known {
		signer = person
	}
	change := schema.AccessChange{Record: m.ID().String(), Kind: m.Kind().String(), By: apitypes.ID(signer), Scope: scopeOf(g, m.Record).String()}
	if m.earliest == m.latest {
		change.Time = unix(m.earliest)
	} else {
		change.After, change.Before = unix(m.earliest), unix(m.latest)
	}
	switch m.Kind() {
	case authority.KindGrant:
		grant, _ := g.Describe(m.ID())
		change.Person, change.Text = apitypes.ID(grant.To.Person), tell(grant, words)
	case authority.KindRevoke:
		grant, _ := g.Describe(m.Target())
		change.Person, change.Text = apitypes.ID(grant.To.Person), fmt.Sprintf("%s revoked this: %s", words.Person(signer), tell(grant, words))
		if via := g.Record(m.Via()); via != nil && via.Level() == authority.Hold {
			change.Text = "A host ended this grant: " + tell(grant, words)
		} else if m.expiry {
			change.By, change.Text = "", "This grant reached its end: "+tell(grant, words)
		}
		if rest, stands := standingBeside(g, grant); stands && !m.void {
			change.Text += ". This still stood: " + tell(rest, words)
		}
	case authority.KindRemove:
		change.Person, change.Text = m.Person().String(), fmt.Sprintf("%s removed %s from %s", words.Person(signer), words.Person(m.Person()), words.Scope(m.Scope()))
		if m.Suspension() != nil {
			change.By, change.Text = "", "The keepers of the list of members suspended "+words.Person(m.Person())
		}
	case authority.KindRetire:
		change.Person, change.Text = m.Chain().Person().String(), fmt.Sprintf("The device %.8s of %s was locked out", m.Chain().Device(), words.Person(m.Chain().Person()))
	default:
		change.Text = q.describeSuccession(before, m.Charter(), signer)
	}
	if m.void {
		change.Text = "This came too late, and had no effect: " + change.Text
	}
	return change
}

// tell puts a grant in a clause. The level of a host, "hold", means nothing to a reporter.
func tell(grant authority.Grant, words authority.Names) string {
	if grant.Level == authority.Hold && grant.To.Scope == (authority.ScopeID{}) && grant.Until == 0 && !grant.CanShare {
		return fmt.Sprintf("%s let %s store %s, without reading it", words.Person(grant.By), words.Person(grant.To.Person), words.Scope(grant.Scope))
	}
	return grant.Text(words)
}

// standingBeside returns the latest live grant that someone has on the scope of one that has ended, or on a fellow group, as a guest's new share is.
func standingBeside(g *authority.Graph, ended authority.Grant) (authority.Grant, bool) {
	parent, isGroup := g.Parent(ended.Scope)
	for _, other := range slices.Backward(g.LiveGrantsTo(ended.To)) {
		if above, below := g.Parent(other.Scope); other.Scope == ended.Scope || isGroup && below && above == parent {
			return other, true
		}
	}
	return authority.Grant{}, false
}

func unix(seconds int64) time.Time {
	if seconds == 0 || seconds == never {
		return time.Time{}
	}
	return time.Unix(seconds, 0)
}

// Readers lists everyone who could read a scope or a document at some time in a period. The guests of its documents come last.
func (s *Service) Readers(ctx context.Context, req schema.PastReadersRequest) (schema.PastReaders, error) {
	if req.From.IsZero() || req.Until.Before(req.From) {
		return schema.PastReaders{}, schema.Errorf(schema.CodeInvalid, "the period needs a start, and an end that is not before it")
	}
	if req.From.After(time.Now().AddDate(0, 0, 1)) { // A record is dated by its signer's clock, which may be ahead.
		return schema.PastReaders{}, schema.Errorf(schema.CodeInvalid, "that day has not come yet").WithHint("`harborline who SCOPE` lists those who have access now")
	}
	q, err := s.ask(ctx, req.Scope)
	var groups []authority.ScopeID
	var earlier []stay
	scope, path, isDocument := strings.Cut(req.Scope, ":")
	if err == nil && isDocument {
		doc := schema.Doc{Scope: scope, Path: path}
		if earlier, err = s.earlierStays(doc, q.scope.Space, req); err == nil {
			groups, err = s.GuestGroups(doc)
		}
	} else if err == nil {
		groups = s.GuestGroupsIn(q.scope)
	}
	if err != nil {
		return schema.PastReaders{}, err
	}
	from, until := req.From.Unix(), max(req.Until.Unix(), req.From.Unix()+1)
	team, certain, err := q.line.readers([]authority.ScopeID{q.scope.ID}, from, until)
	past := schema.PastReaders{Access: apitypes.Access(team, q.names), Certain: certain, Freshness: q.fresh}
	if err == nil {
		err = q.addReadersBeforeMoves(&past, earlier, from)
	}
	if err != nil || len(groups) == 0 {
		return past, err
	}
	all, _, err := q.line.readers(append([]authority.ScopeID{q.scope.ID}, groups...), from, until)
	for _, a := range apitypes.Access(all, q.names) {
		if i := slices.IndexFunc(past.Access, func(member schema.Access) bool { return member.Person == a.Person }); i < 0 {
			a.Guest, a.Through = true, "as a guest, only what was shared with them: "+a.Through
			past.Access = append(past.Access, a)
		} else if isDocument { // A share may give a member more than the scope does.
			past.Access[i] = a
		}
	}
	return past, err
}
