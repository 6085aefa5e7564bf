package pdf

import "time"

const (
	// maxEngineMemory bounds PDFium's own memory for one file, in WebAssembly pages of 64 KiB.
	maxEngineMemory = 1 << 14
	// maxCompilers bounds the cores that compile PDFium, which takes about four seconds of one.
	maxCompilers = 4

	// pagesAtOnce is how many pages one process draws, unless that would take longer than drawTime.
	pagesAtOnce = 12
	drawTime    = 2 * time.Second
	// A page is drawn to fit pageWidth by pageHeight pixels.
	pageWidth, pageHeight = 1400, 2800
	pageQuality           = 88
	// scanSize is the longer side of a page whose words are to be recognised: 300 dots to the inch of A4.
	scanSize = 3500
	// searchTime bounds the search for words that do not show. A letter shows if it is minLetter pixels long, and changes the page's shades by minContrast.
	searchTime             = 40 * time.Second
	minLetter, minContrast = 4, 32
	// maxTime, maxMemory and maxDrawn bound that process and its answer.
	maxTime   = time.Minute
	maxMemory = 2 << 30
	maxDrawn  = 64 << 20
)
