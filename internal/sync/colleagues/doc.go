// Package colleagues passes writes among the devices of a large space while no host is in reach. It has no clock and does no I/O.
//
// Each device is linked to a few colleagues, chosen at random. It names each new item to them, and asks one for each item that it lacks.
// So every write finds a tree of its own, every uplink carries about one copy, and a device that leaves breaks nothing. See journal/colleagues.md.
package colleagues
