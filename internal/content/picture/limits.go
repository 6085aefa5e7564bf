package picture

import "time"

const (
	// maxTime and maxMemory bound the process that decodes a picture.
	maxTime, maxMemory = 20 * time.Second, 1 << 30
	// pagesAtOnce is how many of a TIFF file one process draws, and maxDrawn their bytes.
	pagesAtOnce, maxDrawn = 4, 64 << 20
)
