package peer

import (
	"harborline/internal/app/documents/redacting"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/hostclock"
	"harborline/internal/app/merging/copyredact"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/people/invitations"
	"harborline/internal/app/people/members"
	"harborline/internal/app/publishing"
	"harborline/internal/app/spaces/joining"
	"harborline/internal/app/spaces/nearby"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// tables are the small files of a home, which the parts keep up to date.
type tables struct {
	card        *home.File[*identity.Card]
	contacts    home.Table[identity.PersonID, contacts.Contact]
	joined      home.Table[authority.SpaceID, links.Link]
	cancelled   home.Table[authority.SpaceID, bool]
	notices     home.Table[string, joining.PendingNotice]
	moves       *moves.Open
	departures  home.Table[item.ResourceID, moves.Departure]
	invitations home.Table[invitations.ID, invitations.Invitation]
	unreleased  home.Table[item.ResourceID, publishing.Unreleased]
	sent        copyredact.Table
	redactions  redacting.Table
	redacted    redacting.Watches
	leads       hostclock.Table
	members     members.Files
	networks    nearby.Approvals
}

func loadTables(h *home.Home) (t tables, err error) {
	if t.invitations, err = home.LoadTable[invitations.ID, invitations.Invitation](h, "invitations.json"); err != nil {
		return t, err
	}
	if t.moves, err = moves.Load(h); err != nil {
		return t, err
	}
	if t.departures, err = home.LoadTable[item.ResourceID, moves.Departure](h, "departures.json"); err != nil {
		return t, err
	}
	if t.unreleased, err = home.LoadTable[item.ResourceID, publishing.Unreleased](h, "unreleased.json"); err != nil {
		return t, err
	}
	if t.sent, err = home.LoadTable[item.ResourceID, []copyredact.Sent](h, "sent.json"); err != nil {
		return t, err
	}
	if t.redactions, err = home.LoadTable[string, redacting.Intent](h, "redactions.json"); err != nil {
		return t, err
	}
	if t.redacted, err = home.LoadTable[item.ResourceID, redacting.Watch](h, "redacted.json"); err != nil {
		return t, err
	}
	if t.leads, err = home.LoadTable[authority.SpaceID, hostclock.Comparison](h, "hostclocks.json"); err != nil {
		return t, err
	}
	if t.networks, err = home.LoadTable[string, nearby.Approval](h, "nearby.json"); err != nil {
		return t, err
	}
	if t.members, err = members.Load(h); err != nil {
		return t, err
	}
	if t.card, err = self.LoadCard(h); err != nil {
		return t, err
	}
	if t.contacts, err = home.LoadTable[identity.PersonID, contacts.Contact](h, "contacts.json"); err != nil {
		return t, err
	}
	if t.joined, err = home.LoadTable[authority.SpaceID, links.Link](h, "spaces.json"); err != nil {
		return t, err
	}
	if t.cancelled, err = home.LoadTable[authority.SpaceID, bool](h, "cancelled.json"); err != nil {
		return t, err
	}
	t.notices, err = home.LoadTable[string, joining.PendingNotice](h, "notices.json")
	return t, err
}
