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
		waiting(http.MethodPost, "/v1/copy", "Copy a document, a folder, a scope or the results of a search",
			with(with(waitParams, consentParams...), scopeParam.optional("Where from. A query without it looks everywhere."),
				param{"path", "A document, or with a final slash a folder. Default: all of the scope.", false}, param{"query", "Copy what this search finds.", false},
				param{"to_scope", "Where to.", true}, param{"to_path", "The path of a single document's copy, or else the folder for them all.", false},
				param{"bring_back", "true: also copy what was removed there.", false},
				param{"base", "The version in an answer of held. If the documents have changed since, the answer is a conflict.", false}), body{},
			func(c *call, opts client.WriteOptions) (client.Imported, error) {
				from := client.Selection{Doc: c.doc(), Query: c.query.Get("query")}
				return c.peer.Trees().Copy(c.ctx, from, client.Doc{Scope: c.query.Get("to_scope"), Path: c.query.Get("to_path")}, opts)
			}),
		waiting(http.MethodPost, "/v1/tree/move", "Rename a folder, or move it to another scope",
			with(with(folder, consentParams...), param{"to_scope", "Default: the same scope.", false}, param{"to_path", "The folder's new path.", true},
				param{"base", "The version in an answer of held. If the folder has changed since, the answer is a conflict.", false}), body{},
			func(c *call, opts client.WriteOptions) (client.TreeWritten, error) {
				return c.peer.Trees().Move(c.ctx, c.doc(), client.Doc{Scope: c.query.Get("to_scope"), Path: c.query.Get("to_path")}, opts)
			}),
	}
}
