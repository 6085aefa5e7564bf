package audience

import (
	"context"
	"fmt"
	"io"
	"iter"
	"slices"

	"harborline/internal/base/spool"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// PassAll is [Guard.Pass] for the files of an import. If any needs consent, it gives none of them, and reports all those together.
// Until that is known they wait in a [spool.Spool] in dir. It appends to removed what the cleaned copies lack.
func (g Guard) PassAll(ctx context.Context, to vault.Scope, consent schema.Consent, files iter.Seq2[schema.File, error], dir string, removed *[]schema.Warning) iter.Seq2[schema.File, error] {
	if g = g.Towards(to); !g.Examines(to) && !g.mayRecognise() {
		return files
	}
	passed := g.passEach(ctx, to, consent, files, removed)
	if consent.Confirmed {
		return passed
	}
	return func(yield func(schema.File, error) bool) {
		if err := allOrNone(passed, dir, yield); err != nil {
			yield(schema.File{}, err)
		}
	}
}

// allOrNone yields some files once all have come without an error.
func allOrNone(files iter.Seq2[schema.File, error], dir string, yield func(schema.File, error) bool) error {
	waiting, err := spool.New(dir)
	if err != nil {
		return err
	}
	defer waiting.Close()
	var list []schema.File
	for file, err := range files {
		if err == nil {
			_, err = io.CopyN(waiting, file.Content, file.Size)
		}
		if err != nil {
			return err
		}
		file.Content = nil
		list = append(list, file)
	}
	all, err := waiting.Replay()
	if err != nil {
		return err
	}
	for _, file := range list {
		if file.Content = io.LimitReader(all, file.Size); !yield(file, nil) {
			break
		} else if _, err := io.Copy(io.Discard, file.Content); err != nil {
			return err
		}
	}
	return nil
}

// passEach leaves out the files that need consent, and ends with an error that tells of them.
func (g Guard) passEach(ctx context.Context, to vault.Scope, consent schema.Consent, files iter.Seq2[schema.File, error], removed *[]schema.Warning) iter.Seq2[schema.File, error] {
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
