package vault

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"harborline/internal/base/atrest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

var errNoExportDir = errors.New("no folder is set for unsaved work")

// export writes the latest unsaved version of each document in a lost scope as a file, and each unsaved remark,
// because nobody else may ever accept it. It fails if another try could keep more, so the scope must not be erased yet.
func (v *Vault) export(id Scope) error {
	unsaved := v.node.Writes.Unsaved(id.Space, id.ID)
	if len(unsaved) == 0 {
		return nil
	}
	// The name follows the work, so exporting again makes no second copy.
	x := exporter{scope: find(v.loaded(id.Space), id.ID), batch: id.ID.String()[:8] + "-" + unsaved[0].String()[:8]}
	if x.scope == nil {
		x.scope = v.newScope(id)
	}
	x.note(v.watching(Nowhere, func() { x.exportAll(unsaved) })) // No peer repairs what this device has lost access to.
	if x.unfinished != nil {
		return fmt.Errorf("work that was unsent when you lost access could not all be copied out yet, so the store keeps it and tries again: %w", x.unfinished)
	}
	exported := Event{Kind: Exported, Scope: id, Err: x.lost}
	if x.wrote {
		exported.Dir = v.config.ExportDir
		if v.config.ExportKey == nil {
			exported.Dir = filepath.Join(exported.Dir, x.batch)
		}
	}
	if x.wrote || x.lost != nil {
		v.config.Observe(exported)
	}
	return nil
}

// exporter is one try at an export.
type exporter struct {
	*scope
	batch string
	wrote bool
	// lost is what can never be exported, and unfinished is a failure that may pass.
	lost, unfinished error
}

// exportAll goes from the latest version back, so that one which is lost gives way to the one before it.
func (x *exporter) exportAll(unsaved []item.ID) {
	followed := map[item.ID]bool{}
	for _, id := range slices.Backward(unsaved) {
		ver, err := x.version(item.ResourceID{}, id)
		switch {
		case errors.Is(err, errMargin):
			x.note(x.exportRemark(id))
			continue
		case err != nil:
			x.note(err)
			continue
		case !followed[id] && !ver.Deleted && !ver.isCopy():
			err = x.add(id, ver.Path, func() io.Reader { return ver.NewReader(x.runs(ver)) })
		}
		if x.note(err); err == nil || !isFinal(err) {
			for _, parent := range ver.item.Parents {
				followed[parent] = true
			}
		}
	}
}

func (x *exporter) exportRemark(id item.ID) error {
	remark, err := x.openRemark(id)
	words := x.v.config.RemarkWords
	if err != nil || words == nil || words(remark.Data) == "" {
		return err
	}
	name := "comment " + id.String()[:8] + ".txt"
	if subject, err := x.view(remark.Subject); err == nil && subject.Path != "" { // Its words matter more than its place.
		name = subject.Path + " " + name
	}
	return x.add(id, name, func() io.Reader { return strings.NewReader(words(remark.Data)) })
}

func (x *exporter) add(of item.ID, name string, open func() io.Reader) error {
	if exporting := x.v.config.Exporting; exporting != nil {
		exporting(x.Scope, open())
	}
	err := x.v.exportFile(open, x.batch+"/"+name, x.batch+"/"+of.String()[:16]+".unsaved")
	x.wrote = x.wrote || err == nil
	return err
}

func (x *exporter) note(err error) {
	switch {
	case err == nil:
	case isFinal(err):
		x.lost = errors.Join(x.lost, err)
	default:
		x.unfinished = cmp.Or(x.unfinished, err)
	}
}

// isFinal reports whether no later try can end a failure to export. No peer sends anything more of a lost scope.
func isFinal(err error) bool {
	return !isUnread(err) || errors.Is(err, store.ErrCorrupt) || errors.Is(err, replicate.ErrNotFound) || errors.Is(err, replicate.ErrNotHere) ||
		errors.Is(err, errNoExportDir)
}

// exportFile writes a file under the first of some names that will do.
func (v *Vault) exportFile(open func() io.Reader, names ...string) error {
	if v.config.ExportDir == "" {
		return errNoExportDir
	}
	_, err := atrest.Tree{Dir: v.config.ExportDir, Key: v.config.ExportKey}.Add(open, names...)
	return err
}
