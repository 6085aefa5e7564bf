//go:build !linux

package wire

import "net"

func preferBBR(uintptr) {}

func retransmitSooner(uintptr) {}

func forBursts(c net.Conn) net.Conn { return c }
