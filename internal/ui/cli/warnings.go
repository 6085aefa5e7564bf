package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/internal/app/guard/audience"
)

// errUnseen is why a file that a source was not asked about is not sent.
var errUnseen = errors.New("it is new or has changed since you were asked, and the reporter could find more in it than it shows")

// consignment is the files that a source has agreed to send, as they were then.
type consignment struct {
	consentFlags
	seen map[string]fs.FileInfo
}

// checkBeforeSending lists what a source's files would still give away once cleaned, and asks whether to go on.
func (e *env) checkBeforeSending(ctx context.Context, names []string, flags consentFlags) (consignment, error) {
	c := consignment{flags, map[string]fs.FileInfo{}}
	var left []client.Warning
	for _, given := range names {
		root := resolved(given)
		if err := filepath.WalkDir(root, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || name != root && !entry.Type().IsRegular() {
				return err
			}
			path := filepath.Base(given)
			if name != root {
				path, _ = filepath.Rel(root, name) // it is inside
			}
			if c.seen[name], err = os.Stat(name); err != nil {
				return err
			}
			warnings, err := c.examine(ctx, name, path)
			left = append(left, warnings...)
			return err
		}); err != nil {
			return c, fileError("read", err)
		}
	}
	e.listWarnings("The reporter could find:", left)
	switch {
	case len(left) == 0 || flags.Yes:
		return c, nil
	case !isTerminal(e.Stdin):
		return c, usage("clean the files, or pass --yes to send them all the same", "nothing was sent")
	}
	return c, e.confirm(ctx, "Send all the same?")
}

// resolved follows links, as far as they lead to a name.
func resolved(name string) string {
	if target, err := filepath.EvalSymlinks(name); err == nil {
		return target
	}
	return name
}

// admit is asked as a file is about to go to a path, which may be hours after the user was. It fails with [errUnseen] if they would have to be asked again.
func (c consignment) admit(ctx context.Context, name, path string) error {
	name = resolved(name)
	now, err := os.Stat(name)
	if then := c.seen[name]; err != nil || c.Yes ||
		then != nil && os.SameFile(then, now) && (!now.Mode().IsRegular() || then.Size() == now.Size() && then.ModTime().Equal(now.ModTime())) {
		return err
	}
	warnings, err := c.examine(ctx, name, path)
	if len(warnings) > 0 {
		return errUnseen
	}
	return err
}

// examine asks the guard that the source's peer will ask.
func (c consignment) examine(ctx context.Context, name, path string) ([]client.Warning, error) {
	if !isRegular(name) {
		return []client.Warning{{Path: name, Kind: client.WarnUnchecked, Field: "the file", Value: "a pipe cannot be examined before it is sent"}}, nil
	}
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	passed, err := audience.Guard{Source: true, IsLeftover: foldersync.IsLeftover}.Pass(ctx,
		audience.Passage{Over: audience.Target{Path: filepath.ToSlash(path)}, Consent: client.Consent{Confirmed: true, KeepMetadata: c.KeepMetadata}}, f)
	for i := range passed.Warnings {
		passed.Warnings[i].Path = name
	}
	return passed.Warnings, err
}
