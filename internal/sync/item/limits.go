package item

// Size caps. An item past any of them is refused by Sign and by Parse.
const (
	// MaxSize bounds an encoded item, without its blobs.
	MaxSize = 1 << 20
	// MaxBlob bounds one blob: a 1 MiB chunk with its padding and tag.
	MaxBlob = 1<<20 + 1<<17
	// MaxPayload bounds the blobs of one item together.
	MaxPayload = 2 << 20
	// TargetPayload is where a writer should start the next Part, so that
	// one item never holds up a connection for long.
	TargetPayload = 256 << 10
	// MaxBlobs bounds the blobs of one item by count.
	MaxBlobs = 4096
	// MaxLinks bounds Parents, Needs and Grants, each.
	MaxLinks = 256
	// MaxTargets bounds the items that one Order lists.
	MaxTargets = 8192
	// MaxHeads bounds the authority heads that an item cites.
	MaxHeads = 8192
	// MaxSmallSealed bounds the sealed part of a Note or an Envelope.
	MaxSmallSealed = 4 << 10
)
