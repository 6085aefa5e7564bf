package audience

import (
	"context"
	"fmt"
	"io"
	"iter"
	"slices"

	"harborline/internal/content/vault"
	"harborline/schema"
)

// PassAll is [Guard.Pass] for the files of an import. Those that need consent are
// left out, and reported together at the end, so that the user confirms nothing unseen.
// It appends to removed what the cleaned copies lack.
func (g Guard) PassAll(ctx context.Context, to vault.Scope, consent schema.Consent, files iter.Seq2[schema.File, error], removed *[]schema.Warning) iter.Seq2[schema.File, error] {
	if g = g.Towards(to); !g.Examines(to) && !g.mayRecognise() {
		return files
	}
	return func(yield func(schema.File, error) bool) {
		var held []string
		all := schema.Disclosure{Anyone: isPublic(to)}
		for file, err := range files {
			var passed Passed
			if err == nil {
				passed, err = g.Pass(ctx, Passage{To: to, Over: Target{Path: file.Path}, Name: file.Path, Consent: consent}, file.Content)
			}
			if schema.CodeOf(err) == schema.CodeHeld {
				held = append(held, file.Path)
				Gather(&all, file.Path, passed.Disclosure)
				if _, err = io.Copy(io.Discard, file.Content); err == nil {
					continue
				}
			}
			if file.Content = passed.Content; passed.Cleaned {
				file.Size, *removed = passed.Size, appendFor(file.Path, *removed, passed.Removed)
			}
			if !yield(file, err) || err != nil {
				return
			}
		}
		if len(held) > 0 {
			err := Held(held[0], all)
			if len(held) > 1 {
				err.Message += fmt.Sprintf("; so are %d more files", len(held)-1)
			}
			yield(schema.File{}, err)
		}
	}
}

// Gather adds what one file would disclose to what its folder would.
func Gather(all *schema.Disclosure, path string, d schema.Disclosure) {
	known := all.Readers
	if all.Anyone = all.Anyone || d.Anyone; !slices.Equal(known, d.Readers) { // Files from different scopes gain different readers.
		all.Readers = slices.Concat(known, slices.DeleteFunc(slices.Clone(d.Readers), func(name string) bool { return slices.Contains(known, name) }))
	}
	all.Warnings, all.Removed = appendFor(path, all.Warnings, d.Warnings), appendFor(path, all.Removed, d.Removed)
}

func appendFor(path string, list, more []schema.Warning) []schema.Warning {
	for _, w := range more {
		if w.Path = path; len(list) < maxWarnings {
			list = append(list, w)
		} else {
			list[len(list)-1] = schema.Warning{Kind: schema.WarnUnchecked, Field: "the folder", Value: "there is more than can be listed"}
		}
	}
	return list
}
