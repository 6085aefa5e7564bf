package container

const (
	// blockSize fills 128 sealed sectors, which take blockOnDisk. It is a multiple of 256 too,
	// so no header straddles two sectors, whether the container is sealed or plain.
	blockSize   = 128 * 482
	blockOnDisk = 64 << 10
	// A block starts with two copies of its header, each in a sector of its own.
	headerSize  = 256
	headerSpace = 512
	contentAt   = 2 * headerSpace
	capacity    = blockSize - contentAt
	// maxName is the longest name of a file, in bytes.
	maxName = headerSize - headerFields - 4

	// A container starts with leastBlocks, or leastHiding if it hides its size: 1 and 32 MiB.
	// It doubles until a step would be more than stepBlocks, which is 256 MiB.
	leastBlocks = 16
	leastHiding = 512
	stepBlocks  = 4096
	// leastStep, which is 8 MiB, is the step on a disk that is nearly full.
	leastStep = 128
	// spareShare is the fraction of its content that a container must have to spare after it has shrunk.
	spareShare = 4
)
