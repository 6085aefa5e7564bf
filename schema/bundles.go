package schema

// BundleRequest names a space, and the one person whom a bundle of it is for.
type BundleRequest struct {
	Space string `json:"space"`
	Who   string `json:"who"`
}

// BundleImported counts what a bundle has brought that was new.
type BundleImported struct {
	Space    string `json:"space"`
	Records  int    `json:"records"`
	Versions int    `json:"versions"`
	// LeftOut counts versions that were not stored: they are erased, no longer this device's to hold, or build on something that it lacks, or there was no room.
	LeftOut int `json:"left_out"`
}
