//go:build !linux

package wire

import "net"

func socketDelivered(net.Conn) bool { return false }
