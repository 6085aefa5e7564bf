package schema

// Box is a part of a page, as the page is shown: turned and cropped. Page counts from 1. The rest are shares,
// from 0 to 1, of the page's width and height, from its top left corner.
type Box struct {
	Page   int     `json:"page"`
	Left   float64 `json:"left"`
	Top    float64 `json:"top"`
	Width  float64 `json:"width"`
	Height float64 `json:"height"`
}

// FindOnPagesRequest asks where names stand on the pages of a PDF or a scan.
type FindOnPagesRequest struct {
	Doc Doc `json:"doc"`
	// Version is the one to search (default: the current one).
	Version string `json:"version,omitempty"`
	// Names are each some words in a row. Case, accents, spaces and punctuation do not matter.
	Names []string `json:"names"`
}

// FoundOnPages is where they stand.
type FoundOnPages struct {
	// Version is the one that was searched. Pass it to the redaction.
	Version string `json:"version"`
	Pages   int    `json:"pages"`
	Marks   []Mark `json:"marks"`
	// Missing are the names that were found nowhere.
	Missing []string `json:"missing"`
	// Unread are the pages that may show words which could not be searched, since Tesseract is missing or failed.
	Unread []int `json:"unread"`
}

// Mark is a box around a name, and the words that it covers.
type Mark struct {
	Box  Box    `json:"box"`
	Text string `json:"text"`
}

// RedactPagesRequest makes a new PDF beside a PDF or a scan, from pictures of its pages.
type RedactPagesRequest struct {
	Doc Doc `json:"doc"`
	// Version is the one that the boxes were drawn on (default: the current one).
	Version string `json:"version,omitempty"`
	// Boxes are made black. With none, the copy only lacks what the pages do not show.
	Boxes []Box `json:"boxes,omitempty"`
	// As is the copy's path in the same scope. The default is "Redacted copy.pdf" in the original's folder, with a number if that is taken.
	As string `json:"as,omitempty"`
	// Wait and Timeout are as in [WriteOptions].
	Wait    State    `json:"wait,omitempty"`
	Timeout Duration `json:"timeout,omitempty"`
}
