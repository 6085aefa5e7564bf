package cluster

import "time"

// MaxPeers caps a cluster, in which every peer is a process.
const MaxPeers = 500

const (
	// readyTimeout bounds the wait for peers to start and find each other.
	readyTimeout = time.Minute
	// stopTimeout is how long a peer gets to stop cleanly before it is killed.
	stopTimeout = 10 * time.Second
	// bootstrapPeers is how many community peers each peer is told of.
	bootstrapPeers = 3

	// Ports come from below the range that systems use for outgoing
	// connections, so that a stopped peer finds its own still free.
	firstPort, lastPort = 10000, 32000
	// PortBlock is how many of them a process claims at a time.
	PortBlock = 100
)

// maxStarting is how many peers are set up at a time.
const maxStarting = 32
