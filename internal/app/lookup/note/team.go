package note

import (
	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Team names a team in a scope that has let it in. In the team's own space it says that the space is a team. An admin writes it.
type Team struct {
	ID   authority.TeamID `cbor:"1,keyasint"`
	Name string           `cbor:"2,keyasint,omitempty"`
	// Hosts are those of the team's own space, which can say who has left it.
	Hosts []TeamHost `cbor:"3,keyasint,omitempty"`
}

// TeamHost is one of them.
type TeamHost struct {
	_       struct{} `cbor:",toarray"`
	Key     identity.DeviceID
	Address string
}

// Topic implements [Note].
func (t Team) Topic() string { return "team/" + t.ID.String() }

// TeamSpaceTopics is how the topic of each [TeamSpace] starts.
const TeamSpaceTopics = "team-space/"

// TeamSpace says in a team's own space whether the lead who wrote it passes the team on into another.
type TeamSpace struct {
	// Mark is [authority.SpaceID.Team] of that other, which does not give its ID away.
	Mark authority.TeamID `cbor:"1,keyasint"`
	In   bool             `cbor:"2,keyasint,omitempty"`
}

// Topic implements [Note].
func (t TeamSpace) Topic() string { return TeamSpaceTopics + t.Mark.String() }

// TeamLeaversTopics is how the topic of each [TeamLeavers] starts.
const TeamLeaversTopics = "team-leavers/"

// TeamLeavers tells a scope's admins of places in a team that have ended, where no lead is left to end their grants. Anyone in the team writes it.
type TeamLeavers struct {
	ID     authority.TeamID `cbor:"1,keyasint"`
	Places [][32]byte       `cbor:"2,keyasint"`
}

// Topic implements [Note].
func (t TeamLeavers) Topic() string { return TeamLeaversTopics + t.ID.String() }
