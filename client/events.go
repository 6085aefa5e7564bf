package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"harborline/schema"
)

// Events is an open event stream, for one goroutine to read.
type Events struct {
	body  io.Closer
	lines *bufio.Reader
}

// Watch opens an event stream. Everything that happens after it returns is
// either delivered or counted in an [EventMissed].
func (c *Client) Watch(ctx context.Context, opts WatchOptions) (*Events, error) {
	query := params("scope", opts.Scope, "chunks", flag(opts.Chunks))
	for _, kind := range opts.Kinds {
		query.Add("kind", string(kind))
	}
	resp, err := c.open(ctx, request{method: http.MethodGet, path: "/v1/events", query: query}) //nolint:bodyclose // Events.Close closes it
	if err != nil {
		return nil, err
	}
	events := &Events{body: resp.Body, lines: bufio.NewReaderSize(resp.Body, answerBuffer)}
	if _, err := events.Next(); err != nil {
		_ = events.Close()
		return nil, err
	}
	return events, nil
}

// Next waits for the next event. It returns [io.EOF] when the peer stops.
func (s *Events) Next() (Event, error) {
	event, _, err := s.NextInto(nil)
	return event, err
}

// NextInto is Next for a reader that wants no garbage: the data of the event's
// chunks is put in buffer, which is grown if need be and returned for the next call.
func (s *Events) NextInto(buffer []byte) (Event, []byte, error) {
	line, err := s.lines.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		start := slices.Clone(line)
		line, err = s.lines.ReadBytes('\n')
		line = slices.Concat(start, line)
	}
	if err != nil {
		return Event{}, buffer, err
	}
	var e Event
	if err := json.Unmarshal(line, &e); err != nil {
		return Event{}, buffer, fmt.Errorf("reading an event: %w", err)
	}
	total := 0
	for _, chunk := range e.Chunks {
		if chunk.Size < 0 || chunk.Size > MaxEventBytes-total {
			return Event{}, buffer, fmt.Errorf("reading an event: its chunks exceed %d bytes", MaxEventBytes)
		}
		total += chunk.Size
	}
	buffer = slices.Grow(buffer[:0], total)[:total]
	if _, err := io.ReadFull(s.lines, buffer); err != nil {
		return Event{}, buffer, fmt.Errorf("reading an event's chunks: %w", err)
	}
	rest := buffer
	for i := range e.Chunks {
		size := e.Chunks[i].Size
		e.Chunks[i].Data, rest = rest[:size:size], rest[size:]
	}
	return e, buffer, nil
}

// Close ends the stream. It may be called while Next waits.
func (s *Events) Close() error { return s.body.Close() }

type (
	// EventKind is [schema.EventKind].
	EventKind = schema.EventKind
	// Event is [schema.Event].
	Event = schema.Event
	// WatchOptions is [schema.WatchOptions].
	WatchOptions = schema.WatchOptions
)

// These constants are described in package [schema].
const (
	EventReady     = schema.EventReady
	EventVersion   = schema.EventVersion
	EventDocument  = schema.EventDocument
	EventState     = schema.EventState
	EventAccess    = schema.EventAccess
	EventName      = schema.EventName
	EventScopeLost = schema.EventScopeLost
	EventExported  = schema.EventExported
	EventInSync    = schema.EventInSync
	EventNotice    = schema.EventNotice
	EventHeld      = schema.EventHeld
	EventMissed    = schema.EventMissed
)
