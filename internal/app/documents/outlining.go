package documents

import (
	"context"
	"io"
	"path"
	"slices"
	"sync"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
)

// outlinedAtOnce is how many kept files share a parser. Past maxToOutline that wait, a file gets no outline.
const outlinedAtOnce, maxToOutline = 16, 1 << 14

// outlining has the kept versions whose outlines have yet to be noted. That is done in the background, since a parser needs seconds to start.
type outlining struct {
	mu      sync.Mutex
	waiting []vault.Entry
	running bool
}

// noteKept records that the user has a version as a file.
func (s *Service) noteKept(version vault.Entry) error {
	if err := s.Handouts.NoteKept(version); err != nil {
		return err
	}
	o := &s.outlining
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.waiting) < maxToOutline {
		o.waiting = append(o.waiting, vault.Entry{Scope: version.Scope, Resource: version.Resource, Version: version.Version, Size: version.Size, Path: path.Ext(version.Path)})
	}
	if !o.running {
		o.running = true
		s.Life.Go(s.outlineKept)
	}
	return nil
}

func (o *outlining) take() []vault.Entry {
	o.mu.Lock()
	defer o.mu.Unlock()
	n := min(len(o.waiting), outlinedAtOnce)
	some := slices.Clone(o.waiting[:n])
	o.waiting, o.running = o.waiting[n:], n > 0
	return some
}

func (s *Service) outlineKept(ctx context.Context) {
	for some := s.outlining.take(); len(some) > 0 && ctx.Err() == nil; some = s.outlining.take() {
		var reader revival.Reader
		files, words := make([]func() revival.Matcher, len(some)), make([]revival.WordRuns, len(some))
		for i, version := range some {
			sample := s.sampleOf(version)
			files[i], words[i] = reader.Matcher(ctx, sample), wordRunsOf(version.Path, sample)
		}
		for i, version := range some {
			s.Life.LogFailure("noting a download's outline", s.noteOutline(vault.Doc{Scope: version.Scope, Resource: version.Resource}, files[i](), words[i]))
		}
	}
}

// sampleOf returns none for a version that is too large or cannot be read, which then stands for every file of its type.
func (s *Service) sampleOf(version vault.Entry) revival.Sample {
	if version.Size > revival.MaxCompared {
		return revival.Sample{}
	}
	r, err := s.Vault.Open(version.Scope, version.Resource, version.Version)
	if err != nil {
		return revival.Sample{}
	}
	content, err := io.ReadAll(r)
	return revival.Sample{Content: content, Whole: err == nil}
}

// wordRunsOf returns none for a file that is not prose. One edit of a table can change every row.
func wordRunsOf(name string, file revival.Sample) revival.WordRuns {
	if !file.Whole || !merge.IsProse(name) || !merge.IsText(file.Content) {
		return nil
	}
	return revival.WordRunsOf(string(file.Content))
}

func (s *Service) noteOutline(doc vault.Doc, file revival.Matcher, words revival.WordRuns) error {
	known, err := s.Handouts.OutlinesOf(doc.Resource)
	if err != nil || slices.ContainsFunc(known.All, file.IsCloseTo) {
		return err
	}
	outlines := file.Outlines()
	if len(words) > 0 {
		outlines = append(outlines, words.Outline())
	}
	return s.Handouts.NoteOutlines(doc, outlines)
}
