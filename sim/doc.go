// Package sim tests the protocol in a seeded simulation. It has only tests.
//
// The product's own node, gate, vault, authority graph and store run on one
// goroutine, in virtual time, over links that delay, stall and reset, and on disks
// that lose unsynced writes in a crash. One seed fixes keys, schedule and faults:
//
//	go test ./sim -run TestFaultSchedules -first 1234 -seeds 1 -frames -v
package sim
