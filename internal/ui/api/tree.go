package api

import (
	"net/http"

	"harborline/client"
)

func treeRoutes() []route {
	folder := with(waitParams, scopeParam, param{"path", "The folder.", true})
	return []route{
		waiting(http.MethodDelete, "/v1/tree", "Delete every document in a folder", folder, body{},
			func(c *call, opts client.WriteOptions) (client.TreeWritten, error) {
				return c.peer.Trees().Remove(c.ctx, c.doc(), opts)
			}),
		waiting(http.MethodPost, "/v1/tree/move", "Rename a folder, or move it to another scope",
			with(with(folder, consentParams...), param{"to_scope", "Default: the same scope.", false}, param{"to_path", "The folder's new path.", true},
				param{"base", "The version in an answer of held. If the folder has changed since, the answer is a conflict.", false}), body{},
			func(c *call, opts client.WriteOptions) (client.TreeWritten, error) {
				return c.peer.Trees().Move(c.ctx, c.doc(), client.Doc{Scope: c.query.Get("to_scope"), Path: c.query.Get("to_path")}, opts)
			}),
	}
}
