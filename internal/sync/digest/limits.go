package digest

const (
	// MaxMessage is the size of the largest message that is sent or accepted.
	MaxMessage = 256 << 10

	// MaxRounds is the most messages in one exchange. Two sets of a million
	// interleaved members each need a small fraction of it.
	MaxRounds = 20_000

	// maxSpans bounds the hashing that one message can ask for.
	maxSpans = 4096

	// maxListed is the most members that one span names.
	maxListed = 16

	// fanOut is the most parts that a differing span is split into.
	fanOut = 16

	// leafSize is the most members that are hashed as one flat run. It is part
	// of the definition of a sum, so changing it changes the protocol.
	leafSize = 32

	// blockBits makes a block 1,024 ranks.
	blockBits = 10

	// maxBlockMembers is the most that a block on disk should have.
	maxBlockMembers = 32 << blockBits

	// openBlocks is how many blocks a Cache keeps in memory.
	openBlocks = 48

	// maxBlockReads is how many blocks one step reads before it leaves the rest of a message for later.
	maxBlockReads = 64

	// answerBytes and answerSpans bound the answer to one span together with
	// the span that closes a full message.
	answerBytes = 8 << 10
	answerSpans = 80
)
