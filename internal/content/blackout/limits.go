package blackout

import (
	"time"

	"harborline/internal/content/pdf"
)

const (
	// MaxPages bounds the pages of a file.
	MaxPages = 500
	// MaxSize bounds the bytes of what is made of one.
	MaxSize = 128 << 20
	// maxSide bounds the longer side of a photo's page in pixels, and paperSide is that side on paper: A4's, in points.
	maxSide, paperSide = pdf.MaxPrint, 842
	// A process that draws pages begins no more once it has batchSize bytes of them, or after batchTime.
	batchSize, batchTime = 48 << 20, 20 * time.Second
	// maxTime, maxMemory and maxOutput bound each process.
	maxTime, maxMemory, maxOutput = 3 * time.Minute, 2 << 30, 128 << 20
	// pagesAtOnce is how many pages are searched or covered side by side.
	pagesAtOnce = 4
	// A page is kept exactly if that packs minPixelsInByte. Otherwise it is JPEG of this quality.
	minPixelsInByte, quality = 6, 80
	// Shades up to nearBlack become black, and from nearWhite white, so that nothing shows through a marker or correction fluid.
	nearBlack, nearWhite = 64, 232
	// A name is looked for inside longer words from minInside letters. From minMisread, Tesseract may have misread one of them.
	minInside, minMisread = 4, 5
	// Its accents may be misread too, if it has minPlain letters without one.
	minPlain = 3
	// minPart is the letters of the shortest word of a name that is looked for by itself, and maxParticle those of the longest such as "van".
	minPart, maxParticle = 2, 3
	// A box reaches beyond its letters by minMargin pixels, and by one marginShare of its shorter side.
	minMargin, marginShare = 3, 5
	// A font is honest if the scanner has seen honestShare of the words that a page has in it, of minProof letters or more.
	honestShare, minProof = 0.7, 4
	// An edge of ink is edgeContrast darker than the pixel edgeWidth further on. A slant is looked for in minEdges to maxEdges of those.
	edgeWidth, edgeContrast = 2, 64
	minEdges, maxEdges      = 100, 100_000
	// It is at least minSlant degrees, and in rows of slantRow pixels the edges line up slantPeak times as well as in most directions.
	minSlant, slantRow, slantPeak = 2, 4, 3
	// A word of minSure letters that Tesseract is sure of counts as read. It makes shorter ones out of slanted ink.
	minSure = 3
	// maxSlants bounds the slanted directions in which a page is read.
	maxSlants = 2
	// maxReadings bounds how often a page is read again with what was found covered.
	maxReadings = 4
)
