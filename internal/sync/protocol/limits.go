package protocol

// Size caps. A frame past any of them is refused by Decode.
const (
	// MaxIDs bounds the item IDs in one message.
	MaxIDs = 1024
	// MaxNotes bounds the notes in one Progress.
	MaxNotes = 1024
	// MaxReached bounds the readers in one Reached.
	MaxReached = 512
	// MaxPreviewedHeads bounds the heads that a Preview names for one document.
	MaxPreviewedHeads = 64
	// MaxRecords bounds the authority records in one message.
	MaxRecords = 256
	// maxUnpacked bounds what packed ones take once unpacked, in bytes. Fewer than minPacked are not worth packing.
	maxUnpacked = 128 << 10
	minPacked   = 16
	// So many envelopes go in one frame, each of up to maxPackedEnvelope bytes.
	minEnvelopes, maxEnvelopes = 8, 96
	maxPackedEnvelope          = 1 << 10
	// MaxVotes bounds the votes in one message, and the marks.
	MaxVotes = 256
	// MaxUnheard bounds the devices that a Checked names.
	MaxUnheard = 64
	// MaxLandmarks bounds the landmarks that go with announced heads.
	MaxLandmarks = 64
	// MaxPublicBlobs bounds the blobs in one Public.
	MaxPublicBlobs = 1024
	// MaxChain bounds the certificate chain in a Hello, in bytes.
	MaxChain = 64 << 10
)
