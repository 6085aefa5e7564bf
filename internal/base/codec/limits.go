package codec

const (
	maxNesting = 16 // levels of CBOR arrays and maps
	// The decoder allocates a whole element for each byte of an array, so these bound its memory.
	maxElements = 1 << 13 // of one CBOR array
	maxPairs    = 1 << 16 // of one CBOR map

	// MaxArmorSize is the longest text that Dearmor reads.
	MaxArmorSize = 1 << 20
)
