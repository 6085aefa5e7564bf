package web

import (
	"context"
	"net/http"

	"harborline/client"
)

// Operations are what pages can call, by name. Each needs the token.
type Operations map[string]http.HandlerFunc

// Call makes an operation of a function that takes JSON and answers JSON.
func Call[In, Out any](op func(context.Context, In) (Out, error)) http.HandlerFunc { return call(op) }

// Command is [Call] for a function with nothing to report.
func Command[In any](op func(context.Context, In) error) http.HandlerFunc { return command(op) }

// Query is [Call] for a function that takes nothing.
func Query[Out any](op func(context.Context) (Out, error)) http.HandlerFunc {
	return call(func(ctx context.Context, _ client.Done) (Out, error) { return op(ctx) })
}

// Stage says which page the app opens with. It is the "stage" field of the answer to the operation of that name.
type Stage string

// The stages.
const (
	Vacant   Stage = "vacant"   // the home has no identity yet
	Locked   Stage = "locked"   // its peer waits for a passphrase
	Stopped  Stage = "stopped"  // its peer has ended, or could not start
	Running  Stage = "running"  // its peer answers
	Visiting Stage = "visiting" // the peer is a source's, and keeps nothing
)

// stageOperations serve an app whose peer is started by something else.
func stageOperations() Operations {
	return Operations{"stage": Query(func(context.Context) (map[string]Stage, error) { return map[string]Stage{"stage": Running}, nil })}
}
