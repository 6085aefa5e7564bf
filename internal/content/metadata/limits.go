package metadata

import "time"

// Files may come from anyone, so every part of the work is bounded.
const (
	// maxFile bounds the files that are examined, which are held in memory.
	maxFile = 256 << 20
	// maxUnpacked bounds what is decompressed from one file, in all.
	maxUnpacked = 512 << 20
	// maxTime and maxMemory bound the process that reads one file.
	maxTime   = 20 * time.Second
	maxMemory = 2 << 30
	// No page of a PDF is begun after lookTime, and the process that draws them is ended after maxLookTime.
	lookTime, maxLookTime = 40 * time.Second, 100 * time.Second
	// maxNesting bounds files within files, and maxXMLDepth elements within elements.
	maxNesting  = 12
	maxXMLDepth = 1000
	// maxObjects bounds the objects of a PDF, and maxRevisions the earlier revisions whose findings are named.
	maxObjects   = 2 << 20
	maxRevisions = 16

	maxFindings = 40
	// maxValue is where a finding's field and value are cut off, in characters.
	maxValue = 120
	// maxReport bounds the encoded findings, and maxAnswer those with the cleaned copy.
	maxReport = 1 << 20
	maxAnswer = maxReport + 2*maxFile
)
