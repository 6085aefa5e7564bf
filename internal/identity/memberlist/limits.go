package memberlist

// These limits are part of the format: an entry beyond one is malformed on every peer.
const (
	// MaxKeepers is the most keepers that a charter names.
	MaxKeepers = 16
	// MaxCharters is the longest line of charters.
	MaxCharters = 256
	// maxBarred is the most devices that a charter bars.
	maxBarred = 64
	// maxSealedName is the size of a listing's name, in bytes.
	maxSealedName = 512
	// maxTags is the most words by which a listing can be found.
	maxTags = 8
	// maxNumber is the most suspensions of one person.
	maxNumber = 1 << 16
)

// What a peer keeps. Listings have their own limit, so that one keeper cannot crowd out suspensions.
const (
	MaxListings    = 200_000
	MaxSuspensions = 50_000
)

// How two copies are compared. Devices compare only the first buckets, which have the suspensions.
const (
	suspensionBuckets = 16
	listingBuckets    = 256
	bucketCount       = suspensionBuckets + listingBuckets
	// batchBytes ends a batch with the entry that passes it.
	batchBytes = 256 << 10
	// bucketsAtOnce is how many buckets one request compares.
	bucketsAtOnce = 16
	// PageSize is the most people that one search returns.
	PageSize = 200
)

// maxGateway bounds the bytes of a gateway's address.
const maxGateway = 200
