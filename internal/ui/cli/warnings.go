package cli

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"harborline/client"
	"harborline/internal/app/audience"
	"harborline/internal/app/folder"
)

// checkBeforeSending lists what a source's files would still give away once cleaned, and asks whether to go on.
func (e *env) checkBeforeSending(ctx context.Context, names []string, flags consentFlags) error {
	var left []client.Warning
	visit := func(name string, entry fs.DirEntry, err error) error {
		if err == nil && folder.IsLeftover(entry.Name()) {
			left = append(left, client.Warning{Path: name, Kind: client.WarnUnchecked, Field: "its name", Value: "a program left it, and it may name its user or machine"})
			if entry.IsDir() {
				return fs.SkipDir
			}
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		warnings, err := examineFile(ctx, name, flags.KeepMetadata)
		for _, w := range warnings {
			w.Path = name
			left = append(left, w)
		}
		return err
	}
	for _, name := range names {
		if target, err := filepath.EvalSymlinks(name); err == nil {
			name = target
		}
		if err := filepath.WalkDir(name, visit); err != nil {
			return fileError("read", err)
		}
	}
	e.listWarnings("The reporter could find:", left)
	switch {
	case len(left) == 0 || flags.Yes:
		return nil
	case !isTerminal(e.Stdin):
		return usage("clean the files, or pass --yes to send them all the same", "nothing was sent")
	}
	return e.confirm(ctx, "Send all the same?")
}

// examineFile asks the guard that the source's peer will ask.
func examineFile(ctx context.Context, name string, keepMetadata bool) ([]client.Warning, error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	passed, err := audience.Guard{Source: true}.Pass(ctx, audience.Passage{Consent: client.Consent{Confirmed: true, KeepMetadata: keepMetadata}}, f)
	return passed.Warnings, err
}
