// Package api is the HTTP face of a running peer.
//
// Each operation is one entry of a route table, which both dispatches requests
// and is the source of openapi.json. To add operations, write a function that
// returns their routes, list it in allRoutes, and run
//
//	go test ./internal/ui/api -run OpenAPI -update
package api

import (
	"cmp"
	"context"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"harborline/client"
	"harborline/internal/base/memshare"
	"harborline/internal/peer"
	"harborline/internal/ui/apijson"
)

func allRoutes() []route {
	return slices.Concat(
		peopleRoutes(),
		invitationRoutes(),
		deviceRoutes(),
		spaceRoutes(),
		accessRoutes(),
		ownerRoutes(),
		memberRoutes(),
		teamRoutes(),
		documentRoutes(),
		writeRoutes(),
		treeRoutes(),
		pageRoutes(),
		erasingRoutes(),
		commentRoutes(),
		inboxRoutes(),
		shareRoutes(),
		typingRoutes(),
		publishingRoutes(),
		folderRoutes(),
		unsavedRoutes(),
		bundleRoutes(),
		offlineRoutes(),
		nearbyRoutes(),
		eventRoutes(),
		operatorRoutes(),
		monitorRoutes(),
		releaseRoutes(),
	)
}

// route is one operation.
type route struct {
	method, path string
	summary      string
	params       []param
	in, out      body
	// waits marks an operation that answers 202 when its wait runs out.
	waits  bool
	handle func(*call) error
}

// param is a query parameter. A request with any other is refused.
type param struct {
	name, about string
	required    bool
}

// body describes a request's or an answer's content.
type body struct {
	contentType string
	// value is an instance of the JSON type: of the whole body, or of the lines of a framed one.
	value any
}

func jsonBody[T any]() body { return body{client.ContentJSON, new(T)} }

// get is a route that answers JSON from its query.
func get[Out any](path, summary string, params []param, answer func(*call) (Out, error)) route {
	return route{
		method: http.MethodGet, path: path, summary: summary, params: params, out: jsonBody[Out](),
		handle: func(c *call) error { return c.reply(answer(c)) },
	}
}

// getList is get for a list, which it can answer a page at a time. key names an entry.
func getList[Entry any](path, summary string, params []param, key func(Entry) string, after string, answer func(*call) ([]Entry, error)) route {
	return get(path, summary, with(params, pageParams(after)...), func(c *call) ([]Entry, error) {
		after, limit, err := c.page()
		if err != nil {
			return nil, err
		}
		list, err := answer(c)
		if after != "" || limit > 0 {
			slices.SortStableFunc(list, func(a, b Entry) int { return cmp.Compare(key(a), key(b)) })
			list = slices.DeleteFunc(list, func(e Entry) bool { return key(e) <= after })
		}
		return list[:min(len(list), cmp.Or(limit, len(list)))], err
	})
}

// getLongList is getList for one that follows a space's past. Unless a page is asked for, each entry is written as it is found.
func getLongList[Entry any](path, summary string, params []param, key func(Entry) string, after string, answer func(*call) (iter.Seq2[Entry, error], error)) route {
	r := getList(path, summary, params, key, after, func(c *call) (list []Entry, err error) {
		entries, err := answer(c)
		if err != nil {
			return nil, err
		}
		for entry, err := range entries {
			if err != nil {
				return nil, err
			}
			list = append(list, entry)
		}
		return list, nil
	})
	paged := r.handle
	r.handle = func(c *call) error {
		if c.query.Has("after") || c.query.Has("limit") {
			return paged(c)
		}
		entries, err := answer(c)
		if err != nil {
			return err
		}
		c.w.Header().Set("Content-Type", client.ContentJSON)
		return apijson.WriteList(c.w, entries)
	}
	return r
}

func pageParams(key string) []param {
	return []param{
		{"limit", "Answer with at most this many entries. A shorter page is the last. Default: all.", false},
		{"after", "The " + key + " of the last entry of the page before.", false},
	}
}

// page is wantedPage, and waits for the memory to make it.
func (c *call) page() (after string, limit int, err error) {
	if after, limit, err = c.wantedPage(); err == nil {
		err = c.take(memshare.Lists, streamBuffers)
	}
	return after, limit, err
}

// wantedPage reads which part of a list is wanted.
func (c *call) wantedPage() (after string, limit int, err error) {
	if parse(c, &err, "limit", "500", &limit, strconv.Atoi); err == nil && (limit < 0 || limit > client.MaxPage) {
		err = client.Errorf(client.CodeInvalid, "a page has 1 to %d entries", client.MaxPage)
	}
	return c.query.Get("after"), limit, err
}

// post is a route that takes JSON and answers JSON. op is a method of the peer.
func post[In, Out any](path, summary string, op func(*peer.Peer, context.Context, In) (Out, error)) route {
	return route{
		method: http.MethodPost, path: path, summary: summary, in: jsonBody[In](), out: jsonBody[Out](),
		handle: func(c *call) error {
			var in In
			text, err := io.ReadAll(http.MaxBytesReader(c.w, c.r.Body, maxJSONBody))
			if err != nil {
				return badBody(err)
			}
			if len(text) > 0 {
				if err := decodeStrictly(text, &in); err != nil {
					return err
				}
			}
			if err := c.actFor(in); err != nil {
				return err
			}
			c.date(scopeOf(in))
			return c.reply(op(c.peer.Peer, c.ctx, in))
		},
	}
}

// command is a route that takes JSON and has nothing to answer.
func command[In any](path, summary string, op func(*peer.Peer, context.Context, In) error) route {
	return post(path, summary, func(p *peer.Peer, ctx context.Context, in In) (client.Done, error) {
		return client.Done{}, op(p, ctx, in)
	})
}

// routesByPath is built once and never changed, so that packed peers share it.
var routesByPath = sync.OnceValue(func() map[string][]route {
	table := map[string][]route{}
	for _, r := range allRoutes() {
		table[r.path] = append(table[r.path], r)
	}
	return table
})

// Handler returns the API of p. It trusts every request: whoever mounts it
// anywhere but on the home's socket must authenticate first.
func Handler(p *peer.Peer) http.Handler {
	return handler(p, memshare.NewPool(allBuffers, allWhole, memoryPatience))
}

func handler(p *peer.Peer, memory *memshare.Pool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &call{peer: peer.Combined{Peer: p}, ctx: memory.Begin(r.Context()), w: w, r: r}
		defer memshare.Release(c.ctx)
		c.ctx = p.WatchReads(c.ctx)
		if err := c.dispatch(); err != nil {
			c.fail(cmp.Or(c.unsure(), err))
		}
	})
}

func (c *call) dispatch() error {
	candidates := routesByPath()[c.r.URL.Path]
	i := slices.IndexFunc(candidates, func(r route) bool { return r.method == c.r.Method })
	if i < 0 {
		return client.Errorf(client.CodeNotFound, "the API has no operation %s %q", c.r.Method, c.r.URL.Path).
			WithHint("GET /v1/openapi.json lists the operations")
	}
	if err := c.parseQuery(candidates[i].params); err != nil {
		return err
	}
	if err := c.admit(); err != nil {
		return err
	}
	scope := cmp.Or(c.query.Get(scopeParam.name), c.query.Get(spaceParam.name), c.query.Get(targetParam.name))
	if err := c.actIn(scope); err != nil {
		return err
	}
	if c.asOf = candidates[i].dating(); c.r.Method == http.MethodGet { // A POST has its scope in its body.
		c.date(scope)
	}
	return candidates[i].handle(c)
}
