package schema

// UnsavedFile is work that no other peer had when this device lost access to its scope. This is its only copy.
type UnsavedFile struct {
	// Name is the document's path, under a folder for each loss of access.
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// UnsavedRequest picks an [UnsavedFile].
type UnsavedRequest struct {
	Name string `json:"name"`
}
