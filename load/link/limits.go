package link

import "time"

const (
	// window is the most bytes in flight on a connection, apart from those in a
	// link's queue. It caps one connection at 50 MB/s with a round trip of 40 ms.
	window = 1 << 20
	// closeTimeout is how long a closed connection keeps trying to send what is in flight.
	closeTimeout = 30 * time.Second
	// firstRetry is when TCP first repeats an unanswered SYN. The wait doubles after that.
	firstRetry = time.Second

	// queueTime is the length of each of a link's queues.
	queueTime = 100 * time.Millisecond
	// packetSize is the TCP payload of a packet of 1,500 bytes.
	packetSize = 1448
	// Data crosses a link in pieces of pieceTime, up to maxPiece bytes, and of
	// contendedPiece while connections take turns at a full queue.
	pieceTime      = time.Millisecond
	maxPiece       = 44 * packetSize
	contendedPiece = 2 * packetSize
	// feedSlack is how long a connection leaves room in a full queue unused, so that it wakes for several pieces.
	feedSlack = 5 * time.Millisecond
	// gatherTime is the longest that a reader is left asleep with part of a TLS record.
	gatherTime = 25 * time.Millisecond
	// behindAfter is how long a piece may wait for a downlink before its socket is no longer read.
	// What waits by then must keep the link busy while the next stamps run out.
	behindAfter = 3 * queueTime
	// A socket is read smallRead bytes at a time, and largeRead while it has more.
	smallRead, largeRead = 4 << 10, 128 << 10
	// stuckAfter is how overdue a connection's data must be before it stops using its
	// link, as TCP does when the other end takes or acknowledges nothing.
	stuckAfter = 20 * time.Millisecond
	// defaultUnsent is what a socket holds back if it has no limit of its own. It is Linux's largest send buffer.
	defaultUnsent = 4 << 20
)
