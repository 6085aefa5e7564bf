package vault

import (
	"cmp"
	"errors"
	"io"
	"path/filepath"
	"strings"

	"harborline/internal/base/atrest"
	"harborline/internal/sync/item"
)

// export writes the latest unsaved version of each document in a lost scope as
// a file, and each unsaved remark, because nobody else may ever accept it.
func (v *Vault) export(id Scope) {
	unsaved := v.node.Writes.Unsaved(id.Space, id.ID)
	s := find(v.loaded(id.Space), id.ID)
	if s == nil {
		s = v.newScope(id)
	}
	var work []*version
	var remarks []Remark
	var failed error
	followed := map[item.ID]bool{}
	for _, id := range unsaved {
		ver, err := s.version(item.ResourceID{}, id)
		if err == nil {
			work = append(work, ver)
			for _, parent := range ver.item.Parents {
				followed[parent] = true
			}
			continue
		} else if errors.Is(err, errMargin) {
			var remark Remark
			if remark, err = s.openRemark(id); err == nil && v.config.RemarkWords != nil && v.config.RemarkWords(remark.Data) != "" {
				remarks = append(remarks, remark)
			}
		}
		if !errors.Is(err, ErrNotFound) { // which is any other kind of item
			failed = errors.Join(failed, err)
		}
	}
	var batch string
	add := func(of item.ID, name string, open func() io.Reader) {
		// The name follows the work, so exporting again after a crash makes no second copy.
		batch = cmp.Or(batch, id.ID.String()[:8]+"-"+of.String()[:8])
		failed = errors.Join(failed, v.exportFile(open, batch+"/"+name, batch+"/"+of.String()[:16]+".unsaved"))
	}
	for _, ver := range work {
		if !followed[ver.item.ID] && !ver.Deleted {
			add(ver.item.ID, ver.Path, func() io.Reader { return ver.NewReader(s.runs(ver)) })
		}
	}
	for _, remark := range remarks {
		name := "comment " + remark.ID.String()[:8] + ".txt"
		if subject, err := s.view(remark.Subject); err == nil && subject.Path != "" { // Its words matter more than its place.
			name = subject.Path + " " + name
		}
		add(remark.ID, name, func() io.Reader { return strings.NewReader(v.config.RemarkWords(remark.Data)) })
	}
	if batch == "" && failed == nil {
		return
	}
	exported := Event{Kind: Exported, Scope: id, Err: failed}
	if batch != "" {
		exported.Dir = v.config.ExportDir
		if v.config.ExportKey == nil {
			exported.Dir = filepath.Join(exported.Dir, batch)
		}
	}
	v.config.Observe(exported)
}

// exportFile writes a file under the first of some names that will do.
func (v *Vault) exportFile(open func() io.Reader, names ...string) error {
	if v.config.ExportDir == "" {
		return errors.New("no folder is set for unsaved work")
	}
	_, err := atrest.Tree{Dir: v.config.ExportDir, Key: v.config.ExportKey}.Add(open, names...)
	return err
}
