package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
)

type getCmd struct {
	Doc     placeArg `arg:"" complete:"doc" help:"SCOPE:PATH. A folder, or a whole SCOPE, needs -o DIR."`
	Version string   `placeholder:"V" help:"A version from \"harborline log\", or the start of one."`
	Output  string   `short:"o" placeholder:"FILE" help:"Write here instead of to stdout."`
}

// exportsAtOnce is high because the peer notes each read durably, and reads that wait together share that write.
const exportsAtOnce = 32

// exported is the answer to get -o.
type exported struct {
	Documents int   `json:"documents"`
	Size      int64 `json:"size"`
	// GroupsLeftOut are the groups below an exported scope that this device may read.
	GroupsLeftOut []string          `json:"groups_left_out,omitempty"`
	Freshness     *client.Freshness `json:"freshness,omitempty"`
}

func (g getCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	toStdout := g.Output == "" || g.Output == "-"
	if g.Doc.isFolder() {
		if toStdout || g.Version != "" {
			return usage("write SCOPE:PATH for one document, or add -o DIR for the current version of all in a folder or scope", "%s names no document", g.Doc)
		}
		return g.exportFolder(ctx, e, c)
	}
	version, err := fullVersion(ctx, c, g.Doc.Doc, g.Version)
	if err != nil {
		return err
	}
	get := c.Download
	if toStdout && !isFile(e.Stdout) {
		get = c.Get
	}
	content, err := get(ctx, g.Doc.Doc, version)
	if isUnknown(err) && !toStdout && version == "" {
		if folderErr := g.exportFolder(ctx, e, c); client.CodeOf(folderErr) != client.CodeNotFound {
			return folderErr
		}
	}
	if err != nil {
		return err
	}
	defer content.Close()
	if content.SetAside > 0 {
		e.note("This leaves out %s set aside for review. See `harborline inbox set-aside`.", count(content.SetAside, "version"))
	}
	if content.Clashes > 0 {
		e.note("Writes have clashed, and this leaves out %s. `harborline log` lists each, and `harborline ls` any conflict copy.", count(content.Clashes, "concurrent version"))
	}
	if toStdout {
		return cutShort(e.stream(content))
	}
	bar := e.progress("Reading", content.Size)
	err = saveAs(g.Output, path.Base(g.Doc.Path), bar.track(content))
	bar.stop()
	if err != nil {
		return err
	}
	return e.result(exported{Documents: 1, Size: content.Size, Freshness: e.stale.Load()}, func() {})
}

// isFile reports whether an output has been redirected to a file.
func isFile(out io.Writer) bool {
	file, is := out.(fs.File)
	if !is {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

// cutShort words the failure of a download that had begun.
func cutShort(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return client.Errorf(client.CodeUnavailable, "it broke off, since the peer stopped, access changed or something could not be read").
			WithHint("try again, and if it fails again run `harborline verify`")
	}
	return fileError("write", err)
}

// saveAs writes content to the file that the user named, or as name if that is a folder.
func saveAs(file, name string, content io.Reader) error {
	if info, err := os.Lstat(file); err == nil && !info.Mode().IsRegular() {
		if target, err := os.Stat(file); err == nil && target.IsDir() {
			file = filepath.Join(file, name)
		} else if out, _ := os.Stdout.Stat(); err == nil && target.Mode().IsRegular() && !os.SameFile(target, out) {
			file = resolved(file)
		} else {
			// A device, a pipe or the standard output is written to, not replaced.
			f, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
			if err != nil {
				return fileError("write", err)
			}
			_, err = io.Copy(f, content)
			return cutShort(cmp.Or(err, f.Close()))
		}
	}
	dir, err := os.OpenRoot(filepath.Dir(file))
	if err != nil {
		return fileError("write in", err)
	}
	defer dir.Close()
	return replace(dir, filepath.Base(file), 0o600, content)
}

// replace writes a file under root, leaving any old one in place unless all of content arrives.
func replace(root *os.Root, name string, mode fs.FileMode, content io.Reader) error {
	temp := path.Join(path.Dir(name), ".harborline-"+rand.Text())
	f, err := root.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fileError("write", &fs.PathError{Path: filepath.Join(root.Name(), name), Err: errors.Unwrap(err)})
	}
	_, err = io.Copy(f, content)
	if _, absent := root.Lstat(name); err == nil && absent == nil { // A power cut must not leave an empty file in the old one's place.
		err = f.Sync()
	}
	if err = cmp.Or(err, f.Close()); err == nil {
		err = root.Rename(temp, name)
	}
	if err != nil {
		_ = root.Remove(temp) // the first error is the one to report
	}
	return cutShort(err)
}

// exportFolder writes every document under a folder to a directory. Paths come
// from other people, so all writing goes through an os.Root.
func (g getCmd) exportFolder(ctx context.Context, e *env, c *client.Client) error {
	docs, err := listForExport(ctx, c, g.Doc.Scope, client.ListOptions{Prefix: g.Doc.prefix()})
	if err != nil {
		return err
	}
	groups, err := g.noteGroups(ctx, e, c)
	if err != nil {
		return err
	}
	if len(docs) == 0 {
		return client.Errorf(client.CodeNotFound, "there are no documents in %s", g.Doc).WithHint("see `harborline ls %s`", g.Doc.Scope)
	}
	if err := os.MkdirAll(g.Output, 0o700); err != nil {
		return fileError("write", err)
	}
	root, err := os.OpenRoot(g.Output)
	if err != nil {
		return fileError("write", err)
	}
	defer root.Close()

	result, err := writeDocuments(ctx, e, c, docs, root, func(name string) string { return strings.TrimPrefix(name, g.Doc.prefix()) })
	if err != nil {
		return err
	}
	result.GroupsLeftOut, result.Freshness = groups, e.stale.Load()
	return e.result(result, func() { e.say("Wrote %s, %s, to %s.", count(result.Documents, "file"), size(result.Size), g.Output) })
}

// listForExport also lists the documents that have only disputed versions, since an export is not whole without them.
func listForExport(ctx context.Context, c *client.Client, scope string, opts client.ListOptions) ([]client.Document, error) {
	opts.SetAside, opts.Undecided = true, true
	docs, err := c.List(ctx, scope, opts)
	return slices.DeleteFunc(docs, func(d client.Document) bool { return d.OnlySetAside && len(d.Disputed) == 0 }), err
}

// writeDocuments writes the current versions of some documents under root, each at the place for its path.
func writeDocuments(ctx context.Context, e *env, c *client.Client, docs []client.Document, root *os.Root, place func(string) string) (exported, error) {
	files, leftOut := foldersync.ExportNames(docs, place)
	var disputed error
	for i, file := range slices.Backward(files) {
		if len(file.Disputed) > 0 {
			e.note("Left out %s: its text is disputed.", file.Path)
			files, disputed = slices.Delete(files, i, i+1), errLeftOutDisputed
		}
	}
	for _, doc := range leftOut {
		e.note("Skipped %s: a repository's own files can make it run a program. Name it to get it.", doc.Path)
	}
	result := exported{Documents: len(files)}
	for _, file := range files {
		if result.Size += file.Size; file.Undecided {
			e.note("%s may have what a colleague took out of another version, so it is written as %s.", file.Path, path.Base(file.Name))
		} else if file.Name != place(file.Path) {
			e.note("%s is also a folder, or differs from another name only in case or accents, so the document is written as %s.", file.Path, path.Join(path.Dir(file.Path), path.Base(file.Name)))
		}
		if len(file.Concurrent) > 0 {
			e.note("Writes to %s have clashed, and this leaves out %s. `harborline log` lists each.", file.Path, count(len(file.Concurrent), "concurrent version"))
		}
	}
	bar := e.progress("Exporting "+count(len(files), "document"), result.Size)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportsAtOnce)
	for _, file := range files {
		group.Go(func() error { return export(ctx, c, file.Document, root, file.Name, bar) })
	}
	defer bar.stop()
	return result, cmp.Or(group.Wait(), disputed)
}

var errLeftOutDisputed = &client.Error{Code: client.CodeConflict, Message: "the documents with a disputed text are left out, and the others are written",
	Hint: "`harborline inbox set-aside` lists the versions that a writer must accept or decline"}

// noteGroups names the groups that an export of a whole scope leaves out. They have
// other readers, so to write them into the same directory would invite a leak.
func (g getCmd) noteGroups(ctx context.Context, e *env, c *client.Client) (paths []string, _ error) {
	if g.Doc.Path != "" {
		return nil, nil
	}
	top, err := c.Resolve(ctx, g.Doc.Scope)
	if err != nil {
		return nil, err
	}
	groups, err := readableGroups(ctx, c, top)
	for _, scope := range groups {
		paths = append(paths, scope.Path)
		e.note("Left out the group %s, which has its own readers. To export it too: harborline get %q -o DIR", scope.Path, scope.Path)
	}
	return paths, err
}

// readableGroups returns the groups below a scope that this device may read, parents first.
func readableGroups(ctx context.Context, c *client.Client, top client.Scope) (groups []client.Scope, _ error) {
	scopes, err := c.Scopes(ctx, top.Space)
	below := map[string]bool{top.Scope: true}
	for _, scope := range scopes {
		if !below[scope.Parent] || scope.Public {
			continue
		}
		if below[scope.Scope] = true; slices.Contains([]client.Level{client.Read, client.Commenter, client.Write, client.Admin}, scope.Level) {
			groups = append(groups, scope)
		}
	}
	return groups, err
}

func export(ctx context.Context, c *client.Client, doc client.Document, root *os.Root, name string, bar *progress) error {
	content, err := c.Download(ctx, client.Doc{Scope: doc.Scope, Resource: doc.Resource}, doc.Version)
	if err != nil {
		return err
	}
	defer content.Close()
	if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return fileError("write", err)
	}
	mode := fs.FileMode(0o600)
	if doc.Executable {
		mode = 0o700
	}
	return replace(root, name, mode, bar.track(content))
}
