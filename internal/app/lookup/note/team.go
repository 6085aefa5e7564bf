package note

import "harborline/internal/authority"

// Team names a team in a scope that has let it in. In the team's own space it says that the space is a team. An admin writes it.
type Team struct {
	ID   authority.TeamID `cbor:"1,keyasint"`
	Name string           `cbor:"2,keyasint,omitempty"`
}

// Topic implements [Note].
func (t Team) Topic() string { return "team/" + t.ID.String() }
