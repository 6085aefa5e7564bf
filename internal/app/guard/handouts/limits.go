package handouts

import "harborline/schema"

const (
	// HeadSize is how much of its start a file is recognised by.
	HeadSize = schema.HandoutStart
	// MinSize is the shortest file that is recognised. A shorter one could be anybody's.
	MinSize = 16
	// maxAlike is how many handouts of one scope with the same start are told apart. Any more count as one that nothing excuses.
	maxAlike = 16
	// typeSize is the longest extension, with its dot, that is kept of an erased file's name.
	typeSize = 5
	// maxRuns is how many are kept of each outline of a file.
	maxRuns = 12
	// reserve is the room that the log takes on the disk ahead of what it has written.
	reserve = 64 << 10
)
