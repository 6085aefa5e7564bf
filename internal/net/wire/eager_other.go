//go:build !linux && !darwin

package wire

import "net"

func eagerly(c net.Conn) net.Conn { return c }
