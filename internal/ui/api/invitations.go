package api

import (
	"harborline/client"
	"harborline/internal/peer"
)

func invitationRoutes() []route {
	return []route{
		post("/v1/invitations", "Make a link that admits one person", (*peer.Peer).Invite),
		get("/v1/invitations", "List the invitations made or accepted on this device", nil,
			func(c *call) ([]client.Invitation, error) { return c.peer.Invitations(), nil }),
		post("/v1/invitations/withdraw", "Take an invitation back", (*peer.Peer).WithdrawInvitation),
		post("/v1/sources", "Make a space and a link for an outside source", (*peer.Peer).InviteSource),
		get("/v1/contacts/safety-code", "The code to compare with a person", []param{{"who", "A contact's name, a person ID or a card.", true}},
			func(c *call) (client.SafetyCode, error) { return c.peer.SafetyCode(c.query.Get("who")) }),
	}
}
