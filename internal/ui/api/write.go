package api

import (
	"errors"
	"io"
	"net/http"

	"harborline/client"
)

// waiting is a route that waits for a state. When the wait runs out, it
// answers 202 with the state that was reached, and what is left to do.
func waiting[Out any](method, path, summary string, params []param, in body, op func(*call, client.WriteOptions) (Out, error)) route {
	return route{
		method: method, path: path, summary: summary, params: params, in: in, out: jsonBody[Out](), waits: true,
		handle: func(c *call) error {
			opts, err := c.writeOptions()
			if err != nil {
				return err
			}
			out, err := op(c, opts)
			if client.CodeOf(err) == client.CodeTimeout {
				if result, is := any(&out).(interface{ Leave(*client.Error) }); is {
					unfinished, _ := errors.AsType[*client.Error](err) // It has a code.
					result.Leave(unfinished)
				}
				c.send(http.StatusAccepted, out)
				return nil
			}
			return c.reply(out, err)
		},
	}
}

// sized tells the chunker how much to expect, so that a small write gets small buffers.
type sized struct {
	io.Reader
	size int64
}

func (s sized) Len() int { return int(min(s.size, 1<<30)) }

var consentParams = []param{
	{"confirmed", "true: go ahead, after an answer of held.", false},
	{"answers", "The question of the disclosure that was confirmed. If that has changed, nothing is written.", false},
	{"keep_metadata", "true: write the file as it is, where the default is a cleaned copy.", false},
}

func writeRoutes() []route {
	version := param{"version", "A version's ID, or a unique start of it.", true}
	base := param{"base", "If another version than this is current, the answer is a conflict.", false}
	bringBack := param{"bring_back", "true: also write a file that may bring back what was taken out.", false}
	changeParams := with(with(docParams, waitParams...), base)
	writeParams, guardedParams := with(writeParams, consentParams...), with(changeParams, consentParams...)
	return []route{
		waiting(http.MethodPut, "/v1/content", "Write a version", with(writeParams, bringBack), body{contentType: client.ContentBinary},
			func(c *call, opts client.WriteOptions) (client.Written, error) {
				var content io.Reader = c.r.Body
				put := c.peer.Documents.Put
				if opts.Size > 0 {
					put = c.peer.Documents.Upload
				}
				opts.Size = max(opts.Size, c.r.ContentLength)
				if err := client.CheckDocumentSize(opts.Size); err != nil {
					return client.Written{}, err
				} else if c.r.ContentLength == opts.Size {
					content = sized{content, c.r.ContentLength}
				} else { // A file may grow while it is sent.
					content = io.MultiReader(&exactReader{io.LimitedReader{R: content, N: opts.Size}}, content)
				}
				return put(c.ctx, c.doc(), content, opts)
			}),
		{
			method: http.MethodPost, path: "/v1/guard", summary: "Find out whether a file needs consent, and write nothing",
			params: docParams, in: body{contentType: client.ContentBinary}, out: jsonBody[struct{}](),
			handle: func(c *call) error {
				err := c.peer.Documents.CheckPut(c.ctx, c.doc(), c.r.Body)
				_, _ = io.Copy(io.Discard, c.r.Body) // A caller that is still sending would miss the answer.
				return c.reply(struct{}{}, err)
			},
		},
		waiting(http.MethodPost, "/v1/commit", "Write a version from the application's own chunks", writeParams,
			body{client.ContentFrames, new(client.CommitHeader)},
			func(c *call, opts client.WriteOptions) (client.Written, error) {
				buffer := commitBuffers.Get().(*[]byte)
				defer commitBuffers.Put(buffer)
				pieces, err := readCommit(c.r.Body, func(size int) ([]byte, error) { return c.roomForChunks(buffer, size) })
				if err != nil {
					return client.Written{}, err
				}
				return c.peer.Documents.Commit(c.ctx, c.doc(), pieces, opts)
			}),
		waiting(http.MethodPost, "/v1/import", "Write many files", with(with(waitParams, scopeParam, bringBack), consentParams...),
			body{client.ContentFrames, new(client.File)},
			func(c *call, opts client.WriteOptions) (client.Imported, error) {
				return c.peer.Documents.Import(c.ctx, c.query.Get("scope"), readFiles(c.r.Body), opts)
			}),
		waiting(http.MethodDelete, "/v1/document", "Delete a document", changeParams, body{},
			func(c *call, opts client.WriteOptions) (client.Written, error) {
				return c.peer.Documents.Remove(c.ctx, c.doc(), opts)
			}),
		waiting(http.MethodPost, "/v1/move", "Rename a document, or move it to another scope",
			with(guardedParams, param{"to_scope", "Default: the same scope.", false}, param{"to_path", "The new path.", true}), body{},
			func(c *call, opts client.WriteOptions) (client.Written, error) {
				return c.peer.Move(c.ctx, c.doc(), client.Doc{Scope: c.query.Get("to_scope"), Path: c.query.Get("to_path")}, opts)
			}),
		waiting(http.MethodPost, "/v1/restore", "Make an earlier version current again", with(guardedParams, version), body{},
			func(c *call, opts client.WriteOptions) (client.Written, error) {
				return c.peer.Documents.Restore(c.ctx, c.doc(), c.query.Get("version"), opts)
			}),
		waiting(http.MethodPost, "/v1/set-aside/accept", "Take the changes of a set-aside version into the current text", with(guardedParams, version), body{},
			func(c *call, opts client.WriteOptions) (client.Written, error) {
				return c.peer.Documents.Accept(c.ctx, c.doc(), c.query.Get("version"), opts)
			}),
		waiting(http.MethodPost, "/v1/set-aside/decline", "End the review of a set-aside version, and change nothing", with(changeParams, version), body{},
			func(c *call, opts client.WriteOptions) (client.Written, error) {
				return c.peer.Documents.Decline(c.ctx, c.doc(), c.query.Get("version"), opts)
			}),
		waiting(http.MethodPost, "/v1/settle", "Merge concurrent versions, with a conflict copy of what does not merge", changeParams, body{},
			func(c *call, opts client.WriteOptions) (client.Written, error) {
				return c.peer.Documents.Settle(c.ctx, c.doc(), opts)
			}),
		waiting(http.MethodGet, "/v1/state", "Wait until a version reaches a state",
			with(waitParams, scopeParam, param{"version", "A version's ID.", true}), body{},
			func(c *call, opts client.WriteOptions) (client.Progress, error) {
				state, err := c.peer.Progress.Await(c.ctx, c.query.Get("scope"), c.query.Get("version"), opts)
				return client.Progress{State: state}, err
			}),
	}
}
