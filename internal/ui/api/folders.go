package api

import (
	"harborline/client"
	"harborline/internal/peer"
)

func folderRoutes() []route {
	return []route{
		get("/v1/folders", "List the synced folders, and the files that need attention",
			[]param{{"unseen", "true: the questions do not count as shown to the user.", false}},
			func(c *call) (_ []client.Folder, err error) {
				if unseen := c.flag(&err, "unseen"); unseen || err != nil {
					return c.peer.Folders(), err
				}
				return c.peer.ShowFolders(), nil
			}),
		post("/v1/folders", "Keep a directory in step with a scope", (*peer.Peer).AddFolder),
		command("/v1/folders/remove", "Stop syncing a directory", (*peer.Peer).RemoveFolder),
		post("/v1/folders/allow", "Send changes that a folder holds back", (*peer.Peer).AllowFile),
		post("/v1/folders/discard", "Drop changes that a folder holds back, and get what the scope has", (*peer.Peer).DiscardFile),
	}
}
