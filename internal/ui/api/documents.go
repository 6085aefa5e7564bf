package api

import (
	"context"
	"iter"
	"net/http"

	"harborline/client"
	"harborline/internal/peer"
)

func documentRoutes() []route {
	return []route{
		getEach("/v1/documents", "List the documents of a scope",
			with([]param{scopeParam, {"prefix", "Keep the paths that start with this.", false}, {"deleted", "true: include deleted documents.", false},
				{"set_aside", "true: include documents that have no version but those which wait for review.", false},
				{"undecided", "true: mark the files whose clash nobody has decided. That takes reading them.", false},
				{"partial", "true: list what can be read, even if some latest versions wait for their key.", false}}, pageParams("path")...),
			func(c *call) (_ iter.Seq[client.Document], err error) {
				opts := client.ListOptions{Prefix: c.query.Get("prefix"), Deleted: c.flag(&err, "deleted"), SetAside: c.flag(&err, "set_aside"), Partial: c.flag(&err, "partial"), Undecided: c.flag(&err, "undecided")}
				if err != nil {
					return nil, err
				}
				after, limit, err := c.wantedPage()
				if err != nil {
					return nil, err
				}
				if _, err := c.dateAnswer(); err != nil {
					return nil, err
				}
				return c.peer.Documents.ListPage(c.ctx, c.query.Get("scope"), opts, after, limit)
			}),
		get("/v1/document", "A document's current version and state", docParams,
			func(c *call) (doc client.Document, _ error) {
				stale, err := c.dateAnswer()
				if err == nil {
					doc, err = c.peer.Documents.Stat(c.doc())
					doc.Freshness = stale
				}
				return doc, err
			}),
		get("/v1/history", "A document's versions, newest first", with(docParams, pageParams("version")...),
			func(c *call) ([]client.Version, error) {
				if _, err := c.dateAnswer(); err != nil {
					return nil, err
				}
				after, limit, err := c.page()
				if err != nil {
					return nil, err
				}
				return c.peer.Documents.LogPage(c.doc(), after, limit)
			}),
		post("/v1/search", "Find documents by their words and names", (*peer.Peer).Search),
		command("/v1/handouts", "Have the guard treat a file that was made of a document as a download of it",
			func(p *peer.Peer, _ context.Context, file client.Handout) error { return p.Documents.NoteHandout(file) }),
		post("/v1/pin", "Keep a document on this device whatever its budget, or stop doing so",
			func(p *peer.Peer, ctx context.Context, req client.PinRequest) (client.Document, error) {
				return p.Documents.Pin(ctx, req)
			}),
		get("/v1/set-aside", "List the versions that wait for review", []param{scopeParam.optional("Default: everywhere.")},
			func(c *call) ([]client.Version, error) { return c.peer.SetAside(c.query.Get("scope")) }),
		get("/v1/chunks", "List the chunks of a version", with(docParams, versionParam),
			func(c *call) ([]client.Chunk, error) {
				return c.peer.Documents.Chunks(c.doc(), c.query.Get("version"))
			}),
		{
			method: http.MethodGet, path: "/v1/content", summary: "The bytes of a version; supports Range",
			params: with(docParams, versionParam, param{"download", "true: the user keeps it as a file, so a later write with no base is checked against it.", false}),
			out:    body{contentType: client.ContentBinary}, handle: serveContent,
		},
	}
}

// dateAnswer comes before a question about a scope's documents. If this peer's copy is
// not current, it returns as of when it is, and puts that in a header of whatever is answered.
func (c *call) dateAnswer() (*client.Freshness, error) {
	fresh, err := c.peer.Names.Freshness(c.query.Get("scope"))
	if err != nil || fresh.Current {
		return nil, err
	}
	return &fresh, c.dated(fresh, nil)
}

func serveContent(c *call) error {
	if c.query.Get("version") == "" { // A version that is named needs no waiting.
		if _, err := c.dateAnswer(); err != nil {
			return err
		}
	}
	var err error
	get := c.peer.Documents.Get
	if download := c.flag(&err, "download"); err != nil {
		return err
	} else if download {
		get = c.peer.Documents.Download
	}
	content, err := get(c.doc(), c.query.Get("version"))
	if err != nil {
		return err
	}
	return c.sendContent(content)
}
