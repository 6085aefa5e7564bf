package access

const (
	// maxImportedRecordBytes caps one import of authority records.
	maxImportedRecordBytes = 512 << 20
)
