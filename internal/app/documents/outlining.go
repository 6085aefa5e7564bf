package documents

import (
	"context"
	"io"
	"slices"
	"sync"

	"harborline/internal/app/merging/revival"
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
		o.waiting = append(o.waiting, vault.Entry{Scope: version.Scope, Resource: version.Resource, Version: version.Version, Size: version.Size})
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
		files := make([]func() revival.Matcher, len(some))
		for i, version := range some {
			files[i] = reader.Matcher(ctx, s.sampleOf(version))
		}
		for i, version := range some {
			s.Life.LogFailure("noting a download's outline", s.noteOutline(vault.Doc{Scope: version.Scope, Resource: version.Resource}, files[i]()))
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

func (s *Service) noteOutline(doc vault.Doc, file revival.Matcher) error {
	known, err := s.Handouts.OutlinesOf(doc.Resource)
	if err != nil || slices.ContainsFunc(known.All, file.IsCloseTo) {
		return err
	}
	return s.Handouts.NoteOutlines(doc, file.Outlines())
}
