package api

import (
	"harborline/client"
	"harborline/internal/peer"
)

func peopleRoutes() []route {
	return []route{
		get("/v1/identity", "This person's IDs and card", nil,
			func(c *call) (client.Identity, error) { return c.peer.Identity(), nil }),
		get("/v1/contacts", "List the contacts", nil,
			func(c *call) ([]client.Contact, error) { return c.peer.Contacts(), nil }),
		post("/v1/contacts", "Remember a person", (*peer.Peer).AddContact),
		post("/v1/contacts/rename", "Rename a contact", (*peer.Peer).RenameContact),
		command("/v1/contacts/remove", "Forget a contact", (*peer.Peer).RemoveContact),
		get("/v1/notices", "List strangers' grants that wait for consent", nil,
			func(c *call) ([]client.Notice, error) { return c.peer.Notices(), nil }),
		post("/v1/notices/accept", "Join the space of a notice", (*peer.Peer).AcceptNotice),
		command("/v1/notices/decline", "Drop a notice", (*peer.Peer).DeclineNotice),
	}
}
