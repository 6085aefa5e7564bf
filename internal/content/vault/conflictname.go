package vault

// BeforeConflict returns the path of which [ConflictName] made another. Any other path is returned as it is.
func BeforeConflict(name string) string {
	if !IsConflictName(name) {
		return name
	}
	return conflictMark.ReplaceAllString(name, "")
}
