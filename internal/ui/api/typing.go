package api

import "harborline/internal/peer"

func typingRoutes() []route {
	return []route{
		post("/v1/typing/save", "Write a version with an editor's edits", (*peer.Peer).SaveTyped),
		post("/v1/typing/updates", "The edits that an editor lacks", (*peer.Peer).Typed),
	}
}
