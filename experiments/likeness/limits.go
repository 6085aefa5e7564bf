package likeness

import "time"

const (
	// maxTime and maxMemory bound the process that decodes a picture.
	maxTime, maxMemory = 20 * time.Second, 1 << 30
	// side is that of a [Thumbnail], in pixels.
	side = 96
	// cells is how many a picture is cut into each way, to be compared.
	cells = 16
	// minLikeness is the correlation from which two pictures are taken for one. journal/bringing-back.md has the trial.
	minLikeness = 0.7
)
