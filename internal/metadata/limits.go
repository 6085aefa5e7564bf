package metadata

import "time"

// Files may come from anyone, so every part of the work is bounded.
const (
	// maxFile bounds the files that are examined, which are held in memory.
	maxFile = 256 << 20
	// maxUnpacked bounds what is decompressed from one file, in all. The PDF
	// library takes it for each stream of objects, and allows 1 GiB for them all.
	maxUnpacked = 256 << 20
	maxTime     = 20 * time.Second
	maxFindings = 40
	maxMemory   = 2 << 30
	// maxReport bounds the encoded findings, and maxAnswer those with the cleaned copy.
	maxReport = 1 << 20
	maxAnswer = maxReport + maxFile
	// maxObjects bounds the objects of a PDF, and maxRevisions its earlier revisions.
	maxObjects   = 2 << 20
	maxRevisions = 16
	// maxValue is where a value is cut off, in characters.
	maxValue = 120
)
