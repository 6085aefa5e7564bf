// Package urgency decides what counts as a new write, and so in which class of package uplink each thing is sent.
//
//  1. A write is new for a few seconds, whichever way it travels. See [Recent].
//  2. Whatever a small new write waits for is as urgent as that write. See [Front].
//  3. The rest is a backlog, unless new writes may well build on it.
//
// The package does no I/O and reads no clock. Nothing in it is safe for concurrent use.
package urgency
