package sealedlog

const (
	// batchSectors is the most that goes to or from the disk in one call, and so bounds a buffer.
	batchSectors = 1024
	// lockCount is how many locks the files of one store share.
	lockCount = 64
)
