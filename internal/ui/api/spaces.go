package api

import (
	"harborline/client"
	"harborline/internal/peer"
)

func spaceRoutes() []route {
	return []route{
		get("/v1/spaces", "List the spaces", nil,
			func(c *call) ([]client.Space, error) { return c.peer.Spaces(), nil }),
		post("/v1/spaces", "Create a space", (*peer.Peer).CreateSpace),
		change("/v1/groups", "Create a group", (*peer.Peer).CreateGroup),
		get("/v1/scopes", "List the scopes of a space", []param{spaceParam.optional("Default: every space.")},
			datedBy(peer.Combined.RecordsAsOf, "space", peer.Combined.Scopes)),
		get("/v1/scope", "Look a scope up", []param{scopeParam},
			func(c *call) (client.Scope, error) { return c.peer.Resolve(c.query.Get("scope")) }),
		post("/v1/scope/rename", "Rename a space or group", (*peer.Peer).Rename),
		post("/v1/join", "Follow a link", (*peer.Peer).Join),
		command("/v1/join/cancel", "Stop asking for a space that has not arrived", (*peer.Peer).CancelJoin),
		get("/v1/hosts", "List a space's hosts", []param{spaceParam},
			datedBy(peer.Combined.RecordsAsOf, "space", peer.Combined.Hosts)),
		change("/v1/hosts", "Add a host", (*peer.Peer).AddHost),
		change("/v1/hosts/remove", "Dismiss a host", (*peer.Peer).RemoveHost),
		change("/v1/hosts/auto", "Have the owners' devices choose the hosts again", (*peer.Peer).AutoHosts),
		change("/v1/hosts/abandon", "Give up hosts that are gone for good", (*peer.Peer).AbandonHosts),
		get("/v1/lease", "How long a peer that is cut off goes on serving", []param{spaceParam},
			datedBy(peer.Combined.RecordsAsOf, "space", peer.Combined.Lease)),
		change("/v1/lease", "Set a space's lease", (*peer.Peer).SetLease),
		command("/v1/hosts/release", "Serve a space whose other hosts are gone for good", (*peer.Peer).Release),
	}
}
