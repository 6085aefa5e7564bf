package locate

import (
	"harborline/internal/app/local/input"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Remade returns where to read a version: as it is named, unless it is a save of this device's that was made again before it was sent.
// That is read under its new ID. If the bytes are no longer the same, it is refused with that ID.
func (f *Finder) Remade(doc schema.Doc, version string) (schema.Doc, string, error) {
	if version == "" {
		return doc, version, nil
	}
	named := input.WithPrefix(f.Node.Writes.AllRemade(), version)
	if len(named) != 1 || len(version) < len(item.ID{}.String()) && f.hasVersion(doc, version) {
		return doc, version, nil
	}
	now := f.Node.Writes.Remade(replicate.Placed{Version: named[0]})
	it, err := f.Node.Reader.Item(now.Space, now.Version)
	if err != nil {
		return doc, version, About(doc, err)
	}
	there := schema.Doc{Scope: it.Scope.String(), Resource: now.Resource.String()}
	if !now.Differs {
		return there, now.Version.String(), nil
	}
	standIn, err := f.Vault.Stat(vault.Scope{Space: now.Space, ID: it.Scope}, now.Resource, now.Version)
	if err != nil {
		return doc, version, About(doc, err)
	}
	refusal := schema.Errorf(schema.CodeNotFound, "that save was merged with what had happened meanwhile, before it was sent, and is now the version %.12s of %q", now.Version, standIn.Path).
		WithHint("get that version instead")
	refusal.Current = new(f.DescribeDocument(standIn, f.Catalog.AuthorsIn(now.Space)))
	return doc, version, refusal
}

func (f *Finder) hasVersion(doc schema.Doc, version string) bool {
	_, _, err := f.findVersion(doc, version)
	return err == nil
}
