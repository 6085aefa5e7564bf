// Package uplink decides what a peer sends next, and when, so that queues build up
// here, where urgent things can pass, and not in a socket or a router.
//
// Nobody tells it how fast the network is. The sender follows some of its writes with a
// mark, which the receiver echoes, and all is learnt from how late the echoes come.
// There are two brakes:
//
//   - A [Path] is one connection. Its window keeps the queue short wherever that
//     connection's own bottleneck is.
//   - The [Scheduler] is the uplink that all paths share. It gives the next turn to the most urgent.
//     It paces small writes at the capacity that it has measured, and the rest a little below.
//
// The capacity is read from short bursts, or after a steep fall from the jams that it causes.
//
// The package does no I/O and reads no clock, so a simulation can drive it.
// Nothing in it is safe for concurrent use.
package uplink
