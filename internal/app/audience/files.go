package audience

import (
	"context"
	"fmt"
	"io"
	"iter"

	"harborline/client"
	"harborline/internal/content/vault"
)

// PassAll is [Guard.Pass] for the files of an import. Those that need consent are
// left out, and reported together at the end, so that the user confirms nothing unseen.
// It appends to removed what the cleaned copies lack.
func (g Guard) PassAll(ctx context.Context, to vault.Scope, consent client.Consent, files iter.Seq2[client.File, error], removed *[]client.Warning) iter.Seq2[client.File, error] {
	if !g.Examines(to) {
		return files
	}
	return func(yield func(client.File, error) bool) {
		var held []string
		all := client.Disclosure{Anyone: isPublic(to)}
		for file, err := range files {
			var passed Passed
			if err == nil {
				passed, err = g.Pass(ctx, Passage{To: to, Name: file.Path, Consent: consent}, file.Content)
			}
			if client.CodeOf(err) == client.CodeHeld {
				held = append(held, file.Path)
				all.Warnings, all.Removed = appendFor(file.Path, all.Warnings, passed.Warnings), appendFor(file.Path, all.Removed, passed.Removed)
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
			yield(client.File{}, err)
		}
	}
}

func appendFor(path string, list, more []client.Warning) []client.Warning {
	for _, w := range more {
		if w.Path = path; len(list) < maxWarnings {
			list = append(list, w)
		} else {
			list[len(list)-1] = client.Warning{Kind: client.WarnUnchecked, Field: "the folder", Value: "there is more than can be listed"}
		}
	}
	return list
}
