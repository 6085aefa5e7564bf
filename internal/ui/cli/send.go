package cli

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/base/await"
)

// send saves a source's files, and then gives the other hosts a moment, since the copy here is about to go.
func (f visitFlags) send(ctx context.Context, e *env, c *client.Client, space string) error {
	before, err := c.List(ctx, space, client.ListOptions{})
	for deadline := time.Now().Add(f.Timeout); client.CodeOf(err) == client.CodeUnavailable && time.Now().Before(deadline); {
		_ = await.Sleep(ctx, time.Second) // what was sent earlier is still arriving; List fails once ctx ends
		before, err = c.List(ctx, space, client.ListOptions{})
	}
	if err != nil {
		return err
	}
	failure := f.sendEach(ctx, e, c, space)
	if unconfirmed(failure) || ctx.Err() != nil {
		return failure
	}
	after, err := c.List(ctx, space, client.ListOptions{})
	deadline := time.Now().Add(min(f.Timeout, sourceJoinRound))
	for _, doc := range after {
		if slices.ContainsFunc(before, func(old client.Document) bool { return old.Version == doc.Version }) {
			continue
		}
		if _, err := c.Await(ctx, space, doc.Version, waitFlags{client.Replicated, time.Until(deadline)}.options()); err != nil {
			e.note("A host has what you sent, but not yet every host. Keep the originals until the reporter confirms.")
			break
		}
	}
	return errors.Join(failure, err)
}

// sendEach goes on past a file that fails, unless no host answers. Its error names all that was not sent whole.
func (f visitFlags) sendEach(ctx context.Context, e *env, c *client.Client, space string) error {
	const again = "keep the originals, and send only what is missing: with `harborline source return` if you were shown a code"
	quiet := &env{Process: e.Process, home: e.home}
	quiet.Stdout = e.Stderr
	var missing []string
	unseen := false
	admit := func(name, path string) error {
		err := f.agreed.admit(ctx, name, path)
		unseen = unseen || errors.Is(err, errUnseen)
		return err
	}
	for i, file := range f.Send {
		put := putCmd{File: file, Doc: placeArg{client.Doc{Scope: space}}, waitFlags: waitFlags{client.Saved, f.Timeout}, admit: admit}
		put.consentFlags = consentFlags{Yes: true, KeepMetadata: f.KeepMetadata} // admit stands for the user
		switch err := put.Run(ctx, quiet, c); {
		case err == nil:
		case unconfirmed(err), ctx.Err() != nil:
			missing = append(missing, f.Send[i+1:]...)
			return client.Errorf(client.CodeTimeout, "no host has confirmed %s%s", file, when(len(missing) > 0, "; not sent, or not all of it: "+strings.Join(missing, ", "))).WithHint(again)
		default:
			e.note("%s: %v", filepath.Clean(file), err)
			missing = append(missing, file)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	message := "not sent, or not all of it: " + strings.Join(missing, ", ") + when(len(missing) < len(f.Send), "; the rest was sent")
	if unseen {
		return usage(again, "%s", message)
	}
	return client.Errorf(client.CodeInvalid, "%s", message).WithHint(again)
}
