package schema

// Cooperative says where this person stands with a list of members, and what about it waits for them.
type Cooperative struct {
	// List is the list's ID. It and the next five are empty until the person has joined or started one.
	List string `json:"list"`
	Name string `json:"name"`
	// Link is what a community peer's operator needs to have the network carry the list. It opens nothing.
	Link string `json:"link"`
	// Current is set while this device has all the keepers' changes and suspensions that its home peer has.
	Current   bool `json:"current"`
	Keeper    bool `json:"keeper"`
	Suspended bool `json:"suspended"`
	// Gateway is the web address that the keepers have named for public documents, if any.
	Gateway string `json:"gateway"`
	// Questions wait for this person's decision.
	Questions []MemberQuestion `json:"questions"`
}

// MemberQuestionKind says what a [MemberQuestion] asks.
type MemberQuestionKind string

// The kinds of question.
const (
	// QuestionJoin asks a person whom a keeper has listed whether to join.
	QuestionJoin MemberQuestionKind = "join"
	// QuestionSuspend and QuestionKeepers ask a keeper for the second signature.
	QuestionSuspend MemberQuestionKind = "suspend"
	QuestionKeepers MemberQuestionKind = "keepers"
	// QuestionList asks a keeper whether to list someone again whom a change of keepers has dropped.
	QuestionList MemberQuestionKind = "list"
	// QuestionRestore asks an admin whether to let back in those who lost access with a suspended person, or with a team's lead.
	QuestionRestore MemberQuestionKind = "restore"
	// QuestionWarning tells an admin of a suspended owner, or of a team without a lead. It can only be declined.
	QuestionWarning MemberQuestionKind = "warning"
)

// MemberQuestion is one decision. Its ID changes if what it asks does.
type MemberQuestion struct {
	ID   string             `json:"id"`
	Kind MemberQuestionKind `json:"kind"`
	Text string             `json:"text"`
}

// MemberAnswer accepts or declines a [MemberQuestion].
type MemberAnswer struct {
	// ID may be cut to its first 8 digits.
	ID     string `json:"id"`
	Accept bool   `json:"accept"`
	// DropRetired, for a change of keepers, takes off the list those whom only a retired device had listed.
	DropRetired bool `json:"drop_retired,omitempty"`
	Waiting
}

// MemberDecision is the outcome of what takes two keepers, or of an answer.
type MemberDecision struct {
	// Proposed is set if it waits for a second keeper.
	Proposed bool `json:"proposed"`
	// Text says what was done.
	Text string `json:"text"`
	// Suspension is set if the decision was about one.
	Suspension *Suspension `json:"suspension,omitempty"`
}

// CooperativeRequest starts a list of members, with this person as its keeper.
type CooperativeRequest struct {
	Name string `json:"name"`
}

// ServeListRequest has a community peer carry a list of members. The other peers take it up by themselves.
type ServeListRequest struct {
	Link string `json:"link"`
	// Replace gives up the list that this peer has.
	Replace bool `json:"replace,omitempty"`
}

// KeepersRequest names all the keepers that the list is to have. It also bars the devices that they have retired.
type KeepersRequest struct {
	Keepers []string `json:"keepers"`
	// DropRetired is as in [MemberAnswer]. It applies only if one signature is enough.
	DropRetired bool `json:"drop_retired,omitempty"`
}

// GatewayRequest names the https address below which the cooperative serves public documents. Empty names none.
type GatewayRequest struct {
	Address string `json:"address"`
}

// Member is a person on the list.
type Member struct {
	Person string `json:"person"`
	// Name is what a keeper has called them. It is not verified.
	Name string `json:"name"`
	// Contact is this person's own name for them, if any.
	Contact   string `json:"contact"`
	Keeper    bool   `json:"keeper"`
	Suspended bool   `json:"suspended"`
}

// MemberSearch picks members.
type MemberSearch struct {
	// Name has the starts of words in the name, each of three letters or more unless it is the whole word. Empty finds everyone.
	Name string `json:"name,omitempty"`
	// After is the Next of the page before.
	After string `json:"after,omitempty"`
	// Keepers finds only those.
	Keepers bool `json:"keepers,omitempty"`
}

// Members is one page of a search, by name within the page.
type Members struct {
	Members []Member `json:"members"`
	// Next is empty on the last page.
	Next string `json:"next"`
}

// NewMemberRequest puts one person on the list.
type NewMemberRequest struct {
	Name string `json:"name"`
	// Who is a card, a contact or a person ID. Without it, the answer has an invitation.
	Who string `json:"who,omitempty"`
	// Teams are teams that this person leads. The newcomer joins those too.
	Teams []string `json:"teams,omitempty"`
	// Again lists someone who is suspended. That gives back no access.
	Again bool `json:"again,omitempty"`
	// Expires is as in [InviteRequest].
	Expires Duration `json:"expires,omitempty"`
}

// NewMember is what became of one person.
type NewMember struct {
	Name  string   `json:"name"`
	Teams []string `json:"teams"`
	// Person is set for someone who was listed by their card, and Link for someone who has to accept an invitation.
	Person string `json:"person"`
	Link   string `json:"link"`
	// Before is set for a row of an import that has no card, if its name was listed or invited already. Nothing is changed for it.
	Before MemberBefore `json:"before,omitempty"`
	// Problem says why the person was left out of an import, or of some of its teams.
	Problem string `json:"problem"`
}

// MemberBefore says what a name had before an import.
type MemberBefore string

// What it can have had.
const (
	BeforeListed  MemberBefore = "listed"  // it gets no link
	BeforeInvited MemberBefore = "invited" // it gets the same link again
)

// ImportMembersRequest lists or invites everyone in a CSV file. Nothing is done if any row cannot be read.
type ImportMembersRequest struct {
	// File is as a spreadsheet saves it. Its columns are a name, and if wanted a card and teams.
	File    []byte   `json:"file"`
	DryRun  bool     `json:"dry_run,omitempty"`
	Expires Duration `json:"expires,omitempty"`
}

// ImportedMembers has one entry for each row.
type ImportedMembers struct {
	Members []NewMember `json:"members"`
	// NewTeams are made, with this person as their lead.
	NewTeams []string `json:"new_teams"`
	// Invited counts the rows that get a link.
	Invited int `json:"invited"`
	// File is the same table with a column of links, if there are any. Importing it again gives the unused ones again.
	File []byte `json:"file,omitempty"`
}

// SuspendRequest ends a person's access in every space that follows the list.
type SuspendRequest struct {
	// Who may also be a name on the list.
	Who string `json:"who"`
	// DryRun only says who is meant.
	DryRun bool `json:"dry_run,omitempty"`
	Waiting
}

// SuspensionState says how far a suspension has come.
type SuspensionState string

// The states of a suspension.
const (
	SuspensionNone     SuspensionState = "none"     // this person is no keeper, or it was not asked for
	SuspensionPossible SuspensionState = "possible" // in a dry run
	SuspensionProposed SuspensionState = "proposed" // it waits for a second keeper
	SuspensionSigned   SuspensionState = "signed"   // some community peer has yet to confirm it
	SuspensionDone     SuspensionState = "done"     // every community peer has confirmed it
)

// Suspension says what a suspension has done. It names no space.
type Suspension struct {
	Person string          `json:"person"`
	Name   string          `json:"name"`
	State  SuspensionState `json:"state"`
	// Answered of the network's Peers have reported on their spaces.
	Peers    int `json:"peers"`
	Answered int `json:"answered"`
	// Left says in words what the person keeps in spite of it.
	Left []string `json:"left"`
}

// FollowListRequest says whether a space follows the list of members. Without Follow it only asks.
type FollowListRequest struct {
	Space  string `json:"space"`
	Follow *bool  `json:"follow,omitempty"`
}

// FollowsList says whether suspensions reach a space.
type FollowsList struct {
	// List is the ID of the one that the space follows, or empty.
	List string `json:"list"`
	// Own is set if that is the list that this person has joined.
	Own bool `json:"own"`
}

// Sight is all that a person can see, as far as the asker may know.
type Sight struct {
	Person string `json:"person"`
	Name   string `json:"name"`
	// Scopes are in order of path.
	Scopes []SeenScope `json:"scopes"`
	// Unsure names the asker's spaces in which the person may see more, each with the reason.
	Unsure []string `json:"unsure"`
}

// SeenScope is a person's access to a space, a group, or one document as a guest.
type SeenScope struct {
	Holding
	// Why tells the route in words.
	Why string `json:"why"`
}
