package vault

import (
	"errors"
	"io"
	"path/filepath"

	"harborline/internal/base/atrest"
	"harborline/internal/sync/item"
)

// export writes the latest unsaved version of each document in a lost scope as
// a file, because nobody else may ever accept it.
func (v *Vault) export(id Scope) {
	unsaved := v.node.Writes.Unsaved(id.Space, id.ID)
	s := find(v.loaded(id.Space), id.ID)
	if s == nil {
		s = v.newScope(id)
	}
	var work []*version
	var failed error
	followed := map[item.ID]bool{}
	for _, id := range unsaved {
		ver, err := s.version(item.ResourceID{}, id)
		if err == nil {
			work = append(work, ver)
			for _, parent := range ver.item.Parents {
				followed[parent] = true
			}
		} else if !errors.Is(err, ErrNotFound) { // which is any other kind of item
			failed = errors.Join(failed, err)
		}
	}
	var batch string
	for _, ver := range work {
		if followed[ver.item.ID] || ver.Deleted {
			continue
		}
		// The name follows the work, so exporting again after a crash makes no second copy.
		if batch == "" {
			batch = id.ID.String()[:8] + "-" + ver.item.ID.String()[:8]
		}
		failed = errors.Join(failed, s.exportVersion(batch, ver))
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

func (s *scope) exportVersion(batch string, ver *version) error {
	if s.v.config.ExportDir == "" {
		return errors.New("no folder is set for unsaved work")
	}
	exports := atrest.Tree{Dir: s.v.config.ExportDir, Key: s.v.config.ExportKey}
	_, err := exports.Add(func() io.Reader { return ver.NewReader(s.runs(ver)) }, batch+"/"+ver.Path, batch+"/"+ver.item.ID.String()[:16]+".unsaved")
	return err
}
