package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"harborline/client"
)

type exportCmd struct {
	Scope     string `arg:"" complete:"scope"`
	Dir       string `arg:"" type:"path" help:"A new or empty directory."`
	Groups    bool   `help:"Also export the groups inside it that you can read. They have other readers, so mind who gets the directory."`
	History   bool   `help:"Also export every earlier version, and deleted documents."`
	AccessLog bool   `help:"Also export who granted and removed whom. It takes an admin of the space."`
}

// archive is an export under way. Each scope has a directory, with documents/, history/ and groups/ in it.
type archive struct {
	exportCmd
	e    *env
	c    *client.Client
	root *os.Root
	done archived
	// incomplete is reported once all the rest is written.
	incomplete error
}

// archived is the answer to export.
type archived struct {
	Scopes    int   `json:"scopes"`
	Documents int   `json:"documents"`
	Versions  int   `json:"versions"`
	Size      int64 `json:"size"`
}

func (x exportCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if entries, _ := os.ReadDir(x.Dir); len(entries) > 0 {
		return usage("name a new or empty directory", "%s is not empty", x.Dir)
	}
	top, err := c.Resolve(ctx, x.Scope)
	if err != nil {
		return err
	}
	var changes []client.AccessChange
	if x.AccessLog {
		if changes, err = c.AccessLog(ctx, top.Scope); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(x.Dir, 0o700); err != nil {
		return fileError("write", err)
	}
	a := &archive{exportCmd: x, e: e, c: c}
	if a.root, err = os.OpenRoot(x.Dir); err != nil {
		return fileError("write", err)
	}
	defer a.root.Close()
	if err = a.scopes(ctx, top); err == nil && x.AccessLog {
		err = a.writeJSON("access-log.json", changes)
	}
	if err = cmp.Or(err, a.incomplete); err != nil {
		return err
	}
	return e.result(a.done, func() {
		e.say("Wrote %s%s, %s, to %s.", count(a.done.Documents, "document"), when(x.History, " and "+count(a.done.Versions, "version")), size(a.done.Size), x.Dir)
	})
}

func (a *archive) scopes(ctx context.Context, top client.Scope) error {
	groups, err := readableGroups(ctx, a.c, top)
	if err != nil {
		return err
	}
	dirs, taken := map[string]string{top.Scope: "."}, map[string]bool{}
	for _, scope := range append([]client.Scope{top}, groups...) {
		if scope.Scope != top.Scope {
			if !a.Groups {
				a.e.note("Left out the group %s, which has its own readers. --groups includes it.", scope.Path)
				continue
			}
			dirs[scope.Scope] = freeName(taken, path.Join(dirs[scope.Parent], "groups"), path.Base(scope.Path), scope.Scope)
		}
		if err := a.scope(ctx, scope.Scope, dirs[scope.Scope]); err != nil {
			return err
		}
	}
	return nil
}

// freeName returns a place in dir for something with a name that another person chose.
func freeName(taken map[string]bool, dir, name, id string) string {
	if !filepath.IsLocal(name) || taken[strings.ToLower(path.Join(dir, name))] {
		name = id
	}
	taken[strings.ToLower(path.Join(dir, name))] = true
	return path.Join(dir, name)
}

func (a *archive) scope(ctx context.Context, scope, dir string) error {
	docs, err := listForExport(ctx, a.c, scope, client.ListOptions{})
	if err != nil {
		return err
	}
	written, err := writeDocuments(ctx, a.e, a.c, docs, a.root, func(name string) string { return path.Join(dir, "documents", name) })
	a.done.Scopes, a.done.Documents, a.done.Size = a.done.Scopes+1, a.done.Documents+written.Documents, a.done.Size+written.Size
	if errors.Is(err, errLeftOutDisputed) {
		a.incomplete, err = err, nil
	}
	if err != nil || !a.History {
		return err
	}
	docs, err = listForExport(ctx, a.c, scope, client.ListOptions{Deleted: true})
	for i := 0; err == nil && i < len(docs); i++ {
		err = a.history(ctx, docs[i], path.Join(dir, "history", docs[i].Resource))
	}
	return err
}

// history writes a document's log, and each version that has content under its ID.
func (a *archive) history(ctx context.Context, doc client.Document, dir string) error {
	versions, err := a.c.Log(ctx, client.Doc{Scope: doc.Scope, Resource: doc.Resource})
	if err != nil {
		return err
	}
	if err := a.writeJSON(path.Join(dir, "log.json"), versions); err != nil {
		return err
	}
	for _, v := range slices.DeleteFunc(versions, func(v client.Version) bool { return v.Deleted || v.Locked }) {
		version := client.Document{Scope: v.Scope, Resource: v.Resource, Version: v.Version}
		if err := export(ctx, a.c, version, a.root, path.Join(dir, v.Version+extension(v.Path)), new(progress)); err != nil {
			return fmt.Errorf("%s: %w", v.Path, err)
		}
		a.done.Versions, a.done.Size = a.done.Versions+1, a.done.Size+v.Size
	}
	return nil
}

// extension returns a name's, unless what follows its last full stop is too long to be one.
func extension(name string) string {
	const longest = 16
	ext := path.Ext(name)
	return when(len(ext) <= longest, ext)
}

func (a *archive) writeJSON(name string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := a.root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return fileError("write", err)
	}
	return replace(a.root, name, 0o600, bytes.NewReader(text))
}
