package cli

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/content/document"
)

// waitFlags belong to every command that writes a version.
type waitFlags struct {
	Wait    client.State  `enum:"local,saved,replicated" default:"saved" help:"Return once the write is local, saved or replicated."`
	Timeout time.Duration `default:"30s" help:"Exit 3 if that takes longer. The write stands, and the peer keeps trying."`
}

func (w waitFlags) options() client.WriteOptions {
	// To the API a timeout of zero means the default; here it means no waiting.
	return client.WriteOptions{Wait: w.Wait, Timeout: max(w.Timeout, time.Nanosecond)}
}

// stands reports whether a write was made, even if it did not reach its state in time.
func stands(err error) bool { return err == nil || client.CodeOf(err) == client.CodeTimeout }

// written prints a write's result. err is the write's, and decides the exit code.
func (e *env) written(w client.Written, err error) error {
	if !stands(err) {
		return err
	}
	if w.ConflictCopy != "" {
		e.note("Some of it conflicts with later edits, which stay. It is kept whole as %s.", w.ConflictCopy)
	}
	e.noteEffects(w.Removed, w.Takedown)
	return cmp.Or(e.result(w, func() { e.say("%s: %s (version %s)", w.Path, describeState(w.State), short(w.Version)) }), err)
}

func describeState(s client.State) string {
	return string(s) + when(s == client.Local, ", not backed up yet")
}

type putCmd struct {
	File      string   `arg:"" help:"A file, a folder, or - for stdin."`
	Doc       placeArg `arg:"" complete:"doc" help:"SCOPE:PATH. If PATH is empty or ends in /, a file keeps its name."`
	Base      string   `xor:"base" placeholder:"VERSION" help:"Fail if the document has changed since this version."`
	New       bool     `xor:"base" help:"Fail if this device has a document at the path. It does not wait for a catch-up."`
	BringBack bool     `help:"Do not ask about files that may bring back what was removed, or undo later work."`
	consentFlags
	waitFlags

	// admit, if set, is asked about each file as it is about to be read for a path.
	admit func(name, path string) error
}

func (p putCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	opts := p.options()
	opts.Base, opts.Create, opts.BringBack = p.Base, p.New, p.BringBack
	opts.Size = e.sizeOf(p.File)
	if err := client.CheckDocumentSize(opts.Size); err != nil {
		return err
	}
	var total int64
	if p.File != "-" {
		info, err := os.Stat(p.File)
		if err != nil {
			return fileError("read", err)
		}
		if info.IsDir() {
			return p.importFolder(ctx, e, c)
		}
		if p.admit != nil {
			if err := p.admit(p.File, filepath.Base(p.File)); err != nil {
				return err
			}
		}
		total, opts.Executable = info.Size(), executable(info)
	} else if p.Doc.isFolder() {
		return usage("write SCOPE:PATH, such as newsroom:notes.md", "a document from stdin needs a name")
	}
	read := false
	written, err := withConsent(ctx, e, p.consentFlags, func(consent client.Consent, _ string) (client.Written, error) {
		if opts.Consent = consent; read && !isRegular(p.File) {
			return client.Written{}, usage("give the text again with --yes, or save it as a file first", "nothing was written: stdin or a pipe cannot be read twice")
		}
		read = true
		return p.putFile(ctx, e, c, total, opts)
	})
	e.noteWaitingGuests(ctx, c, p.Doc.Scope, written)
	return e.written(written, err)
}

func (p putCmd) putFile(ctx context.Context, e *env, c *client.Client, total int64, opts client.WriteOptions) (client.Written, error) {
	f, err := e.open(p.File)
	if err != nil {
		return client.Written{}, err
	}
	defer f.Close()
	bar := &progress{stop: func() {}}
	if !isTerminal(e.Stdin) || p.File != "-" {
		bar = e.progress("Writing", total)
	}
	defer bar.stop()
	return c.Put(ctx, p.Doc.into(filepath.Base(p.File)), bar.track(f), opts)
}

// sizeOf returns the size of an input that is a file, and otherwise zero.
func (e *env) sizeOf(name string) int64 {
	info, err := os.Stat(name)
	if file, ok := e.Stdin.(fs.File); ok && name == "-" {
		info, err = file.Stat()
	}
	if err != nil || !info.Mode().IsRegular() {
		return 0
	}
	return info.Size()
}

func executable(info fs.FileInfo) bool { return info.Mode().IsRegular() && info.Mode()&0o100 != 0 }

func (p putCmd) importFolder(ctx context.Context, e *env, c *client.Client) error {
	if p.Base != "" {
		return usage("leave out --base", "--base applies to one document, and %s is a folder", p.File)
	} else if p.New {
		return usage("leave out --new", "--new applies to one document, and %s is a folder", p.File)
	}
	root, err := os.OpenRoot(p.File)
	if err != nil {
		return fileError("read", err)
	}
	defer root.Close()
	if err := document.CheckPath(p.Doc.prefix() + "x"); err != nil {
		return client.Errorf(client.CodeInvalid, "%s cannot be a folder: %v", p.Doc, err)
	}
	files := importer{root: root, prefix: p.Doc.prefix(), admit: p.admit}
	if err := files.scan(e); err != nil {
		return fileError("read", err)
	}
	imported, err := p.importFiles(ctx, e, c, &files)
	if stands(err) && isTerminal(e.Stdin) {
		imported, err = p.askAboutHeld(ctx, e, c, &files, imported, err)
	}
	if !stands(err) {
		return err
	}
	e.noteEffects(imported.Removed, nil)
	if imported.LeftOut = append(files.leftOut, imported.LeftOut...); len(imported.LeftOut) > 0 {
		for _, file := range imported.LeftOut {
			e.note("Left out %q: %s", file.Path, file.Reason)
		}
		err = client.Errorf(client.CodeInvalid, "%s left out, and the rest imported", count(len(imported.LeftOut), "name")).
			WithHint("each has its reason above; deal with that, and run this again or put the file by itself%s",
				when(slices.ContainsFunc(imported.LeftOut, isHeld), ". To import all that may undo something, pass --bring-back"))
	}
	result := struct {
		client.Imported
		Blobs []string `json:"blobs"`
	}{imported, []string{}}
	for _, w := range imported.Documents {
		result.Blobs = append(result.Blobs, w.Blobs...)
	}
	return cmp.Or(e.result(result, func() {
		e.say("%s, %s: %s", count(len(imported.Documents), "document"), size(files.total), describeState(imported.State))
	}), err)
}

func (p putCmd) importFiles(ctx context.Context, e *env, c *client.Client, files *importer) (client.Imported, error) {
	return withConsent(ctx, e, p.consentFlags, func(consent client.Consent, _ string) (client.Imported, error) {
		opts, bar := p.options(), e.progress("Importing "+count(len(files.names), "file"), files.total)
		defer bar.stop()
		opts.Consent, opts.BringBack = consent, p.BringBack
		imported, err := c.Import(ctx, p.Doc.Scope, files.read(bar), opts)
		if len(imported.LeftOut) > 0 { // The caller reports them.
			err = opts.Explain(imported.State, imported.Trouble)
		}
		return imported, err
	})
}

func isHeld(file client.LeftOut) bool { return file.Held }

// askAboutHeld asks once about all the files that an import has held, and adds them to it if the user agrees. The error is that import's.
func (p putCmd) askAboutHeld(ctx context.Context, e *env, c *client.Client, files *importer, first client.Imported, late error) (client.Imported, error) {
	files.names = nil
	for _, file := range first.LeftOut {
		if file.Held {
			e.note("%q: %s", file.Path, file.Reason)
			files.names = append(files.names, strings.TrimPrefix(file.Path, files.prefix))
		}
	}
	if len(files.names) == 0 {
		return first, late
	} else if p.BringBack, _ = e.decide(ctx, "Import "+count(len(files.names), "such file")+" all the same?"); !p.BringBack { // No answer is a no.
		return first, late
	}
	all, err := p.importFiles(ctx, e, c, files)
	all.Documents, all.Removed = append(first.Documents, all.Documents...), append(first.Removed, all.Removed...)
	all.LeftOut = append(slices.DeleteFunc(first.LeftOut, isHeld), all.LeftOut...)
	if !first.State.Reached(all.State) {
		all.State = first.State
	}
	return all, cmp.Or(err, late)
}
