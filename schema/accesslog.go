package schema

import "time"

// AccessChange is one grant or cut in a space's history.
type AccessChange struct {
	Record string `json:"record"`
	// Kind is grant, revoke, remove, retire or succession.
	Kind string `json:"kind"`
	// Time is by its maker's clock. If that is unknown, it came After and Before those of other changes, where there are such.
	Time   time.Time `json:"time,omitzero"`
	After  time.Time `json:"after,omitzero"`
	Before time.Time `json:"before,omitzero"`
	// By is who made it, and Person whom it concerns.
	By     string `json:"by"`
	Person string `json:"person"`
	Scope  string `json:"scope"`
	// Lost are the others who could read no longer, such as those whom Person had invited.
	Lost []string `json:"lost"`
	// Text tells it in words.
	Text string `json:"text"`
}

// PastReadersRequest asks who could read at some time in a period.
type PastReadersRequest struct {
	// Scope is SCOPE or SCOPE:PATH.
	Scope string    `json:"scope"`
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// PastReaders is who could read in a period, each with the best access that they had.
type PastReaders struct {
	Access []Access `json:"access"`
	// Certain is false if a change with no known time may fall in the period. Some who are listed may then have had no access.
	Certain   bool      `json:"certain"`
	Freshness Freshness `json:"freshness"`
}
