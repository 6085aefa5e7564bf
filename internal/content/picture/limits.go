package picture

import "time"

const (
	// maxTime and maxMemory bound the process that decodes a picture. For a fax, that starts PDFium.
	maxTime, maxMemory = time.Minute, 2 << 30
	// maxFaxSide bounds the width and height of a fax's page, in pixels.
	maxFaxSide = 1 << 15
	// A page is stretched if its pixels are longer one way than the other by a factor between these.
	minStretch, maxStretch = 1.1, 4.5
	// pagesAtOnce is how many of a TIFF file one process draws, and maxDrawn their bytes.
	pagesAtOnce, maxDrawn = 4, 64 << 20
)
