package api

import (
	"bytes"
	"net/http"
	"sync"

	fastjson "github.com/segmentio/encoding/json"

	"harborline/client"
)

// eventBatch is how many bytes of waiting events go into one write.
const eventBatch = 64 << 10

// eventBuffers lets an idle stream hold no buffer.
var eventBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func eventRoutes() []route {
	return []route{{
		method: http.MethodGet, path: "/v1/events", summary: "The event stream",
		params: []param{
			scopeParam.optional("Keeps the events of this scope, its groups, and its space as a whole."),
			{"kind", "Keep only this kind. May be repeated.", false},
			{"chunks", "true: each version's line is followed by the bytes of the chunks that it lists.", false},
		},
		out:    body{client.ContentFrames, new(client.Event)},
		handle: streamEvents,
	}}
}

func streamEvents(c *call) (err error) {
	opts := client.WatchOptions{Scope: c.query.Get("scope"), Chunks: c.flag(&err, "chunks")}
	if err != nil {
		return err
	}
	for _, kind := range c.query["kind"] {
		opts.Kinds = append(opts.Kinds, client.EventKind(kind))
	}
	watch, err := c.peer.Events.Watch(opts)
	if err != nil {
		return err
	}
	defer watch.Close()
	c.w.Header().Set("Content-Type", client.ContentFrames)
	// With no chunked framing a batch is one system call. Closing the connection ends the body.
	c.w.Header().Set("Transfer-Encoding", "identity")
	flusher := http.NewResponseController(c.w)

	event, open := client.Event{Kind: client.EventReady}, true
	for open {
		batch := eventBuffers.Get().(*bytes.Buffer)
		for more := true; more; {
			appendEvent(batch, &event)
			if more = batch.Len() < eventBatch; more {
				event, more = watch.Poll()
			}
		}
		_, failure := batch.WriteTo(c.w)
		batch.Reset()
		eventBuffers.Put(batch)
		if failure != nil || flusher.Flush() != nil {
			break
		}
		event, open = watch.Next(c.ctx)
	}
	return nil
}

// appendEvent uses an encoder that knows no omitzero, which an Event must therefore do without.
func appendEvent(batch *bytes.Buffer, event *client.Event) {
	line, _ := fastjson.Append(batch.AvailableBuffer(), event, fastjson.EscapeHTML) // an Event always encodes
	batch.Write(append(line, '\n'))
	for _, chunk := range event.Chunks {
		batch.Write(chunk.Data)
	}
}
