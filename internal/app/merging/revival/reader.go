package revival

import (
	"context"
	"slices"
	"sync"
)

// Sample is a file, or the start of one that is too large to compare. The zero value is no file, and has no shape.
type Sample struct {
	Content []byte
	Whole   bool
}

// comparable returns the file's bytes, or nil.
func (s Sample) comparable() []byte {
	if !s.Whole {
		return nil
	}
	return s.Content
}

// Reader takes the shapes of files. A parser needs seconds to start, so those that need one wait until a result is asked for, and share it.
// The zero value is ready, and safe for concurrent use.
type Reader struct {
	mu      sync.Mutex
	waiting []reading
	size    int
}

// reading is some files, and what to do with their shapes.
type reading struct {
	files []Sample
	use   func([]Shape)
}

// Matcher returns a function that gives a file's.
func (r *Reader) Matcher(ctx context.Context, file Sample) func() Matcher {
	return later(ctx, r, func(s []Shape) Matcher { return s[0].matcher() }, file)
}

// Parting returns a function that gives that of a file with some successor.
func (r *Reader) Parting(ctx context.Context, file, next Sample) func() Parting {
	return later(ctx, r, func(s []Shape) Parting { return s[0].givingWayTo(s[1]) }, file, next)
}

func later[T any](ctx context.Context, r *Reader, derive func([]Shape) T, files ...Sample) func() T {
	var result *T
	one := reading{files, func(shapes []Shape) { result = new(derive(shapes)) }}
	if !slices.ContainsFunc(files, func(s Sample) bool { return needsParser(s.comparable()) }) {
		readShapes(ctx, []reading{one})
		return func() T { return *result }
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, file := range files {
		r.size += len(file.Content)
	}
	if r.waiting = append(r.waiting, one); r.size >= maxWaitingBytes {
		r.flush(ctx)
	}
	return func() T {
		r.mu.Lock()
		defer r.mu.Unlock()
		if result == nil {
			r.flush(ctx)
		}
		return *result
	}
}

func (r *Reader) flush(ctx context.Context) {
	readShapes(ctx, r.waiting)
	r.waiting, r.size = nil, 0
}

func readShapes(ctx context.Context, all []reading) {
	var contents [][]byte
	for _, one := range all {
		for _, file := range one.files {
			contents = append(contents, file.comparable())
		}
	}
	texts := textsOf(ctx, contents)
	for _, one := range all {
		shapes := make([]Shape, len(one.files))
		for i, file := range one.files {
			shapes[i], texts = file.shapeWith(texts[0]), texts[1:]
		}
		one.use(shapes)
	}
}
