package document

// Size caps. A manifest or page past any of them is invalid.
const (
	// MaxChunk bounds one chunk.
	MaxChunk = 1 << 20
	// MaxSize bounds a document.
	MaxSize = 1 << 40
	// MaxPublicSize is the most that a publisher can make a follower store for one document. It binds writers and followers only.
	MaxPublicSize = 4 << 30
	// MaxChunks bounds a document's chunks by count.
	MaxChunks = 1 << 29
	// MaxKept bounds the chunks of a version from which Commit keeps some.
	MaxKept = 1 << 18
	// MaxEdits bounds the editing state of one version, in bytes.
	MaxEdits = 960 << 10
	// MaxPath bounds a path, and MaxName each part of it, in bytes.
	MaxPath = 1024
	MaxName = 255

	// maxRoot is the most references that a version carries itself.
	maxRoot = 32
	// A page has up to maxPage references, and in a long document at least minPage.
	minPage = 8
	maxPage = 128
	// maxDepth bounds the levels of pages. With minPage it allows MaxChunks.
	maxDepth = 10
)

// maxReadAhead bounds the goroutines that decrypt for one reader. Each holds
// about 1 MB, or 3 MB if the chunks are the largest.
const maxReadAhead = 4

// longWrite is the most bytes of blobs that a write adds and still goes as a live one. A longer one is an import.
const longWrite = 1 << 20

// Bounds on the memory of one write.
const (
	// window is how much input is cut and encrypted at a time.
	window = 2 << 20
	// lookAhead is how many chunks of the base version, either side of the
	// place being written, can be reused: about 170 MB each way.
	lookAhead = 16 << 10
)

// A short text is cut finely, and its manifest lists its chunks as runs.
const (
	maxShortText = 1<<16 - 1
	// maxNewChunks leaves room in the root for what edits add.
	maxNewChunks = maxRoot - 4
	// maxSplit is the most chunks that an edit makes of one, since each makes the edit dearer.
	maxSplit = 4
)

// A text is cut around its edits only while it has at most these bytes and chunks.
const (
	maxRecutSize   = 256 << 10
	maxRecutChunks = 256
)
