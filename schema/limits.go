package schema

// Limits that an application has to keep to, or can count on.
const (
	// MaxCommitBytes caps the new chunks of one commit. Put and Import stream.
	MaxCommitBytes = 64 << 20
	// MaxDocumentBytes caps a document, and MaxRecordsBytes one import of authority records.
	MaxDocumentBytes int64 = 1 << 40
	MaxRecordsBytes  int64 = 512 << 20
	// MaxPage caps the entries in one page of a list.
	MaxPage = 10_000
	// MaxEventBytes caps the chunks that one event carries.
	MaxEventBytes = 4 << 20
)

// CheckDocumentSize refuses a document that is too large, so that none of it need be read.
func CheckDocumentSize(size int64) error {
	if size <= MaxDocumentBytes {
		return nil
	}
	return Errorf(CodeTooLarge, "a document holds at most %d GiB, and this is %d GiB", MaxDocumentBytes>>30, (size-1)>>30+1).
		WithHint("nothing was written; split it into several files")
}

// CheckRecordsSize does so for an import of authority records.
func CheckRecordsSize(size int64) error {
	if size <= MaxRecordsBytes {
		return nil
	}
	return Errorf(CodeTooLarge, "the file is larger than %d MiB", MaxRecordsBytes>>20).
		WithHint("nothing was imported; split it at the ends of lines, and import the pieces in order")
}

// MaxHits is the most that a page of a search's results can have.
const MaxHits = 200
