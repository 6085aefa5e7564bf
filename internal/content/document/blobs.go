package document

// EachBlob calls visit with the Ref of every page and chunk. It reads a page only if visit returns true for it.
func (c Content) EachBlob(src Source, visit func(*Ref) bool) error {
	walk := c.cursor(src)
	walk.skip = func(ref *Ref) bool { return !visit(ref) }
	return walk.each(func(*Ref) error { return nil })
}
