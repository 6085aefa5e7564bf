package codec

const (
	maxNesting  = 16      // levels of CBOR arrays and maps
	maxElements = 1 << 20 // entries of one CBOR array or map

	// MaxArmorSize is the longest text that Dearmor reads.
	MaxArmorSize = 1 << 20
)
