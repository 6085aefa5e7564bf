package resolve

import (
	"cmp"
	"path"
	"strings"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A document's old name may be a source's. So a rename follows a move, unless the mover chose another name.
// While it waits for review, the old name is blanked. A public name is only ever chosen by a person.

// renaming is an edit's change of name, and the moved document that it is for.
type renaming struct {
	*joiner
	there    vault.Entry
	from, to string
}

// renamingBy returns nil if an edit has no new name for a moved document.
func (j *joiner) renamingBy(edit *draft, moved, there vault.Entry) (*renaming, error) {
	base, err := j.base([]item.ID{moved.Version}, edit.Version, 0)
	if err != nil {
		return nil, err
	}
	next, _ := j.Vault.MovedTo(moved) // It has led there.
	old := cmp.Or(base.Path, moved.Path)
	if old == edit.Path || vault.IsConflictName(edit.Path) || there.Deleted || next.Scope == j.scope || there.Scope.ID == there.Scope.Space.Public() {
		return nil, nil
	}
	return &renaming{j, there, old, edit.Path}, nil
}

func (r *renaming) blankName() string { return merge.Blank + path.Ext(r.from) }

func (r *renaming) isCalled(name string) bool { return path.Base(r.there.Path) == path.Base(name) }

// beside returns a name in the folder that the mover put the document in.
func (r *renaming) beside(name string) string {
	return path.Join(path.Dir(r.there.Path), path.Base(name))
}

func (r *renaming) give(name string) (vault.Entry, error) {
	if name == r.there.Path {
		return r.there, nil
	}
	return r.Vault.Amend(r.ctx, r.there.Scope, vault.Write{
		Resource: r.there.Resource, Parents: []item.ID{r.there.Version}, Path: name, Mode: r.there.Mode, Time: r.there.Time, Action: document.Renamed,
	})
}

// carryName gives a moved document the name that an edit gave it.
func (j *joiner) carryName(moved, there vault.Entry, edit *draft) (vault.Entry, error) {
	switch r, err := j.renamingBy(edit, moved, there); {
	case r == nil:
		return there, err
	case there.Path == r.from:
		return r.give(r.to)
	case r.isCalled(r.from), r.isCalled(r.blankName()):
		return r.give(r.beside(r.to))
	}
	return there, nil
}

// hideName blanks a moved document's name, if an edit that stays behind has done more than add to it.
func (j *joiner) hideName(moved, there vault.Entry, edit *draft) (vault.Entry, error) {
	r, err := j.renamingBy(edit, moved, there)
	if r == nil || !r.isCalled(r.from) || strings.Contains(path.Base(r.to), strings.TrimSuffix(path.Base(r.from), path.Ext(r.from))) {
		return there, err
	}
	return r.give(r.beside(r.blankName()))
}

// recallName undoes [joiner.hideName].
func (j *joiner) recallName(moved, there vault.Entry, declined *draft) (vault.Entry, error) {
	r, err := j.renamingBy(declined, moved, there)
	if r == nil || !r.isCalled(r.blankName()) {
		return there, err
	}
	return r.give(r.beside(r.from))
}

// renamedLike gives a path the change from one other to a third: a new title, a new folder, or a new name for a folder that it is in.
func renamedLike(name, from, to string) string {
	folder, title := path.Split(name)
	if path.Base(from) != path.Base(to) {
		title = path.Base(to)
	}
	if from, to = path.Dir(from), path.Dir(to); from == to {
		return folder + title
	}
	for old, now := from, to; old != "."; old, now = path.Dir(old), path.Dir(now) {
		if rest, inside := strings.CutPrefix(folder, old+"/"); inside {
			return path.Join(now, rest, title)
		} else if path.Base(old) != path.Base(now) {
			break
		}
	}
	return path.Join(to, title)
}
