package cli

import (
	"cmp"
	"context"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"time"

	"harborline/client"
	"harborline/internal/document"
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
	return cmp.Or(e.result(w, func() { e.say("%s: %s (version %s)", w.Path, describeState(w.State), short(w.Version)) }), err)
}

func describeState(s client.State) string {
	return string(s) + when(s == client.Local, ", on this device only")
}

type putCmd struct {
	File string   `arg:"" help:"A file, a folder, or - for stdin."`
	Doc  placeArg `arg:"" complete:"doc" help:"SCOPE:PATH. If PATH is empty or ends in /, a file keeps its name."`
	Base string   `placeholder:"VERSION" help:"Fail if the document has changed since this version."`
	waitFlags
}

func (p putCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	opts := p.options()
	opts.Base = p.Base
	var total int64
	if p.File != "-" {
		info, err := os.Stat(p.File)
		if err != nil {
			return fileError("read", err)
		}
		if info.IsDir() {
			return p.importFolder(ctx, e, c)
		}
		total, opts.Executable = info.Size(), executable(info)
	} else if p.Doc.isFolder() {
		return usage("write SCOPE:PATH, such as newsroom:notes.md", "a document from stdin needs a name")
	}
	f, err := e.open(p.File)
	if err != nil {
		return err
	}
	defer f.Close()
	bar := &progress{stop: func() {}}
	if !isTerminal(e.Stdin) || p.File != "-" {
		bar = e.progress("Writing", total)
	}
	w, err := c.Put(ctx, p.Doc.into(filepath.Base(p.File)), bar.track(f), opts)
	bar.stop()
	return e.written(w, err)
}

func executable(info fs.FileInfo) bool { return info.Mode().IsRegular() && info.Mode()&0o100 != 0 }

func (p putCmd) importFolder(ctx context.Context, e *env, c *client.Client) error {
	if p.Base != "" {
		return usage("leave out --base", "--base applies to one document, and %s is a folder", p.File)
	}
	root, err := os.OpenRoot(p.File)
	if err != nil {
		return fileError("read", err)
	}
	defer root.Close()
	names, total, err := scan(e, root)
	if err != nil {
		return fileError("read", err)
	}
	if err := checkPaths(e, names, p.Doc.prefix()); err != nil {
		return err
	}
	bar := e.progress("Importing "+count(len(names), "file"), total)
	imported, err := c.Import(ctx, p.Doc.Scope, readFiles(root, names, p.Doc.prefix(), bar), p.options())
	bar.stop()
	if !stands(err) {
		return err
	}
	result := struct {
		client.Imported
		Blobs []string `json:"blobs"`
	}{imported, []string{}}
	for _, w := range imported.Documents {
		result.Blobs = append(result.Blobs, w.Blobs...)
	}
	return cmp.Or(e.result(result, func() {
		e.say("%s, %s: %s", count(len(imported.Documents), "document"), size(total), describeState(imported.State))
	}), err)
}

// scan lists the regular files under root and adds up their sizes. It follows
// no link, and leaves out the peer's own home, which holds its keys.
func scan(e *env, root *os.Root) (names []string, total int64, err error) {
	homeDir, err := e.homeDir()
	if err != nil {
		return nil, 0, err
	}
	home, _ := os.Stat(homeDir) // a missing home matches nothing
	err = fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		switch {
		case err != nil:
			return err
		case os.SameFile(info, home):
			e.note("Skipped %s: it is this peer's home.", name)
			return fs.SkipDir
		case info.Mode().IsRegular():
			names, total = append(names, name), total+info.Size()
		case !info.IsDir():
			e.note("Skipped %s: it is not a regular file.", name)
		}
		return nil
	})
	return names, total, err
}

// checkPaths refuses an import before it starts, so that one odd name does not leave it half done.
func checkPaths(e *env, names []string, prefix string) error {
	bad := 0
	for _, name := range names {
		if err := document.CheckPath(prefix + name); err != nil {
			if bad++; bad <= maxListedPaths {
				e.note("%s", err)
			}
		}
	}
	if bad == 0 {
		return nil
	}
	return client.Errorf(client.CodeInvalid, "nothing was imported: %s would have a bad path", count(bad, "file")).
		WithHint("rename them or move them out, and run this again")
}

// readFiles opens the named files one at a time.
func readFiles(root *os.Root, names []string, prefix string, bar *progress) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		send := func(name string) bool {
			f, err := root.Open(name)
			if err != nil {
				return yield(client.File{}, fileError("read", err))
			}
			defer f.Close()
			info, err := f.Stat()
			if err != nil {
				return yield(client.File{}, fileError("read", err))
			}
			return yield(client.File{Path: prefix + name, Size: info.Size(), Time: info.ModTime(), Executable: executable(info), Content: bar.track(f)}, nil)
		}
		for _, name := range names {
			if !send(name) {
				return
			}
		}
	}
}
