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
	// letterWidth is that of letter paper, in points.
	letterWidth = 612
	// scanSize is the longer side of a page whose words are to be recognised: 300 dots to the inch of A4.
	scanSize = 3500
	// A print has printDots to the inch, unless its longer side would then be under minPrint or over MaxPrint pixels.
	printDots, minPrint = 200, 2300
	// MaxPrint bounds that side.
	MaxPrint = 4200
	// A letter shows if it is minLetter pixels long, and changes the page's shades by minContrast. Shades up to nearBlack count as one.
	minLetter, minContrast, nearBlack = 4, 32, 64
	// minIntricate is the points of a path that may be a letter or handwriting. A box with round corners has fewer.
	minIntricate = 24
	// A picture has an edge where pixels that are edgeWidth apart on the page differ by minEdge. It hides something if minLost edges
	// are not drawn, or if so many are covered in a square of patchSize pixels, and they are most of those there.
	edgeWidth, minEdge, minLost, patchSize = 2, 16, 24, 16
	// maxSyllables bounds the pieces of a page's text that are taken for one word.
	maxSyllables = 5
	// maxTime, maxMemory and maxDrawn bound the process that draws pages, and its answer.
	maxTime   = time.Minute
	maxMemory = 2 << 30
	maxDrawn  = 64 << 20
)
