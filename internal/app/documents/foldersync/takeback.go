package foldersync

import (
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// To take a save back is to write, as its child, the text that its document would have had without it. That is not always the text which
// it replaced: a colleague who had not seen the save may have taken a name out of that since. What came after the save is merged as usual.

var errChangedApart = schema.Errorf(schema.CodeConflict, "that save cannot be taken back: colleagues have changed the text that it replaced in different ways, and each has words that another took out").
	WithHint("take what you need from the document's history, and then end the question with `harborline folder allow`")

// takeBackSave undoes a version that replaced another.
func (f *folder) takeBackSave(resource item.ResourceID, save, replaced item.ID) error {
	version, err := f.textWithout(resource, save, replaced)
	if err != nil {
		return err
	}
	content, err := f.vault().Open(f.scope, resource, version)
	if err == nil {
		_, err = f.vault().Put(f.ctx, f.scope, vault.Write{Resource: resource, Parents: []item.ID{save}, Time: content.Entry.Time, Action: document.Restored}, content)
	}
	return err
}

// textWithout returns the latest version that was made from the replaced one without knowing of the save, and that undoes no removal by another such.
func (f *folder) textWithout(resource item.ResourceID, save, replaced item.ID) (item.ID, error) {
	history, standings := ancestry.Of(&f.node().Reader, f.scope.Space, resource), f.vault().Standings(f.scope, resource)
	knew, builtOn := set[item.ID]{save: {}}, set[item.ID]{replaced: {}}
	var apart []vault.Entry
	for _, r := range f.node().Reader.History(f.scope.Space, resource) {
		if knew.has(r.ID) || slices.ContainsFunc(r.Parents, knew.has) {
			knew.add(r.ID)
		} else if slices.ContainsFunc(r.Parents, builtOn.has) && standings.Of(r.ID).Admitted() && !history.Includes([]item.ID{save}, []item.ID{r.ID}) {
			entry, err := f.vault().Stat(f.scope, resource, r.ID)
			if builtOn.add(r.ID); err != nil {
				return item.ID{}, err
			} else if !entry.Deleted {
				apart = append(apart, entry)
			}
		}
	}
	if len(apart) == 0 {
		return replaced, nil
	}
	for _, text := range slices.Backward(apart) {
		if !slices.ContainsFunc(apart, func(other vault.Entry) bool {
			return !history.Includes([]item.ID{text.Version}, []item.ID{other.Version}) && f.revival().TakesOut(f.ctx, other, text)
		}) {
			return text.Version, nil
		}
	}
	return item.ID{}, errChangedApart
}
