package api

import (
	"harborline/client"
	"harborline/internal/peer"
)

func folderRoutes() []route {
	return []route{
		get("/v1/folders", "List the synced folders, and the files that need attention", nil,
			func(c *call) ([]client.Folder, error) { return c.peer.Folders(), nil }),
		post("/v1/folders", "Keep a directory in step with a scope", (*peer.Peer).AddFolder),
		command("/v1/folders/remove", "Stop syncing a directory", (*peer.Peer).RemoveFolder),
		post("/v1/folders/allow", "Send changes that a folder holds back", (*peer.Peer).AllowFile),
		post("/v1/folders/discard", "Drop changes that a folder holds back, and get what the scope has", (*peer.Peer).DiscardFile),
	}
}
