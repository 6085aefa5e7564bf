//go:build !linux

package wire

import "net"

func preferBBR(uintptr) {}

func retransmitSooner(uintptr) {}

func forBursts(c net.Conn) net.Conn { return eagerly(c) }

func forDialling(c net.Conn) net.Conn { return eagerly(c) }

func avoidBlackHole(uintptr) {}

// LacksBBR reports whether the system could offer this process the congestion control BBR, and does not. Only Linux could.
func LacksBBR() bool { return false }
