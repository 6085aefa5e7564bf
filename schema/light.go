package schema

// PinRequest pins a document on this device, or unpins it.
type PinRequest struct {
	Doc    Doc  `json:"doc"`
	Pinned bool `json:"pinned"`
}

// Light describes a device whose spaces do not fit its budget or its disk. It lists
// every document, keeps the pinned and the recent ones, and fetches the others when they are read.
type Light struct {
	// Budget is the bytes that it may hold, Held those that it does, and Whole those that everything would take.
	Budget int64 `json:"budget"`
	Held   int64 `json:"held"`
	Whole  int64 `json:"whole"`
}
