package cli

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"harborline/client"
	"harborline/internal/folder"
	"harborline/internal/metadata"
)

// warn lists what a file gives away, if anything.
func (e *env) warn(name string, warnings []client.Warning) {
	if len(warnings) > 0 {
		e.note("Warning: %s can tell its readers more than it shows.", name)
	}
	for _, w := range warnings {
		e.note("  %s: %s (%s)", w.Kind, w.Value, w.Field)
	}
}

// checkBeforeSending warns of the metadata in files and folders and, unless yes is set, asks whether to go on.
func (e *env) checkBeforeSending(ctx context.Context, names []string, yes bool) error {
	warned := false
	visit := func(name string, entry fs.DirEntry, err error) error {
		if err == nil && folder.IsLeftover(entry.Name()) {
			warned = true
			e.warn(name, []client.Warning{{Kind: client.WarnUnchecked, Field: "its name", Value: "a program left it, and it may name its user or machine"}})
			if entry.IsDir() {
				return fs.SkipDir
			}
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		warnings, err := examineFile(ctx, name)
		e.warn(name, warnings)
		warned = warned || len(warnings) > 0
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
	switch {
	case !warned || yes:
		return nil
	case !isTerminal(e.Stdin):
		return usage("clean the files, or pass --yes to send them as they are", "nothing was sent")
	}
	return e.confirm(ctx, "Send as it is?")
}

func examineFile(ctx context.Context, name string) ([]client.Warning, error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	found, err := metadata.Inspect(ctx, f, info.Size())
	var warnings []client.Warning
	for _, f := range found {
		warnings = append(warnings, client.Warning{Kind: client.WarningKind(f.Kind), Field: f.Field, Value: f.Value})
	}
	return warnings, err
}
