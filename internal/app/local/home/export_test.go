package home

// Lists reports whether the layout has a row for a name.
func Lists(name string) bool {
	_, listed := placeOf(name)
	return listed
}
