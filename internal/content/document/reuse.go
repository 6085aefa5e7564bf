package document

import (
	"slices"

	"harborline/internal/content/seal"
)

// aging is a map that forgets its oldest entries, a generation at a time.
type aging[K comparable, V any] struct{ young, old map[K]V }

func (a *aging[K, V]) put(k K, v V, generation int) {
	if a.young == nil || len(a.young) >= generation {
		a.young, a.old = map[K]V{}, a.young
	}
	a.young[k] = v
}

func (a *aging[K, V]) get(k K) (V, bool) {
	if v, ok := a.young[k]; ok {
		return v, true
	}
	v, ok := a.old[k]
	return v, ok
}

// chunkLook is what a chunk can be looked up by without reading it.
type chunkLook struct{ length, hint uint32 }

type basePage struct {
	ref  *Ref
	refs []Ref
}

// base finds chunks and pages of the previous version that a write can reuse.
// It knows only a window of them, which moves with the write.
type base struct {
	walk   *cursor
	chunks aging[chunkLook, *Ref]
	// pages are found by the key of their first Ref.
	pages aging[seal.Key, basePage]
}

func newBase(c Content, src Source) *base {
	b := &base{walk: c.cursor(src)}
	b.walk.opened = func(page *Ref, refs []Ref) {
		b.pages.put(refs[0].Key, basePage{page, refs}, 2*lookAhead/minPage)
	}
	return b
}

// slide moves the window to a write that has passed this many chunks. What
// cannot be read is written anew.
func (b *base) slide(place int) {
	for b.walk.index < place+lookAhead {
		ref, err := b.walk.next()
		if err != nil {
			return
		}
		b.chunks.put(chunkLook{ref.Length, ref.Hint}, ref, 2*lookAhead)
	}
}

// page returns the base's page that lists exactly these Refs.
func (b *base) page(refs []Ref) (*Ref, bool) {
	page, ok := b.pages.get(refs[0].Key)
	return page.ref, ok && slices.Equal(page.refs, refs)
}
