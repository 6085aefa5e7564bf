package check

import (
	"context"
	"encoding/binary"
	"encoding/hex"

	"github.com/cespare/xxhash/v2"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/load/check/history"
)

// Questioner asks one life of a peer what a user would, and records each answer that claims to be current.
// A refusal, or an answer that says as of when it holds, claims nothing.
type Questioner struct {
	Recorder *Recorder
	Client   *client.Client
}

// Topic is what to ask about.
type Topic struct {
	Scope authority.ScopeID
	// Name is the scope's, for the API.
	Name string
	// Path is a document that may be in the scope.
	Path string
}

func (q Questioner) now() int64 { return q.Recorder.journal.log.Now() }

func (q Questioner) record(kind history.Kind, asked int64, scope authority.ScopeID, keys ...key) {
	data := binary.BigEndian.AppendUint64(nil, keyOf(scope))
	for _, k := range keys {
		data = binary.BigEndian.AppendUint64(data, k)
	}
	q.Recorder.add(history.Event{Kind: kind, A: uint64(asked)}, data)
}

// keysOf reads IDs as the API writes them. One that is garbled names nothing.
func keysOf(ids ...string) []key {
	keys := make([]key, len(ids))
	for i, id := range ids {
		if raw, err := hex.DecodeString(id); err == nil && len(raw) == len(short{}) {
			keys[i] = keyOf(short(raw))
		}
	}
	return keys
}

// Status asks which spaces are in sync.
func (q Questioner) Status(ctx context.Context) {
	asked := q.now()
	status, err := q.Client.Status(ctx)
	for _, s := range status.Spaces {
		if space, failure := authority.ParseSpaceID(s.Space); err == nil && failure == nil && s.State == client.InSync && ctx.Err() == nil {
			q.record(evSaidInSync, asked, space.Root())
		}
	}
}

// ask runs a question, and reports whether its answer claimed to be current.
func (q Questioner) ask(ctx context.Context, question func(context.Context)) (asked int64, current bool) {
	asked, current = q.now(), true
	question(client.OnStale(ctx, func(client.Freshness) { current = false }))
	return asked, current && ctx.Err() == nil
}

// List asks for a scope's documents.
func (q Questioner) List(ctx context.Context, t Topic) {
	var documents []client.Document
	var err error
	asked, current := q.ask(ctx, func(ctx context.Context) {
		documents, err = q.Client.List(ctx, t.Name, client.ListOptions{Deleted: true})
	})
	if !current || err != nil {
		return
	}
	var versions, ended []string
	for _, d := range documents {
		if d.Deleted {
			ended = append(ended, d.Resource)
		} else {
			versions = append(append(versions, d.Version), d.Concurrent...)
		}
	}
	q.record(evSaidList, asked, t.Scope, keysOf(append(versions, ended...)...)...)
}

// Get asks for a document's current text.
func (q Questioner) Get(ctx context.Context, t Topic) {
	var content *client.Content
	var err error
	asked, current := q.ask(ctx, func(ctx context.Context) {
		content, err = q.Client.Get(ctx, client.Doc{Scope: t.Name, Path: t.Path}, "")
	})
	if err == nil {
		defer content.Close()
	}
	switch {
	case !current:
	case err == nil:
		q.record(evSaidText, asked, t.Scope, keysOf(content.Version)...)
	case client.CodeOf(err) == client.CodeNotFound:
		q.record(evSaidAbsent, asked, t.Scope, xxhash.Sum64String(t.Path))
	}
}

// Can asks a question of access, whose answer names the records behind it.
func (q Questioner) Can(ctx context.Context, t Topic) {
	asked := q.now()
	if answer, err := q.Client.Can(ctx, "me", client.Read, t.Name); err == nil && answer.Freshness.Current && ctx.Err() == nil {
		q.record(evSaidAccess, asked, t.Scope, keysOf(answer.Heads...)...)
	}
}
