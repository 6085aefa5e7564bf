package filetext

import "time"

// Files may come from anyone, so every part of the work is bounded.
const (
	// MaxFile bounds the files that are read, which are held in memory.
	MaxFile = 128 << 20
	// headSize is how much of a file shows its type.
	headSize = 1024
	// maxHeaders is how far a file that starts with headers is searched for a mail program's, and maxMailParts bounds a message's parts.
	maxHeaders, maxMailParts = 256 << 10, 2000
	// maxText bounds the words that come of one file.
	maxText = 8 << 20
	// maxUnpacked bounds what is decompressed from one file in all, and maxNesting files within files.
	maxUnpacked = 256 << 20
	maxNesting  = 8
	// maxCells bounds the cells, spans or parts of a [View].
	maxCells = 1 << 20
	// maxProseColumns bounds the columns that one cell of a text's table spans, and sampleRows the rows that tell a file's separator.
	maxProseColumns, sampleRows = 64, 1000
	// maxInDigits is where a number keeps its exponent.
	maxInDigits = 1e30
	// maxPageDepth bounds the open elements of a web page whose formatting is followed.
	maxPageDepth = 1000
	// maxPartName is where the name of a part that was not read is cut off, in bytes.
	maxPartName = 200

	// A process begins no further file after batchTime, or once it has batchText to answer with.
	batchTime = 10 * time.Second
	batchText = 16 << 20
	// batchPictures is the bytes of pictures after which a process adds no more, and maxPictures how many are read of one file.
	batchPictures, maxPictures = 48 << 20, 10_000
	// maxScanTime bounds the reading of one picture, which may be a TIFF file of many pages.
	maxScanTime = 20 * time.Minute
	// Tesseract is sure of a word from sureWord out of 100, and a page is the right way up if such words are sureShare of its letters.
	sureWord, sureShare = 75, 0.7
	// maxLanguages is how many are tried unasked. Each takes about as long as the first.
	maxLanguages = 4
	// maxStamp is the most characters on a scan that are taken for a stamp, and not for all its words.
	maxStamp = 400
	// minScanShare is the share of a page that pictures must cover to be scanned beside its text. Smaller ones are only counted.
	minScanShare = 0.02
	// maxFileTime bounds the reading of one file, and maxMemory the process.
	maxFileTime = 45 * time.Second
	maxMemory   = 2 << 30
)
