package client

import (
	"context"

	"harborline/schema"
)

// AddFolder starts keeping dir in step with a scope, making dir if need be.
// Files that are already there are sent. Adding the same pair again does nothing.
// If dir was last synced with a scope with fewer readers, it fails with [CodeHeld].
func (c *Client) AddFolder(ctx context.Context, dir, scope string) (Folder, error) {
	return c.AddFolderWith(ctx, FolderRequest{Dir: dir, Scope: scope})
}

// AddFolderWith is [Client.AddFolder] with the user's consent, if they have given it.
func (c *Client) AddFolderWith(ctx context.Context, req FolderRequest) (Folder, error) {
	return post[Folder](ctx, c, "/v1/folders", req)
}

// RemoveFolder stops syncing dir. Its files and the scope's documents stay.
func (c *Client) RemoveFolder(ctx context.Context, dir string) error {
	return c.command(ctx, "/v1/folders/remove", FolderRequest{Dir: dir})
}

// Folders lists the synced folders by directory.
func (c *Client) Folders(ctx context.Context) ([]Folder, error) {
	return get[[]Folder](ctx, c, "/v1/folders", nil)
}

// GlanceAtFolders is [Client.Folders] for a program that polls, and whose user may not see the questions.
func (c *Client) GlanceAtFolders(ctx context.Context) ([]Folder, error) {
	return get[[]Folder](ctx, c, "/v1/folders", params("unseen", flag(true)))
}

// AllowFile sends the files at or under path that are held with [ProblemHeld].
func (c *Client) AllowFile(ctx context.Context, path string) (Allowed, error) {
	return c.AllowFileWith(ctx, AllowRequest{Path: path})
}

// AllowFileWith is [Client.AllowFile] for an answer that names its question.
func (c *Client) AllowFileWith(ctx context.Context, req AllowRequest) (Allowed, error) {
	return post[Allowed](ctx, c, "/v1/folders/allow", req)
}

// DiscardFile drops the changes at or under path that are held with [ProblemHeld], so that the
// files are again what the scope has. A held file is deleted, with whatever only it has.
func (c *Client) DiscardFile(ctx context.Context, path string) (Allowed, error) {
	return post[Allowed](ctx, c, "/v1/folders/discard", AllowRequest{Path: path})
}

type (
	// HoldKind is [schema.HoldKind].
	HoldKind = schema.HoldKind
	// FolderState is [schema.FolderState].
	FolderState = schema.FolderState
	// ProblemKind is [schema.ProblemKind].
	ProblemKind = schema.ProblemKind
	// FolderProblem is [schema.FolderProblem].
	FolderProblem = schema.FolderProblem
	// Folder is [schema.Folder].
	Folder = schema.Folder
	// FolderRequest is [schema.FolderRequest].
	FolderRequest = schema.FolderRequest
	// AllowRequest is [schema.AllowRequest].
	AllowRequest = schema.AllowRequest
	// Allowed is [schema.Allowed].
	Allowed = schema.Allowed
)

// These constants are described in package [schema].
const (
	FolderInSync     = schema.FolderInSync
	FolderIncomplete = schema.FolderIncomplete
	FolderSyncing    = schema.FolderSyncing
	FolderPaused     = schema.FolderPaused
	FolderRemoved    = schema.FolderRemoved
	HoldReaders      = schema.HoldReaders
	HoldUndoing      = schema.HoldUndoing
	HoldDeletion     = schema.HoldDeletion
	HoldSent         = schema.HoldSent
	ProblemHeld      = schema.ProblemHeld
	ProblemUnsent    = schema.ProblemUnsent
	ProblemError     = schema.ProblemError
	ProblemInUse     = schema.ProblemInUse
	ProblemConflict  = schema.ProblemConflict
	ProblemClash     = schema.ProblemClash
	ProblemRestored  = schema.ProblemRestored
	ProblemWithdrawn = schema.ProblemWithdrawn
	ProblemSkipped   = schema.ProblemSkipped
)
