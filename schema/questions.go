package schema

// Question is what a merge asks of a document's writers. It is open until one of them answers, or the text no longer has what it is about.
type Question struct {
	// ID is the version that asked.
	ID        string `json:"question"`
	Scope     string `json:"scope"`
	ScopePath string `json:"scope_path"`
	Resource  string `json:"resource"`
	Path      string `json:"path"`
	// Holds is set if the document has words that one person took out while another kept or typed them. It is kept from new readers meanwhile.
	Holds bool `json:"holds"`
	// Words are those words. There are none if this device cannot read the version that asked.
	Words []string `json:"words"`
	// HeldOut is set for a conflict copy whose passage with those words was held out of its document. Mine is set if this person wrote it.
	HeldOut bool `json:"held_out,omitempty"`
	Mine    bool `json:"mine,omitempty"`
	// Sentences are those that both changed, and that need a second look.
	Sentences []string `json:"sentences"`
}

// AnswerRequest says that a document may stay as it is.
type AnswerRequest struct {
	Doc
	// Questions are the IDs of those that are answered, or the starts of them.
	Questions []string `json:"questions"`
	// Wait and Timeout are those of a write.
	Wait    State    `json:"wait,omitempty"`
	Timeout Duration `json:"timeout,omitempty"`
}
