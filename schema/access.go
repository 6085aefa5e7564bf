package schema

import "time"

// Level is a degree of access. Each level includes those before it.
type Level string

// The levels, weakest first.
const (
	None      Level = "none"
	Hold      Level = "hold" // store and relay ciphertext, never a key
	Read      Level = "read"
	Commenter Level = "comment" // comment and suggest, and change no text
	Write     Level = "write"
	Admin     Level = "admin"
)

// GrantRequest gives a person, or everyone in a scope, access to a scope. Its terms replace
// those that they had on that scope, as far as this person may take those away. Their invitees stay.
type GrantRequest struct {
	// Who is the person. Set either this or Group.
	Who string `json:"who,omitempty"`
	// Group is a scope of the same space whose readers get the access.
	Group    string `json:"group,omitempty"`
	Scope    string `json:"scope"`
	Level    Level  `json:"level"`
	CanShare bool   `json:"can_share,omitempty"`
	// NoHistory keeps the documents' earlier versions from the audience. What was deleted or moved away never goes with a grant.
	NoHistory bool `json:"no_history,omitempty"`
	// Until is when the grant ends, with all that was granted under it. The hosts see to that.
	Until time.Time `json:"until,omitzero"`
	// Via is the granter's own grant to delegate from. By default the peer picks one.
	Via string `json:"via,omitempty"`
	// Quiet sends no notice and looks nothing up: the link is passed by hand.
	Quiet bool `json:"quiet,omitempty"`
	// Name also saves the person as a contact. If it cannot, as when the card is
	// that of a contact with another name, nothing is granted.
	Name string `json:"name,omitempty"`
	// Lower keeps the end date that the audience had unless Until is set, and gives no history if they had none.
	Lower bool `json:"lower,omitempty"`
	Waiting
}

// Granted is the answer to a grant.
type Granted struct {
	Grant string `json:"grant"`
	Link  string `json:"link"`
	Space string `json:"space"`
	Scope string `json:"scope"`
	// Person is empty for a grant to a group.
	Person string `json:"person,omitempty"`
	// Level is what the audience has on the scope now. It is above the level
	// asked for if they have more from elsewhere.
	Level Level `json:"level"`
	// Why is set if they still have more than was asked for, in any term. It tells in words where that comes from.
	Why string `json:"why,omitempty"`
	// Until is when the grant ends, if it does. It is earlier than was asked for if the granter's own access ends first.
	Until time.Time `json:"until,omitzero"`
	// Confirmation is set if the new terms took something away.
	Confirmation *Confirmation `json:"confirmation,omitempty"`
}

// Grant is one edge of the delegation graph.
type Grant struct {
	Grant string `json:"grant"`
	// Issuer is the person who signed it.
	Issuer string `json:"issuer"`
	// Either Person or Group (a scope ID, or [ClosedGroup]) is the audience.
	Person    string `json:"person"`
	Group     string `json:"group,omitempty"`
	Scope     string `json:"scope"`
	Level     Level  `json:"level"`
	CanShare  bool   `json:"can_share,omitempty"`
	NoHistory bool   `json:"no_history,omitempty"`
	// Until is its end date, if it has one.
	Until time.Time `json:"until,omitzero"`
	// RenewedBy is a later grant that gives the audience more. While that is live, this one has its end date.
	RenewedBy string `json:"renewed_by,omitempty"`
	// Team is set if the person has it as one of that team. [Names] has the team's name.
	Team string `json:"team,omitempty"`
	// Via is the grant that it narrows; empty if an owner issued it.
	Via  string `json:"via"`
	Live bool   `json:"live"`
}

// ClosedGroup stands in for the ID of a group that this person cannot read.
const ClosedGroup = "closed"

// Names maps person and scope IDs to the names that this device knows them by.
// A contact's name wins over the name that a member gave themselves.
type Names map[string]string

// Of returns the name for id, or the start of id if there is none.
func (n Names) Of(id string) string {
	if name := n[id]; name != "" {
		return name
	}
	if id == ClosedGroup {
		return "a closed group"
	}
	return id[:min(len(id), 12)]
}

// RevokeRequest takes access away. Set Who and Scope to cut all of the grants of
// a person (or of a group, as SPACE/GROUP) on a scope and below, or Grant to cut one grant (Scope then only
// narrows the search for it).
type RevokeRequest struct {
	Who   string `json:"who,omitempty"`
	Scope string `json:"scope,omitempty"`
	Grant string `json:"grant,omitempty"`
	// KeepInvitees spares the grants that were issued through those being cut.
	KeepInvitees bool `json:"keep_invitees,omitempty"`
	// DryRun reports what would happen and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
	// Expect is the Digest of a dry run. If the effect would now be another,
	// nothing is cut, and the error is of [CodeConflict].
	Expect string `json:"expect,omitempty"`
	Waiting
}

// Revocation is the effect of a revocation, or its preview.
type Revocation struct {
	// Record is the ID of the cut; empty in a preview or if nothing could be cut.
	Record string `json:"record"`
	// Lost lists the people who are out: they have nothing left on the scope, or on a group inside it.
	Lost []string `json:"lost"`
	// Changes has an entry for everyone whose level drops somewhere, out or not.
	Changes []Change `json:"changes"`
	// UnlistedLose is set if the members of a closed group lose access. They are not listed.
	UnlistedLose bool `json:"unlisted_lose,omitempty"`
	// UnlistedKeep is what the members of closed groups still have on the scope and inside
	// it. Whoever is listed as out and is in such a group keeps that.
	UnlistedKeep []Holding `json:"unlisted_keep,omitempty"`
	// ClosedMayRemain is set if the user is no admin of the scope, so that the person may stay in a closed group inside it.
	// It does not tell whether there is one.
	ClosedMayRemain bool `json:"closed_may_remain,omitempty"`
	// Digest identifies the effect of a dry run, for [RevokeRequest.Expect].
	Digest string `json:"digest,omitempty"`
	// Confirmation is set if something was cut.
	Confirmation *Confirmation `json:"confirmation,omitempty"`
	// Invitees lists the people whom KeepInvitees would spare. Only a dry run fills it.
	Invitees []string `json:"invitees"`
	// Remaining lists the routes by which the person keeps access.
	Remaining []Route `json:"remaining"`
	Names     Names   `json:"names"`
}

// Change is what a revocation does to one person.
type Change struct {
	Person string `json:"person"`
	// Out is set for the people in [Revocation.Lost].
	Out   bool   `json:"out"`
	Drops []Drop `json:"drops"`
	// Keeps is all that they have left in the space.
	Keeps []Holding `json:"keeps"`
}

// Drop is a fall in someone's level on a scope.
type Drop struct {
	Scope string `json:"scope"`
	From  Level  `json:"from"`
	To    Level  `json:"to"`
}

// Holding is a level on a scope.
type Holding struct {
	Scope string `json:"scope"`
	// Path is the scope's name, as in [Scope].
	Path  string `json:"path"`
	Level Level  `json:"level"`
}

// Route is one way in which a person has access to a scope.
type Route struct {
	Scope string `json:"scope"`
	Level Level  `json:"level"`
	// Owner is set if the person owns the space, which nobody can undo.
	Owner bool `json:"owner,omitempty"`
	// Grants make up the route.
	Grants []Grant `json:"grants,omitempty"`
	// CutBy lists the people who can cut it.
	CutBy []string `json:"cut_by,omitempty"`
	// Why describes the route in words.
	Why string `json:"why"`
}

// Answer says whether a person may do something, and why.
type Answer struct {
	Allowed bool   `json:"allowed"`
	Why     string `json:"why"`
	// Rules is the version of the rule set.
	Rules int `json:"rules"`
	// Heads identify the set of records from which the answer was computed.
	Heads []string `json:"heads"`
	// Level is the person's level on the scope, without what a group that is closed to the asker adds.
	Level Level `json:"level"`
	// Freshness says whether those records may lack something.
	Freshness Freshness `json:"freshness"`
}

// Access is one person's standing on a scope.
type Access struct {
	Person string `json:"person"`
	Name   string `json:"name,omitempty"`
	Level  Level  `json:"level"`
	Owner  bool   `json:"owner,omitempty"`
	// Grants are the IDs of the grants that give the level.
	Grants []string `json:"grants,omitempty"`
	// Through describes them in words.
	Through string `json:"through"`
	// Closed marks the one entry, with no Person, that stands for the members of closed groups.
	Closed bool `json:"closed,omitempty"`
	// Guest marks someone who has been given this one document. They have a copy, and not its history.
	Guest bool `json:"guest,omitempty"`
	// Groups is set for someone whose Level is [None], and who is only in groups inside the scope.
	Groups []Holding `json:"groups,omitempty"`
}

// Graph is a space's delegation graph, seen from one scope.
type Graph struct {
	Space  string   `json:"space"`
	Scope  string   `json:"scope"`
	Owners []string `json:"owners"`
	Scopes []Scope  `json:"scopes"`
	// Grants are the space's grants outside closed groups, dead ones too, each after its Via.
	Grants []Grant `json:"grants"`
	// Access is everyone with access to Scope.
	Access []Access `json:"access"`
	// InGroups are the people who are only in groups inside Scope.
	InGroups  []Access  `json:"in_groups"`
	Names     Names     `json:"names"`
	Heads     []string  `json:"heads"`
	Freshness Freshness `json:"freshness"`
}

// LateCut is a cut signed by a person or device that has itself been cut. It
// may have been made in spite, so it waits for an admin's review.
type LateCut struct {
	Record string `json:"record"`
	// Held is set if the hosts found it void, so that it has no effect unless it is accepted.
	// Otherwise it may have come in time: it stops service, and nothing is erased unless it is accepted.
	Held bool `json:"held,omitempty"`
	// By is the person who signed it.
	By string `json:"by"`
	// Also says in words what a held one would do besides ending grants. Such a one can only be turned down.
	Also []string `json:"also,omitempty"`
	// Grants are the grants that it would end, or that it ended and that nothing has replaced.
	Grants []Grant `json:"grants"`
	Names  Names   `json:"names"`
}

// LateCutReview is an admin's decision about a late cut.
type LateCutReview struct {
	Space string `json:"space"`
	// Record is the cut's ID, or the first 8 or more digits of that.
	Record string `json:"record"`
	// Accept makes the cut the admin's own. Otherwise it is dropped, or what it took is granted again.
	Accept bool `json:"accept"`
	Waiting
}

// ReviewedCut is the outcome of a review.
type ReviewedCut struct {
	LateCut
	// Skipped are the IDs of the grants that only an owner can restore.
	Skipped []string `json:"skipped"`
	// Confirmation is set if the cut was accepted.
	Confirmation *Confirmation `json:"confirmation,omitempty"`
}

// ReissueRequest restores what late cuts took.
type ReissueRequest struct {
	Space string `json:"space"`
	// Cut picks one late cut; empty means all of them.
	Cut    string `json:"cut,omitempty"`
	DryRun bool   `json:"dry_run,omitempty"`
}

// Reissued lists the new grants.
type Reissued struct {
	Grants []Grant `json:"grants"`
	// Skipped are the IDs of the lost grants that are beyond this person's authority.
	Skipped []string `json:"skipped"`
	Names   Names    `json:"names"`
}

// RecordsImported counts the records of an import.
type RecordsImported struct {
	Added int `json:"added"`
	// Known counts those that the peer already held.
	Known  int      `json:"known"`
	Spaces []string `json:"spaces"`
}
