package wire

import "time"

// MaxFrame is the size of the largest frame, in bytes.
const MaxFrame = 4 << 20

const (
	// firstAllocation is what a frame's header alone can make a new connection allocate.
	firstAllocation = 32 << 10
	// recordSize is the most plaintext that one TLS record carries.
	recordSize = 16 << 10
	// batchSize is the most plaintext handed to the kernel in one write.
	batchSize = 8 * recordSize
	// lookAhead is how far past a frame a connection reads, to tell whether more has come with it.
	lookAhead = 128
	// maxUnasked bounds the records that TLS writes by itself, which wait for the next frame.
	maxUnasked = 1 << 10
	// maxUnsent bounds what the kernel queues but has not sent, so that an urgent frame waits for little.
	maxUnsent = 128 << 10

	// handshakeTimeout covers waiting for admission and the TLS handshake, from when there is a connection.
	handshakeTimeout = 10 * time.Second
	// A dial may take slowDialFactor times as long as recent ones, and never more than maxPatience.
	// While all run out of time, one in longTryEvery gets that factor more.
	slowDialFactor = 3
	longTryEvery   = 3
	maxPatience    = time.Minute
	// maxHandshakeBytes is what a peer may send before it has proved a key.
	maxHandshakeBytes = 16 << 10
	// maxPending is how many inbound connections may be short of a finished handshake.
	maxPending = 4096
	// With more than fewHandshakes under way they take turns, turnsPerCore at a time for turnPause.
	fewHandshakes = 8
	turnsPerCore  = 8
	turnPause     = time.Millisecond
	// fairShare is how many slots an address may hold and still use the reserve of a nearly full table.
	fairShare = 32

	defaultMaxConns            = 16384
	defaultHandshakesPerSecond = 1500
)

// Dialling a host by its name.
const (
	maxNames     = 4096                   // whose last answers are kept
	promptLookUp = 250 * time.Millisecond // after this, a dial uses the last answer
	headStart    = 250 * time.Millisecond // of each of a name's addresses on the next
	directStart  = time.Second            // of an IPv4 address on its translation by NAT64
)

// Falling back to a bridge.
const (
	directHeadStart = 750 * time.Millisecond // of a direct dial on the bridges, unless the latest connection needed one
	bridgeHeadStart = 750 * time.Millisecond // of each bridge on the next
	bridgesPerDial  = 3
	downMemory      = time.Minute // for which a device with a direct way out does not ask again for a peer that a bridge could not reach
)

// What callers can cost a bridge.
const (
	maxBridged            = 8192 // WebSockets at once
	bridgedPerSecond      = 500  // new ones
	bridgedBurst          = 256  // new ones from one origin at once
	bridgedPerOrigin      = 20   // and each second after that
	bridgeBytesPerSecond  = 64 << 20
	bridgedBytesPerSecond = 8 << 20 // on one connection, each way
	bridgedIdle           = 5 * time.Minute
	certificateCheck      = time.Minute
)
