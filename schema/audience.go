package schema

import "slices"

// Consent is the user's answer to a [Disclosure]. With the zero value the peer
// holds back any write that would reach new readers or carry metadata out.
type Consent struct {
	// Confirmed goes ahead despite new readers, and despite metadata that stays in the file.
	Confirmed bool `json:"confirmed,omitempty"`
	// KeepMetadata sends the file as it is, where the default is a cleaned copy.
	KeepMetadata bool `json:"keep_metadata,omitempty"`
	// Answers is the [Disclosure.Question] that the user was shown. If that has changed since, the write fails with [CodeConflict].
	// Without it, Confirmed covers whatever is there.
	Answers string `json:"answers,omitempty"`
}

// Disclosure is what a write would show, and to whom. It comes with an error of [CodeHeld].
type Disclosure struct {
	// Anyone means that the content would be public.
	Anyone bool `json:"anyone,omitempty"`
	// Readers names those who could not read it before.
	Readers []string `json:"readers,omitempty"`
	// Warnings stay in what is written, and Removed is what a cleaned copy lacks.
	Warnings []Warning `json:"warnings,omitempty"`
	Removed  []Warning `json:"removed,omitempty"`
	// Version is the one that was examined, if the content is a document's. Pass it as the Base of the confirmed write.
	Version string `json:"version,omitempty"`
	// Question stands for all of this, if the content is a document's. Pass it as [Consent.Answers].
	Question string `json:"question,omitempty"`
}

// WarningKind says what a [Warning] gives away.
type WarningKind string

// The kinds of warning.
const (
	WarnAuthor   WarningKind = "author"
	WarnLocation WarningKind = "location"
	// WarnUnchecked is a file, or a part of one, that may carry metadata and could not be read.
	WarnUnchecked WarningKind = "unchecked"
	// WarnHidden is content that a reader is not shown, such as a thumbnail or deleted words.
	WarnHidden WarningKind = "hidden"
	// WarnDevice is a camera, a printer or a program.
	WarnDevice WarningKind = "device"
	WarnTime   WarningKind = "time"
	// WarnDetail is any other description: a title, a comment, a path on someone's disk.
	WarnDetail WarningKind = "detail"
)

// Warning is something inside a file that its sender may not mean to show.
type Warning struct {
	Kind WarningKind `json:"kind"`
	// Field says where in the file it is.
	Field string `json:"field"`
	Value string `json:"value"`
	// Path is the document's, where several were written at once.
	Path string `json:"path,omitempty"`
}

// Staying returns the warnings that are not among those removed.
func Staying(warnings, removed []Warning) []Warning {
	return slices.DeleteFunc(slices.Clone(warnings), func(w Warning) bool { return slices.Contains(removed, w) })
}
