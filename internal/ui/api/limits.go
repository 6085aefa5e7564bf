package api

import "time"

const (
	// maxJSONBody caps a JSON request. The largest are those that carry cards.
	maxJSONBody = 4 << 20
	// maxFrameLine caps a JSON line of a framed body. The largest lists a commit's pieces.
	maxFrameLine = 4 << 20
	// largeContent is the size past which a document is worth decrypting on several cores.
	largeContent = 512 << 10
	// allBuffers bounds the buffers of all requests. A stream or a list counts as streamBuffers, and a shorter body as bodyCopies times its size.
	allBuffers    = 256 << 20
	streamBuffers = 8 << 20
	bodyCopies    = 4
	// heldList is how much of a list is made before any is sent. It has about 9,000 documents.
	heldList = streamBuffers / 2
	// allWhole bounds the content that requests hold whole, each of which makes a few copies of it. Larger content is held alone.
	allWhole = 64 << 20
	// smallBody is the largest that never waits for memory, since it takes little more than its connection.
	smallBody = 64 << 10
	// memoryPatience is how long a request waits for memory.
	memoryPatience = time.Minute
	// sendBuffer is how much of an answer may wait in the socket.
	sendBuffer = 1 << 20
	// headerTimeout is how long a caller may take over a request's header.
	headerTimeout = 10 * time.Second
	// monitorTimeout bounds a whole exchange on the TCP address, where callers are strangers.
	monitorTimeout = 30 * time.Second
	// maxMonitorConns caps the connections to that address.
	maxMonitorConns = 32
	// shutdownGrace is how long requests get to finish once they have been cancelled.
	shutdownGrace = 2 * time.Second
)
