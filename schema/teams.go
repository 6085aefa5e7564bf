package schema

// Team is the people of one space, whom other spaces let in with one grant. Its leads are that space's admins.
type Team struct {
	// Team is the ID by which other spaces know it, and Space that of its own space.
	Team    string       `json:"team"`
	Space   string       `json:"space"`
	Name    string       `json:"name"`
	Members []TeamMember `json:"members"`
	// Lead is set if this person is one.
	Lead bool `json:"lead"`
	// Scopes are where it has been let in, as far as this person can see.
	Scopes []Holding `json:"scopes"`
	// Card lets an admin who is not in the team grant to it, for a week. Only a lead is given one, and only if the team has hosts.
	Card string `json:"card"`
}

// TeamMember is one person in a team.
type TeamMember struct {
	Person string `json:"person"`
	Name   string `json:"name"`
	Lead   bool   `json:"lead"`
}

// TeamRequest makes a team, with this person as its lead.
type TeamRequest struct {
	Name string `json:"name"`
}

// TeamMemberRequest puts a person in a team, changes whether they lead it, or takes them out.
type TeamMemberRequest struct {
	Team string `json:"team"`
	Who  string `json:"who"`
	Lead bool   `json:"lead,omitempty"`
	Waiting
}

// TeamGrantRequest lets a team into a scope, or takes it out of that and the groups below.
type TeamGrantRequest struct {
	// Team is a team's name or card. To take one out, it may also be its ID.
	Team  string `json:"team"`
	Scope string `json:"scope"`
	// Level is read, comment or write.
	Level Level `json:"level,omitempty"`
	// DryRun changes nothing. Expect is its Digest, and the request fails with [CodeConflict] if that would now be another.
	DryRun bool   `json:"dry_run,omitempty"`
	Expect string `json:"expect,omitempty"`
	Waiting
}

// TeamChange is what a change of a team, or of its access, does.
type TeamChange struct {
	Name string `json:"name"`
	// Own is set for a team that this person started.
	Own bool `json:"own"`
	// People are the leads who get a grant, or all who lose access with the team.
	People []TeamMember `json:"people"`
	// Spaces names those, besides the team's own, that a change of members has reached.
	Spaces []string `json:"spaces"`
	// Unseen names those of them with closed groups, which a person who has left the team may still be in.
	Unseen []string `json:"unseen"`
	// KeptOut are those of the team, as far as this device knows it, whom a grant leaves out because they were removed or given less by name.
	KeptOut []TeamMember `json:"kept_out"`
	Digest  string       `json:"digest"`
}
