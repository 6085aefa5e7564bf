package subtree

import (
	"maps"
	"slices"

	"harborline/internal/app/merging/copylink"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An erasure leaves nothing to compare a file with, so an import asks about every new one. A document has links instead:
// it may bring an erased one back only if they tie the two, through any number of copies and moves at either place.
// One that is listed where its copy goes brings nothing back.

// unerased returns the paths of the copies whose originals no link ties to what has been erased where they go.
// It has none of another identity's, since those have no links, and none if some links cannot be read.
func (c copying) unerased(originals []original) map[string]bool {
	docs := c.target.Documents
	erased := docs.Node.Eraser.ErasedIn(c.target.scope.Space, c.target.scope.ID)
	if len(erased) == 0 {
		return nil
	}
	ties, read := map[item.ResourceID][]item.ResourceID{}, map[vault.Scope]bool{}
	own, paths := map[string]item.ResourceID{}, map[string]bool{}
	for _, o := range originals {
		side := c.sides[o.Scope]
		if side.Door != c.target.Door {
			continue
		}
		at, err := side.Finder.Find(ref(o.Document))
		if err != nil {
			return nil
		} else if paths[o.to] = at.Scope == c.target.scope; paths[o.to] {
			continue
		}
		for _, in := range []vault.Scope{at.Scope, c.target.scope} {
			if read[in] {
				continue
			}
			links, err := copylink.Read(docs.Vault, in, "")
			if read[in] = true; err != nil {
				return nil
			}
			for _, link := range links {
				if link.Kind != copylink.Published {
					ties[link.Original], ties[link.Copy] = append(ties[link.Original], link.Copy), append(ties[link.Copy], link.Original)
				}
			}
		}
		own[o.to] = at.Resource
	}
	for todo := slices.Collect(maps.Keys(erased)); len(todo) > 0; todo = todo[1:] {
		for _, tied := range ties[todo[0]] {
			if !erased[tied] {
				erased[tied], todo = true, append(todo, tied)
			}
		}
	}
	for path, resource := range own {
		paths[path] = !erased[resource]
	}
	return paths
}
