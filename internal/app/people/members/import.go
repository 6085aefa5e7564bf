package members

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/people/invitations"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/schema"
)

// importJob is a file, with what this device knows of its people and teams.
type importJob struct {
	*Service
	m    Membership
	rows []row
	out  []schema.NewMember
	// teams has zero for one that is yet to be made.
	teams  map[string]authority.SpaceID
	listed []*memberlist.Entry
	// earlier has the invitations that rows have had already, and fresh the rows that need one.
	earlier map[int]invitations.Invitation
	fresh   []int
}

// Import lists or invites everyone in a file. Once it has begun, it reports on each row. Running it again makes no second link for anyone.
func (s *Service) Import(ctx context.Context, req schema.ImportMembersRequest) (out schema.ImportedMembers, _ error) {
	s.importing.Lock()
	defer s.importing.Unlock()
	known, err := s.Teams.List()
	if err != nil {
		return out, err
	}
	var names []string
	for _, team := range known {
		names = append(names, team.Name)
	}
	t, err := readTable(req.File, names...)
	if err != nil {
		return out, err
	}
	job := importJob{Service: s, rows: t.rows, teams: map[string]authority.SpaceID{}, earlier: map[int]invitations.Invitation{}}
	if job.m, err = s.asKeeper(ctx); err == nil {
		_, err = s.Invitations.NewTicket(req.Expires)
	}
	if err == nil {
		out.NewTeams, err = job.findTeams()
	}
	if err == nil {
		job.listed, err = s.all(ctx, memberlist.Search{})
	}
	if err != nil {
		return out, err
	}
	job.plan()
	if out.Members, out.Invited = job.out, len(job.earlier)+len(job.fresh); req.DryRun {
		return out, nil
	}
	for _, name := range out.NewTeams {
		if job.teams[name], err = s.Teams.Found(ctx, name); apitypes.Failed(err) {
			return out, err
		}
	}
	if err := cmp.Or(job.listCards(ctx), ctx.Err()); err != nil { // Nobody would get the links.
		return out, err
	} else if job.giveLinks(req.Expires); out.Invited > 0 {
		out.File = t.withLinks(out.Members)
	}
	return out, nil
}

// findTeams returns the names of those that have to be made.
func (j *importJob) findTeams() (missing []string, err error) {
	for _, r := range j.rows {
		for _, name := range r.teams {
			if _, seen := j.teams[name]; seen {
				continue
			} else if j.teams[name], err = j.Teams.LedOrFree(name); err != nil {
				return nil, err
			} else if j.teams[name] == (authority.SpaceID{}) {
				missing = append(missing, name)
			}
		}
	}
	return missing, nil
}

func (j *importJob) teamsOf(r row) (joins []authority.SpaceID) {
	for _, name := range r.teams {
		joins = append(joins, j.teams[name])
	}
	return joins
}

// plan decides about the rows without a card. They have only a name to go by, which never says whom to give access to.
// So a name that is listed or invited already gets nothing new, and the row has a problem if it asks for more.
func (j *importJob) plan() {
	carded, rows := map[identity.PersonID]bool{}, map[string]int{}
	for _, r := range j.rows {
		if j.out = append(j.out, r.describe()); r.hasCard() {
			carded[r.card.Person] = true
		} else {
			rows[nameKey(r.name)]++
		}
	}
	listed, invited := map[string][]*memberlist.Entry{}, map[string][]invitations.Invitation{}
	for _, e := range j.listed {
		if name := nameKey(nameIn(j.m, e)); rows[name] > 0 && !carded[e.Person] {
			listed[name] = append(listed[name], e)
		}
	}
	for _, i := range j.Invitations.Unused() {
		invited[nameKey(i.Name)] = append(invited[nameKey(i.Name)], i)
	}
	for i, r := range j.rows {
		if r.hasCard() {
			continue
		}
		name, joins := nameKey(r.name), j.teamsOf(r)
		_, wasInvited := invited[name]
		switch same := slices.IndexFunc(invited[name], func(old invitations.Invitation) bool { return sameTeams(old.Teams, joins) }); {
		case len(listed[name]) >= rows[name]:
			j.out[i].Before, j.out[i].Problem = schema.BeforeListed, j.lacks(listed[name], r)
		case same >= 0 && len(listed[name]) == 0: // Or else it could be the other namesake who has joined.
			j.out[i].Before, j.earlier[i] = schema.BeforeInvited, invited[name][same]
			invited[name] = slices.Delete(invited[name], same, same+1)
		case len(listed[name]) > 0 || wasInvited:
			j.out[i].Problem = "someone of that name is listed already, or invited to other teams; withdraw the invitation, or if this is another person use `harborline members add`"
		default:
			j.fresh = append(j.fresh, i)
		}
	}
}

func sameTeams(a, b []authority.SpaceID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(team authority.SpaceID) bool { return !slices.Contains(b, team) })
}

// lacks says what a row asks for that none of the members of its name has.
func (j *importJob) lacks(namesakes []*memberlist.Entry, r row) string {
	members := slices.DeleteFunc(slices.Clone(namesakes), func(e *memberlist.Entry) bool { return e.Number < j.Suspensions(e.Person) })
	if len(members) == 0 {
		return "the member of that name is suspended; if this is another person, use `harborline members add`"
	}
	for _, team := range r.teams {
		if !slices.ContainsFunc(members, func(e *memberlist.Entry) bool { return j.Teams.Has(j.teams[team], e.Person) }) {
			return fmt.Sprintf("the member of that name is not in the team %q, and a name alone does not put them in; use `harborline team add`", team)
		}
	}
	return ""
}

func (j *importJob) note(i int, err error) {
	if apitypes.Failed(err) {
		j.out[i].Problem = apitypes.Error(err).Message
	}
}

// listCards lists the rows that have a card. The leads' devices take the newcomers into the teams' spaces afterwards.
func (j *importJob) listCards(ctx context.Context) (err error) {
	before := map[identity.PersonID]*memberlist.Entry{}
	for _, e := range j.listed {
		before[e.Person] = e
	}
	listings := make([]*memberlist.Entry, len(j.rows))
	var fresh []*memberlist.Entry
	for i, r := range j.rows {
		old := cmp.Or(before[r.card.Person], &memberlist.Entry{})
		if !r.hasCard() {
			continue
		} else if old.Person == r.card.Person && old.Number == j.Suspensions(old.Person) && nameIn(j.m, old) == r.name {
			listings[i] = old
		} else if listings[i], err = j.listingFor(ctx, j.m, r.card, r.name, false, old.Invitation); err == nil {
			fresh = append(fresh, listings[i])
		} else {
			j.note(i, err)
		}
	}
	if err := j.Mesh.PutMembers(ctx, fresh...); err != nil {
		return explain(err)
	}
	await.Range(len(j.rows), atOnce, func(i int) {
		if listings[i] != nil {
			card, _ := j.Reach.RefreshCard(ctx, j.rows[i].card)
			j.note(i, j.welcome(ctx, j.m, card, listings[i], j.teamsOf(j.rows[i])))
		}
	})
	return nil
}

func (j *importJob) giveLinks(lasts schema.Duration) {
	for i, old := range j.earlier {
		if link, err := j.Invitations.LinkOf(old); err == nil {
			j.out[i].Link = link
		} else {
			j.note(i, err)
		}
	}
	suspensions := map[string]uint64{} // A row with a card may have the same name.
	for _, e := range j.listed {
		if number := j.Suspensions(e.Person); number > 0 {
			suspensions[nameKey(nameIn(j.m, e))] += number
		}
	}
	var offers []invitations.Invitation
	for _, i := range j.fresh {
		r := j.rows[i]
		offers = append(offers, invitations.Invitation{Member: true, Name: r.name, Teams: j.teamsOf(r), Suspensions: suspensions[nameKey(r.name)]})
	}
	links, err := j.invite(lasts, offers...)
	for n, i := range j.fresh {
		if j.note(i, err); err == nil {
			j.out[i].Link = links[n]
		}
	}
}
