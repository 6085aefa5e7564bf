package client

import (
	"context"

	"harborline/schema"
)

// HandoutStart is how much of a file's start the guard knows it by.
const HandoutStart = schema.HandoutStart

// Handout is [schema.Handout].
type Handout = schema.Handout

// NoteHandout has the guard treat a file as a download of a document. Call it before the user gets the file. Start may be all of it.
func (c *Client) NoteHandout(ctx context.Context, file Handout) error {
	file.Start = file.Start[:min(len(file.Start), HandoutStart)]
	return c.command(ctx, "/v1/handouts", file)
}
