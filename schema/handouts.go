package schema

// HandoutStart is how much of a file's start the guard knows it by.
const HandoutStart = 32 << 10

// Handout is a file that a program has made of a document, such as an attachment that it took out of a mail.
type Handout struct {
	// Doc has only a scope if the file was made of several documents. No erasure then reaches the record of it.
	Doc Doc `json:"doc"`
	// Version is the one that the file was made of. Leave it out for a text that has not been saved.
	Version string `json:"version,omitempty"`
	// Start is the file's first 32 KiB, or all of a shorter one.
	Start []byte `json:"start"`
}
